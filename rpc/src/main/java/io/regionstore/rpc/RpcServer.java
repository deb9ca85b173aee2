package io.regionstore.rpc;

import io.netty.channel.Channel;
import io.netty.handler.ssl.OptionalSslHandler;
import io.regionstore.runtime.ErrorCode;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The handlers and accepted connections of a process. Connections belong to the event loop. */
final class RpcServer {
  /** A method and its handler. */
  record Endpoint<Q, R>(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {}

  private final int maxConnectionCount;
  private final Map<Integer, Endpoint<?, ?>> endpointsByMethodId = new ConcurrentHashMap<>();
  private final Set<ServerConnection> connections = new LinkedHashSet<>();

  RpcServer(int maxConnectionCount) {
    this.maxConnectionCount = maxConnectionCount;
  }

  <Q, R> void addEndpoint(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    endpointsByMethodId.put(method.id(), new Endpoint<>(method, handler));
  }

  @Nullable Endpoint<?, ?> findEndpoint(int methodId) {
    return endpointsByMethodId.get(methodId);
  }

  /** {@code tls} is null for a plaintext port. */
  void acceptConnection(Channel channel, @Nullable ServerTls tls) {
    var connection = new ServerConnection(channel, this, tls);
    connection.installHandlers(tls == null ? null : new OptionalSslHandler(tls.context()));
    connections.add(connection);
    if (connections.size() > maxConnectionCount && tls != null) {
      connection.closeChannel(); // An error frame would require a handshake first.
    } else if (connections.size() > maxConnectionCount) {
      connection.reject(
          ErrorCode.UNAVAILABLE,
          "the server is at its limit of " + maxConnectionCount + " connections");
    }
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
