package io.regionstore.protocol;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** Iterates over {@link PackedMutations} without allocating. Offsets index {@link #getArray}. */
public final class MutationCursor {
  private final ByteReader reader = new ByteReader();
  private MutationType type = MutationType.DELETE_ROW;
  private int offset;
  private int familyId;
  private int qualifierOffset;
  private int qualifierLength;
  private long timestampMicros;
  private long endTimestampMicros;
  private int valueOffset;
  private int valueLength;

  /** Positions this cursor before the first of the given mutations. */
  public void reset(byte[] array, int mutationsOffset, int length) {
    reader.reset(array, mutationsOffset, length);
  }

  /** Moves to the next mutation, or returns false. Throws {@code INVALID_ARGUMENT} if malformed. */
  public boolean advance() {
    if (!reader.hasRemaining()) {
      return false;
    }
    offset = reader.getPosition();
    int tag = reader.readByte();
    switch (tag) {
      case PackedMutations.SET_CELL_TAG -> {
        type = MutationType.SET_CELL;
        readColumnAndTimestamp();
        valueLength = reader.readVarint();
        valueOffset = reader.skipBytes(valueLength);
      }
      case PackedMutations.DELETE_COLUMN_TAG -> {
        type = MutationType.DELETE_COLUMN;
        readColumnAndTimestamp();
        endTimestampMicros = reader.readLong();
      }
      case PackedMutations.DELETE_FAMILY_TAG -> {
        type = MutationType.DELETE_FAMILY;
        familyId = reader.readVarint();
      }
      case PackedMutations.DELETE_ROW_TAG -> type = MutationType.DELETE_ROW;
      case PackedMutations.RETENTION_VERSION_TAG -> {
        type = MutationType.RETENTION_VERSION;
        reader.skipBytes(PackedMutations.RETENTION_VERSION_BYTES - 1);
      }
      default ->
          throw new StoreException(
              ErrorCode.INVALID_ARGUMENT, "malformed data: unknown mutation tag " + tag);
    }
    return true;
  }

  private void readColumnAndTimestamp() {
    familyId = reader.readVarint();
    qualifierLength = reader.readVarint();
    qualifierOffset = reader.skipBytes(qualifierLength);
    timestampMicros = reader.readLong();
  }

  public MutationType getType() {
    return type;
  }

  public byte[] getArray() {
    return reader.getArray();
  }

  /** Returns the offset of the current mutation's encoding. */
  public int getOffset() {
    return offset;
  }

  /** Returns the length of the current mutation's encoding. */
  public int getLength() {
    return reader.getPosition() - offset;
  }

  /** The current mutation must have the type {@link MutationType#RETENTION_VERSION}. */
  public int getRetentionVersion() {
    return ByteBuffer.wrap(reader.getArray()).getInt(offset + 1);
  }

  public int getFamilyId() {
    return familyId;
  }

  public int getQualifierOffset() {
    return qualifierOffset;
  }

  public int getQualifierLength() {
    return qualifierLength;
  }

  public byte[] copyQualifier() {
    return Arrays.copyOfRange(getArray(), qualifierOffset, qualifierOffset + qualifierLength);
  }

  /** Returns a cell's timestamp, or the inclusive start of a column delete. */
  public long getTimestampMicros() {
    return timestampMicros;
  }

  /** Overwrites the current cell's timestamp in the array. */
  public void setTimestampMicros(long newTimestampMicros) {
    timestampMicros = newTimestampMicros;
    ByteWriter.LONG_VIEW.set(getArray(), qualifierOffset + qualifierLength, newTimestampMicros);
  }

  /** Returns the exclusive end of a column delete. */
  public long getEndTimestampMicros() {
    return endTimestampMicros;
  }

  /** Returns whether the mutation deletes only part of a column's timestamp range. */
  public boolean isTimeRangeDelete() {
    return getType() == MutationType.DELETE_COLUMN
        && (getTimestampMicros() > 0 || getEndTimestampMicros() < PackedMutations.END_OF_TIME);
  }

  public int getValueOffset() {
    return valueOffset;
  }

  public int getValueLength() {
    return valueLength;
  }

  public byte[] copyValue() {
    return Arrays.copyOfRange(getArray(), valueOffset, valueOffset + valueLength);
  }
}
