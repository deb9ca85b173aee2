package io.regionstore.gateway;

import static java.util.Objects.requireNonNull;

import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.ServerTransportFilter;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ServerChannel;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.net.SocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Sends HTTP/2 pings on one connection, for which gRPC has no API. A response follows every frame
 * that the client sent before it received the ping. Confined to the connection's event loop.
 */
final class ConnectionPinger extends Http2FrameListenerDecorator {
  static final Attributes.Key<ConnectionPinger> ATTRIBUTE = Attributes.Key.create("pinger");

  /** Above the payloads of gRPC's own pings. */
  private static final long FIRST_PAYLOAD = 1L << 62;

  private final ChannelHandlerContext context;
  private final Http2ConnectionHandler handler;
  private final Map<Long, CompletableFuture<Void>> responsesByPayload = new HashMap<>();
  private long nextPayload = FIRST_PAYLOAD;

  private ConnectionPinger(ChannelHandlerContext context, Http2ConnectionHandler handler) {
    super(handler.decoder().frameListener());
    this.context = context;
    this.handler = handler;
  }

  Channel getChannel() {
    return context.channel();
  }

  /** The result completes with the client's response. Cancel it when it is no longer awaited. */
  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the connection.
  CompletableFuture<Void> sendPing() {
    long payload = nextPayload++;
    var response = new CompletableFuture<Void>();
    responsesByPayload.put(payload, response);
    response.whenCompleteAsync((_, _) -> responsesByPayload.remove(payload), context.executor());
    handler.encoder().writePing(context, /* ack= */ false, payload, context.newPromise());
    handler.flush(context);
    return response;
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext readContext, long payload) throws Http2Exception {
    CompletableFuture<Void> response = responsesByPayload.get(payload);
    if (response != null) {
      // Deferred, so that the frames that have arrived with it take effect first.
      context.executor().execute(() -> response.complete(null));
    } else if (payload < FIRST_PAYLOAD) {
      super.onPingAckRead(readContext, payload);
    }
  }

  /** Sets {@link #ATTRIBUTE}. gRPC identifies a connection only by its addresses. */
  static final class Installer extends ServerTransportFilter {
    private record Endpoints(@Nullable SocketAddress local, @Nullable SocketAddress remote) {}

    private final Map<Endpoints, Channel> channelsByEndpoints = new ConcurrentHashMap<>();

    ServerChannel trackConnections(ServerChannel serverChannel) {
      serverChannel
          .pipeline()
          .addLast(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object connection) {
                  addChannel((Channel) connection);
                  context.fireChannelRead(connection);
                }
              });
      return serverChannel;
    }

    @Override
    public Attributes transportReady(Attributes attributes) {
      var endpoints =
          new Endpoints(
              attributes.get(Grpc.TRANSPORT_ATTR_LOCAL_ADDR),
              attributes.get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
      ChannelHandlerContext context =
          requireNonNull(channelsByEndpoints.get(endpoints))
              .pipeline()
              .context(Http2ConnectionHandler.class);
      var handler = (Http2ConnectionHandler) context.handler();
      var pinger = new ConnectionPinger(context, handler);
      handler.decoder().frameListener(pinger);
      return attributes.toBuilder().set(ATTRIBUTE, pinger).build();
    }

    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
    private void addChannel(Channel channel) {
      var endpoints = new Endpoints(channel.localAddress(), channel.remoteAddress());
      channelsByEndpoints.put(endpoints, channel);
      channel.closeFuture().addListener(_ -> channelsByEndpoints.remove(endpoints, channel));
    }
  }
}
