package io.regionstore.gateway;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListener;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;

/**
 * Gives gRPC a copy of each DATA frame, so that a partly received request uses about the bytes that
 * {@link CallMemory} counts. gRPC retains a frame until its message is complete, and a slice would
 * retain the whole read buffer, with the frames of all other streams.
 */
final class DataFrameCopier extends Http2FrameListenerDecorator {
  private DataFrameCopier(Http2FrameListener listener) {
    super(listener);
  }

  /** Covers the later frames of the HTTP/2 handler of {@code context}. */
  static void addToConnection(ChannelHandlerContext context) {
    Http2ConnectionDecoder decoder = ((Http2ConnectionHandler) context.handler()).decoder();
    decoder.frameListener(new DataFrameCopier(decoder.frameListener()));
  }

  @Override
  public int onDataRead(
      ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean endOfStream)
      throws Http2Exception {
    ByteBuf copy = data.copy();
    try {
      return super.onDataRead(context, streamId, copy, padding, endOfStream);
    } finally {
      copy.release();
    }
  }
}
