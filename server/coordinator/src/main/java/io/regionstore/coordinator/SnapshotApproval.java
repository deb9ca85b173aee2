package io.regionstore.coordinator;

import io.regionstore.coordination.CoordinatorMessages.MemberStatus;
import io.regionstore.coordination.DiskTasks.DiskTask;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/**
 * Decides whether a leader's snapshot may replace this member's tree.
 *
 * <p>A tree that diverged under release 0.3.0 or earlier can pass its own verification, and a copy
 * of it would form a majority with its holder. A commit under a later release confirms a tree,
 * because a quorum has compared its digest. Until then, a snapshot needs a majority of equal trees,
 * unless empty disks and declarations of loss have left too few trees for one. The replaced data is
 * then kept in an {@link UnconfirmedDataCopy}.
 *
 * <p>Confined to the event loop, except for {@link #createCheck}.
 */
final class SnapshotApproval {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int MAX_POLL_COUNT = 100;
  private static final String REFUSAL_REASON =
      "it refuses the leader's snapshot, because no majority of coordinators has confirmed those"
          + " records since the upgrade. Start the absent coordinators. If all run, any of them may"
          + " have the only intact records: stop the cluster, copy every directory of every"
          + " process, and follow \"When a coordinator's records differ\" in the operations guide";

  private enum Approval {
    NONE,
    /** Too few trees are left for a majority. */
    UNCONFIRMED,
    CONFIRMED
  }

  private final Ensemble ensemble;
  private final DiskEpochFile diskEpochs;
  private final PeerExchange peers;
  private final RetirementEvidence retirementEvidence;
  private final DiskTask dataCopier;
  private volatile Approval approval = Approval.NONE;
  private volatile boolean hasRefused;

  SnapshotApproval(
      Ensemble ensemble,
      DiskEpochFile diskEpochs,
      PeerExchange peers,
      RetirementEvidence retirementEvidence,
      DiskTask dataCopier) {
    this.ensemble = ensemble;
    this.diskEpochs = diskEpochs;
    this.peers = peers;
    this.retirementEvidence = retirementEvidence;
    this.dataCopier = dataCopier;
  }

  /** {@code hasVerifiedCommit} is this member's value of that field of {@link MemberStatus}. */
  void updateApproval(boolean hasVerifiedCommit) {
    boolean isConfirmed =
        hasVerifiedCommit
            || ensemble.listPeerIndexes().stream()
                .anyMatch(index -> hasReported(index, MemberStatus::getHasVerifiedCommit))
            || retirementEvidence.isTreeConfirmedByMajority();
    if (isConfirmed) {
      approval = Approval.CONFIRMED;
    } else {
      approval =
          countPeerTrees() <= ensemble.getQuorumPeerCount() ? Approval.UNCONFIRMED : Approval.NONE;
    }
    if (approval != Approval.NONE) {
      hasRefused = false;
    }
  }

  /**
   * Returns the check for the snapshot of the next connection. An approval covers only connections
   * that follow it: an earlier snapshot may come from the disk whose removal caused the approval.
   */
  DiskTask createCheck() {
    return switch (approval) {
      case NONE -> this::refuseSnapshot;
      case UNCONFIRMED -> dataCopier;
      case CONFIRMED -> () -> {};
    };
  }

  /** Keeps the connection, and so the leader's term, while the other followers synchronize. */
  private void refuseSnapshot() throws IOException {
    for (int count = 0; approval == Approval.NONE; count++) {
      if (count == MAX_POLL_COUNT) {
        hasRefused = true;
        throw new IOException("this coordinator joins no quorum: " + REFUSAL_REASON);
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    throw new IOException("the snapshot precedes its approval, so this coordinator reconnects");
  }

  Optional<String> findRefusalReason() {
    return hasRefused ? Optional.of(REFUSAL_REASON) : Optional.empty();
  }

  /**
   * Includes absent peers, and unloadable ones, which may have logged a diverged leader's digests.
   */
  private long countPeerTrees() {
    return ensemble.listPeerIndexes().stream()
        .filter(index -> !diskEpochs.isDeclaredLost(index))
        .filter(index -> !hasReported(index, MemberStatus::getLacksData))
        .count();
  }

  private boolean hasReported(int peerIndex, Predicate<MemberStatus> condition) {
    return peers.findLastStatus(peerIndex).filter(condition).isPresent();
  }
}
