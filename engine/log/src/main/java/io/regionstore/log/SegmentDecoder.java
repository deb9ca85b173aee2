package io.regionstore.log;

import io.regionstore.log.LogService.EntryConsumer;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.compression.Codec;
import java.nio.ByteBuffer;

/**
 * Decodes one segment, which arrives in chunks of any size. Only a batch that spans chunks is
 * copied. An incomplete last batch yields no entry. Not thread-safe.
 */
final class SegmentDecoder {
  private final EntryConsumer consumer;
  private final BatchCompressor compressor =
      new BatchCompressor(/* allowsTemplates= */ () -> false);
  private final EntryDictionary.Assembler assembler = new EntryDictionary.Assembler();

  /** Collects a header, or a whole batch once its header is known. */
  private ByteBuffer partialBatch = ByteBuffer.allocate(BatchHeader.SIZE_BYTES);

  private long nextLsn;

  SegmentDecoder(long firstLsn, EntryConsumer consumer) {
    this.nextLsn = firstLsn;
    this.consumer = consumer;
  }

  /** Returns the LSN after the last decoded entry. */
  long getNextLsn() {
    return nextLsn;
  }

  /**
   * Decodes the segment's next bytes, from {@code offset} to the end of their batch or of {@code
   * chunk}, and returns the offset after them. Throws {@code CORRUPTED}.
   */
  int decodeNextBatch(byte[] chunk, int offset) {
    if (partialBatch.position() == 0 && chunk.length - offset >= BatchHeader.SIZE_BYTES) {
      BatchHeader header = BatchHeader.decode(chunk, offset);
      if (header.getBatchBytes() <= chunk.length - offset) {
        decodeBatch(header, chunk, offset);
        return offset + header.getBatchBytes();
      }
    }
    return offset + extendPartialBatch(chunk, offset);
  }

  /** Returns the number of bytes taken from {@code chunk}. */
  private int extendPartialBatch(byte[] chunk, int offset) {
    int length = Math.min(partialBatch.remaining(), chunk.length - offset);
    partialBatch.put(chunk, offset, length);
    if (!partialBatch.hasRemaining()) {
      BatchHeader header = BatchHeader.decode(partialBatch.array(), 0);
      if (header.getBatchBytes() > partialBatch.capacity()) {
        consumer.reserveMemory(header.getBatchBytes());
        partialBatch = ByteBuffer.allocate(header.getBatchBytes()).put(partialBatch.flip());
      } else {
        decodeBatch(header, partialBatch.array(), 0);
        partialBatch = ByteBuffer.allocate(BatchHeader.SIZE_BYTES);
      }
    }
    return length;
  }

  private void decodeBatch(BatchHeader header, byte[] bytes, int offset) {
    int payloadOffset = offset + BatchHeader.SIZE_BYTES;
    if (header.firstLsn() != nextLsn) {
      throw createCorruption("starts at firstLsn=" + header.firstLsn());
    }
    if (header.payloadChecksum()
        != BatchHeader.computeChecksum(bytes, payloadOffset, header.payloadBytes())) {
      throw createCorruption("fails its checksum");
    }
    ByteBuffer payload = ByteBuffer.wrap(bytes, payloadOffset, header.payloadBytes());
    if (header.codec() != Codec.NONE) {
      payload = compressor.decompressPayload(header.codec(), reserveDecodedSize(payload));
    }
    while (payload.hasRemaining()) {
      decodeRecord(payload);
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // The payload comes from ByteBuffer.wrap.
  private void decodeRecord(ByteBuffer payload) {
    int tag = readInt(payload);
    int length =
        tag == BatchHeader.FRAGMENT_TAG || tag == BatchHeader.DELTA_TAG ? readInt(payload) : tag;
    if (length < 0 || length > payload.remaining()) {
      throw createCorruption("has an entry with invalid length=" + length);
    }
    int offset = payload.position();
    payload.position(offset + length);
    switch (tag) {
      case BatchHeader.FRAGMENT_TAG ->
          assembler.addFragment(reserveDecodedSize(payload.slice(offset, length)));
      case BatchHeader.DELTA_TAG -> {
        ByteBuffer delta = reserveDecodedSize(payload.slice(offset, length));
        byte[] entry = assembler.takeDictionary().decodeDelta(delta);
        consumer.accept(nextLsn++, entry, 0, entry.length);
      }
      default -> consumer.accept(nextLsn++, payload.array(), offset, length);
    }
  }

  /**
   * Reserves the size with which a compressed payload, a fragment or a delta starts, and returns
   * {@code encoded}. Its own decoder rejects an invalid size.
   */
  private ByteBuffer reserveDecodedSize(ByteBuffer encoded) {
    if (encoded.remaining() >= Integer.BYTES) {
      consumer.reserveMemory(encoded.getInt(encoded.position()));
    }
    return encoded;
  }

  private int readInt(ByteBuffer payload) {
    if (payload.remaining() < Integer.BYTES) {
      throw createCorruption(
          "has an entry with an invalid length of %d bytes".formatted(payload.remaining()));
    }
    return payload.getInt();
  }

  private StoreException createCorruption(String problem) {
    return new StoreException(
        ErrorCode.CORRUPTED, "the log batch at lsn=%d %s".formatted(nextLsn, problem));
  }
}
