package io.regionstore.faulttest.history;

import java.time.Duration;
import java.util.List;

/** Checks that an undo snapshot is gone only after its undo period. */
public final class UndoRules {
  public static final String FULL_DISK_FAULT_KIND = "full-disk";

  private UndoRules() {}

  static List<String> findViolations(List<Event> events, Duration undoPeriod) {
    return History.selectEvents(events, Event.MissingUndoSnapshot.class).stream()
        .filter(missing -> missing.time().getDurationNanos() < undoPeriod.toNanos())
        .map(missing -> "UNDO: no expiry explains " + missing)
        .toList();
  }
}
