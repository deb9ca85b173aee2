package io.regionstore.coordinator;

import io.regionstore.coordination.StoreMessages.FindLeaderResponse;
import io.regionstore.coordination.StoreMessages.StoreIdentity;
import io.regionstore.coordination.StoreMessages.StoreRequest;
import io.regionstore.coordination.StoreMethods;
import io.regionstore.coordination.ZooKeeperStore;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * A member's side of {@link StoreMethods}. The leader executes them. A follower relays them for a
 * process that cannot reach the leader. Confined to the event loop.
 */
final class StoreService {
  private static final String NO_QUORUM_MESSAGE = "it is in no quorum";

  private final Environment environment;
  private final Transport transport;
  private final Ensemble ensemble;
  private final EmbeddedZooKeeper zooKeeper;

  /** One element per call of {@link StoreMethods#FIND_LEADER} that waits for an election. */
  private final Map<Long, CompletableFuture<Void>> heldCalls = new LinkedHashMap<>();

  private long lastCallId;

  private @Nullable LeaderStore lastStore;

  StoreService(Environment environment, Transport transport, EmbeddedZooKeeper zooKeeper) {
    this.environment = environment;
    this.transport = transport;
    this.ensemble = zooKeeper.getEnsemble();
    this.zooKeeper = zooKeeper;
  }

  void serveMethods() {
    zooKeeper.setServingListener(() -> environment.getEventLoop().execute(this::releaseHeldCalls));
    transport.serve(StoreMethods.FIND_LEADER, this::findLeader);
    transport.serve(
        LeaderStore.GET_QUORUM_VIEW,
        _ ->
            zooKeeper
                .findServingPeer()
                .flatMap(GuardedPeer::findQuorumView)
                .map(CompletableFuture::completedFuture)
                .orElseGet(() -> Futures.fail(ErrorCode.UNAVAILABLE, NO_QUORUM_MESSAGE)));
    serveMethod(StoreMethods.READ_RECORDS, StoreOperations::executeReads);
    serveMethod(StoreMethods.WRITE_RECORDS, StoreOperations::executeWrites);
  }

  /** If this member leads, completes its pending writes and makes the others elect a successor. */
  CompletableFuture<Void> resignLeadership() {
    return findStore()
        .map(
            store ->
                store
                    .drainWrites()
                    .thenRun(() -> store.getServer().getPeer().resignLeadership(store.getServer())))
        .orElseGet(Futures::completedVoid);
  }

  /** Returns nothing unless this member leads, and accepts requests. */
  private Optional<LeaderStore> findStore() {
    LeaderServer server =
        zooKeeper.findServingPeer().flatMap(GuardedPeer::findLeaderServer).orElse(null);
    if (server == null) {
      lastStore = null;
    } else if (lastStore == null || !lastStore.getServer().equals(server)) {
      lastStore = new LeaderStore(environment, transport, ensemble, server);
    }
    return Optional.ofNullable(lastStore).filter(store -> !store.isDraining());
  }

  private <R> void serveMethod(
      RpcMethod<StoreRequest, R> method,
      BiFunction<LeaderStore, StoreRequest, CompletableFuture<R>> handler) {
    transport.serve(
        method,
        request ->
            findStore()
                .map(
                    store ->
                        verifyIdentity(store, request)
                            .thenCompose(_ -> handler.apply(store, request)))
                .orElseGet(() -> relayRequest(method, request)));
  }

  private CompletableFuture<FindLeaderResponse> findLeader(StoreRequest request) {
    if (!request.getAllowsRelay() || findStore().isPresent()) {
      return describeLeader(request);
    }
    return holdCall(Futures.sleep(environment.getEventLoop(), StoreMethods.HOLD_TIME))
        .thenCompose(_ -> describeLeader(request));
  }

  private CompletableFuture<FindLeaderResponse> describeLeader(StoreRequest request) {
    LeaderStore store = findStore().orElse(null);
    if (store == null) {
      return relaySearch(request);
    }
    return verifyIdentity(store, request)
        .thenCombine(
            store.confirmLeadership(),
            (identity, _) ->
                FindLeaderResponse.newBuilder()
                    .setIdentity(identity)
                    .setEpoch(store.getServer().getEpoch())
                    .build());
  }

  /** The leader may be dead, so the call remains held until it has a response. */
  private CompletableFuture<FindLeaderResponse> relaySearch(StoreRequest request) {
    CompletableFuture<FindLeaderResponse> response =
        relayRequest(StoreMethods.FIND_LEADER, request);
    return holdCall(response)
        .thenCompose(
            _ ->
                findStore().isPresent()
                    ? describeLeader(request)
                    : response.thenApply(leader -> leader.toBuilder().setIsRelayed(true).build()));
  }

  /** Completes when {@code limit} has ended, or this member is elected. */
  private CompletableFuture<Void> holdCall(CompletableFuture<?> limit) {
    CompletableFuture<Void> release = Futures.awaitEnd(limit);
    long callId = ++lastCallId;
    heldCalls.put(callId, release);
    return release.thenRun(() -> heldCalls.remove(callId));
  }

  private void releaseHeldCalls() {
    if (findStore().isPresent()) {
      List.copyOf(heldCalls.values()).forEach(release -> release.complete(null));
    }
  }

  private <R> CompletableFuture<R> relayRequest(
      RpcMethod<StoreRequest, R> method, StoreRequest request) {
    Optional<Integer> leaderIndex =
        zooKeeper.findLeaderIndex().filter(index -> index != ensemble.ownIndex());
    if (leaderIndex.isEmpty()) {
      return Futures.fail(ErrorCode.UNAVAILABLE, NO_QUORUM_MESSAGE);
    }
    if (!request.getAllowsRelay()) {
      return Futures.fail(ErrorCode.UNAVAILABLE, "it is not the leader");
    }
    return transport.call(
        ensemble.getTransportAddress(leaderIndex.get()),
        method,
        request.toBuilder().clearAllowsRelay().build(),
        ZooKeeperStore.CALL_TIMEOUT);
  }

  private static CompletableFuture<StoreIdentity> verifyIdentity(
      LeaderStore store, StoreRequest request) {
    return store.verifyIdentity(
        Optional.of(request.getIdentity()).filter(_ -> request.hasIdentity()));
  }
}
