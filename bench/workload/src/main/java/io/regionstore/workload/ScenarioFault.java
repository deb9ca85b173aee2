package io.regionstore.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.function.Consumer;

/** Causes the fault of a scenario whose event is not a load. The methods are called in order. */
public interface ScenarioFault {
  /** Does the slow preparations, so that {@link #injectFault} takes effect at once. */
  default void prepareFault() throws IOException, InterruptedException {}

  /**
   * Injects a fault that is to last for {@code duration}. It may return earlier.
   *
   * @param stepListener adds the description of a step to the timeline
   */
  void injectFault(Duration duration, Consumer<String> stepListener)
      throws IOException, InterruptedException;

  /** Called when the recovery begins. */
  default void undoFault() throws IOException, InterruptedException {}

  /** Returns a fault that signals no process, and tells the operator when to act. */
  static ScenarioFault createOperatorPrompt(Scenario scenario, Consumer<String> printer) {
    return (duration, stepListener) -> {
      printer.accept("OPERATOR: %s now".formatted(scenario.startDescription));
      Schedule.sleepFor(duration);
      printer.accept("OPERATOR: %s now".formatted(scenario.endDescription));
    };
  }
}
