package io.regionstore.rpc;

import io.regionstore.runtime.Environment;
import io.regionstore.runtime.PeriodicTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One event loop of a {@link NettyRuntime}, with its own handlers and connections. */
public final class NettyShard {
  final Sockets sockets;
  final RpcServer server;

  private final NettyEnvironment environment;
  private final Executor resolverExecutor;
  private final int maxConnectionCount;
  private final RpcClient client;
  private volatile Transport transport;

  /** {@link #client} and those of {@link #createTransport}. Confined to the event loop. */
  private final List<RpcClient> clients = new ArrayList<>();

  NettyShard(
      Sockets sockets,
      NettyEnvironment environment,
      Executor resolverExecutor,
      int maxConnectionCount) {
    this.sockets = sockets;
    this.environment = environment;
    this.resolverExecutor = resolverExecutor;
    this.maxConnectionCount = maxConnectionCount;
    client = new RpcClient(sockets, environment, resolverExecutor, maxConnectionCount);
    clients.add(client);
    transport = new NettyTransport(client);
    server = new RpcServer(sockets.getLoop(), sockets.getMemory(), maxConnectionCount);
    PeriodicTasks.repeatAtInterval(
        environment, Duration.ofSeconds(1), () -> true, this::maintainConnections);
  }

  public Environment getEnvironment() {
    return environment;
  }

  public Transport getTransport() {
    return transport;
  }

  void wrapTransport(UnaryOperator<Transport> wrapper) {
    transport = wrapper.apply(getTransport());
  }

  /** See {@link NettyRuntime#createTransport}. */
  public Transport createTransport(@Nullable Credential credential) {
    var addedClient = new RpcClient(sockets, environment, resolverExecutor, maxConnectionCount);
    if (credential != null) {
      addedClient.enableTls(new ClientTls(credential));
    }
    environment.execute(() -> clients.add(addedClient));
    return new NettyTransport(addedClient);
  }

  void callWithTls(Credential credential) {
    var tls = new ClientTls(credential);
    environment.execute(() -> client.enableTls(tls));
  }

  /** Fails the pending calls and closes every connection. Called on the event loop. */
  void closeConnections() {
    clients.forEach(RpcClient::close);
    server.close();
  }

  private void maintainConnections() {
    clients.forEach(RpcClient::refreshCredential);
    clients.forEach(RpcClient::closeIdleConnections);
    server.closeIdleConnections();
  }

  private final class NettyTransport implements Transport {
    private final RpcClient outboundClient;

    NettyTransport(RpcClient outboundClient) {
      this.outboundClient = outboundClient;
    }

    @Override
    public <Q, R> CompletableFuture<R> call(
        Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      if (!environment.isCurrentThread()) {
        throw new IllegalStateException(
            "%s was called on thread %s, not on the event loop"
                .formatted(method.name(), Thread.currentThread().getName()));
      }
      return outboundClient.sendCall(address, method, request, timeout);
    }

    @Override
    public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      server.addEndpoint(method, handler);
    }
  }
}
