package io.regionstore.coordination;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Decides whether a restarted member, whose disk may have been rolled back, has heard enough peers.
 *
 * <p>Every quorum that it was in includes a peer from any majority that excludes it, so such a
 * majority suffices. A peer that is declared lost counts as one that responds with an empty disk.
 * One peer fewer suffices with a confirmed {@link QuorumPin}, or after the optional {@link
 * CoordinatorSettings#ABSENT_MEMBER_TIMEOUT}, which is the parameter {@code hasTimedOut}.
 */
record RestartEvidence(
    Ensemble ensemble,
    DiskEpochFile diskEpochs,
    PeerExchange peers,
    QuorumPin pin,
    LeaderApproval leaderApproval) {

  /** An empty disk is new only if no peer knows it, so every peer is required. */
  boolean isNewDiskConfirmed() {
    return countRespondingOrLostPeers() == ensemble.getMemberCount() - 1;
  }

  boolean isUsedDiskConfirmed(boolean hasTimedOut) {
    long peerCount = countRespondingOrLostPeers();
    if (peerCount != ensemble.getQuorumPeerCount()) {
      return peerCount > ensemble.getQuorumPeerCount();
    }
    return pin.findConfirmedPosition().isPresent() || (hasTimedOut && !peers.needsAbsentPeer());
  }

  /**
   * Returns whether a majority that excludes this member has stored its renewed disk epoch, which
   * revokes a declaration. With fewer, one rollback could restore the declaration on a majority.
   */
  boolean isRenewalPublished() {
    return peers.countInformedPeers() + diskEpochs.listLostPeers().size()
        > ensemble.getQuorumPeerCount();
  }

  /** Returns the members whose logs have every committed transaction that this one acknowledged. */
  Set<Integer> findApprovedLeaders(boolean hasTimedOut) {
    IntPredicate isWitness =
        index ->
            index != ensemble.ownIndex()
                && !diskEpochs.isDeclaredLost(index)
                && (!hasTimedOut || peers.isResponding(index));
    long peerCount = leaderApproval.countMembers(isWitness) + diskEpochs.listLostPeers().size();
    if (peerCount < ensemble.getQuorumPeerCount()) {
      return Set.of();
    }
    if (peerCount > ensemble.getQuorumPeerCount() || hasTimedOut) {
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
   * with an old disk would then wait for the lost member forever.
   */
  boolean isEmptyVoterRequired() {
    List<Optional<LogPosition>> positions =
        ensemble.listPeerIndexes().stream()
            .filter(index -> !diskEpochs.isDeclaredLost(index))
            .map(peers::findCurrentStatus)
            .map(
                status ->
                    status.filter(MemberStatus::hasLogPosition).map(MemberStatus::getLogPosition))
            .toList();
    long voterCount =
        positions.stream().flatMap(Optional::stream).filter(end -> end.getEpoch() > 0).count();
    return !diskEpochs.listLostPeers().isEmpty()
        && positions.stream().allMatch(Optional::isPresent)
        && voterCount > 0
        && voterCount <= ensemble.getQuorumPeerCount();
  }

  private long countRespondingOrLostPeers() {
    return ensemble.listPeerIndexes().stream()
        .filter(index -> peers.hasResponded(index) || diskEpochs.isDeclaredLost(index))
        .count();
  }
}
