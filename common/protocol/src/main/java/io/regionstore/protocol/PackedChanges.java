package io.regionstore.protocol;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Encodes the changes of a response, and iterates over them without allocating.
 *
 * <pre>
 * ROW            = 0x00 position:8 key mutations
 * RANGE_DELETE   = 0x01 position:8 startKey endKey
 * REPLICATED_ROW = 0x02 position:8 sourcePosition:8 key mutations
 * </pre>
 *
 * <p>Keys and {@link PackedMutations} start with a varint length.
 */
public final class PackedChanges {
  /** The source position of a change that was not replicated from another stream. */
  public static final long NO_SOURCE_POSITION = 0;

  public static final int MAX_OVERHEAD_BYTES = 1 + 2 * Long.BYTES + 2 * 5;

  private static final int ROW_TAG = 0;
  private static final int RANGE_DELETE_TAG = 1;
  private static final int REPLICATED_ROW_TAG = 2;

  private final ByteReader reader = new ByteReader();
  private int tag;
  private long position;
  private long sourcePosition;
  private int keyOffset;
  private int keyLength;
  private int valueOffset;
  private int valueLength;

  /** Starts before the first change of {@code changes}. */
  public PackedChanges(ByteString changes) {
    reader.reset(changes.toByteArray(), 0, changes.size());
  }

  /** Writes all of a row's change that precedes the fields of its key and mutations. */
  public static void writeRowHeader(ByteWriter output, long position, long sourcePosition) {
    output.writeByte(sourcePosition == NO_SOURCE_POSITION ? ROW_TAG : REPLICATED_ROW_TAG);
    output.writeLong(position);
    if (sourcePosition != NO_SOURCE_POSITION) {
      output.writeLong(sourcePosition);
    }
  }

  /** Writes all of a range delete that precedes the fields of its two keys. */
  public static void writeRangeDeleteHeader(ByteWriter output, long position) {
    output.writeByte(RANGE_DELETE_TAG);
    output.writeLong(position);
  }

  /** Returns the offset at which the current change ends, or 0 before the first. */
  public int getEndOffset() {
    return reader.getPosition();
  }

  /** Moves to the next change, or returns false. */
  public boolean advance() {
    if (!reader.hasRemaining()) {
      return false;
    }
    tag = reader.readByte();
    position = reader.readLong();
    sourcePosition = tag == REPLICATED_ROW_TAG ? reader.readLong() : NO_SOURCE_POSITION;
    keyLength = reader.readVarint();
    keyOffset = reader.skipBytes(keyLength);
    valueLength = reader.readVarint();
    valueOffset = reader.skipBytes(valueLength);
    return true;
  }

  public boolean isRangeDelete() {
    return tag == RANGE_DELETE_TAG;
  }

  public long getPosition() {
    return position;
  }

  public long getSourcePosition() {
    return sourcePosition;
  }

  /** Returns the row key, or the start key of a range delete. */
  public byte[] copyKey() {
    return Arrays.copyOfRange(reader.getArray(), keyOffset, keyOffset + keyLength);
  }

  /** Returns the end key of a range delete. Empty is unbounded. */
  public byte[] copyEndKey() {
    return Arrays.copyOfRange(reader.getArray(), valueOffset, valueOffset + valueLength);
  }

  /** Returns a view of a row's mutations. */
  public ByteBuffer wrapMutations() {
    return ByteBuffer.wrap(reader.getArray(), valueOffset, valueLength);
  }

  public void resetMutationCursor(MutationCursor cursor) {
    cursor.reset(reader.getArray(), valueOffset, valueLength);
  }
}
