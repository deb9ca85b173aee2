package io.regionstore.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.ProtocolException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What both ends of a connection share. All state is confined to the event loop. */
abstract class Connection extends ChannelInboundHandlerAdapter
    implements FrameDecoder.FrameListener {
  static final int STALL_TIMEOUT_SECONDS = 5;

  final Channel channel;
  final FrameWriter writer;
  final FrameDecoder decoder;

  /** Idle checks since the last read. They are counted, so a pause of this process adds none. */
  int idleSeconds;

  private final TransportMemory memory;
  private final MemoryBudget.Account frameAccount;
  private boolean isDiscardingInput;
  private boolean isFrameOverBudget;
  private int stalledSeconds;
  private long lastRejectionCount;

  Connection(Channel channel, Executor loop, TransportMemory memory, MemoryBudget frameBudget) {
    this.memory = memory;
    this.frameAccount = frameBudget.createAccount();
    this.channel = channel;
    this.writer = new FrameWriter(channel, loop);
    this.decoder = new FrameDecoder(channel.alloc(), this);
  }

  /** Called once a second. */
  abstract void closeIfIdle();

  /** Called at most once, when the peer has violated the {@link WireFormat}. */
  abstract void handleProtocolError(String description);

  /** Called at the end of a frame after {@link #markFrameOverBudget}. */
  abstract void handleFrameOverBudget(long callId);

  /** Reserves the whole of a partial frame, so that it never waits for the memory of another. */
  final boolean tryReserveFrame(int bodyBytes) {
    return frameAccount.tryReserveBytes(WireFormat.HEADER_BYTES + (long) bodyBytes);
  }

  /** Records that the partial frame is skipped for lack of memory. */
  final void markFrameOverBudget() {
    isFrameOverBudget = true;
  }

  @Override
  public final void finishPartialFrame(long callId) {
    frameAccount.setHeldBytes(0);
    if (isFrameOverBudget) {
      isFrameOverBudget = false;
      // An earlier rejection would make the caller queue its retry behind the rest of the frame.
      handleFrameOverBudget(callId);
    }
  }

  final void recordProgress() {
    stalledSeconds = 0;
  }

  /**
   * Called once a second. Returns whether the connection must be closed, because it holds memory
   * without progress while other frames are rejected.
   */
  final boolean checkForStall(boolean hasUnsentResponses) {
    stalledSeconds = hasUnsentResponses || frameAccount.getHeldBytes() > 0 ? stalledSeconds + 1 : 0;
    long previousRejectionCount = lastRejectionCount;
    lastRejectionCount = memory.getRejectionCount();
    return stalledSeconds > STALL_TIMEOUT_SECONDS && lastRejectionCount != previousRejectionCount;
  }

  private void releaseInput() {
    decoder.release();
    frameAccount.setHeldBytes(0);
  }

  /** Builds the channel's pipeline. {@code tlsHandler} is null for a plaintext connection. */
  final void installHandlers(@Nullable ChannelHandler tlsHandler) {
    if (tlsHandler != null) {
      channel.pipeline().addLast(tlsHandler);
    }
    channel.pipeline().addLast(createInboundHandler());
  }

  /** Returns the handler that passes the channel's events to this connection. */
  ChannelHandler createInboundHandler() {
    return this;
  }

  final boolean isDiscardingInput() {
    return isDiscardingInput;
  }

  final void discardInput() {
    isDiscardingInput = true;
  }

  /** Closes the socket and frees the buffers. It may be called repeatedly. */
  @SuppressWarnings("FutureReturnValueIgnored") // Nothing can be done about a failed close.
  final void closeChannel() {
    discardInput();
    releaseInput();
    writer.release();
    // Bypasses TLS's close_notify, which waits for the peer. Frames reveal a truncation themselves.
    ChannelHandlerContext firstContext = channel.pipeline().firstContext();
    (firstContext == null ? channel : firstContext).close();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      if (!isDiscardingInput) {
        idleSeconds = 0;
        recordProgress();
        decoder.decode(input);
      }
    } catch (ProtocolException exception) {
      handleProtocolError(String.valueOf(exception.getMessage()));
    } finally {
      input.release();
      if (isDiscardingInput) {
        releaseInput();
      }
    }
  }
}
