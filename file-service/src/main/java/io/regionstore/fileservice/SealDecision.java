package io.regionstore.fileservice;

import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.fileservice.wire.ServerStatus;
import java.util.List;
import java.util.OptionalLong;

/** Decides, from the replicas that have been fenced, at which length a file may be sealed. */
final class SealDecision {
  /** A replica's answer to a fence. */
  record Answer(ReplicaLocation location, ServerStatus server, ReplicaSummary replica) {
    boolean isIntact() {
      return !replica.getIsDamaged();
    }

    boolean isCurrent() {
      return FileRecords.isCurrent(location, server);
    }

    boolean hasRestarted() {
      return server.getIncarnation() != location.getIncarnation();
    }
  }

  private SealDecision() {}

  /**
   * Returns a length that covers every acknowledged append, if the answers prove one.
   *
   * <p>An acknowledged append is on two replicas, so any set of all replicas but one includes a
   * replica that had it. That suffices only if those replicas have lost nothing. One that has not
   * restarted knows its length. One that has may have lost its tail unnoticed, and is believed only
   * once the silent replica counts as the one lost disk.
   *
   * @param isLastReplicaLost whether the wait for a silent replica has timed out
   */
  static OptionalLong decideLength(
      int replicaCount, List<Answer> answers, boolean isLastReplicaLost) {
    List<Answer> intact = answers.stream().filter(Answer::isIntact).toList();
    int requiredCount = replicaCount - FileRecords.WRITE_QUORUM + 1;
    boolean haveAllAnswered = answers.size() == replicaCount;
    long witnessCount =
        intact.stream()
            .filter(Answer::isCurrent)
            .filter(answer -> !answer.hasRestarted() || haveAllAnswered || isLastReplicaLost)
            .count();
    if (witnessCount >= requiredCount) {
      return findLongest(intact);
    }
    // Several replicas are damaged. Each knows its length, and their good pages may cover it.
    if (haveAllAnswered && answers.stream().filter(Answer::isCurrent).count() >= requiredCount) {
      return findLongest(answers);
    }
    return OptionalLong.empty();
  }

  private static OptionalLong findLongest(List<Answer> answers) {
    return answers.stream().mapToLong(answer -> answer.replica().getLength()).max();
  }
}
