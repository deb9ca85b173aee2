package io.regionstore.master.membership;

import static java.util.stream.Collectors.toSet;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.master.store.MetadataState;
import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Finds the servers that reach so few file servers that a file can have no reachable replica. They
 * count as partitioned only while half of the other processes reach more, so an outage of file
 * servers counts against no server. Failed reads are no input, because a lost file fails them on
 * every owner.
 *
 * <p>Such a server is fenced if those processes and this master reach a quorum of every replica
 * set. Otherwise its log may be impossible to fence or replay, so it is drained.
 */
final class FileServerPartitionDetector {
  /** Longer than the 5 s in which a process probes each unresponsive file server again. */
  private static final Duration PARTITION_TIMEOUT = Duration.ofSeconds(8);

  /** A server's partitioned time falls this many times more slowly than it rises. */
  private static final int DECAY_DIVISOR = 4;

  /** By address, so that a fence does not reset it. */
  private final Map<Address, Long> partitionedNanosByAddress = new HashMap<>();

  private Supplier<List<RemoteServer>> fileServers = List::of;
  private Set<Address> partitionedAddresses = Set.of();
  private Set<Long> drainedIds = Set.of();
  private long lastCallNanos;

  void watchFileServers(ServerDirectory directory) {
    fileServers = () -> listKnownFileServers(directory);
  }

  static List<RemoteServer> listKnownFileServers(ServerDirectory directory) {
    return directory.getServers().stream().filter(it -> !it.isDeclaredLost()).toList();
  }

  /** Returns how many file servers include a quorum of every replica set. */
  static int computeMinQuorumCount(int fileServerCount) {
    return fileServerCount - (FileRecords.REPLICA_COUNT - FileRecords.WRITE_QUORUM);
  }

  /** Until all processes have noticed an outage of file servers, their counts differ. */
  static Duration computeConvergenceTimeout(Duration reportInterval, int fileServerCount) {
    return PARTITION_TIMEOUT
        .plus(reportInterval)
        .plus(ServerDirectory.computeProbeCycleDuration(fileServerCount));
  }

  /** Returns those of {@code servers} without a present or recent partition, or else all. */
  List<ServerSession> preferConnectedServers(List<ServerSession> servers) {
    List<ServerSession> connectedServers =
        servers.stream()
            .filter(server -> !partitionedAddresses.contains(server.address))
            .filter(server -> !isPartitionedFor(server, PARTITION_TIMEOUT.dividedBy(2)))
            .toList();
    return connectedServers.isEmpty() ? servers : connectedServers;
  }

  /** Returns whether {@code server} misses no file server that is operational for this master. */
  boolean reachesFileServersOfMaster(ServerSession server) {
    return fileServers.get().stream()
        .filter(RemoteServer::isOperational)
        .noneMatch(it -> server.unreachableFileServerNames.contains(it.getName()));
  }

  boolean needsDrain(long serverId) {
    return drainedIds.contains(serverId);
  }

  /**
   * Returns whether {@code target} reaches a replica of every file that {@code source} can read or
   * write. A flush has at most one replica per failure domain that {@code source} reaches. A file
   * server that the report of {@code target} does not account for counts as missed.
   */
  boolean canReadFilesOf(ServerSession target, ServerSession source) {
    List<RemoteServer> knownFileServers = fileServers.get();
    int missedCount =
        Math.max(
            target.unreachableFileServerNames.size(),
            knownFileServers.size() - target.operationalFileServers.getLastCount());
    long missedOnlyByTargetCount =
        missedCount
            - target.unreachableFileServerNames.stream()
                .filter(source.unreachableFileServerNames::contains)
                .count();
    long sourceDomainCount =
        knownFileServers.stream()
            .filter(it -> !source.unreachableFileServerNames.contains(it.getName()))
            .map(RemoteServer::getFailureDomain)
            .distinct()
            .count();
    List<String> namesMissedWithMaster =
        knownFileServers.stream()
            .filter(it -> !it.isOperational())
            .map(RemoteServer::getName)
            .filter(target.unreachableFileServerNames::contains)
            .toList();
    // Repair replaces the replicas that all three miss, if the master reaches the remaining one.
    int downCount =
        source.unreachableFileServerNames.containsAll(namesMissedWithMaster)
            ? namesMissedWithMaster.size()
            : 0;
    return missedOnlyByTargetCount == 0
        || (missedCount - downCount < FileRecords.REPLICA_COUNT
            && missedOnlyByTargetCount < sourceDomainCount);
  }

  /** Returns the ids of the {@code servers} that own regions and must be fenced. */
  List<Long> detectFailures(
      List<ServerSession> servers,
      List<ServerSession> healthyServers,
      MetadataState state,
      Duration reportInterval,
      long nowNanos) {
    List<RemoteServer> knownFileServers = fileServers.get();
    int minQuorumCount = computeMinQuorumCount(knownFileServers.size());
    int commonCount = computeCommonCount(servers, healthyServers, knownFileServers);
    int maxPartitionedCount =
        Math.min(commonCount - 1, knownFileServers.size() - FileRecords.REPLICA_COUNT);
    // A starting server also reports 0. StalledLogDetector covers a log without any file server.
    List<ServerSession> partitionedServers =
        servers.stream()
            .filter(it -> it.operationalFileServers.getLastCount() > 0)
            .filter(it -> it.operationalFileServers.getLastCount() <= maxPartitionedCount)
            .toList();
    Duration fenceTimeout = PARTITION_TIMEOUT.plus(reportInterval);
    Duration drainTimeout = computeConvergenceTimeout(reportInterval, knownFileServers.size());
    updatePartitionedTimes(partitionedServers, drainTimeout, nowNanos);
    long ownCount = knownFileServers.stream().filter(RemoteServer::isOperational).count();
    boolean canFence = Math.min(commonCount, ownCount) >= minQuorumCount;
    List<Long> serverIds =
        partitionedServers.stream()
            .filter(server -> isPartitionedFor(server, canFence ? fenceTimeout : drainTimeout))
            .map(ServerSession::getId)
            .filter(serverId -> !state.getOwnedRegions(serverId).isEmpty())
            .toList();
    drainedIds = canFence ? Set.of() : Set.copyOf(serverIds);
    return canFence ? serverIds : List.of();
  }

  /**
   * Returns the most file servers that half of the other processes reach without interruption, or
   * 0. Their last counts differ at random while a file server flaps, since each probes at its own
   * time.
   */
  private static int computeCommonCount(
      List<ServerSession> servers,
      List<ServerSession> healthyServers,
      List<RemoteServer> knownFileServers) {
    return healthyServers.stream()
        .map(server -> server.operationalFileServers.getStableCount())
        .distinct()
        .sorted(Comparator.reverseOrder())
        .filter(
            count -> {
              List<ServerSession> targets =
                  healthyServers.stream()
                      .filter(it -> it.operationalFileServers.getStableCount() >= count)
                      .toList();
              return !ConnectivityDetector.isMinority(targets, servers)
                  && InvalidCertificateDetector.canTakeOver(targets, knownFileServers);
            })
        .findFirst()
        .orElse(0);
  }

  private boolean isPartitionedFor(ServerSession server, Duration duration) {
    return partitionedNanosByAddress.getOrDefault(server.address, 0L) >= duration.toNanos();
  }

  private void updatePartitionedTimes(
      List<ServerSession> partitionedServers, Duration maxTime, long nowNanos) {
    long stepNanos = nowNanos - lastCallNanos;
    lastCallNanos = nowNanos;
    partitionedAddresses = partitionedServers.stream().map(it -> it.address).collect(toSet());
    partitionedNanosByAddress.replaceAll(
        (address, nanos) ->
            partitionedAddresses.contains(address)
                ? Math.min(nanos + stepNanos, maxTime.toNanos())
                : nanos - stepNanos / DECAY_DIVISOR);
    partitionedNanosByAddress.values().removeIf(nanos -> nanos < 0);
    partitionedAddresses.forEach(address -> partitionedNanosByAddress.putIfAbsent(address, 0L));
  }
}
