package io.regionstore.storage.read;

import io.regionstore.storage.file.ExternalValue;
import io.regionstore.storage.row.CellIndex;
import io.regionstore.storage.row.Slice;
import org.jspecify.annotations.Nullable;

/** Receives the values that sources hold for one key, newest first. */
public interface ValueSink {
  /**
   * Adds a value. The bytes stay valid until the cursor advances; the slice object does not.
   *
   * @param cellIndex present if the value is a large delta that a read may seek in
   */
  void addOlderValue(Slice value, @Nullable CellIndex cellIndex);

  /** Adds a value that is not in memory. */
  void addExternalValue(ExternalValue value);

  /** Returns whether the row was deleted, so that older values have no effect. */
  boolean hasRowDelete();
}
