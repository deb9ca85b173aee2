package io.regionstore.fileservice.client;

import static io.regionstore.fileservice.FileMethods.CHUNK_BYTES;

import io.netty.buffer.ByteBuf;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.rpc.Transport;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The bytes that a writer has accepted and not yet sent. They are copied once, into pooled buffers
 * that the sockets of all replicas then share. Every chunk but the last has {@link
 * FileMethods#CHUNK_BYTES}. Confined to the event loop.
 */
final class UnsentChunks {
  private final Transport transport;
  private final Deque<ByteBuf> chunks = new ArrayDeque<>();

  UnsentChunks(Transport transport) {
    this.transport = transport;
  }

  /** With {@code expectsFullChunks}, a new chunk gets its final capacity at once. */
  void addBytes(byte[] bytes, int offset, int length, boolean expectsFullChunks) {
    for (int copiedLength = 0; copiedLength < length; ) {
      int remainingLength = length - copiedLength;
      if (chunks.isEmpty() || chunks.getLast().readableBytes() == CHUNK_BYTES) {
        chunks.add(
            transport.allocateBuffer(
                expectsFullChunks ? CHUNK_BYTES : Math.min(remainingLength, CHUNK_BYTES)));
      }
      ByteBuf chunk = chunks.getLast();
      int partLength = Math.min(remainingLength, CHUNK_BYTES - chunk.readableBytes());
      chunk.writeBytes(bytes, offset + copiedLength, partLength);
      copiedLength += partLength;
    }
  }

  /** Returns the length of the first chunk, or 0 if there is none. */
  int getFirstChunkLength() {
    return chunks.isEmpty() ? 0 : chunks.getFirst().readableBytes();
  }

  /** Removes the first chunk, which the caller must release. */
  ByteBuf takeFirstChunk() {
    return chunks.remove();
  }

  void releaseChunks() {
    chunks.forEach(ByteBuf::release);
    chunks.clear();
  }
}
