package io.regionstore.coordination;

import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.rpc.Lane;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges known generations with the other coordinators, and remembers their answers. Each side
 * stores what it learns before it acts on it or answers. Confined to the event loop.
 */
final class PeerExchange {
  static final RpcMethod<MemberStatus, MemberStatus> EXCHANGE_STATUS =
      RpcMethod.ofProtobuf(
          400, "ExchangeStatus", Lane.CONTROL, MemberStatus.parser(), MemberStatus.parser());

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

  /** Members that stop together differ by up to this many generations of a third. */
  private static final int MAX_GENERATION_SKEW = 5;

  private static final class Peer {
    final int index;
    boolean isCallPending;

    /** The last answer since this process started. */
    @Nullable MemberStatus status;

    /** Why the last call failed, or null if it succeeded. */
    @Nullable String error = "no answer yet";

    Peer(int index) {
      this.index = index;
    }
  }

  private final Ensemble ensemble;
  private final Transport transport;
  private final GenerationFile generations;
  private final Supplier<MemberStatus.Builder> memberState;
  private final LeaderApproval leaderApproval;
  private final List<Peer> peers;
  private boolean isClosed;

  PeerExchange(
      Ensemble ensemble,
      Transport transport,
      GenerationFile generations,
      Supplier<MemberStatus.Builder> memberState,
      LeaderApproval leaderApproval) {
    this.ensemble = ensemble;
    this.transport = transport;
    this.generations = generations;
    this.memberState = memberState;
    this.leaderApproval = leaderApproval;
    this.peers =
        IntStream.range(0, ensemble.getMemberCount())
            .filter(index -> index != ensemble.ownIndex())
            .mapToObj(Peer::new)
            .toList();
    transport.serve(EXCHANGE_STATUS, status -> storeStatus(status).thenApply(_ -> buildStatus()));
  }

  /** Calls every peer that has no call pending. */
  void callPeers() {
    peers.stream().filter(peer -> !peer.isCallPending).forEach(this::callPeer);
  }

  /** Stops writing to the disk. */
  CompletableFuture<Void> close() {
    isClosed = true;
    return generations.awaitUpdates();
  }

  int countAnsweredPeers() {
    return countPeers(_ -> true);
  }

  /**
   * Returns whether this member was in a quorum with a peer that has not answered, after all that
   * have answered had left it. Only that peer can tell whether this disk was rolled back since.
   */
  boolean needsAbsentPeer() {
    return peers.stream().filter(peer -> peer.status == null).anyMatch(this::isOnlyWitness);
  }

  /** Counts the peers that have stored this disk's generation. */
  int countInformedPeers() {
    return countPeers(
        status ->
            status.getKnownGenerations(ensemble.ownIndex()) >= generations.getDiskGeneration());
  }

  /** Returns whether the last call to some peer found it in an established quorum. */
  boolean isQuorumServing() {
    return peers.stream()
        .anyMatch(peer -> peer.error == null && peer.status != null && peer.status.getIsServing());
  }

  /** Returns whether the last call to that member failed. */
  boolean isSilent(int memberIndex) {
    return peers.stream().anyMatch(peer -> peer.index == memberIndex && peer.error != null);
  }

  List<String> listErrors() {
    return peers.stream().map(peer -> peer.error).filter(Objects::nonNull).toList();
  }

  private boolean isOnlyWitness(Peer absent) {
    long minGeneration =
        getGeneration(generations.getServedGenerations(), absent) - MAX_GENERATION_SKEW;
    return countPeers(
            status -> getGeneration(status.getServedGenerationsList(), absent) >= minGeneration)
        == 0;
  }

  private static long getGeneration(List<Long> servedGenerations, Peer peer) {
    return servedGenerations.isEmpty() ? 0 : servedGenerations.get(peer.index);
  }

  private int countPeers(Predicate<MemberStatus> condition) {
    return (int)
        peers.stream().filter(peer -> peer.status != null && condition.test(peer.status)).count();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // peer.error receives the failure.
  private void callPeer(Peer peer) {
    peer.isCallPending = true;
    transport
        .call(
            ensemble.getTransportAddress(peer.index), EXCHANGE_STATUS, buildStatus(), CALL_TIMEOUT)
        .thenCompose(status -> storeStatus(status).thenRun(() -> recordAnswer(peer, status)))
        .whenComplete(
            (_, failure) -> {
              peer.isCallPending = false;
              peer.error =
                  failure == null ? null : String.valueOf(Futures.unwrap(failure).getMessage());
            });
  }

  private void recordAnswer(Peer peer, MemberStatus status) {
    peer.status = status;
    if (status.hasLogPosition()) {
      leaderApproval.recordPosition(peer.index, status.getLogPosition());
    }
  }

  private CompletableFuture<Void> storeStatus(MemberStatus status) {
    if (isClosed) {
      return Futures.fail(ErrorCode.UNAVAILABLE, "the coordinator has stopped");
    }
    if (!status.getCoordinators().equals(ensemble.formatMembers())) {
      return Futures.fail(
          ErrorCode.INVALID_ARGUMENT,
          "the members disagree: coordinators=%s and coordinators=%s"
              .formatted(status.getCoordinators(), ensemble.formatMembers()));
    }
    return generations.mergeGenerations(status.getKnownGenerationsList());
  }

  private MemberStatus buildStatus() {
    return memberState
        .get()
        .setCoordinators(ensemble.formatMembers())
        .addAllKnownGenerations(generations.getKnownGenerations())
        .addAllServedGenerations(generations.getServedGenerations())
        .build();
  }
}
