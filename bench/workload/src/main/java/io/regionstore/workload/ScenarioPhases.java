package io.regionstore.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Steps a running load through a baseline, an event and a recovery, in whole seconds.
 *
 * <p>The baseline is extended until its last second had no backlog and the event's precondition
 * holds. One thread runs the phases, and {@link #addFigures} is called after it has finished.
 */
final class ScenarioPhases {
  /** The event starts regardless after this many times the length of the baseline. */
  private static final int MAX_BASELINE_FACTOR = 6;

  private final Scenario scenario;
  private final ScenarioOptions options;
  private final Schedule schedule;
  private final LoadTimeline timeline;
  private final ResourceTimeline resources;
  private final ScenarioEvent event;
  private List<Future<?>> eventTasks = List.of();
  private volatile String phaseName = "baseline";
  private boolean isPreconditionMet;

  // Indexes of seconds, from the start of the schedule.
  private int currentIndex;
  private int eventStart;
  private int eventEnd;

  ScenarioPhases(
      Scenario scenario,
      ScenarioOptions options,
      Schedule schedule,
      LoadTimeline timeline,
      ResourceTimeline resources,
      ScenarioEvent event) {
    this.scenario = scenario;
    this.options = options;
    this.schedule = schedule;
    this.timeline = timeline;
    this.resources = resources;
    this.event = event;
  }

  String getPhaseName() {
    return phaseName;
  }

  /** Blocks through all phases, and sets the end of the schedule. */
  void runPhases() throws IOException, InterruptedException, ExecutionException {
    resources.takeSample();
    runBaseline();
    runEvent();
    phaseName = "recovery";
    timeline.recordEvent(getTimeNanos(eventEnd), scenario.endDescription);
    schedule.setEndNanos(getTimeNanos(eventEnd + options.getRecoverySeconds(scenario)));
    awaitSeconds(options.getRecoverySeconds(scenario));
    for (Future<?> task : eventTasks) {
      task.get();
    }
  }

  private void runBaseline() throws IOException, InterruptedException, ExecutionException {
    event.prepareEvent();
    int minSecondCount = options.getBaselineSeconds(scenario);
    for (int count = 1;
        count <= MAX_BASELINE_FACTOR * minSecondCount && !isPreconditionMet;
        count++) {
      awaitSeconds(1);
      isPreconditionMet =
          event.pollPrecondition()
              && count >= minSecondCount
              && timeline.isWithinLatencyLimit(currentIndex - 1);
    }
  }

  private void runEvent() throws InterruptedException, ExecutionException {
    phaseName = "event";
    eventStart = currentIndex;
    timeline.setEventStartIndex(eventStart);
    timeline.recordEvent(getTimeNanos(eventStart), scenario.startDescription);
    boolean endsWithTasks = scenario == Scenario.ROLLING_RESTART;
    int secondCount = options.getEventSeconds(scenario);
    eventTasks =
        event.startEvent(
            Schedule.startAt(getTimeNanos(eventStart), Duration.ofSeconds(secondCount)), timeline);
    awaitSeconds(secondCount);
    while (endsWithTasks && !eventTasks.stream().allMatch(Future::isDone)) {
      awaitSeconds(1);
    }
    eventEnd = currentIndex;
  }

  /** Takes a sample after each second, and throws if a task of the event has failed. */
  private void awaitSeconds(int secondCount) throws InterruptedException, ExecutionException {
    for (int count = 0; count < secondCount; count++) {
      Schedule.sleepUntil(getTimeNanos(++currentIndex));
      resources.takeSample();
      for (Future<?> task : eventTasks) {
        if (task.isDone()) {
          task.get();
        }
      }
    }
  }

  private long getTimeNanos(int secondIndex) {
    return schedule.getStartNanos() + TimeUnit.SECONDS.toNanos(secondIndex);
  }

  void addFigures(Report report, double capacityRowsPerSecond) {
    record Phase(String name, int start, int end) {}
    int baselineStart = eventStart - options.getBaselineSeconds(scenario);
    report.addTable("timeline", listSeconds(baselineStart));
    report.addBoolean("is_precondition_met", isPreconditionMet);
    event.addFigures(report);
    report.addCount("event_seconds", eventEnd - eventStart);
    for (Phase phase :
        List.of(
            new Phase("baseline", baselineStart, eventStart),
            new Phase("event", eventStart, eventEnd),
            new Phase("recovery", eventEnd, currentIndex),
            new Phase("overall", eventStart, currentIndex))) {
      timeline.addPhaseFigures(
          report, phase.name(), phase.start(), phase.end(), capacityRowsPerSecond);
      resources.addPhaseFigures(report, phase.name(), phase.start(), phase.end());
    }
    report.addCount("unsent_count", timeline.countUnsent(baselineStart, currentIndex));
    report.addDecimal(
        "longest_write_gap_ms", timeline.getLongestWriteGapMillis(schedule.getEndNanos()));
    FailoverFigures.addFigures(report, timeline, resources, eventStart, currentIndex);
  }

  private List<Map<String, @Nullable Object>> listSeconds(int start) {
    List<Map<String, @Nullable Object>> rows = new ArrayList<>();
    for (int index = start; index < currentIndex; index++) {
      Map<String, @Nullable Object> row = new LinkedHashMap<>();
      row.put("second", index - start);
      timeline.addColumns(row, index);
      resources.addColumns(row, index);
      row.put("event", timeline.formatEvents(index));
      rows.add(row);
    }
    return rows;
  }
}
