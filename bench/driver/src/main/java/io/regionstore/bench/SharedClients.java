package io.regionstore.bench;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Futures;
import io.regionstore.workload.ClusterDriver;
import io.regionstore.workload.TableConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.Stream;

/** Many clients on a few event loops, whose calls are counted. */
final class SharedClients implements ClusterDriver.ClientGroup {
  private final List<NettyRuntime> runtimes;
  private final List<TableConnection> connections = new ArrayList<>();
  private final Address masterAddress;
  private final boolean hasDefences;
  private final LongAdder dataCallCount = new LongAdder();
  private final LongAdder serverLookupCount = new LongAdder();
  private final LongAdder masterLookupCount = new LongAdder();

  SharedClients(ClientOptions options, String tableName, ClusterDriver.GroupLayout layout) {
    runtimes = Stream.generate(() -> createRuntime(options)).limit(layout.threadCount()).toList();
    masterAddress = fetchMasterAddress(runtimes.getFirst(), options);
    hasDefences = layout.hasDefences();
    for (int index = 0; index < layout.clientCount(); index++) {
      NettyRuntime runtime = runtimes.get(index % runtimes.size());
      Transport transport =
          layout.hasOwnSockets()
              ? runtime.createTransport(options.credential())
              : runtime.getTransport();
      connections.add(
          new RegionStoreConnection(
              RegionStoreClient.create(
                  runtime.getEnvironment(), new CountingTransport(transport), options),
              tableName));
    }
  }

  private static NettyRuntime createRuntime(ClientOptions options) {
    NettyRuntime runtime = NettyRuntime.create("bench-clients", 1, 1);
    if (options.credential() != null) {
      runtime.callWithTls(options.credential());
    }
    return runtime;
  }

  private static Address fetchMasterAddress(NettyRuntime runtime, ClientOptions options) {
    ClusterInfo info =
        Futures.invokeOn(
                runtime.getEnvironment().getEventLoop(),
                () ->
                    runtime
                        .getTransport()
                        .call(
                            options.seeds().getFirst(),
                            DataMethods.GET_CLUSTER_INFO,
                            Empty.getDefaultInstance(),
                            options.connectTimeout()))
            .join();
    return Address.parse(info.getMasterAddress());
  }

  @Override
  public List<TableConnection> getConnections() {
    return connections;
  }

  @Override
  public Map<String, Long> takeCallCounts() {
    return new TreeMap<>(
        Map.of(
            "data_call",
            dataCallCount.sumThenReset(),
            "server_lookup",
            serverLookupCount.sumThenReset(),
            "master_lookup",
            masterLookupCount.sumThenReset()));
  }

  @Override
  public void close() {
    connections.forEach(TableConnection::close);
    runtimes.forEach(NettyRuntime::close);
  }

  /** Also removes the defences, so that the client itself needs no switch for that. */
  private final class CountingTransport implements Transport {
    private final Transport delegate;

    CountingTransport(Transport delegate) {
      this.delegate = delegate;
    }

    @Override
    @SuppressWarnings(
        "unchecked") // Each replacement has the class of the message that it replaces.
    public <Q, R> CompletableFuture<R> call(
        Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      if (request instanceof LocateRequest lookup) {
        Address server = hasDefences ? address : masterAddress;
        (server.equals(masterAddress) ? masterLookupCount : serverLookupCount).increment();
        return delegate.call(
            server,
            method,
            hasDefences ? request : (Q) lookup.toBuilder().setMaxLocationCount(1).build(),
            timeout);
      }
      if (method.id() != DataMethods.GET_CLUSTER_INFO.id()) {
        dataCallCount.increment();
      }
      CompletableFuture<R> response = delegate.call(address, method, request, timeout);
      return hasDefences ? response : response.thenApply(message -> (R) removeLocations(message));
    }

    @Override
    public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      delegate.serve(method, handler);
    }
  }

  /** A client's first request is a write, so no other rejection can correct its cache. */
  private static Object removeLocations(Object message) {
    if (message instanceof WriteResponse response) {
      return response.toBuilder()
          .clearRejections()
          .addAllRejections(
              response.getRejectionsList().stream()
                  .map(rejection -> rejection.toBuilder().clearLocation().build())
                  .toList())
          .build();
    }
    return message;
  }
}
