package io.regionstore.storage.read;

import io.regionstore.storage.file.ExternalValue;
import io.regionstore.storage.row.CellIndex;
import io.regionstore.storage.row.Slice;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the last value of a deduplication record. Every source that has the deduplication record
 * has the same one.
 */
public final class ValueCapture implements ValueSink {
  public final Slice value = new Slice();

  /** Whether the last value is not in memory, so that {@link #value} is meaningless. */
  public boolean isExternal;

  @Override
  public void addOlderValue(Slice newValue, @Nullable CellIndex cellIndex) {
    value.set(newValue.getArray(), newValue.getOffset(), newValue.getLength());
    isExternal = false;
  }

  @Override
  public void addExternalValue(ExternalValue newValue) {
    isExternal = true;
  }

  @Override
  public boolean hasRowDelete() {
    return false;
  }
}
