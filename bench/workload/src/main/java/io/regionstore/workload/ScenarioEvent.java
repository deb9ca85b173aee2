package io.regionstore.workload;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Future;

/** The extra load or the fault of a scenario. One thread calls the methods, in their order. */
interface ScenarioEvent {
  /** Called when the baseline starts. */
  default void prepareEvent() throws IOException, InterruptedException {}

  /** Called after each second of the baseline. Returns whether the event may start now. */
  default boolean pollPrecondition() {
    return true;
  }

  /** Starts the tasks of the event, and does not wait for them. */
  List<Future<?>> startEvent(Schedule eventSchedule, LoadTimeline timeline);

  default void addFigures(Report report) {}
}
