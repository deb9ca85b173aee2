package io.regionstore.protocol;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Iterates over row entries without allocating. A row entry is one atomic operation on one row, as
 * it travels from the request through the log to the memtable. Offsets index {@link #getArray}.
 *
 * <pre>
 * entry = key clientId operationTime result mutations
 * </pre>
 *
 * <p>The key, result and {@link PackedMutations} each start with a varint length. The client id and
 * operation time have 8 bytes each and together identify the operation; a client id of 0 means that
 * it is never retried. The result is what a retry must return, and is empty for a plain write.
 */
public final class RowEntryCursor {
  /** The client id of an operation that needs no deduplication record. */
  public static final long NO_CLIENT_ID = 0;

  private final ByteReader reader = new ByteReader();
  private int offset;
  private int keyOffset;
  private int keyLength;
  private long clientId;
  private long operationTimeNanos;
  private int resultOffset;
  private int resultLength;
  private int mutationsOffset;
  private int mutationsLength;

  /** Appends one entry to {@code output}. */
  public static void writeEntry(
      ByteWriter output,
      byte[] key,
      long clientId,
      long operationTimeNanos,
      byte[] result,
      ByteWriter mutations) {
    ByteBuffer buffer = ByteBuffer.wrap(mutations.getArray(), 0, mutations.getLength());
    writeEntry(output, key, clientId, operationTimeNanos, result, buffer);
  }

  /** Appends one entry with the remaining bytes of the heap buffer {@code mutations}. */
  @SuppressWarnings("ByteBufferBackingArray") // The offset is applied.
  public static void writeEntry(
      ByteWriter output,
      byte[] key,
      long clientId,
      long operationTimeNanos,
      byte[] result,
      ByteBuffer mutations) {
    output.writeField(key);
    output.writeLong(clientId);
    output.writeLong(operationTimeNanos);
    output.writeField(result);
    output.writeField(
        mutations.array(), mutations.arrayOffset() + mutations.position(), mutations.remaining());
  }

  /** Positions this cursor before the first of the given entries. */
  public void reset(byte[] array, int entriesOffset, int length) {
    reader.reset(array, entriesOffset, length);
  }

  /** Moves to the next entry, or returns false. Throws {@code INVALID_ARGUMENT} if malformed. */
  public boolean advance() {
    if (!reader.hasRemaining()) {
      return false;
    }
    offset = reader.getPosition();
    keyLength = reader.readVarint();
    keyOffset = reader.skipBytes(keyLength);
    clientId = reader.readLong();
    operationTimeNanos = reader.readLong();
    resultLength = reader.readVarint();
    resultOffset = reader.skipBytes(resultLength);
    mutationsLength = reader.readVarint();
    mutationsOffset = reader.skipBytes(mutationsLength);
    return true;
  }

  public byte[] getArray() {
    return reader.getArray();
  }

  /** Returns the offset of the current entry's encoding. */
  public int getOffset() {
    return offset;
  }

  /** Returns the length of the current entry's encoding. */
  public int getLength() {
    return reader.getPosition() - offset;
  }

  public int getKeyOffset() {
    return keyOffset;
  }

  public int getKeyLength() {
    return keyLength;
  }

  public byte[] copyKey() {
    return Arrays.copyOfRange(getArray(), keyOffset, keyOffset + keyLength);
  }

  public long getClientId() {
    return clientId;
  }

  /** Returns the cluster time of the first attempt. It is unique among one client's operations. */
  public long getOperationTimeNanos() {
    return operationTimeNanos;
  }

  public int getResultOffset() {
    return resultOffset;
  }

  public int getResultLength() {
    return resultLength;
  }

  public byte[] copyResult() {
    return Arrays.copyOfRange(getArray(), resultOffset, resultOffset + resultLength);
  }

  public int getMutationsOffset() {
    return mutationsOffset;
  }

  public int getMutationsLength() {
    return mutationsLength;
  }
}
