package io.regionstore.fileservice.placement;

import static io.regionstore.fileservice.catalog.FileRecords.REPLICA_COUNT;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * The sets of three file servers on which files are placed. Three lost disks destroy files only if
 * they form one of these sets. Immutable. See journal/decisions/copysets.md.
 *
 * <p>The servers are ordered on several hash rings. On each ring, every server forms a set with the
 * next two of other failure domains. So all processes derive the same sets from the list of
 * servers, and a server that joins or leaves changes only the sets of its neighbours.
 */
public final class Copysets {
  /** The cluster size above which a server shares files with no further servers. */
  private static final int MAX_SCALED_SERVER_COUNT = 128;

  /** A ring gives a server four peers, so it shares files with about two thirds of the servers. */
  private static final int SERVERS_PER_RING = 4;

  private final Map<String, String> domainsByName;
  private final Map<String, List<List<String>>> setsByName = new HashMap<>();

  /** Has no set unless {@code domainsByName} has three failure domains. */
  public Copysets(Map<String, String> domainsByName) {
    this.domainsByName = Map.copyOf(domainsByName);
    int ringCount =
        Math.ceilDiv(Math.min(domainsByName.size(), MAX_SCALED_SERVER_COUNT), SERVERS_PER_RING);
    for (int ringIndex = 0; ringIndex < ringCount; ringIndex++) {
      addRing(ringIndex);
    }
  }

  Map<String, String> getDomainsByName() {
    return domainsByName;
  }

  /** Returns the sets that contain {@code serverName}, once for each ring that yields them. */
  public List<List<String>> getSets(String serverName) {
    return setsByName.getOrDefault(serverName, List.of());
  }

  public boolean containsSet(List<String> serverNames) {
    return getSets(serverNames.getFirst()).stream().anyMatch(serverNames::containsAll);
  }

  /** Returns the other members of the sets that contain all of {@code serverNames}. */
  public List<String> findCompletions(Collection<String> serverNames) {
    return serverNames.stream()
        .limit(1)
        .flatMap(name -> getSets(name).stream())
        .filter(set -> set.containsAll(serverNames))
        .flatMap(List::stream)
        .filter(name -> !serverNames.contains(name))
        .distinct()
        .toList();
  }

  private void addRing(int ringIndex) {
    List<String> ring =
        domainsByName.keySet().stream()
            .sorted(
                Comparator.<String>comparingLong(name -> computePosition(ringIndex, name))
                    .thenComparing(Comparator.naturalOrder()))
            .toList();
    for (int startIndex = 0; startIndex < ring.size(); startIndex++) {
      var namesByDomain = new LinkedHashMap<String, String>();
      for (int step = 0; step < ring.size() && namesByDomain.size() < REPLICA_COUNT; step++) {
        String name = ring.get((startIndex + step) % ring.size());
        namesByDomain.putIfAbsent(domainsByName.get(name), name);
      }
      List<String> set = List.copyOf(namesByDomain.values());
      if (set.size() < REPLICA_COUNT) {
        return;
      }
      set.forEach(name -> setsByName.computeIfAbsent(name, _ -> new ArrayList<>()).add(set));
    }
  }

  private static long computePosition(int ringIndex, String serverName) {
    return new SplittableRandom(((long) ringIndex << Integer.SIZE) + serverName.hashCode())
        .nextLong();
  }
}
