package io.regionstore.client;

import java.util.List;

/**
 * The outcome of each row of a batch. Every row that {@code failures} omits is durable.
 *
 * @param failures in ascending order of index
 */
public record BatchResult(int rowCount, List<RowFailure> failures) {
  public boolean isSuccessful() {
    return failures.isEmpty();
  }

  /** Throws the failure of one row, if any failed. An unknown outcome takes precedence. */
  public void throwIfFailed() {
    if (!isSuccessful()) {
      throw failures.stream()
          .reduce(RowFailure::selectMoreSevere)
          .orElseThrow()
          .summarize(failures.size());
    }
  }
}
