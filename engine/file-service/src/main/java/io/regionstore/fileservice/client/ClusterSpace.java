package io.regionstore.fileservice.client;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Estimates which files the cluster has space for. */
final class ClusterSpace {
  /** Each write request asks, and an estimate visits every file server. */
  private static final Duration ESTIMATE_AGE_PER_GIB = Duration.ofMillis(20);

  private static final int MAX_COUNTED_GIB = 25;

  private final EventLoop loop;
  private final ServerDirectory directory;
  private long estimatedBytes = Long.MAX_VALUE;
  private long expiryNanos;

  ClusterSpace(EventLoop loop, ServerDirectory directory) {
    this.loop = loop;
    this.directory = directory;
    expiryNanos = loop.getMonotonicNanos();
  }

  long getSpillCapacityBytes() {
    if (loop.getMonotonicNanos() - expiryNanos >= 0) {
      estimatedBytes = estimateCapacityBytes();
      int countedGib =
          estimatedBytes == Long.MAX_VALUE
              ? 1
              : Math.clamp(estimatedBytes >> 30, 1, MAX_COUNTED_GIB);
      expiryNanos = loop.getMonotonicNanos() + countedGib * ESTIMATE_AGE_PER_GIB.toNanos();
    }
    return estimatedBytes;
  }

  /** A flush releases its memtables, so the next estimate must include its file. */
  void invalidateEstimate() {
    expiryNanos = loop.getMonotonicNanos();
  }

  private long estimateCapacityBytes() {
    Map<String, List<RemoteServer>> serversByHost =
        directory.getServers().stream()
            .filter(RemoteServer::isOperational)
            .collect(Collectors.groupingBy(server -> server.getAddress().orElseThrow().host()));
    var bytesByDomain = new HashMap<String, Long>();
    for (List<RemoteServer> servers : serversByHost.values()) {
      for (RemoteServer server : servers) {
        ServerStatus status = server.getStatus().orElseThrow();
        if (!status.getIsDecommissioning()) {
          // The servers of one host may share a disk.
          long spareBytes = Math.max(0, server.estimateSpareDataBytes()) / servers.size();
          bytesByDomain.merge(status.getFailureDomain(), spareBytes, Long::sum);
        }
      }
    }
    List<Long> domainBytes =
        bytesByDomain.values().stream().sorted(Comparator.reverseOrder()).toList();
    if (domainBytes.size() < FileRecords.WRITE_QUORUM) {
      return Long.MAX_VALUE; // No write completes, and the cause is not space.
    }
    long totalBytes = domainBytes.stream().mapToLong(Long::longValue).sum();
    // No domain holds two replicas of a file, and two replicas suffice if no third domain has
    // space.
    long fullyReplicatedBytes =
        Math.min(
            totalBytes / FileRecords.REPLICA_COUNT,
            (totalBytes - domainBytes.getFirst()) / (FileRecords.REPLICA_COUNT - 1));
    return Math.max(domainBytes.get(1), fullyReplicatedBytes);
  }

  List<String> listServersBlockingLogs(boolean isMetadata) {
    return listBlockingServers(it -> it.estimateLogSpace().acceptsAppends(isMetadata));
  }

  List<String> listServersBlockingStoreFiles() {
    return listBlockingServers(it -> it.getStatus().orElseThrow().getAcceptsStoreFiles());
  }

  boolean hasFullLogDisks() {
    return !listBlockingServers(ClusterSpace::hasAdmissibleBytes).isEmpty();
  }

  /** Unlike the negation of {@link #hasFullLogDisks}, this is false while no server responds. */
  boolean admitsWrites() {
    return hasQuorum(ClusterSpace::hasAdmissibleBytes);
  }

  private static boolean hasAdmissibleBytes(RemoteServer server) {
    return server.estimateLogSpace().getAdmissibleBytes() >= 0;
  }

  /** Returns the servers without space, unless two failure domains have it. */
  private List<String> listBlockingServers(Predicate<RemoteServer> hasSpace) {
    return hasQuorum(hasSpace)
        ? List.of()
        : streamWritableServers().filter(hasSpace.negate()).map(RemoteServer::getName).toList();
  }

  private boolean hasQuorum(Predicate<RemoteServer> hasSpace) {
    return streamWritableServers()
            .filter(hasSpace)
            .map(RemoteServer::getFailureDomain)
            .distinct()
            .count()
        >= FileRecords.WRITE_QUORUM;
  }

  private Stream<RemoteServer> streamWritableServers() {
    return directory.getServers().stream()
        .filter(RemoteServer::isOperational)
        .filter(it -> !it.getStatus().orElseThrow().getIsDecommissioning())
        .filter(it -> !it.getStatus().orElseThrow().getIsJoining());
  }
}
