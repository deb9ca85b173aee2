package io.regionstore.master.membership;

import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.term.AgeTracker;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Attributes log stalls to a partition, however many logs share them. The evidence is one healthy
 * server that reaches more file servers without interruption. Its log's progress alone is none: an
 * idle log progresses during an overload too, so {@link FailureDetector} needs a majority.
 */
final class StalledLogDetector {
  private final AgeTracker partitionAges = new AgeTracker();
  private final FileServerCountTracker masterFileServers = new FileServerCountTracker();
  private Supplier<List<RemoteServer>> fileServers = List::of;
  private long masterConnectedNanos;
  private boolean isMasterPartitioned;
  private int maxMissedCount;

  void watchFileServers(ServerDirectory directory, long nowNanos) {
    fileServers = () -> FileServerPartitionDetector.listKnownFileServers(directory);
    masterConnectedNanos = nowNanos;
  }

  /** Returns whether this master has missed file servers that a healthy server reaches. */
  boolean isMasterPartitioned() {
    return isMasterPartitioned;
  }

  /** Returns whether a process that misses {@code missedCount} file servers is not partitioned. */
  boolean isConnected(int missedCount) {
    return missedCount <= maxMissedCount;
  }

  /** Returns the ids of the {@code stalledServers} that own regions and must be fenced. */
  List<Long> detectFailures(
      List<ServerSession> stalledServers,
      List<ServerSession> healthyServers,
      MetadataState state,
      Duration reportInterval,
      long nowNanos) {
    List<RemoteServer> knownFileServers = fileServers.get();
    masterFileServers.recordCount(
        (int) knownFileServers.stream().filter(RemoteServer::isOperational).count(), nowNanos);
    int minConnectedCount = computeMinConnectedCount(healthyServers, knownFileServers);
    maxMissedCount = knownFileServers.size() - minConnectedCount;
    Duration timeout =
        FileServerPartitionDetector.computeConvergenceTimeout(
            reportInterval, knownFileServers.size());
    if (masterFileServers.getLastCount() >= minConnectedCount) {
      masterConnectedNanos = nowNanos;
    }
    isMasterPartitioned = nowNanos - masterConnectedNanos > timeout.toNanos();
    List<ServerSession> partitionedServers =
        stalledServers.stream()
            .filter(it -> it.operationalFileServers.getLastCount() < minConnectedCount)
            .filter(
                it -> it.operationalFileServers.getLastCount() < masterFileServers.getStableCount())
            .toList();
    List<Long> serverIds = partitionedServers.stream().map(ServerSession::getId).toList();
    partitionAges.setPresentIds(serverIds, nowNanos);
    return serverIds.stream()
        .filter(serverId -> partitionAges.getAge(serverId, nowNanos).compareTo(timeout) > 0)
        .filter(serverId -> !state.getOwnedRegions(serverId).isEmpty())
        .toList();
  }

  /**
   * Returns the count of file servers below which a process may lack a quorum that one of {@code
   * healthyServers} has, or 0 if none of them could take regions over.
   */
  private static int computeMinConnectedCount(
      List<ServerSession> healthyServers, List<RemoteServer> knownFileServers) {
    if (!InvalidCertificateDetector.canTakeOver(healthyServers, knownFileServers)) {
      return 0;
    }
    return Math.min(
        FileServerPartitionDetector.computeMinQuorumCount(knownFileServers.size()),
        InvalidCertificateDetector.preferValidCertificates(healthyServers).stream()
            .mapToInt(server -> server.operationalFileServers.getStableCount())
            .max()
            .orElse(0));
  }
}
