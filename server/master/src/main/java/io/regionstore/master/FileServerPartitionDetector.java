package io.regionstore.master;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds the servers that reach so few file servers that a file can have no reachable replica. They
 * count as partitioned only while this master and half of the other processes reach a quorum of
 * every replica set, so an outage of file servers counts against no server. Failed reads are no
 * input, because a lost file fails them on every owner.
 */
final class FileServerPartitionDetector {
  /** Longer than the 5 s in which a process probes each unresponsive file server again. */
  private static final Duration PARTITION_TIMEOUT = Duration.ofSeconds(8);

  private final AgeTracker partitionAges = new AgeTracker();
  private Supplier<List<RemoteServer>> fileServers = List::of;
  private Set<Long> partitionedIds = Set.of();

  void watchFileServers(ServerDirectory directory) {
    fileServers = () -> directory.getServers().stream().filter(it -> !it.isDeclaredLost()).toList();
  }

  /** Returns those of {@code servers} that are not partitioned, or all if there is none. */
  List<ServerSession> preferConnectedServers(List<ServerSession> servers) {
    List<ServerSession> connectedServers =
        servers.stream().filter(server -> !partitionedIds.contains(server.getId())).toList();
    return connectedServers.isEmpty() ? servers : connectedServers;
  }

  /**
   * Returns the ids of the {@code servers} that own regions and are partitioned for the timeout.
   */
  List<Long> detectFailures(
      List<ServerSession> servers,
      List<ServerSession> healthyServers,
      MetadataState state,
      Duration reportInterval,
      long nowNanos) {
    List<Long> serverIds = listPartitionedIds(servers, healthyServers);
    partitionedIds = Set.copyOf(serverIds);
    partitionAges.setPresentIds(serverIds, nowNanos);
    Duration timeout = PARTITION_TIMEOUT.plus(reportInterval);
    return serverIds.stream()
        .filter(serverId -> partitionAges.getAge(serverId, nowNanos).compareTo(timeout) > 0)
        .filter(serverId -> !state.getOwnedRegions(serverId).isEmpty())
        .toList();
  }

  private List<Long> listPartitionedIds(
      List<ServerSession> servers, List<ServerSession> healthyServers) {
    List<RemoteServer> knownFileServers = fileServers.get();
    int minConnectedCount =
        knownFileServers.size() - (FileRecords.REPLICA_COUNT - FileRecords.WRITE_QUORUM);
    int maxPartitionedCount = knownFileServers.size() - FileRecords.REPLICA_COUNT;
    List<ServerSession> targets =
        healthyServers.stream().filter(it -> it.liveFileServerCount >= minConnectedCount).toList();
    if (knownFileServers.stream().filter(RemoteServer::isOperational).count() < minConnectedCount
        || ConnectivityDetector.isMinority(targets, servers)
        || !InvalidCertificateDetector.canTakeOver(targets, knownFileServers)) {
      return List.of();
    }
    // A starting server also reports 0. FailureDetector covers a log without any file server.
    return servers.stream()
        .filter(it -> it.liveFileServerCount > 0 && it.liveFileServerCount <= maxPartitionedCount)
        .map(ServerSession::getId)
        .toList();
  }
}
