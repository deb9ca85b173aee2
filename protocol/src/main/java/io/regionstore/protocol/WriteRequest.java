package io.regionstore.protocol;

import io.netty.buffer.ByteBuf;
import io.regionstore.rpc.Codec;
import io.regionstore.runtime.ArrayPool;

/**
 * Independent row entries for any regions of one table on one server. They are applied in order.
 *
 * @param entries holds the entries, as {@link RowEntryCursor} reads them, in its first {@code
 *     length} bytes. The handler of a request owns the array, and may release it to the {@link
 *     ArrayPool}.
 */
public record WriteRequest(long tableId, int schemaVersion, byte[] entries, int length) {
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
          return new WriteRequest(tableId, schemaVersion, entries, length);
        }
      };
}
