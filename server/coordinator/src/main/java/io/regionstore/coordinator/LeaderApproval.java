package io.regionstore.coordinator;

import static java.util.Objects.requireNonNull;

import io.regionstore.coordination.CoordinatorMessages.LogPosition;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * Decides which leaders a restarted member may support.
 *
 * <p>Its disk may have lost the last transactions that it acknowledged, too recently for a disk
 * epoch to show it. Another member of that quorum still has each of them. So it supports only a
 * leader whose log reaches as far as every other member's did after this one had restarted.
 */
final class LeaderApproval {
  /** The order of ZooKeeper's election. */
  static final Comparator<LogPosition> POSITION_ORDER =
      Comparator.comparingLong(LogPosition::getEpoch).thenComparingLong(LogPosition::getZxid);

  private final Map<Integer, LogPosition> lowestByMemberIndex = new HashMap<>();
  private final Map<Integer, LogPosition> latestByMemberIndex = new HashMap<>();

  /** Records a position that a member had after this process started. */
  void recordPosition(int memberIndex, LogPosition position) {
    lowestByMemberIndex.merge(memberIndex, position, BinaryOperator.minBy(POSITION_ORDER));
    latestByMemberIndex.put(memberIndex, position);
  }

  void clearPositions() {
    lowestByMemberIndex.clear();
    latestByMemberIndex.clear();
  }

  long countMembers(IntPredicate isCounted) {
    return lowestByMemberIndex.keySet().stream().filter(isCounted::test).count();
  }

  /** As {@link #findApprovedLeaders(IntPredicate)}, for logs that reach {@code minPosition}. */
  Set<Integer> findApprovedLeaders(IntPredicate isWitness, LogPosition minPosition) {
    return findApprovedLeaders(isWitness).stream()
        .filter(
            index ->
                POSITION_ORDER.compare(requireNonNull(latestByMemberIndex.get(index)), minPosition)
                    >= 0)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns the members that have all that those with {@code isWitness} have reported. */
  Set<Integer> findApprovedLeaders(IntPredicate isWitness) {
    return latestByMemberIndex.entrySet().stream()
        .filter(
            candidate ->
                lowestByMemberIndex.entrySet().stream()
                    .filter(member -> isWitness.test(member.getKey()))
                    .allMatch(
                        member ->
                            POSITION_ORDER.compare(candidate.getValue(), member.getValue()) >= 0))
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }
}
