package io.regionstore.workload;

import java.util.ArrayList;
import java.util.List;

/** Counts wrong results and keeps the first few descriptions. Thread-safe. */
final class Violations {
  private static final int MAX_DESCRIPTION_COUNT = 10;

  enum Kind {
    /** A row that was acknowledged before the read started is absent. */
    MISSING_ROW,
    DUPLICATE_ROW,
    OUT_OF_ORDER,
    /** The row was never sent, was deleted, or lies outside the requested range or limit. */
    UNEXPECTED_ROW,
    /** The value is corrupt, stale or was never written. */
    WRONG_VALUE,
    /** An increment or a conditional write returned a result that no serial order explains. */
    WRONG_RESULT
  }

  // Guarded by this.
  private final List<String> descriptions = new ArrayList<>();
  private long count;

  synchronized void add(Kind kind, String details) {
    if (count++ < MAX_DESCRIPTION_COUNT) {
      descriptions.add(kind + ": " + details);
    }
  }

  synchronized long getCount() {
    return count;
  }

  synchronized List<String> getDescriptions() {
    return List.copyOf(descriptions);
  }
}
