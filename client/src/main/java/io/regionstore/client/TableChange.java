package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import java.time.Duration;

/** One step of {@link AsyncAdmin#alterTable}. */
public sealed interface TableChange {
  /** Adds a family. */
  record AddFamily(String family, Retention retention) implements TableChange {}

  /** Replaces the retention rule of a family. */
  record SetRetention(String family, Retention retention) implements TableChange {}

  /** Drops a family and its cells. */
  record DropFamily(String family) implements TableChange {}

  /** Sets the number of leading key bytes that name a series, or 0 for none, for new files. */
  record SetSeriesPrefixLength(int length) implements TableChange {
    public SetSeriesPrefixLength {
      Arguments.checkRange("length", length, 0, Integer.MAX_VALUE);
    }
  }

  /** Sets the size at which a region splits. */
  record SetMaxRegionSize(long sizeBytes) implements TableChange {
    public SetMaxRegionSize {
      Arguments.checkRange("sizeBytes", sizeBytes, 1, Long.MAX_VALUE);
    }
  }

  /**
   * Enables the change stream or sets its retention period. Zero disables it and discards its
   * changes.
   */
  record SetChangeRetention(Duration retention) implements TableChange {}
}
