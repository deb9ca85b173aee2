package io.regionstore.simulation;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.LivenessProbe;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One process's handlers and outgoing connections. */
final class SimulatedTransport implements Transport {
  private record Route(Address address, TrafficClass trafficClass) {}

  private record Endpoint(int shardIndex, int methodId) {}

  private final Simulation simulation;
  private final SimulatedProcess process;
  private final Map<Route, Connection> connections = new LinkedHashMap<>();
  private final Map<Endpoint, Function<ByteBuf, CompletableFuture<byte[]>>> handlers =
      new HashMap<>();
  private int shardCount = 1;

  SimulatedTransport(Simulation simulation, SimulatedProcess process) {
    this.simulation = simulation;
    this.process = process;
    addHandler(LivenessProbe.SHARD_INDEX, LivenessProbe.METHOD, CompletableFuture::completedFuture);
  }

  @Override
  public ByteBuf allocateBuffer(int initialCapacity) {
    return new PoisonedBuffer(initialCapacity);
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    byte[] encodedRequest;
    try {
      encodedRequest = Connection.encode(method.requestCodec(), request);
    } catch (StoreException exception) {
      return failedFuture(exception);
    }
    var result = new CompletableFuture<R>();
    process.emitEffect(
        () ->
            getOpenConnection(new Route(address, method.trafficClass()))
                .startCall(method, encodedRequest, timeout, result));
    return result;
  }

  @Override
  public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    addHandler(0, method, handler);
  }

  /** Returns a view of this transport that serves the calls to the shard at {@code shardIndex}. */
  Transport createShardTransport(int shardIndex) {
    shardCount = Math.max(shardCount, shardIndex + 1);
    return new Transport() {
      @Override
      public <Q, R> CompletableFuture<R> call(
          Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
        return SimulatedTransport.this.call(address, method, request, timeout);
      }

      @Override
      public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        addHandler(shardIndex, method, handler);
      }
    };
  }

  private <Q, R> void addHandler(
      int shardIndex, RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    handlers.put(
        new Endpoint(shardIndex, method.id()),
        input ->
            handler
                .apply(
                    simulation
                        .getNetwork()
                        .rewriteRequest(method, method.requestCodec().decode(input)))
                .thenApply(
                    response ->
                        Connection.encode(
                            method.responseCodec(),
                            simulation.getNetwork().rewriteReply(method, response))));
  }

  /** Returns the function from an encoded request to its encoded response. */
  Function<ByteBuf, CompletableFuture<byte[]>> getHandler(int shardIndex, RpcMethod<?, ?> method) {
    Function<ByteBuf, CompletableFuture<byte[]>> handler =
        handlers.get(
            new Endpoint(
                shardIndex == LivenessProbe.SHARD_INDEX ? shardIndex : shardIndex % shardCount,
                method.id()));
    if (handler == null) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "%s does not serve %s".formatted(process.getAddress(), method.name()));
    }
    return handler;
  }

  Collection<Connection> getConnections() {
    return connections.values();
  }

  private Connection getOpenConnection(Route route) {
    Connection connection = connections.get(route);
    if (connection == null || connection.isClosed()) {
      connection = new Connection(simulation, process, route.address());
      connections.put(route, connection);
    }
    return connection;
  }
}
