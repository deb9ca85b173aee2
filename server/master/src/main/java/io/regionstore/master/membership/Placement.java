package io.regionstore.master.membership;

import io.regionstore.master.store.MetadataState;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Deals regions out to a set of servers, each to the server that then owns the fewest for its
 * {@link ServerWeight}. Ties go to the lower shard index, which spreads a few regions over all
 * processes.
 */
public final class Placement {
  /** Lets servers without weight share the regions if there are no others. */
  private static final double MIN_WEIGHT = 0.001;

  private final PriorityQueue<Candidate> candidates =
      new PriorityQueue<>(
          Comparator.comparingDouble(Candidate::computeWeightedCount)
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
                    Math.max(MIN_WEIGHT, server.weight.getValue()),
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
    candidates.add(
        new Candidate(
            chosen.serverId(), chosen.shardIndex(), chosen.weight(), chosen.regionCount() + 1));
    return chosen.serverId();
  }

  private record Candidate(long serverId, int shardIndex, double weight, int regionCount) {
    /** Includes the region that is to be placed. */
    double computeWeightedCount() {
      return (regionCount + 1) / weight;
    }
  }
}
