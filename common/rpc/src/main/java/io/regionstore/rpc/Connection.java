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
  final Channel channel;
  final FrameWriter writer;
  final FrameDecoder decoder;

  /** Idle checks since the last read. They are counted, so a pause of this process adds none. */
  int idleSeconds;

  private boolean isDiscardingInput;

  Connection(Channel channel, Executor loop) {
    this.channel = channel;
    this.writer = new FrameWriter(channel, loop);
    this.decoder = new FrameDecoder(channel.alloc(), this);
  }

  /** Called once a second. */
  abstract void closeIfIdle();

  /** Called at most once, when the peer has violated the {@link WireFormat}. */
  abstract void handleProtocolError(String description);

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
    decoder.release();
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
        decoder.decode(input);
      }
    } catch (ProtocolException exception) {
      handleProtocolError(String.valueOf(exception.getMessage()));
    } finally {
      input.release();
      if (isDiscardingInput) {
        decoder.release();
      }
    }
  }
}
