package io.regionstore.storage.file;

import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.Slice;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Describes the rows of a data block or partition, so that a scan can skip or count them unread. It
 * follows the handles in the value of their index entry. Entries of 0.3.0 and earlier have none.
 *
 * <pre>
 * statistics = hasDeletes:1 rowCount:31 minTimestampMicros:64 maxTimestampMicros:64     in bits
 * </pre>
 *
 * @param hasDeletes whether a row has a delete, or no cell
 * @param minTimestampMicros above {@code maxTimestampMicros} if there is no cell
 */
public record RowStatistics(
    boolean hasDeletes, int rowCount, long minTimestampMicros, long maxTimestampMicros) {
  /** It is no multiple of a handle's size, so the length of a value tells whether it is there. */
  private static final int ENCODED_BYTES = Integer.BYTES + 2 * Long.BYTES;

  /** Returns the statistics of an entry of {@code index}, or null if it has none. */
  static @Nullable RowStatistics findInEntry(SortedBlock index, int entryIndex) {
    var value = new Slice();
    index.readValue(entryIndex, value);
    if (value.getLength() % BlockHandle.ENCODED_BYTES == 0) {
      return null;
    }
    int offset = value.getEndOffset() - ENCODED_BYTES;
    int header = Bytes.getInt(value.getArray(), offset);
    return new RowStatistics(
        header < 0,
        header & Integer.MAX_VALUE,
        Bytes.getLong(value.getArray(), offset + Integer.BYTES),
        Bytes.getLong(value.getArray(), offset + Integer.BYTES + Long.BYTES));
  }

  /** Collects the rows of one index entry after another. */
  static final class Builder {
    private final MutationCursor mutation = new MutationCursor();
    private boolean hasDeletes;
    private int rowCount;
    private long minTimestampMicros = Long.MAX_VALUE;
    private long maxTimestampMicros = -1;

    void addRow(Slice storedRow) {
      mutation.reset(storedRow.getArray(), storedRow.getOffset(), storedRow.getLength());
      boolean hasCell = false;
      while (mutation.advance()) {
        hasCell |= addMutation(mutation);
      }
      finishRow(hasCell);
    }

    /** Returns whether {@code mutation} is a cell. */
    boolean addMutation(MutationCursor mutation) {
      if (mutation.getType() != MutationType.SET_CELL) {
        hasDeletes |= mutation.getType() != MutationType.RETENTION_VERSION;
        return false;
      }
      minTimestampMicros = Math.min(minTimestampMicros, mutation.getTimestampMicros());
      maxTimestampMicros = Math.max(maxTimestampMicros, mutation.getTimestampMicros());
      return true;
    }

    void finishRow(boolean hasCell) {
      hasDeletes |= !hasCell;
      rowCount++;
    }

    void addAll(Builder other) {
      hasDeletes |= other.hasDeletes;
      rowCount = Math.addExact(rowCount, other.rowCount);
      minTimestampMicros = Math.min(minTimestampMicros, other.minTimestampMicros);
      maxTimestampMicros = Math.max(maxTimestampMicros, other.maxTimestampMicros);
    }

    /** Returns the encoding, which is empty without rows, and starts the next entry. */
    byte[] finishEntry() {
      if (rowCount == 0) {
        return Bytes.EMPTY;
      }
      byte[] encoded =
          ByteBuffer.allocate(ENCODED_BYTES)
              .putInt(hasDeletes ? Integer.MIN_VALUE | rowCount : rowCount)
              .putLong(minTimestampMicros)
              .putLong(maxTimestampMicros)
              .array();
      clear();
      return encoded;
    }

    void clear() {
      hasDeletes = false;
      rowCount = 0;
      minTimestampMicros = Long.MAX_VALUE;
      maxTimestampMicros = -1;
    }
  }
}
