package io.regionstore.fileservice;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.regionstore.rpc.Codec;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.zip.CRC32C;

/**
 * Bytes to append at {@code offset}. The bytes of a decoded request lie in the socket's buffer, so
 * a handler that needs them after it has returned calls {@link #retainBytes}.
 */
public record AppendRequest(
    long fileId, long incarnation, long offset, ByteBuf bytes, int checksum) {
  /** Fewer bytes are copied, because they would keep a much larger socket buffer in use. */
  private static final int MIN_SHARED_BYTES = 16 << 10;

  /** The fields in order, big-endian, with the bytes last. The checksum is their CRC32C. */
  static final Codec<AppendRequest> CODEC =
      new Codec<>() {
        @Override
        public void encode(AppendRequest request, ByteBuf output) {
          ByteBuf payload = encodeHead(request, output);
          output.writeBytes(payload.duplicate());
        }

        @Override
        public ByteBuf encodeHead(AppendRequest request, ByteBuf output) {
          output
              .writeLong(request.fileId())
              .writeLong(request.incarnation())
              .writeLong(request.offset())
              .writeInt(request.checksum());
          return request.bytes();
        }

        @Override
        public AppendRequest decode(ByteBuf input) {
          long fileId = input.readLong();
          long incarnation = input.readLong();
          long offset = input.readLong();
          int checksum = input.readInt();
          ByteBuf bytes = input.readSlice(input.readableBytes());
          if (computeChecksum(bytes) != checksum) {
            throw new StoreException(
                ErrorCode.CORRUPTED,
                "the append to fileId=%d at offset=%d failed its checksum"
                    .formatted(fileId, offset));
          }
          return new AppendRequest(fileId, incarnation, offset, bytes, checksum);
        }
      };

  /** Returns the same append for another replica. */
  public AppendRequest withIncarnation(long newIncarnation) {
    return new AppendRequest(fileId, newIncarnation, offset, bytes, checksum);
  }

  /** Returns the bytes in a buffer that the caller must release. */
  public ByteBuf retainBytes() {
    return bytes.readableBytes() < MIN_SHARED_BYTES ? Unpooled.copiedBuffer(bytes) : bytes.retain();
  }

  public static int computeChecksum(ByteBuf bytes) {
    var checksum = new CRC32C();
    checksum.update(bytes.nioBuffer());
    return (int) checksum.getValue();
  }
}
