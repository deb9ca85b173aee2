package io.regionstore.master.membership;

import io.regionstore.master.store.MetadataState;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Deals regions out to a set of servers, each to the server that then owns the fewest. Ties go to
 * the lower shard index, which spreads a few regions over all processes.
 */
public final class Placement {
  private final PriorityQueue<Candidate> candidates =
      new PriorityQueue<>(
          Comparator.comparingInt(Candidate::regionCount)
              .thenComparingInt(Candidate::shardIndex)
              .thenComparingLong(Candidate::serverId));

  public Placement(MetadataState state, List<ServerSession> servers) {
    if (servers.isEmpty()) {
      throw new StoreException(ErrorCode.UNAVAILABLE, "no region server is available");
    }
    excludeSlowServers(servers).stream()
        .map(
            server ->
                new Candidate(
                    server.getId(),
                    server.address.shardIndex(),
                    state.getOwnedRegions(server.getId()).size()))
        .forEach(candidates::add);
  }

  /** Returns those of {@code servers} that are not slow, or all of them if each is. */
  public static List<ServerSession> excludeSlowServers(List<ServerSession> servers) {
    List<ServerSession> fastServers =
        servers.stream().filter(server -> !server.weight.isSlow()).toList();
    return fastServers.isEmpty() ? servers : fastServers;
  }

  public long chooseServerId() {
    Candidate chosen = candidates.remove();
    candidates.add(new Candidate(chosen.serverId(), chosen.shardIndex(), chosen.regionCount() + 1));
    return chosen.serverId();
  }

  private record Candidate(long serverId, int shardIndex, int regionCount) {}
}
