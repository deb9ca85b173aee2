package io.regionstore.protocol;

import io.netty.buffer.ByteBuf;
import io.regionstore.rpc.Codec;
import io.regionstore.runtime.ArrayPool;

/**
 * Independent row entries for any regions of one table on one server. They are applied in order.
 *
 * @param entries holds the entries, as {@link RowEntryCursor} reads them, in its first {@code
 *     length} bytes
 * @param isPooled whether {@code entries} was acquired from the {@link ArrayPool}, as in a decoded
 *     request
 */
public record WriteRequest(
    long tableId, int schemaVersion, byte[] entries, int length, boolean isPooled) {
  static final Codec<WriteRequest> CODEC =
      new Codec<>() {
        @Override
        public void encode(WriteRequest request, ByteBuf output) {
          output.writeLong(request.tableId).writeInt(request.schemaVersion);
          output.writeBytes(request.entries, 0, request.length);
        }

        @Override
        public WriteRequest decode(ByteBuf input) {
          long tableId = input.readLong();
          int schemaVersion = input.readInt();
          int length = input.readableBytes();
          byte[] entries = ArrayPool.acquireArray(length);
          input.readBytes(entries, 0, length);
          return new WriteRequest(tableId, schemaVersion, entries, length, /* isPooled= */ true);
        }
      };

  /** Creates a request whose {@code entries} stay the caller's, so that it can be retried. */
  public WriteRequest(long tableId, int schemaVersion, byte[] entries, int length) {
    this(tableId, schemaVersion, entries, length, /* isPooled= */ false);
  }

  /** Called at most once, by the handler, after which pooled entries are invalid. */
  public void releaseEntries() {
    if (isPooled) {
      ArrayPool.releaseArray(entries);
    }
  }
}
