package io.regionstore.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.ServerChannel;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameTypes;

/**
 * Replaces the code {@code CANCEL} of outgoing RST_STREAM frames with {@code INTERNAL_ERROR}.
 *
 * <p>gRPC resets streams with {@code CANCEL} after a keepalive timeout or an internal error, and
 * has no option for the code. Google's Node client takes that code for the successful end of a
 * read.
 */
final class ResetCodeRewriter extends ChannelOutboundHandlerAdapter {
  // The layout of a frame, from sections 4.1 and 6.4 of RFC 9113.
  private static final int TYPE_OFFSET = 3;
  private static final int HEADER_BYTES = Http2CodecUtil.FRAME_HEADER_LENGTH;

  private int frameOffset;
  private int payloadBytes;
  private byte frameType;

  /** Adds a rewriter to each connection that {@code serverChannel} accepts. */
  static ServerChannel addToConnections(ServerChannel serverChannel) {
    serverChannel
        .pipeline()
        .addLast(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object connection) {
                ((Channel) connection).pipeline().addFirst(new Installer());
                context.fireChannelRead(connection);
              }
            });
    return serverChannel;
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise)
      throws Exception {
    if (message instanceof ByteBuf frames) {
      rewriteFrames(frames);
    }
    super.write(context, message, promise);
  }

  /** A frame may span several buffers. */
  private void rewriteFrames(ByteBuf buffer) {
    for (int index = buffer.readerIndex(); index < buffer.writerIndex(); ) {
      int length = 1;
      if (frameOffset < TYPE_OFFSET) {
        payloadBytes = (payloadBytes << Byte.SIZE) | buffer.getUnsignedByte(index);
      } else if (frameOffset == TYPE_OFFSET) {
        frameType = buffer.getByte(index);
      } else if (frameOffset >= HEADER_BYTES) {
        length = Math.min(buffer.writerIndex() - index, HEADER_BYTES + payloadBytes - frameOffset);
      }
      index += length;
      frameOffset += length;
      if (frameOffset == HEADER_BYTES + payloadBytes) {
        if (frameType == Http2FrameTypes.RST_STREAM
            && buffer.getByte(index - 1) == Http2Error.CANCEL.code()) {
          buffer.setByte(index - 1, (int) Http2Error.INTERNAL_ERROR.code());
        }
        frameOffset = 0;
        payloadBytes = 0;
      }
    }
  }

  /**
   * Inserts the rewriter between TLS and HTTP/2, and adds a {@link HalfClosedStreamResetter} and a
   * {@link DataFrameCopier}, once gRPC has negotiated the protocol.
   */
  private static final class Installer extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Http2Exception {
      context.fireChannelRead(message);
      ChannelHandlerContext http2 = context.pipeline().context(Http2ConnectionHandler.class);
      if (http2 != null && !context.isRemoved()) {
        context.pipeline().addBefore(http2.name(), null, new ResetCodeRewriter()).remove(this);
        HalfClosedStreamResetter.addToConnection(http2);
        DataFrameCopier.addToConnection(http2);
      }
    }
  }
}
