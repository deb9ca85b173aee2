package io.regionstore.storage;

import org.jspecify.annotations.Nullable;

/** Receives the values that sources hold for one key, newest first. */
interface ValueSink {
  /**
   * Adds a value. The bytes stay valid until the cursor advances; the slice object does not.
   *
   * @param cellIndex present if the value is a large delta that a read may seek in
   */
  void addOlderValue(Slice value, @Nullable CellIndex cellIndex);
}
