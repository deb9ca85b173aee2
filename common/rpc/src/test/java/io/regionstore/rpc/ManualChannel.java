package io.regionstore.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.net.ProtocolException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** A channel whose peer reads only during {@link #readFrames}. */
final class ManualChannel extends EmbeddedChannel {
  private static final int READ_BYTES = 4 << 10;

  record Frame(int type, int subject, long callId, ByteBuf body) {}

  private final UnpooledByteBufAllocator allocator = new UnpooledByteBufAllocator(false);
  private final List<Frame> frames = new ArrayList<>();
  private final FrameDecoder peerDecoder =
      new FrameDecoder(
          UnpooledByteBufAllocator.DEFAULT,
          (type, subject, callId, body) ->
              frames.add(new Frame(type, subject, callId, Unpooled.copiedBuffer(body))));
  private ByteBuf pendingInput = Unpooled.EMPTY_BUFFER;
  private boolean isPeerReading;

  ManualChannel() {
    config().setAllocator(allocator);
    freezeTime();
  }

  static ByteBuf encodeHeader(int type, int subject, long callId, int bodyBytes) {
    return Unpooled.buffer()
        .writeInt(bodyBytes)
        .writeShort(type)
        .writeShort(subject)
        .writeLong(callId);
  }

  long getAllocatedBytes() {
    return allocator.metric().usedDirectMemory() + allocator.metric().usedHeapMemory();
  }

  /** Delivers {@code input} in reads of {@link #READ_BYTES}, while auto-read is on. */
  void receiveBytes(ByteBuf input) {
    pendingInput =
        Unpooled.wrappedBuffer(ByteBufUtil.getBytes(pendingInput), ByteBufUtil.getBytes(input));
    while (pendingInput.isReadable() && config().isAutoRead()) {
      writeInbound(
          pendingInput.readRetainedSlice(Math.min(READ_BYTES, pendingInput.readableBytes())));
    }
  }

  void receiveZeros(int byteCount) {
    receiveBytes(Unpooled.wrappedBuffer(new byte[byteCount]));
  }

  void receiveControlFrame(int type, int subject, long value) {
    writeInbound(
        encodeHeader(type, subject, WireFormat.CONTROL_CALL_ID, Long.BYTES).writeLong(value));
  }

  /** Returns the frames since the last call, including those that are delayed by up to 1 s. */
  List<Frame> readFrames() throws ProtocolException {
    isPeerReading = true;
    receiveZeros(0);
    advanceTimeBy(1, TimeUnit.SECONDS);
    runScheduledPendingTasks();
    receiveZeros(0);
    runPendingTasks();
    flushOutbound();
    isPeerReading = false;
    frames.clear();
    for (ByteBuf output = readOutbound(); output != null; output = readOutbound()) {
      peerDecoder.decode(output);
      output.release();
    }
    return List.copyOf(frames);
  }

  @Override
  protected void doWrite(ChannelOutboundBuffer buffer) throws Exception {
    if (isPeerReading) {
      super.doWrite(buffer);
    }
  }
}
