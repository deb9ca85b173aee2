package io.regionstore.protocol;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.regionstore.rpc.Codec;

/**
 * Independent row entries for any regions of one table on one server. They are applied in order.
 *
 * @param entries holds the entries, as {@link RowEntryCursor} reads them, in its first {@code
 *     length} bytes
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
          byte[] entries = ByteBufUtil.getBytes(input);
          return new WriteRequest(tableId, schemaVersion, entries, entries.length);
        }
      };
}
