package io.regionstore.rpc;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.EventExecutor;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The outbound connections of a process, and their timeouts. Confined to the event loop. */
final class RpcClient {
  /** What a connection is opened for. */
  record Route(Address address, TrafficClass trafficClass, int version) {
    // The generated methods use method handles, which cost a lean server 4% of its CPU time.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Route route
          && trafficClass == route.trafficClass
          && version == route.version
          && address.port() == route.address.port()
          && address.shardIndex() == route.address.shardIndex()
          && address.host().equals(route.address.host());
    }

    @Override
    public int hashCode() {
      int processHash = 65_599 * address.host().hashCode() + address.port();
      return 67 * processHash + address.shardIndex() + trafficClass.hashCode() * version;
    }
  }

  private final Sockets sockets;
  private final EventLoop loop;
  private final Executor resolverExecutor;
  private final int maxConnectionCount;
  private final TimeoutClock clock;
  private final Map<Route, ClientConnection> connectionsByRoute = new HashMap<>();

  /** Includes retired connections, which have no route. */
  private final Set<ClientConnection> connections = new LinkedHashSet<>();

  /** See {@link CredentialContent#outdatesConnectionsOf}. */
  private final Set<ClientConnection> outdatedConnections = new LinkedHashSet<>();

  private @Nullable ClientTls tls;
  private @Nullable CredentialContent lastContent;
  private boolean isClosed;

  RpcClient(Sockets sockets, EventLoop loop, Executor resolverExecutor, int maxConnectionCount) {
    this.sockets = sockets;
    this.loop = loop;
    this.resolverExecutor = resolverExecutor;
    this.maxConnectionCount = maxConnectionCount;
    this.clock = new TimeoutClock(loop, this::expireCalls);
  }

  EventExecutor getLoop() {
    return sockets.getLoop();
  }

  TransportMemory getMemory() {
    return sockets.getMemory();
  }

  long getClockNanos() {
    return clock.getNanos();
  }

  void enableTls(ClientTls tls) {
    this.tls = tls;
    lastContent = tls.getCredential().getContent();
  }

  <Q, R> CompletableFuture<R> sendCall(
      Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    var route =
        new Route(address, method.trafficClass(), ServerProtocol.selectVersion(method.id()));
    ClientConnection connection = connectionsByRoute.get(route);
    if (connection == null) {
      try {
        connection = openConnection(route);
      } catch (RpcException | ChannelException exception) {
        return failedFuture(
            new RpcException(
                ErrorCode.UNAVAILABLE,
                "cannot connect to " + address + ": " + exception.getMessage()));
      }
    }
    long nowNanos = clock.getNanos();
    CompletableFuture<R> result = connection.sendCall(method, request, timeout, nowNanos);
    clock.scheduleTick(nowNanos, connection.getEarliestDeadlineNanos());
    return result;
  }

  /** Makes the next call on the route of {@code connection} open a new connection. */
  void removeRoute(ClientConnection connection) {
    connectionsByRoute.remove(connection.getRoute(), connection);
  }

  void removeConnection(ClientConnection connection) {
    removeRoute(connection);
    connections.remove(connection);
  }

  void closeIdleConnections() {
    List.copyOf(connections).forEach(ClientConnection::closeIfIdle);
  }

  void refreshCredential() {
    if (tls == null) {
      return;
    }
    Credential credential = tls.getCredential();
    credential.requestReload(resolverExecutor);
    CredentialContent content = credential.getContent();
    if (content.outdatesConnectionsOf(requireNonNull(lastContent))) {
      outdatedConnections.addAll(connections);
    }
    lastContent = content;
    outdatedConnections.removeIf(ClientConnection::tryRetire);
  }

  void close() {
    isClosed = true;
    List.copyOf(connections).forEach(connection -> connection.close("the transport is closed"));
  }

  private ClientConnection openConnection(Route route) {
    if (isClosed) {
      throw new RpcException(ErrorCode.UNAVAILABLE, "the transport is closed");
    }
    if (connections.size() >= maxConnectionCount) {
      evictConnection();
    }
    Channel channel = sockets.openChannel(route.trafficClass());
    var connection = new ClientConnection(channel, this, route, tls, clock.getNanos());
    connection.installHandlers(tls == null ? null : tls.createHandler(channel));
    if (route.address().shardIndex() != 0) {
      channel.pipeline().addFirst(new ShardPrefix.Encoder(route.address().shardIndex()));
    }
    connectionsByRoute.put(route, connection);
    connections.add(connection);
    // The connect runs in a later task, so its failure finds the first call already pending.
    Address address = route.address();
    Executor executor = NetUtil.isValidIpV4Address(address.host()) ? loop : resolverExecutor;
    executor.execute(() -> resolveAndConnect(connection, address));
    return connection;
  }

  /** Blocks unless the host is an IP address. */
  private void resolveAndConnect(ClientConnection connection, Address address) {
    var socketAddress = new InetSocketAddress(address.host(), address.port());
    loop.execute(
        () -> {
          if (socketAddress.isUnresolved()) {
            connection.close("cannot resolve the host name");
          } else {
            connection.connect(socketAddress);
          }
        });
  }

  private void evictConnection() {
    connections.stream()
        .filter(connection -> !connection.isBusy())
        .max(Comparator.comparingInt(connection -> connection.idleSeconds))
        .orElseThrow(
            () ->
                new RpcException(
                    ErrorCode.UNAVAILABLE, "all " + maxConnectionCount + " connections are busy"))
        .close("the connection was evicted");
  }

  /** Returns the earliest deadline that is still pending. */
  private long expireCalls() {
    long nowNanos = clock.getNanos();
    connections.stream()
        .filter(connection -> connection.getEarliestDeadlineNanos() <= nowNanos)
        .toList()
        .forEach(connection -> connection.expireCalls(nowNanos));
    return connections.stream()
        .filter(ClientConnection::isBusy)
        .mapToLong(ClientConnection::getEarliestDeadlineNanos)
        .min()
        .orElse(TimeoutClock.NEVER);
  }
}
