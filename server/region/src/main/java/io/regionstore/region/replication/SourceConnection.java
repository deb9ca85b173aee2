package io.regionstore.region.replication;

import io.regionstore.protocol.ReplicaSource;
import java.util.List;

/**
 * Identifies how a replica reaches its source. Clients and errors belong to one connection, and a
 * repeated {@code replication create} starts another.
 */
public record SourceConnection(long replicationId, List<String> seeds, long commandId) {
  public static SourceConnection fromSource(ReplicaSource source) {
    return new SourceConnection(
        source.getReplicationId(), source.getSeedsList(), source.getCommandId());
  }
}
