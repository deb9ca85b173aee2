package io.regionstore.client.internal.routing;

import io.regionstore.client.ClientOptions;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.NodeWaitList;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.ClusterTransport;
import io.regionstore.rpc.ConnectTimeoutException;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The servers that the client asks for locations and for the active master: a few random region
 * servers, and the seeds as a fallback. Lookups stay with one region server while its responses
 * help, so that a client needs few connections and puts no load on the master.
 */
public final class ServerDirectory {
  private static final int MAX_LOOKUP_SERVER_COUNT = 4;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final long DEMOTION_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MIN_REFRESH_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_REFRESH_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

  private final EventLoop loop;
  private final RandomGenerator random;
  private final ClusterTransport transport;
  private final ClientOptions options;
  private final RpcMethod<LocateRequest, LocateResponse> locateMethod;
  private final List<Address> lookupServers = new ArrayList<>();
  private final Map<Address, Long> demotionEndNanosByServer = new LinkedHashMap<>();
  private @Nullable CompletableFuture<ClusterInfo> latestRefresh;
  private long latestRefreshNanos;
  private boolean hasReachedCluster;

  ServerDirectory(
      EventLoop loop, RandomGenerator random, ClusterTransport transport, ClientOptions options) {
    this.loop = loop;
    this.random = random;
    this.transport = transport;
    this.options = options;
    this.locateMethod = DataMethods.LOCATE.withMaxExtension(options.operationTimeout());
  }

  /** Returns whether any server has ever responded. Until then, failures are not retried. */
  public boolean hasReachedCluster() {
    return hasReachedCluster;
  }

  /** Returns the servers in order of preference. */
  public List<Address> listServers() {
    return Stream.concat(lookupServers.stream(), options.seeds().stream()).distinct().toList();
  }

  /** Asks a random server for the master and the region servers. Concurrent calls are coalesced. */
  public CompletableFuture<ClusterInfo> fetchClusterInfo() {
    if (latestRefresh == null || latestRefresh.isDone()) {
      latestRefreshNanos = loop.getMonotonicNanos();
      latestRefresh =
          callAnyServer(
                  shuffle(listServers()), DataMethods.GET_CLUSTER_INFO, Empty.getDefaultInstance())
              .thenApply(this::adoptClusterInfo);
    }
    return latestRefresh;
  }

  /**
   * Returns a random master or region server that has just responded. With {@code isForWrite}, it
   * must be a seed or confirm the cluster id.
   */
  public CompletableFuture<Address> findResponsiveServer(boolean isForWrite) {
    return callAnyServer(
        shuffle(listServers()),
        (server, timeout) ->
            transport
                .call(server, DataMethods.GET_CLUSTER_INFO, Empty.getDefaultInstance(), timeout)
                .thenApply(this::adoptClusterInfo)
                .thenApply(
                    info -> {
                      if (isForWrite
                          && info.getClusterId() != transport.getClusterId()
                          && !options.seeds().contains(server)) {
                        throw new StoreException(
                            ErrorCode.UNAVAILABLE,
                            "the server is not a seed, and has not read its cluster id");
                      }
                      return server;
                    }));
  }

  /** Sends {@code request} to each of {@link #listServers} once, and returns the calls. */
  public <Q, R> List<CompletableFuture<R>> broadcastRequest(RpcMethod<Q, R> method, Q request) {
    return listServers().stream()
        .map(server -> transport.call(server, method, request, CALL_TIMEOUT))
        .toList();
  }

  public CompletableFuture<NodeWaitList> fetchNodeWaits() {
    return callAnyServer(listServers(), AdminMethods.LIST_NODE_WAITS, Empty.getDefaultInstance());
  }

  CompletableFuture<LocateResponse> locate(LocateRequest request, CallerIdentity identity) {
    if (!hasReachedCluster) {
      return fetchClusterInfo().thenCompose(info -> locate(request, identity));
    }
    refreshIfOlderThan(MAX_REFRESH_INTERVAL_NANOS);
    RpcMethod<LocateRequest, LocateResponse> method = locateMethod.withCaller(identity);
    if (lookupServers.size() < 2) {
      return callAnyServer(listServers(), method, request);
    }
    // Slow region servers indicate a stampede, which must not be redirected to the masters.
    return callAnyServer(lookupServers, method, request)
        .exceptionallyCompose(
            failure ->
                Failures.isFailureOfServer(failure)
                    ? callAnyServer(options.seeds(), method, request)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Asks the active master, whose response is never stale. */
  CompletableFuture<LocateResponse> locateAtMaster(LocateRequest request, CallerIdentity identity) {
    return fetchClusterInfo()
        .thenCompose(
            info ->
                info.getMasterAddress().isEmpty()
                    ? Futures.fail(ErrorCode.UNAVAILABLE, "no active master is known")
                    : transport.call(
                        Address.parse(info.getMasterAddress()),
                        locateMethod.withCaller(identity),
                        request,
                        CALL_TIMEOUT));
  }

  /** Switches to another server after a response that did not help, since its map may be stale. */
  void rotateLookupServer() {
    Collections.rotate(lookupServers, -1);
    refreshIfOlderThan(MIN_REFRESH_INTERVAL_NANOS);
  }

  /** Makes {@code server} the last choice for a while. */
  void demoteServer(Address server) {
    demotionEndNanosByServer.put(server, loop.getMonotonicNanos() + DEMOTION_NANOS);
    if (lookupServers.remove(server)) {
      lookupServers.add(server);
    }
  }

  private void refreshIfOlderThan(long maxAgeNanos) {
    if (hasReachedCluster && loop.getMonotonicNanos() - latestRefreshNanos > maxAgeNanos) {
      // After a failure the list stays, and the lookups themselves report the cause.
      Futures.handleOutcome(fetchClusterInfo(), info -> {}, failure -> {});
    }
  }

  private ClusterInfo adoptClusterInfo(ClusterInfo info) {
    transport.adoptClusterId(info.getClusterId());
    hasReachedCluster = true;
    if (info.getRegionServerAddressesCount() > 0) {
      lookupServers.clear();
      shuffle(info.getRegionServerAddressesList()).stream()
          .limit(MAX_LOOKUP_SERVER_COUNT)
          .map(Address::parse)
          .forEach(lookupServers::add);
    }
    return info;
  }

  private <Q, R> CompletableFuture<R> callAnyServer(
      List<Address> servers, RpcMethod<Q, R> method, Q request) {
    return callAnyServer(
        servers, (server, timeout) -> transport.call(server, method, request, timeout));
  }

  private <R> CompletableFuture<R> callAnyServer(
      List<Address> servers, BiFunction<Address, Duration, CompletableFuture<R>> sender) {
    long nowNanos = loop.getMonotonicNanos();
    demotionEndNanosByServer.values().removeIf(endNanos -> nowNanos - endNanos >= 0);
    Function<Address, CompletableFuture<R>> timedSender =
        hasReachedCluster
            ? server -> sender.apply(server, CALL_TIMEOUT)
            : server -> callSeed(server, options.connectTimeout(), sender);
    return new HedgedCall<R>(
            loop,
            servers.stream()
                .sorted(Comparator.comparing(demotionEndNanosByServer::containsKey))
                .toList(),
            timedSender,
            this::demoteServer)
        .start(CALL_TIMEOUT, /* isFirstContact= */ !hasReachedCluster);
  }

  /** Waits for all of {@code timeout}, although the transport ends a connect earlier. */
  private <R> CompletableFuture<R> callSeed(
      Address seed, Duration timeout, BiFunction<Address, Duration, CompletableFuture<R>> sender) {
    long startNanos = loop.getMonotonicNanos();
    return sender
        .apply(seed, timeout)
        .exceptionallyCompose(
            failure -> {
              Duration remaining = timeout.minusNanos(loop.getMonotonicNanos() - startNanos);
              if (remaining.toMillis() <= 0 && Failures.isRetryable(failure)) {
                return Futures.fail(
                    ErrorCode.UNAVAILABLE,
                    "no response within " + options.connectTimeout().toMillis() + " ms");
              }
              return Futures.unwrap(failure) instanceof ConnectTimeoutException
                  ? callSeed(seed, remaining, sender)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  private <T> List<T> shuffle(List<T> elements) {
    var shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, new Random(random.nextLong()));
    return shuffled;
  }
}
