package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;

/**
 * The key of a deduplication record in memtables and files.
 *
 * <pre>
 * deduplicationKey = operationTime:8 clientId:8 rowKey     the time has its sign bit inverted
 * </pre>
 *
 * <p>Time comes first, so inserts and lookups touch only the newest end of a tree or file.
 */
public final class DeduplicationKeys {
  private static final int ROW_KEY_OFFSET = 2 * Long.BYTES;

  private DeduplicationKeys() {}

  public static void writeKey(
      ByteWriter output, long operationTimeNanos, long clientId, Slice rowKey) {
    output.writeLong(operationTimeNanos ^ Long.MIN_VALUE);
    output.writeLong(clientId);
    output.writeBytes(rowKey.getArray(), rowKey.getOffset(), rowKey.getLength());
  }

  public static long getOperationTimeNanos(Slice deduplicationKey) {
    return Bytes.getLong(deduplicationKey.getArray(), deduplicationKey.getOffset())
        ^ Long.MIN_VALUE;
  }

  public static long getClientId(Slice deduplicationKey) {
    return Bytes.getLong(deduplicationKey.getArray(), deduplicationKey.getOffset() + Long.BYTES);
  }

  public static Slice getRowKey(Slice deduplicationKey) {
    var rowKey = new Slice();
    rowKey.set(
        deduplicationKey.getArray(),
        deduplicationKey.getOffset() + ROW_KEY_OFFSET,
        deduplicationKey.getLength() - ROW_KEY_OFFSET);
    return rowKey;
  }

  /** A write has no result, and a check-and-mutate has one byte. */
  public static boolean hasResultCells(Slice result) {
    return result.getLength() > 1;
  }
}
