package io.regionstore.rpc;

import static io.regionstore.rpc.WireFormat.HEADER_BYTES;
import static io.regionstore.rpc.WireFormat.PREAMBLE_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.net.ProtocolException;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Splits a byte stream in the {@link WireFormat} into frames.
 *
 * <p>A frame that lies within one socket read is passed on in place. Any other is copied into a
 * buffer of at most {@link #GROWTH_FACTOR} times the bytes received, whatever length it claims. A
 * frame that the listener does not admit is skipped, and takes no memory.
 */
final class FrameDecoder {
  static final int GROWTH_FACTOR = 4;

  /** A larger buffer often needs a new chunk of the pool, whose page faults stall the loop. */
  private static final int MAX_CONTIGUOUS_BYTES = 4 << 20;

  private static final int COMPONENT_BYTES = 896 << 10;

  /** Receives frames. {@code body} is valid only during the call. */
  interface FrameListener {
    void handleFrame(int type, int subject, long callId, ByteBuf body) throws ProtocolException;

    /** Returns whether to buffer a frame whose body has not arrived with its header. */
    default boolean admitFrame(int type, int subject, long callId, int bodyBytes)
        throws ProtocolException {
      return true;
    }

    /** Called after the last byte of a frame that was passed to {@link #admitFrame}. */
    default void finishPartialFrame(long callId) {}
  }

  private final ByteBufAllocator allocator;
  private final FrameListener listener;
  private boolean hasPreamble;
  private int version;

  /** The start of a preamble or frame whose end has not arrived. */
  private @Nullable ByteBuf fragment;

  private int fragmentTargetBytes;
  private int remainingSkipBytes;
  private OptionalLong partialCallId = OptionalLong.empty();

  FrameDecoder(ByteBufAllocator allocator, FrameListener listener) {
    this.allocator = allocator;
    this.listener = listener;
  }

  boolean hasPreamble() {
    return hasPreamble;
  }

  /** Returns the version in the preamble, or 0 before it has arrived. */
  int getVersion() {
    return version;
  }

  /** Returns what the frame in progress is known to lack. */
  int getMissingBytes() {
    return fragment == null ? remainingSkipBytes : fragmentTargetBytes - fragment.readableBytes();
  }

  /** Returns the call id of the frame whose header has arrived, and whose end has not. */
  OptionalLong getPartialCallId() {
    return partialCallId;
  }

  /** Consumes all of {@code input}. After an exception, only {@link #release} may be called. */
  void decode(ByteBuf input) throws ProtocolException {
    while (input.isReadable()) {
      if (remainingSkipBytes > 0) {
        skipInput(input);
        continue;
      }
      int requiredBytes = getRequiredBytes(fragment == null ? input : fragment);
      if (fragment == null && input.readableBytes() >= requiredBytes) {
        consume(input, requiredBytes);
        continue;
      }
      if (fragment == null && startSkipUnlessAdmitted(input)) {
        continue;
      }
      ByteBuf extended = extendFragment(input, requiredBytes);
      if (extended.readableBytes() == getRequiredBytes(extended)) {
        fragment = null;
        try {
          consume(extended, extended.readableBytes());
        } finally {
          extended.release();
        }
        finishPartialFrame();
      } else if (startSkipUnlessAdmitted(extended)) {
        release();
      }
    }
  }

  /** Consumes {@code start}, the start of a frame, if the listener rejects its header. */
  private boolean startSkipUnlessAdmitted(ByteBuf start) throws ProtocolException {
    int frameBytes = getRequiredBytes(start);
    if (frameBytes <= HEADER_BYTES || partialCallId.isPresent()) {
      return false;
    }
    int index = start.readerIndex();
    long callId = start.getLong(index + WireFormat.CALL_ID_OFFSET);
    partialCallId = OptionalLong.of(callId);
    fragmentTargetBytes = frameBytes;
    if (listener.admitFrame(
        start.getUnsignedShort(index + WireFormat.TYPE_OFFSET),
        start.getUnsignedShort(index + WireFormat.SUBJECT_OFFSET),
        callId,
        frameBytes - HEADER_BYTES)) {
      return false;
    }
    remainingSkipBytes = frameBytes;
    skipInput(start);
    return true;
  }

  private void skipInput(ByteBuf input) {
    int skippedBytes = Math.min(remainingSkipBytes, input.readableBytes());
    input.skipBytes(skippedBytes);
    remainingSkipBytes -= skippedBytes;
    if (remainingSkipBytes == 0) {
      finishPartialFrame();
    }
  }

  private void finishPartialFrame() {
    OptionalLong callId = partialCallId;
    partialCallId = OptionalLong.empty();
    callId.ifPresent(listener::finishPartialFrame);
  }

  int getBufferCapacity() {
    return fragment == null ? 0 : fragment.capacity();
  }

  /** Frees the buffered part of an admitted frame, and skips its rest. */
  void skipPartialFrame() {
    remainingSkipBytes = getMissingBytes();
    release();
  }

  /** Frees the buffered part of an incomplete frame. */
  void release() {
    if (fragment != null) {
      fragment.release();
      fragment = null;
    }
  }

  /** Returns the size of what starts {@code buffer}, or of a header while that is incomplete. */
  private int getRequiredBytes(ByteBuf buffer) throws ProtocolException {
    if (!hasPreamble) {
      return PREAMBLE_BYTES;
    }
    if (buffer.readableBytes() < HEADER_BYTES) {
      return HEADER_BYTES;
    }
    long bodyLength = buffer.getUnsignedInt(buffer.readerIndex());
    if (bodyLength > Transport.MAX_MESSAGE_BYTES) {
      throw new ProtocolException(
          "the frame claims %d bytes, and the limit is %d"
              .formatted(bodyLength, Transport.MAX_MESSAGE_BYTES));
    }
    return HEADER_BYTES + (int) bodyLength;
  }

  private ByteBuf extendFragment(ByteBuf input, int requiredBytes) {
    fragmentTargetBytes = requiredBytes;
    int bufferedBytes = fragment == null ? 0 : fragment.readableBytes();
    int newBytes = Math.min(input.readableBytes(), requiredBytes - bufferedBytes);
    boolean isLarge = requiredBytes > MAX_CONTIGUOUS_BYTES;
    int receivedBytes = bufferedBytes + newBytes;
    int capacity = Math.min(requiredBytes, GROWTH_FACTOR * receivedBytes);
    if (fragment == null) {
      fragment = allocator.ioBuffer(capacity);
    } else if (fragment.writableBytes() < newBytes && isLarge) {
      if (!(fragment instanceof CompositeByteBuf)) {
        fragment =
            allocator
                .compositeDirectBuffer(Integer.MAX_VALUE)
                .addComponent(/* increaseWriterIndex= */ true, fragment);
      }
      fragment.capacity(
          Math.min(requiredBytes, receivedBytes + Math.min(receivedBytes, COMPONENT_BYTES)));
    } else if (fragment.writableBytes() < newBytes) {
      fragment.capacity(capacity);
    }
    return fragment.writeBytes(input, newBytes);
  }

  private void consume(ByteBuf buffer, int length) throws ProtocolException {
    int start = buffer.readerIndex();
    buffer.skipBytes(length);
    if (hasPreamble) {
      listener.handleFrame(
          buffer.getUnsignedShort(start + WireFormat.TYPE_OFFSET),
          buffer.getUnsignedShort(start + WireFormat.SUBJECT_OFFSET),
          buffer.getLong(start + WireFormat.CALL_ID_OFFSET),
          buffer.slice(start + HEADER_BYTES, length - HEADER_BYTES));
    } else {
      version = buffer.getInt(start + Integer.BYTES);
      checkPreamble(buffer.getInt(start), version);
      hasPreamble = true;
    }
  }

  private static void checkPreamble(int magic, int version) throws ProtocolException {
    if (magic != WireFormat.MAGIC) {
      throw new ProtocolException(
          "not the regionstore protocol: the stream starts with 0x%08x, expected 0x%08x"
              .formatted(magic, WireFormat.MAGIC));
    }
    if (version < WireFormat.VERSION || version > ServerProtocol.VERSION) {
      throw new ProtocolException(
          "unsupported protocol version %d, expected %d to %d"
              .formatted(version, WireFormat.VERSION, ServerProtocol.VERSION));
    }
  }
}
