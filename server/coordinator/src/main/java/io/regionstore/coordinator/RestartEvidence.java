package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Decides whether a restarted member, whose disk may have been rolled back, has a quorum of
 * responses.
 *
 * <p>Every quorum that it was in includes a peer from any majority that excludes it, so such a
 * majority suffices. A peer that is declared lost counts as one that responds with an empty disk.
 * One peer fewer suffices with a confirmed {@link QuorumPin}.
 */
record RestartEvidence(
    Ensemble ensemble,
    DiskEpochFile diskEpochs,
    PeerExchange peers,
    QuorumPin pin,
    LeaderApproval leaderApproval) {

  /** An empty disk is new only if no peer knows it, so every peer is required. */
  boolean isNewDiskConfirmed() {
    return countMatchingOrLostPeers(peers::hasResponded) == ensemble.getMemberCount() - 1;
  }

  boolean isUsedDiskConfirmed() {
    return intersectsEveryQuorum(peers::hasResponded);
  }

  /**
   * Returns whether every quorum of another process of this member needs a peer that has stored
   * this process's incarnation. Those peers have also stored its disk epoch, so one rollback cannot
   * restore on a majority a declaration that this epoch revokes.
   */
  boolean isIncarnationPublished() {
    return intersectsEveryQuorum(peers::isPeerInformed);
  }

  /** Returns the members whose logs have every committed transaction that this one acknowledged. */
  Set<Integer> findApprovedLeaders() {
    IntPredicate isWitness =
        index -> index != ensemble.ownIndex() && !diskEpochs.isDeclaredLost(index);
    long peerCount = leaderApproval.countMembers(isWitness) + diskEpochs.listLostPeers().size();
    if (peerCount < ensemble.getQuorumPeerCount()) {
      return Set.of();
    }
    if (peerCount > ensemble.getQuorumPeerCount()) {
      return leaderApproval.findApprovedLeaders(isWitness);
    }
    IntPredicate isPinnedWitness = isWitness.and(index -> !pin.isExcluded(index));
    return pin.findConfirmedPosition()
        .filter(_ -> leaderApproval.countMembers(isPinnedWitness) == peerCount)
        .map(position -> leaderApproval.findApprovedLeaders(isWitness, position))
        .orElse(Set.of());
  }

  /**
   * Returns whether a declaration has left some peers with data, but too few for a quorum. A member
   * with an old disk would then wait for the lost member forever. Those peers must have stored the
   * declaration, so that none of them serves with the lost member's data again.
   */
  boolean isEmptyVoterRequired() {
    List<Optional<LogPosition>> positions =
        ensemble.listPeerIndexes().stream()
            .filter(index -> !diskEpochs.isDeclaredLost(index))
            .map(peers::findCurrentStatus)
            .map(
                status ->
                    status
                        .filter(this::hasAllDeclarations)
                        .filter(MemberStatus::hasLogPosition)
                        .map(MemberStatus::getLogPosition))
            .toList();
    long voterCount =
        positions.stream().flatMap(Optional::stream).filter(end -> end.getEpoch() > 0).count();
    return !diskEpochs.listLostPeers().isEmpty()
        && !canLostPeersFormQuorum()
        && positions.stream().allMatch(Optional::isPresent)
        && voterCount > 0
        && voterCount <= ensemble.getQuorumPeerCount();
  }

  private boolean hasAllDeclarations(MemberStatus status) {
    return diskEpochs.listLostPeers().stream()
        .allMatch(index -> DiskEpochFile.isLostDiskEpoch(status.getKnownDiskEpochs(index)));
  }

  /** A member does not count itself, since it runs with the list of five. */
  private boolean canLostPeersFormQuorum() {
    return EnsembleGrowth.canFormOriginalQuorum(
        diskEpochs.getRecord(), diskEpochs.listLostPeers()::contains);
  }

  private boolean intersectsEveryQuorum(IntPredicate isCounted) {
    long peerCount = countMatchingOrLostPeers(isCounted);
    return peerCount > ensemble.getQuorumPeerCount()
        || (peerCount == ensemble.getQuorumPeerCount() && pin.findConfirmedPosition().isPresent());
  }

  private long countMatchingOrLostPeers(IntPredicate isCounted) {
    return ensemble.listPeerIndexes().stream()
        .filter(index -> isCounted.test(index) || diskEpochs.isDeclaredLost(index))
        .count();
  }
}
