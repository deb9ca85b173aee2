package io.regionstore.log;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Lz4Blocks;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** Converts batches to and from the compressed format of {@link BatchHeader}. Not thread-safe. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here comes from ByteBuffer.wrap.
final class BatchCompressor {
  /** A smaller batch would save at most one disk page. */
  private static final int MIN_PAYLOAD_BYTES = 8 << 10;

  /** A larger batch would occupy the event loop for several milliseconds. */
  private static final int MAX_PAYLOAD_BYTES = 2 << 20;

  /** Takes 30% less of the event loop than 1, for batches that are 2% larger. */
  private static final int LZ4_ACCELERATION = 4;

  private static final int BLOCK_OFFSET = BatchHeader.SIZE_BYTES + Integer.BYTES;
  private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

  private byte[] buffer = new byte[0];

  /**
   * Returns the smaller encoding of {@code batch}, which is finished. It starts at index 0 of its
   * array, and is valid until the next call.
   */
  ByteBuffer compressBatch(ByteBuffer batch) {
    int payloadBytes = batch.limit() - BatchHeader.SIZE_BYTES;
    if (payloadBytes < MIN_PAYLOAD_BYTES || payloadBytes > MAX_PAYLOAD_BYTES) {
      return batch;
    }

    reserveBuffer(BLOCK_OFFSET + Lz4Blocks.getMaxCompressedLength(payloadBytes));
    int sizeBytes =
        BLOCK_OFFSET
            + Lz4Blocks.compress(
                batch.array(),
                BatchHeader.SIZE_BYTES,
                payloadBytes,
                buffer,
                BLOCK_OFFSET,
                LZ4_ACCELERATION);
    if (sizeBytes >= batch.limit()) {
      return batch;
    }
    ByteBuffer compressed =
        ByteBuffer.wrap(buffer, 0, sizeBytes).putInt(BatchHeader.SIZE_BYTES, payloadBytes);
    long firstLsn = BatchHeader.decode(batch.array(), 0).firstLsn();
    BatchHeader.writeHeader(buffer, sizeBytes, firstLsn, /* isCompressed= */ true);
    return compressed;
  }

  /** Returns the entries in {@code payload}, valid until the next call, or throws CORRUPTED. */
  ByteBuffer decompressPayload(ByteBuffer payload) {
    int entryBytes = payload.remaining() < Integer.BYTES ? -1 : payload.getInt();
    if (entryBytes < 0 || entryBytes > BatchHeader.MAX_PAYLOAD_BYTES) {
      throw createCorruption("has invalid entryBytes=" + entryBytes);
    }
    reserveBuffer(entryBytes);
    try {
      int actualBytes =
          LZ4.safeDecompressor()
              .decompress(
                  payload.array(), payload.position(), payload.remaining(), buffer, 0, entryBytes);
      if (actualBytes != entryBytes) {
        throw createCorruption("has %d bytes, expected %d".formatted(actualBytes, entryBytes));
      }
    } catch (LZ4Exception exception) {
      throw createCorruption("does not decompress: " + exception.getMessage());
    }
    return ByteBuffer.wrap(buffer, 0, entryBytes);
  }

  private void reserveBuffer(int sizeBytes) {
    if (buffer.length < sizeBytes) {
      buffer = new byte[Math.max(sizeBytes, 2 * buffer.length)];
    }
  }

  private static StoreException createCorruption(String problem) {
    return new StoreException(ErrorCode.CORRUPTED, "a compressed log batch " + problem);
  }
}
