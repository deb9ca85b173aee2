package io.regionstore.faulttest.history;

import java.time.Duration;
import java.util.List;

/** Checks that an undo snapshot is gone only after its undo period, or after a full disk. */
public final class UndoRules {
  public static final String FULL_DISK_FAULT_KIND = "full-disk";

  /** How long the master may still see a full disk after the fault, through periodic probes. */
  private static final Duration SPACE_REPORT_DELAY = Duration.ofSeconds(5);

  private UndoRules() {}

  static List<String> findViolations(List<Event> events, Duration undoPeriod) {
    List<Event.Interval> lowSpacePeriods =
        History.selectEvents(events, Event.Fault.class).stream()
            .filter(fault -> fault.kind().equals(FULL_DISK_FAULT_KIND))
            .map(
                fault ->
                    new Event.Interval(
                        fault.time().startNanos(),
                        fault.time().endNanos() + SPACE_REPORT_DELAY.toNanos()))
            .toList();
    return History.selectEvents(events, Event.MissingUndoSnapshot.class).stream()
        .filter(missing -> missing.time().getDurationNanos() < undoPeriod.toNanos())
        .filter(missing -> lowSpacePeriods.stream().noneMatch(missing.time()::overlaps))
        .map(missing -> "UNDO: no expiry or full disk explains " + missing)
        .toList();
  }
}
