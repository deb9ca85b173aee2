package io.regionstore.fileservice.placement;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The sets of servers on which the shards of new conversions are placed. There are few, so that
 * four lost disks rarely share a file. Every pair of servers shares about equally many, so that all
 * disks take an equal part in a rebuild. Immutable. See journal/decisions/erasure-coding.md.
 */
public final class ShardGroups {
  private static final int GROUPS_PER_SERVER = 2;

  private final Map<String, String> domainsByName;
  private final List<List<String>> groups = new ArrayList<>();

  /** {@code domainsByName} has at least {@code groupSize} failure domains. */
  public ShardGroups(Map<String, String> domainsByName, int groupSize) {
    this.domainsByName = Map.copyOf(domainsByName);
    List<String> names = domainsByName.keySet().stream().sorted().toList();
    List<String> domains = names.stream().map(domainsByName::get).toList();
    int[][] sharedCounts = new int[names.size()][names.size()];
    for (int index = 0; index < GROUPS_PER_SERVER * names.size(); index++) {
      List<Integer> members = selectMembers(index % names.size(), groupSize, domains, sharedCounts);
      members.forEach(first -> members.forEach(second -> sharedCounts[first][second]++));
      groups.add(members.stream().map(names::get).toList());
    }
  }

  public Map<String, String> getDomainsByName() {
    return domainsByName;
  }

  public List<List<String>> getGroups() {
    return Collections.unmodifiableList(groups);
  }

  /** Repeatedly adds the server that shares the fewest groups with the members. */
  private static List<Integer> selectMembers(
      int firstIndex, int groupSize, List<String> domains, int[][] sharedCounts) {
    var members = new ArrayList<>(List.of(firstIndex));
    var usedDomains = new HashSet<String>();
    long[] costs = new long[domains.size()];
    while (members.size() < groupSize) {
      usedDomains.add(domains.get(members.getLast()));
      int[] counts = sharedCounts[members.getLast()];
      Arrays.setAll(costs, index -> costs[index] + (long) counts[index] * counts[index]);
      members.add(
          IntStream.range(0, costs.length)
              .filter(index -> !usedDomains.contains(domains.get(index)))
              .boxed()
              .min(
                  Comparator.<Integer>comparingLong(index -> costs[index])
                      .thenComparingInt(index -> sharedCounts[index][index]))
              .orElseThrow());
    }
    return members;
  }
}
