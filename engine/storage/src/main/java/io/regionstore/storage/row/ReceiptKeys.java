package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;

/**
 * The key of a receipt in memtables and files.
 *
 * <pre>
 * receiptKey = operationTime:8 clientId:8 rowKey     the time has its sign bit inverted
 * </pre>
 *
 * <p>Time comes first, so inserts and lookups touch only the newest end of a tree or file.
 */
public final class ReceiptKeys {
  private static final int ROW_KEY_OFFSET = 2 * Long.BYTES;

  private ReceiptKeys() {}

  public static void writeKey(
      ByteWriter output, long operationTimeNanos, long clientId, Slice rowKey) {
    output.writeLong(operationTimeNanos ^ Long.MIN_VALUE);
    output.writeLong(clientId);
    output.writeBytes(rowKey.getArray(), rowKey.getOffset(), rowKey.getLength());
  }

  public static long getOperationTimeNanos(Slice receiptKey) {
    return Bytes.getLong(receiptKey.getArray(), receiptKey.getOffset()) ^ Long.MIN_VALUE;
  }

  public static long getClientId(Slice receiptKey) {
    return Bytes.getLong(receiptKey.getArray(), receiptKey.getOffset() + Long.BYTES);
  }

  public static Slice getRowKey(Slice receiptKey) {
    var rowKey = new Slice();
    rowKey.set(
        receiptKey.getArray(),
        receiptKey.getOffset() + ROW_KEY_OFFSET,
        receiptKey.getLength() - ROW_KEY_OFFSET);
    return rowKey;
  }
}
