package io.regionstore.master.recovery;

import io.regionstore.master.store.ServerRecord;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.rpc.Address;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses followers by consistent hashing. A change of one server thus affects few others, and a
 * new master finds the followers that its predecessor has chosen.
 */
final class FollowerRing {
  /** 2^64 divided by the golden ratio. Its consecutive multiples are spread evenly. */
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private static final Comparator<ServerRecord> RING_ORDER =
      Comparator.comparingLong(FollowerRing::computePosition)
          .thenComparingLong(ServerRecord::getServerId);

  private final List<ServerRecord> servers;
  private final List<String> hosts;
  private final boolean hasSeveralHosts;

  FollowerRing(Collection<ServerRecord> unsortedServers) {
    servers = unsortedServers.stream().sorted(RING_ORDER).toList();
    hosts = servers.stream().map(FollowerRing::getHost).toList();
    hasSeveralHosts = hosts.stream().distinct().count() > 1;
  }

  /**
   * Returns up to {@code maxCount} servers after {@code owner} that run on other hosts or, in a
   * cluster of one host, in other processes.
   */
  List<ServerRecord> listSuccessors(ServerRecord owner, int maxCount) {
    int searchResult = Collections.binarySearch(servers, owner, RING_ORDER);
    int startIndex = searchResult < 0 ? ~searchResult : searchResult;
    String ownerHost = getHost(owner);
    var successors = new ArrayList<ServerRecord>();
    for (int distance = 0; distance < servers.size() && successors.size() < maxCount; distance++) {
      int index = (startIndex + distance) % servers.size();
      boolean sharesFailures =
          hasSeveralHosts
              ? hosts.get(index).equals(ownerHost)
              : servers.get(index).getAddress().equals(owner.getAddress());
      if (!sharesFailures) {
        successors.add(servers.get(index));
      }
    }
    return successors;
  }

  private static long computePosition(ServerRecord server) {
    return ((long) server.getName().hashCode() * RegionSettings.MAX_SHARD_COUNT
            + server.getShardIndex())
        * HASH_MULTIPLIER;
  }

  private static String getHost(ServerRecord server) {
    return Address.parse(server.getAddress()).host();
  }
}
