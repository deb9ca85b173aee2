package io.regionstore.rpc;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.EventLoop;
import io.netty.handler.flow.FlowControlHandler;
import io.netty.handler.ssl.OptionalSslHandler;
import io.regionstore.runtime.ErrorCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** The handlers and accepted connections of one shard. Connections belong to its event loop. */
final class RpcServer {
  /** A method and its handler. */
  record Endpoint<Q, R>(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}

  private final EventLoop loop;
  private final TransportMemory memory;
  private final int maxConnectionCount;
  private final Map<Integer, Endpoint<?, ?>> endpointsByMethodId = new ConcurrentHashMap<>();
  private final Set<ServerConnection> connections = new LinkedHashSet<>();

  RpcServer(EventLoop loop, TransportMemory memory, int maxConnectionCount) {
    this.memory = memory;
    this.loop = loop;
    this.maxConnectionCount = maxConnectionCount;
  }

  <Q, R> void addEndpoint(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    endpointsByMethodId.put(method.id(), new Endpoint<>(method, handler));
  }

  @Nullable Endpoint<?, ?> findEndpoint(int methodId) {
    return endpointsByMethodId.get(methodId);
  }

  /**
   * Serves {@code channel}, or passes it to the shard that its {@link ShardPrefix} selects.
   *
   * @param tls null for a plaintext port
   */
  void acceptConnection(
      Channel channel, @Nullable ServerTls tls, IntFunction<RpcServer> serverByShardIndex) {
    ServerConnection connection = addConnection(channel, tls);
    ShardPrefix.Listener listener =
        (shardIndex, remainingInput) -> {
          if (connection.isDiscardingInput()) {
            remainingInput.release();
          } else {
            removeConnection(connection);
            serverByShardIndex.apply(shardIndex).takeOverChannel(channel, tls, remainingInput);
          }
        };
    channel.pipeline().addFirst(new ShardPrefix.Decoder(listener));
  }

  /** Registers {@code channel} with this server's loop. Called on the channel's present loop. */
  @SuppressWarnings("FutureReturnValueIgnored") // Netty closes a channel that fails to register.
  private void takeOverChannel(Channel channel, @Nullable ServerTls tls, ByteBuf remainingInput) {
    // Epoll reads to the end of the input after the peer's FIN, even without auto-read.
    var inputQueue = new FlowControlHandler();
    channel.config().setAutoRead(false);
    channel.pipeline().toMap().values().forEach(channel.pipeline()::remove);
    channel.pipeline().addLast(inputQueue).fireChannelRead(remainingInput);
    ChannelFutureListener resumeReading =
        registration -> {
          if (registration.isSuccess() && channel.isActive()) {
            addConnection(channel, tls);
            channel.pipeline().remove(inputQueue);
            channel.config().setAutoRead(true);
          }
        };
    channel.deregister().addListener(unused -> loop.register(channel).addListener(resumeReading));
  }

  private ServerConnection addConnection(Channel channel, @Nullable ServerTls tls) {
    var connection = new ServerConnection(channel, this, memory, tls);
    connection.installHandlers(tls == null ? null : new OptionalSslHandler(tls.context()));
    connections.add(connection);
    if (connections.size() > maxConnectionCount && tls != null) {
      connection.closeChannel(); // An error frame would require a handshake first.
    } else if (connections.size() > maxConnectionCount) {
      connection.reject(
          ErrorCode.UNAVAILABLE,
          "the server is at its limit of " + maxConnectionCount + " connections");
    }
    return connection;
  }

  void removeConnection(ServerConnection connection) {
    connections.remove(connection);
  }

  void closeIdleConnections() {
    List.copyOf(connections).forEach(ServerConnection::closeIfIdle);
  }

  /** Sends the responses that the sockets accept at once, and closes every connection. */
  void close() {
    for (ServerConnection connection : List.copyOf(connections)) {
      connection.writer.flush();
      connection.closeChannel();
    }
  }
}
