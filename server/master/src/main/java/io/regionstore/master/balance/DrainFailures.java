package io.regionstore.master.balance;

import io.regionstore.master.membership.ServerSession;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The processes to which each draining server has failed to move a region. A target that the source
 * cannot reach stays the emptiest, so {@code Placement} alone would choose it for every retry.
 */
final class DrainFailures {
  private final Map<Long, Set<String>> addressesBySourceId = new HashMap<>();

  void recordFailure(long sourceId, ServerSession target) {
    addressesBySourceId
        .computeIfAbsent(sourceId, _ -> new HashSet<>())
        .add(target.record.getAddress());
  }

  void retainSources(List<ServerSession> sources) {
    addressesBySourceId
        .keySet()
        .retainAll(sources.stream().map(ServerSession::getId).collect(Collectors.toSet()));
  }

  /** Returns the {@code targets} without a failure. Once each has one, all are tried again. */
  List<ServerSession> selectTargets(long sourceId, List<ServerSession> targets) {
    Set<String> addresses = addressesBySourceId.getOrDefault(sourceId, Set.of());
    List<ServerSession> remainingTargets =
        targets.stream().filter(it -> !addresses.contains(it.record.getAddress())).toList();
    if (remainingTargets.isEmpty()) {
      addressesBySourceId.remove(sourceId);
      return targets;
    }
    return remainingTargets;
  }
}
