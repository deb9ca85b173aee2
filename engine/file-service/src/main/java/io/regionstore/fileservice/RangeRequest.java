package io.regionstore.fileservice;

import io.netty.buffer.ByteBuf;
import io.regionstore.rpc.Codec;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;

/** A range of a file to read. */
public record RangeRequest(long fileId, long offset, int length) {
  /** The fields in order, big-endian. */
  static final Codec<RangeRequest> CODEC =
      new Codec<>() {
        @Override
        public void encode(RangeRequest request, ByteBuf output) {
          output.writeLong(request.fileId()).writeLong(request.offset()).writeInt(request.length());
        }

        @Override
        public RangeRequest decode(ByteBuf input) {
          return new RangeRequest(input.readLong(), input.readLong(), input.readInt());
        }
      };

  public static final int MAX_LENGTH = 4 << 20;
  private static final int MAX_SMALL_LENGTH = 96 << 10;

  public RangeRequest {
    if (offset < 0 || length < 0 || length > MAX_LENGTH) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid read of fileId=%d: offset=%d, length=%d".formatted(fileId, offset, length));
    }
  }

  /** Returns whether the read is small enough that a client request probably waits for it. */
  public boolean isSmall() {
    return length <= MAX_SMALL_LENGTH;
  }
}
