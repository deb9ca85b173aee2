package io.regionstore.log;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.compression.AdaptiveCompressor.Payload;
import io.regionstore.runtime.compression.Codec;
import io.regionstore.runtime.compression.RecordCompressor;
import java.nio.ByteBuffer;
import java.util.function.BooleanSupplier;
import java.util.zip.DataFormatException;

/** Converts batches to and from the compressed format of {@link BatchHeader}. Not thread-safe. */
@SuppressWarnings("ByteBufferBackingArray") // Every buffer here comes from ByteBuffer.wrap.
final class BatchCompressor {
  /** A smaller batch would save few bytes for the 4 µs that each call of zstd costs. */
  private static final int MIN_PAYLOAD_BYTES = 2 << 10;

  /** A larger batch would occupy the event loop for several milliseconds. */
  private static final int MAX_PAYLOAD_BYTES = 2 << 20;

  private static final int BLOCK_OFFSET = BatchHeader.SIZE_BYTES + Integer.BYTES;

  private final RecordCompressor compressor;
  private byte[] buffer = new byte[0];

  BatchCompressor(BooleanSupplier allowsTemplates) {
    compressor = new RecordCompressor(allowsTemplates);
  }

  /**
   * Returns the stored form of {@code batch}, which is finished. It starts at index 0 of its array,
   * and is valid until the next call.
   */
  ByteBuffer compressBatch(ByteBuffer batch) {
    int payloadBytes = batch.limit() - BatchHeader.SIZE_BYTES;
    if (payloadBytes < MIN_PAYLOAD_BYTES || payloadBytes > MAX_PAYLOAD_BYTES) {
      return batch;
    }

    reserveBuffer(BLOCK_OFFSET + Codec.getMaxPayloadLength(payloadBytes));
    Payload payload =
        compressor.compress(
            batch.array(), BatchHeader.SIZE_BYTES, payloadBytes, buffer, BLOCK_OFFSET);
    if (payload.codec() == Codec.NONE) {
      return batch;
    }
    int sizeBytes = BLOCK_OFFSET + payload.length();
    ByteBuffer compressed =
        ByteBuffer.wrap(buffer, 0, sizeBytes).putInt(BatchHeader.SIZE_BYTES, payloadBytes);
    long firstLsn = BatchHeader.decode(batch.array(), 0).firstLsn();
    BatchHeader.writeHeader(buffer, sizeBytes, firstLsn, payload.codec());
    return compressed;
  }

  /** Returns the entries in {@code payload}, valid until the next call, or throws CORRUPTED. */
  ByteBuffer decompressPayload(Codec codec, ByteBuffer payload) {
    int entryBytes = payload.remaining() < Integer.BYTES ? -1 : payload.getInt();
    if (entryBytes < 0 || entryBytes > BatchHeader.MAX_PAYLOAD_BYTES) {
      throw createCorruption("has invalid entryBytes=" + entryBytes);
    }
    reserveBuffer(entryBytes);
    try {
      codec.decompress(
          payload.array(), payload.position(), payload.remaining(), buffer, entryBytes);
    } catch (DataFormatException exception) {
      throw createCorruption(String.valueOf(exception.getMessage()));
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
