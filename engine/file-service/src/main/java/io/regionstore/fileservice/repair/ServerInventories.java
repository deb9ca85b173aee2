package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.placement.RebalancePlanner;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.EventLoop;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The inventories of the responsive file servers, and what they show of one file's copies. */
final class ServerInventories {
  private final Map<String, ServerInventory> inventories = new TreeMap<>();
  private final Set<String> failedDiskServerNames = new HashSet<>();

  Map<String, ServerInventory> getInventoriesByName() {
    return Collections.unmodifiableMap(inventories);
  }

  /** Adds the inventory of {@code server}, unless it fails to respond or its disk has failed. */
  CompletableFuture<Void> addInventory(EventLoop loop, RemoteServer server) {
    return ServerInventory.fetchFrom(loop, server)
        .thenAccept(
            inventory -> {
              if (server.getStatus().filter(FileRecords::hasFailedDisk).isPresent()) {
                failedDiskServerNames.add(server.getName());
              } else {
                inventory.ifPresent(it -> inventories.put(server.getName(), it));
              }
            });
  }

  Map<String, Long> getFreeBytesByName() {
    return inventories.values().stream()
        .map(ServerInventory::getStatus)
        .collect(Collectors.toMap(ServerStatus::getServerName, ServerStatus::getFreeBytes));
  }

  /** Returns the names of the servers whose inventories were read. */
  Set<String> getServerNames() {
    return Set.copyOf(inventories.keySet());
  }

  /** Returns the servers that keep replicas, in name order. */
  List<RebalancePlanner.Server> summarizeServers() {
    return inventories.values().stream()
        .filter(inventory -> keepsReplicas(inventory.getStatus()))
        .map(
            inventory ->
                new RebalancePlanner.Server(
                    inventory.getStatus().getServerName(),
                    inventory.getStatus().getFailureDomain(),
                    inventory.sumIntactBytes(),
                    inventory.getStatus().getFreeBytes()))
        .toList();
  }

  ShardHealth assessShards(long fileId, FileRecord file) {
    return ShardHealth.assessFile(fileId, file, inventories);
  }

  int countCopies(long fileId, FileRecord file) {
    return file.hasShards()
        ? assessShards(fileId, file).countEquivalentCopies()
        : findHolders(fileId, file).size();
  }

  /** Returns the listed servers that hold all of a sealed file, with no known damage. */
  List<ServerStatus> findHolders(long fileId, FileRecord file) {
    return findInventories(file)
        .filter(inventory -> inventory.hasIntactReplica(fileId, file.getSealedLength()))
        .map(ServerInventory::getStatus)
        .toList();
  }

  /** Returns whether a listed server responds, and may be able to send some pages of a file. */
  boolean hasReplicaBytes(long fileId, FileRecord file) {
    return findInventories(file).anyMatch(inventory -> inventory.hasReplicaBytes(fileId))
        || FileRecords.getServerNames(file).stream().anyMatch(failedDiskServerNames::contains);
  }

  long getLength(long fileId, FileRecord file) {
    return file.hasSealedLength()
        ? file.getSealedLength()
        : findInventories(file).mapToLong(it -> it.getIntactLength(fileId)).reduce(0, Math::max);
  }

  /**
   * Returns the listed servers whose inventories were not read, since the others have no intact
   * replica. If there is none, only an earlier disk of a listed server can have one.
   */
  List<String> listNeededServerNames(long fileId, FileRecord file) {
    List<String> listedNames = listServersWithoutCopy(fileId, file);
    List<String> absentNames =
        listedNames.stream().filter(name -> !inventories.containsKey(name)).toList();
    return absentNames.isEmpty() ? listedNames : absentNames;
  }

  /** Returns the listed servers of an unavailable file that show no intact replica or shard. */
  List<String> listServersWithoutCopy(long fileId, FileRecord file) {
    return file.hasShards()
        ? assessShards(fileId, file).listServersWithoutIntactShard()
        : FileRecords.getServerNames(file);
  }

  /**
   * Returns whether a sealed log segment has an intact replica whose location names a lost disk.
   */
  boolean hasStaleLocation(long fileId, FileRecord file) {
    return file.getIsLogSegment()
        && file.getSealedLength() > 0
        && file.getReplicasList().stream()
            .filter(this::hasLostDisk)
            .flatMap(replica -> Stream.ofNullable(inventories.get(replica.getServerName())))
            .anyMatch(inventory -> inventory.hasIntactReplica(fileId, file.getSealedLength()));
  }

  boolean isMisplaced(FileRecord file) {
    List<String> domains = listFailureDomains(file);
    return Set.copyOf(domains).size() < domains.size() || isOnDecommissioningServer(file);
  }

  boolean hasLostDisk(ReplicaLocation replica) {
    ServerInventory inventory = inventories.get(replica.getServerName());
    return inventory == null
        ? failedDiskServerNames.contains(replica.getServerName())
        : !FileRecords.isCurrent(replica, inventory.getStatus());
  }

  boolean isContradicted(long fileId, FileRecord file) {
    if (!file.hasShards()) {
      return findHolders(fileId, file).size() < Math.max(1, findInventories(file).count());
    }
    ShardHealth health = assessShards(fileId, file);
    // No inventory shows whether the pending targets have been committed since.
    return ShardLayouts.hasPendingTargets(file)
        || health.countEquivalentCopies() == 0
        || health.listServersWithoutIntactShard().stream().anyMatch(inventories::containsKey);
  }

  String describeFile(long fileId, FileRecord file) {
    if (file.hasShards()) {
      return "fileId=%d, an erasure-coded store file, is under-replicated: %s"
          .formatted(fileId, assessShards(fileId, file).describeDefects());
    }
    return "fileId=%d, %s %s of creatorId=%d, is under-replicated: %s"
        .formatted(
            fileId,
            file.hasSealedLength() ? "a sealed" : "an open",
            file.getIsLogSegment() ? "log segment" : "store file",
            file.getCreatorId(),
            file.getReplicasList().stream()
                .map(it -> it.getServerName() + " " + describeReplica(fileId, file, it))
                .collect(Collectors.joining(", ")));
  }

  static boolean keepsReplicas(ServerStatus server) {
    return !server.getIsDecommissioning() && !server.getHasInvalidCertificate();
  }

  private String describeReplica(long fileId, FileRecord file, ReplicaLocation location) {
    ServerInventory inventory = inventories.get(location.getServerName());
    if (inventory == null) {
      return failedDiskServerNames.contains(location.getServerName())
          ? "has a failed disk"
          : "does not respond";
    }
    if (inventory.getStatus().getIsDecommissioning()) {
      return "is decommissioning";
    }
    if (inventory.getStatus().getHasInvalidCertificate()) {
      return "has an invalid certificate";
    }
    if (!file.hasSealedLength() && hasLostDisk(location)) {
      return "has lost its disk";
    }
    if (!findHolders(fileId, file).contains(inventory.getStatus())) {
      return "has no intact copy";
    }
    String domain = inventory.getStatus().getFailureDomain();
    return Collections.frequency(listFailureDomains(file), domain) > 1
        ? "shares the failure domain '%s'".formatted(domain)
        : "has it";
  }

  private List<String> listFailureDomains(FileRecord file) {
    return findInventories(file)
        .map(inventory -> inventory.getStatus().getFailureDomain())
        .toList();
  }

  private boolean isOnDecommissioningServer(FileRecord file) {
    return findInventories(file)
        .anyMatch(inventory -> inventory.getStatus().getIsDecommissioning());
  }

  private Stream<ServerInventory> findInventories(FileRecord file) {
    return FileRecords.getServerNames(file).stream().map(inventories::get).filter(Objects::nonNull);
  }
}
