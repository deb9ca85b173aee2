package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.coordination.CoordinatorMessages.TreeState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;

/**
 * Decides when this member's epoch file is corrupt, and when the others' data may replace its own.
 * Confined to the event loop.
 */
final class RetirementEvidence {
  /** After this time, no peer's status is from before the last election. */
  private static final Duration EPOCH_CONFLICT_TIMEOUT = PeerExchange.CALL_TIMEOUT.multipliedBy(3);

  private final Ensemble ensemble;
  private final EmbeddedZooKeeper zooKeeper;
  private final PeerExchange peers;
  private Duration epochConflictDuration = Duration.ZERO;
  private long lastAcceptedEpoch;

  /** The highest verified zxid when {@link #isTreeConfirmedByMajority} first found a quorum. */
  private OptionalLong baselineZxid = OptionalLong.empty();

  RetirementEvidence(Ensemble ensemble, EmbeddedZooKeeper zooKeeper, PeerExchange peers) {
    this.ensemble = ensemble;
    this.zooKeeper = zooKeeper;
    this.peers = peers;
  }

  /** Called once per {@code stepInterval}. */
  Optional<String> findRetirementReason(Duration stepInterval) {
    if (hasLastingEpochConflict(stepInterval)) {
      return Optional.of(
          "acceptedEpoch=%d is above the epoch of the quorum".formatted(lastAcceptedEpoch));
    }
    return Optional.empty();
  }

  /**
   * Returns whether a majority that excludes this member has equal trees. Otherwise a copy of a
   * diverged leader's tree would form a majority with that leader. Under load the reported digests
   * differ, so a transaction that a majority has verified since an earlier call also suffices.
   */
  boolean isTreeConfirmedByMajority() {
    List<TreeState> trees =
        peers.listCurrentStatuses().stream()
            .filter(MemberStatus::hasTreeState)
            .map(MemberStatus::getTreeState)
            .toList();
    if (trees.size() <= ensemble.getQuorumPeerCount()) {
      resetTreeConfirmation();
      return false;
    }
    if (baselineZxid.isEmpty()) {
      baselineZxid = trees.stream().mapToLong(TreeState::getVerifiedZxid).max();
    }
    return hasMajorityTree(tree -> tree.getVerifiedZxid() > baselineZxid.orElseThrow())
        || trees.stream()
            .anyMatch(it -> hasMajorityTree(tree -> tree.getDigest() == it.getDigest()));
  }

  void resetTreeConfirmation() {
    baselineZxid = OptionalLong.empty();
  }

  private boolean hasMajorityTree(Predicate<TreeState> condition) {
    return isReportedByMajority(
        status -> status.hasTreeState() && condition.test(status.getTreeState()));
  }

  /** The file {@code acceptedEpoch} has no checksum, and a member follows no lower epoch. */
  private boolean hasLastingEpochConflict(Duration stepInterval) {
    long acceptedEpoch = zooKeeper.getAcceptedEpoch();
    boolean hasConflict =
        acceptedEpoch == lastAcceptedEpoch
            && isServedByMajority(position -> position.getEpoch() < acceptedEpoch);
    lastAcceptedEpoch = acceptedEpoch;
    epochConflictDuration = hasConflict ? epochConflictDuration.plus(stepInterval) : Duration.ZERO;
    return epochConflictDuration.compareTo(EPOCH_CONFLICT_TIMEOUT) > 0;
  }

  private boolean isServedByMajority(Predicate<LogPosition> condition) {
    return isReportedByMajority(
        status ->
            status.getIsServing()
                && status.hasLogPosition()
                && condition.test(status.getLogPosition()));
  }

  private boolean isReportedByMajority(Predicate<MemberStatus> condition) {
    return peers.listCurrentStatuses().stream().filter(condition).count()
        > ensemble.getQuorumPeerCount();
  }
}
