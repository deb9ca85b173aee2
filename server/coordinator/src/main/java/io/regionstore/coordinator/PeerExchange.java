package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorAdmin;
import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.ErrorReason;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges known disk epochs with the other coordinators, and remembers their responses. Each side
 * stores what it learns before it acts on it or responds. Confined to the event loop.
 */
final class PeerExchange {
  static final RpcMethod<MemberStatus, MemberStatus> EXCHANGE_STATUS =
      RpcMethod.ofProtobuf(
          400,
          "ExchangeStatus",
          TrafficClass.CONTROL,
          MemberStatus.parser(),
          MemberStatus.parser());

  static final Duration CALL_TIMEOUT = CoordinatorAdmin.PEER_CALL_TIMEOUT;

  private static final class Peer {
    final int index;
    boolean isCallPending;

    /** The last response since this process started. */
    @Nullable MemberStatus status;

    /** The number of the call that returned {@link #status}. */
    long statusCallNumber;

    /** Calls with a higher number were sent after {@link #status} had arrived. */
    long callCountAtResponse;

    /** Why the last call failed, or null if it succeeded or none has ended. */
    volatile @Nullable Throwable failure;

    /** Whether the peer's last response, of any kind, came from release 0.3.0 or earlier. */
    volatile boolean hasOldRelease;

    Peer(int index) {
      this.index = index;
    }
  }

  private final Ensemble ensemble;
  private final Transport transport;
  private final DiskEpochFile diskEpochs;
  private final Supplier<MemberStatus.Builder> memberState;
  private final LeaderApproval leaderApproval;
  private final List<Peer> peers;
  private long callCount;

  PeerExchange(
      Ensemble ensemble,
      Transport transport,
      DiskEpochFile diskEpochs,
      Supplier<MemberStatus.Builder> memberState,
      LeaderApproval leaderApproval) {
    this.ensemble = ensemble;
    this.transport = transport;
    this.diskEpochs = diskEpochs;
    this.memberState = memberState;
    this.leaderApproval = leaderApproval;
    this.peers = ensemble.listPeerIndexes().stream().map(Peer::new).toList();
    transport.serve(EXCHANGE_STATUS, this::handleRequest);
  }

  /** Calls every peer that has no call pending. */
  void callPeers() {
    peers.stream().filter(peer -> !peer.isCallPending).forEach(this::callPeer);
  }

  /** Calls the peer now, and returns whether it responds. */
  CompletableFuture<Boolean> probePeer(int peerIndex) {
    return sendStatus(peerIndex, buildStatus().toBuilder().setIsProbe(true).build())
        .handle((_, failure) -> failure == null);
  }

  /** Returns whether the peer has responded since this process started. */
  boolean hasResponded(int peerIndex) {
    return getPeer(peerIndex).status != null;
  }

  /** Returns whether the peer has stored this disk's epoch and incarnation. */
  boolean isPeerInformed(int peerIndex) {
    MemberStatus status = getPeer(peerIndex).status;
    return status != null && isInformed(status);
  }

  long countInformedPeers() {
    return peers.stream().filter(peer -> isPeerInformed(peer.index)).count();
  }

  /**
   * Returns whether a peer last reported a connection to an earlier incarnation of this member, and
   * the two may be part of a quorum.
   */
  boolean isPredecessorConnected() {
    return peers.stream()
        .filter(peer -> peer.status != null && reportsPredecessor(peer.status))
        .anyMatch(peer -> !diskEpochs.isDeclaredLost(peer.index) && !hasMajorityWithout(peer));
  }

  /** Returns the response to the last call to the peer, or nothing if that call failed. */
  Optional<MemberStatus> findCurrentStatus(int peerIndex) {
    Peer peer = getPeer(peerIndex);
    return peer.failure == null ? Optional.ofNullable(peer.status) : Optional.empty();
  }

  /** Returns the peer's last response since this process started, even if a later call failed. */
  Optional<MemberStatus> findLastStatus(int peerIndex) {
    return Optional.ofNullable(getPeer(peerIndex).status);
  }

  List<MemberStatus> listCurrentStatuses() {
    return peers.stream().flatMap(peer -> findCurrentStatus(peer.index).stream()).toList();
  }

  /** Counts the peers that the last call found in an established quorum. */
  long countServingPeers() {
    return listCurrentStatuses().stream().filter(MemberStatus::getIsServing).count();
  }

  boolean isResponding(int peerIndex) {
    return findCurrentStatus(peerIndex).isPresent();
  }

  /** Thread-safe. */
  boolean hasOldRelease(int memberIndex) {
    return peers.stream().anyMatch(peer -> peer.index == memberIndex && peer.hasOldRelease);
  }

  /** Returns whether the peer runs, and it and this member reject each other. Thread-safe. */
  boolean hasConflict(int peerIndex) {
    Throwable failure = getPeer(peerIndex).failure;
    return failure != null && StoreException.getCode(failure) == ErrorCode.INVALID_ARGUMENT;
  }

  /** Returns whether a majority of all members runs, and has a conflict with this one. */
  boolean isRejectedByMajority() {
    return peers.stream().filter(peer -> hasConflict(peer.index)).count()
        > ensemble.getQuorumPeerCount();
  }

  /** Makes every peer count as one that has not been called. */
  void discardResponses() {
    for (Peer peer : peers) {
      peer.status = null;
      peer.failure = null;
    }
    leaderApproval.clearPositions();
  }

  /** Returns whether a call to each peer has ended, and the last one found no conflict. */
  boolean isConflictRuledOut() {
    return peers.stream()
        .allMatch(peer -> peer.failure == null ? peer.status != null : !hasConflict(peer.index));
  }

  boolean isConnectionRefused(int peerIndex) {
    Throwable failure = getPeer(peerIndex).failure;
    return failure != null && StoreException.getCode(failure) == ErrorCode.CONNECTION_REFUSED;
  }

  /** Returns the indexes of the peers to which the last call failed. */
  List<Integer> listFailedPeers() {
    return peers.stream().filter(peer -> peer.failure != null).map(peer -> peer.index).toList();
  }

  /** Returns why a running peer and this member reject each other's settings or directory. */
  Optional<String> findConflict() {
    return peers.stream()
        .filter(peer -> hasConflict(peer.index))
        .map(peer -> peer.failure)
        .filter(Objects::nonNull)
        .findFirst()
        .map(failure -> Futures.unwrap(failure).getMessage());
  }

  List<String> listErrors() {
    return peers.stream()
        .map(peer -> peer.failure)
        .filter(Objects::nonNull)
        .map(failure -> String.valueOf(Futures.unwrap(failure).getMessage()))
        .toList();
  }

  private Peer getPeer(int peerIndex) {
    return peers.stream().filter(peer -> peer.index == peerIndex).findAny().orElseThrow();
  }

  private boolean isInformed(MemberStatus status) {
    return status.getKnownDiskEpochs(ensemble.ownIndex()) >= diskEpochs.getDiskEpoch()
        && status.getKnownIncarnationsOrDefault(ensemble.ownIndex(), 0)
            >= diskEpochs.getRecord().getIncarnation();
  }

  private boolean reportsPredecessor(MemberStatus status) {
    return status.getSupersededIndexesList().contains(ensemble.ownIndex());
  }

  /**
   * Returns whether, after the last response of {@code reporter}, a majority has served under a
   * leader other than it and the predecessor. A follower of {@code reporter} would share a quorum
   * with the predecessor, without a connection to it.
   */
  private boolean hasMajorityWithout(Peer reporter) {
    return peers.stream()
            .filter(peer -> peer.statusCallNumber > reporter.callCountAtResponse)
            .flatMap(peer -> findCurrentStatus(peer.index).stream())
            .filter(status -> isInformed(status) && !reportsPredecessor(status))
            .filter(status -> status.hasLeaderIndex() && status.getLeaderIndex() != reporter.index)
            .count()
        > ensemble.getQuorumPeerCount();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // peer.failure receives the failure.
  private void callPeer(Peer peer) {
    peer.isCallPending = true;
    long callNumber = ++callCount;
    sendStatus(peer.index, buildStatus())
        .thenCompose(
            status ->
                diskEpochs
                    .mergeResponse(peer.index, status)
                    .thenRun(() -> recordResponse(peer, callNumber, status)))
        .whenComplete(
            (_, failure) -> {
              peer.isCallPending = false;
              peer.failure = failure;
              peer.hasOldRelease =
                  failure != null
                      && (peer.hasOldRelease
                          || StoreException.hasReason(failure, ErrorReason.OLD_CALLEE));
            });
  }

  private CompletableFuture<MemberStatus> sendStatus(int peerIndex, MemberStatus status) {
    return transport.call(
        ensemble.getTransportAddress(peerIndex), EXCHANGE_STATUS, status, CALL_TIMEOUT);
  }

  private void recordResponse(Peer peer, long callNumber, MemberStatus status) {
    peer.status = status;
    peer.statusCallNumber = callNumber;
    peer.callCountAtResponse = callCount;
    if (status.hasLogPosition()) {
      leaderApproval.recordPosition(peer.index, status.getLogPosition());
    }
  }

  private CompletableFuture<MemberStatus> handleRequest(MemberStatus status) {
    List<Address> peerMembers = Address.parseList(status.getCoordinators());
    // Two original members that were declared lost would keep a quorum beside that of five.
    if (status.getIsProbe() && ensemble.differsOnlyInLength(peerMembers)) {
      return CompletableFuture.completedFuture(MemberStatus.getDefaultInstance());
    }
    if (!ensemble.isCompatible(peerMembers, status.getMemberIndex())) {
      return Futures.fail(
          ErrorCode.INVALID_ARGUMENT,
          "the members disagree: coordinators=%s and coordinators=%s"
              .formatted(status.getCoordinators(), ensemble.formatMembers()));
    }
    return diskEpochs.mergeDiskEpochs(status).thenApply(_ -> buildStatus());
  }

  private MemberStatus buildStatus() {
    return memberState
        .get()
        .setCoordinators(ensemble.formatMembers())
        .addAllKnownDiskEpochs(diskEpochs.getKnownDiskEpochs())
        .addAllMemberNames(diskEpochs.getMemberNames())
        .setMemberIndex(ensemble.ownIndex())
        .setIncarnation(diskEpochs.getRecord().getIncarnation())
        .putAllKnownIncarnations(diskEpochs.getRecord().getKnownIncarnationsMap())
        .setPin(diskEpochs.getPin())
        .setIdentity(diskEpochs.getRecord().getIdentity())
        .build();
  }
}
