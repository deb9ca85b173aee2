package io.regionstore.fileservice;

import io.netty.buffer.ByteBuf;
import io.regionstore.rpc.Codec;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Bytes to append at {@code offset}. A decoded request has an array of exactly its bytes. */
record AppendRequest(long fileId, long incarnation, long offset, ByteBuffer bytes, int checksum) {
  /** The fields in order, big-endian, with the bytes last. The checksum is their CRC32C. */
  static final Codec<AppendRequest> CODEC =
      new Codec<>() {
        @Override
        public void encode(AppendRequest request, ByteBuf output) {
          output
              .writeLong(request.fileId())
              .writeLong(request.incarnation())
              .writeLong(request.offset())
              .writeInt(request.checksum())
              .writeBytes(request.bytes().duplicate());
        }

        @Override
        public AppendRequest decode(ByteBuf input) {
          long fileId = input.readLong();
          long incarnation = input.readLong();
          long offset = input.readLong();
          int checksum = input.readInt();
          ByteBuffer bytes = ByteBuffer.wrap(FileMethods.BYTES_CODEC.decode(input));
          if (computeChecksum(bytes) != checksum) {
            throw new StoreException(
                ErrorCode.CORRUPTED,
                "the append to fileId=%d at offset=%d failed its checksum"
                    .formatted(fileId, offset));
          }
          return new AppendRequest(fileId, incarnation, offset, bytes, checksum);
        }
      };

  static int computeChecksum(ByteBuffer bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.duplicate());
    return (int) checksum.getValue();
  }
}
