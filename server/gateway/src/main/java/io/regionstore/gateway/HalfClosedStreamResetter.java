package io.regionstore.gateway;

import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionAdapter;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Stream;

/**
 * Sends RST_STREAM with {@code NO_ERROR} after the trailers of a call whose request is incomplete,
 * so that the client keeps the status and discards its unsent data (section 8.1 of RFC 9113).
 *
 * <p>gRPC neither resets such a stream nor extends its flow-control window.
 */
final class HalfClosedStreamResetter extends Http2ConnectionAdapter {
  private final ChannelHandlerContext context;
  private final Http2ConnectionHandler handler;

  private HalfClosedStreamResetter(ChannelHandlerContext context, Http2ConnectionHandler handler) {
    this.context = context;
    this.handler = handler;
  }

  /** Covers the current and future streams of the HTTP/2 handler of {@code context}. */
  static void addToConnection(ChannelHandlerContext context) throws Http2Exception {
    var handler = (Http2ConnectionHandler) context.handler();
    var resetter = new HalfClosedStreamResetter(context, handler);
    handler.connection().addListener(resetter);
    handler
        .connection()
        .forEachActiveStream(
            stream -> {
              resetter.onStreamHalfClosed(stream);
              return true;
            });
  }

  @Override
  public void onStreamHalfClosed(Http2Stream stream) {
    if (stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL) {
      // Deferred, because the encoder is still inside the write of the trailers.
      context.executor().execute(() -> resetStream(stream));
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
  private void resetStream(Http2Stream stream) {
    if (stream.state() == Http2Stream.State.HALF_CLOSED_LOCAL) {
      handler.resetStream(context, stream.id(), Http2Error.NO_ERROR.code(), context.newPromise());
      handler.flush(context);
    }
  }
}
