package io.regionstore.rpc;

import static io.regionstore.rpc.WireFormat.HEADER_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one connection's outbound frames into one pooled buffer, and hands that to the socket
 * once per turn of the event loop. A large payload is queued by reference. An idle connection holds
 * no buffer.
 */
final class FrameWriter {
  /** No request or response is queued behind this many unsent bytes. */
  static final long MAX_QUEUED_BYTES = 64 << 20;

  private static final int MIN_BUFFER_BYTES = 512;

  /** A buffer of this size takes no further frame, so that growing it never copies more. */
  private static final int FULL_BUFFER_BYTES = 64 << 10;

  /** A smaller payload is copied, which costs less than a further buffer in the write. */
  private static final int MIN_SHARED_PAYLOAD_BYTES = 8 << 10;

  /** A larger buffer is written in slices, whose completions show the peer's progress. */
  private static final int MAX_WRITE_BYTES = 512 << 10;

  private final Channel channel;
  private final Executor loop;
  private final Runnable flushTask = this::flush;
  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>(1);

  /** The last of {@link #buffers}, unless that is a payload. */
  private @Nullable ByteBuf openBuffer;

  private int nextBufferBytes = MIN_BUFFER_BYTES;

  /** The channel's loop, which may be the transfer loop, subtracts what it has written. */
  private final AtomicLong queuedBytes = new AtomicLong();

  private int version = WireFormat.VERSION;
  private Runnable writeListener = () -> {};
  private boolean hasPreamble;
  private boolean isFlushScheduled;
  private boolean isSuspended;

  FrameWriter(Channel channel, Executor loop) {
    this.channel = channel;
    this.loop = loop;
  }

  /** Returns a writer whose frames wait until they are passed to {@link #takeFrames}. */
  FrameWriter createDeferredWriter() {
    var deferred = new FrameWriter(channel, loop);
    deferred.hasPreamble = true;
    deferred.isSuspended = true;
    return deferred;
  }

  /**
   * Queues the frames of {@code deferred}, which must not be used again, after an earlier frame.
   */
  void takeFrames(FrameWriter deferred) {
    buffers.addAll(deferred.buffers);
    deferred.buffers.clear();
    queuedBytes.addAndGet(deferred.queuedBytes.get());
    openBuffer = null;
    scheduleFlush();
  }

  /** {@code listener} runs on the channel's loop after each write has succeeded or failed. */
  void setWriteListener(Runnable listener) {
    writeListener = listener;
  }

  long getQueuedBytes() {
    return queuedBytes.get();
  }

  /** Returns whether the bytes that the socket has not accepted have reached their bound. */
  boolean isFull() {
    return queuedBytes.get() >= MAX_QUEUED_BYTES;
  }

  /** Queues a frame. Queues nothing, and throws, if the codec fails or the body is too large. */
  <T> void writeFrame(int type, int subject, long callId, Codec<T> codec, T message) {
    ByteBuf buffer = getOpenBuffer();
    int start = buffer.writerIndex();
    int end = start;
    try {
      int expectedEnd = start + HEADER_BYTES + checkBodyLength(codec.getEncodedBytes(message));
      if (expectedEnd > Math.max(FULL_BUFFER_BYTES, buffer.capacity())) {
        // Growth on demand would round the capacity up to twice the bytes that are counted.
        buffer.capacity(expectedEnd);
      }
      buffer.writeInt(0).writeShort(type).writeShort(subject).writeLong(callId);
      ByteBuf payload = codec.encodeHead(message, buffer);
      int bodyLength = buffer.writerIndex() - start - HEADER_BYTES + payload.readableBytes();
      buffer.setInt(start, checkBodyLength(bodyLength));
      queuePayload(buffer, payload);
      end = buffer.writerIndex();
    } finally {
      buffer.writerIndex(end);
      queuedBytes.addAndGet(end - start);
      scheduleFlush();
    }
  }

  /** Sets the version of the preamble. It must precede the first frame. */
  void setVersion(int version) {
    this.version = version;
  }

  /** Sends the preamble now, instead of with the first frame. */
  void sendPreamble() {
    getOpenBuffer();
    flush();
  }

  /** While {@code isSuspended}, frames are queued and {@link #flush} does nothing. */
  void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
  }

  /** Writes the queued frames to the channel, unless it is not connected. */
  void flush() {
    isFlushScheduled = false;
    if (isSuspended || !channel.isActive() || buffers.isEmpty()) {
      return;
    }
    // A large frame is often followed by another, and growth copies a buffer's whole capacity.
    int lastLength = openBuffer == null ? 0 : openBuffer.readableBytes();
    nextBufferBytes =
        lastLength > 2 * FULL_BUFFER_BYTES
            ? MIN_BUFFER_BYTES
            : Math.max(MIN_BUFFER_BYTES, lastLength);
    openBuffer = null;
    for (ByteBuf buffer = buffers.poll(); buffer != null; buffer = buffers.poll()) {
      int length = buffer.readableBytes();
      while (buffer.readableBytes() > MAX_WRITE_BYTES) {
        writeBuffer(buffer.readRetainedSlice(MAX_WRITE_BYTES), /* releasedBytes= */ 0);
      }
      writeBuffer(buffer, length);
    }
    channel.flush();
  }

  /** Frees the frames that were never written to the channel. */
  void release() {
    buffers.forEach(ByteBuf::release);
    buffers.clear();
    openBuffer = null;
  }

  /** Discards all frames. Nothing may have been written to the channel. */
  void resetStream() {
    release();
    queuedBytes.set(0);
    hasPreamble = false;
  }

  private static int checkBodyLength(int bodyLength) {
    if (bodyLength > Transport.MAX_MESSAGE_BYTES) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "the message has %d bytes, and the limit is %d"
              .formatted(bodyLength, Transport.MAX_MESSAGE_BYTES));
    }
    return bodyLength;
  }

  private void writeBuffer(ByteBuf buffer, int releasedBytes) {
    // Netty closes the channel after a failed write.
    ChannelFuture written = channel.write(buffer);
    written.addListener(
        unused -> {
          queuedBytes.addAndGet(-releasedBytes);
          writeListener.run();
        });
  }

  private void queuePayload(ByteBuf head, ByteBuf payload) {
    if (payload.readableBytes() >= MIN_SHARED_PAYLOAD_BYTES) {
      // A slice has indexes of its own, and no capacity into which TLS could merge later frames.
      buffers.add(payload.retainedSlice());
      queuedBytes.addAndGet(payload.readableBytes());
      openBuffer = null;
    } else if (payload.isReadable()) {
      head.writeBytes(payload, payload.readerIndex(), payload.readableBytes());
    }
  }

  private ByteBuf getOpenBuffer() {
    ByteBuf buffer = openBuffer;
    if (buffer == null || buffer.readableBytes() >= FULL_BUFFER_BYTES) {
      buffer = channel.alloc().ioBuffer(nextBufferBytes);
      buffers.add(buffer);
      openBuffer = buffer;
      if (!hasPreamble) {
        hasPreamble = true;
        buffer.writeInt(WireFormat.MAGIC).writeInt(version);
        queuedBytes.addAndGet(WireFormat.PREAMBLE_BYTES);
      }
    }
    return buffer;
  }

  private void scheduleFlush() {
    if (!isFlushScheduled && channel.isActive()) {
      isFlushScheduled = true;
      loop.execute(flushTask);
    }
  }
}
