package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileHealthReport.UnavailableFile;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.SealedFileCache;
import io.regionstore.fileservice.placement.RebalancePlanner;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The catalog, compared with the replicas that the responsive file servers hold. Once collected it
 * is immutable, and the queries that visit every file run on the background executor.
 *
 * <p>The catalog is listed first, the inventories are read next, and the records that they
 * contradict are then reloaded. An inventory proves nothing about a seal or a copy that came after
 * it, so such a file is left to the next inventory.
 */
final class ReplicaInventory {
  private static final int MAX_CONCURRENT_CALLS = 32;
  private static final int MAX_SAMPLE_COUNT = 10;

  /** A replica that the catalog does not list. */
  record UnlistedReplica(String serverName, long fileId) {}

  /** A sealed file that needs repair, and has {@code copyCount} intact replicas. */
  record DegradedFile(long fileId, FileRecord file, int copyCount) {}

  private final Map<Long, FileRecord> files;
  private final Map<String, ServerInventory> inventories = new TreeMap<>();
  private final Set<String> failedDiskServerNames = new HashSet<>();

  /** The files that were created, sealed or rebalanced after the catalog was listed. */
  private final Set<Long> newFileIds = new HashSet<>();

  /**
   * The files without a complete replica whose reloaded record shows that a repair has completed.
   */
  private final Set<Long> movedFileIds = new HashSet<>();

  /**
   * All files but those that the first comparison found healthy. Later queries visit only these.
   */
  private final Set<Long> suspectFileIds = new TreeSet<>();

  /** The replicas that were unlisted before the records were reloaded. */
  private final List<UnlistedReplica> suspectReplicas = new ArrayList<>();

  private ReplicaInventory(Map<Long, FileRecord> files) {
    this.files = files;
  }

  static CompletableFuture<ReplicaInventory> collect(
      Environment environment, FileServiceClient client) {
    // A cached record may predate an old move. The second attempt starts from the reloaded one, so
    // it reports the file if it was lost after that move.
    return collectOnce(environment, client)
        .thenCompose(
            inventory ->
                inventory.movedFileIds.isEmpty()
                    ? CompletableFuture.completedFuture(inventory)
                    : collectOnce(environment, client));
  }

  private static CompletableFuture<ReplicaInventory> collectOnce(
      Environment environment, FileServiceClient client) {
    return client
        .getDirectory()
        .discoverServers()
        .thenCompose(_ -> client.getCache().listFiles())
        .thenCompose(files -> new ReplicaInventory(files).addInventories(environment, client));
  }

  private CompletableFuture<ReplicaInventory> addInventories(
      Environment environment, FileServiceClient client) {
    EventLoop loop = environment.getEventLoop();
    return AsyncLoops.forEach(
            loop,
            client.getDirectory().getServers(),
            MAX_CONCURRENT_CALLS,
            server -> addInventory(loop, server))
        .thenCompose(_ -> Futures.computeInBackground(environment, this::compareAllFiles))
        .thenCompose(
            fileIds ->
                AsyncLoops.forEach(
                    loop,
                    SealedFileCache.splitIntoReads(fileIds),
                    MAX_CONCURRENT_CALLS,
                    batch -> reloadFiles(client.getCache(), batch)))
        .thenApply(_ -> this);
  }

  private CompletableFuture<Void> reloadFiles(SealedFileCache cache, List<Long> fileIds) {
    var listedFiles = new HashMap<Long, FileRecord>();
    fileIds.forEach(
        id -> listedFiles.put(id, files.getOrDefault(id, FileRecord.getDefaultInstance())));
    return cache
        .reloadInto(files, fileIds)
        .thenRun(() -> listedFiles.forEach(this::classifyChange));
  }

  private void classifyChange(long fileId, FileRecord listed) {
    FileRecord reloaded = files.get(fileId);
    if (!listed.hasSealedLength()) {
      newFileIds.add(fileId);
    } else if (reloaded != null
        && findHolders(fileId, reloaded).isEmpty()
        && !reloaded.getReplicasList().containsAll(listed.getReplicasList())) {
      movedFileIds.add(fileId);
    } else if (reloaded != null
        && isUnderReplicated(fileId, reloaded)
        && !isUnderReplicated(fileId, listed)) {
      newFileIds.add(fileId);
    }
  }

  /** Returns the names of the servers whose inventories were read. */
  Set<String> getServerNames() {
    return Set.copyOf(inventories.keySet());
  }

  boolean containsFile(long fileId) {
    return files.containsKey(fileId);
  }

  int getFileCount() {
    return files.size();
  }

  FileHealthReport createReport() {
    int underReplicatedCount = 0;
    var samples = new ArrayList<String>();
    var unavailableFiles = new ArrayList<UnavailableFile>();
    for (Map.Entry<Long, FileRecord> entry : listSuspectFiles()) {
      long fileId = entry.getKey();
      FileRecord file = entry.getValue();
      if (isUnderReplicated(fileId, file)) {
        if (++underReplicatedCount <= MAX_SAMPLE_COUNT) {
          samples.add(describeFile(fileId, file));
        }
        if (file.getSealedLength() > 0 && findHolders(fileId, file).isEmpty()) {
          unavailableFiles.add(new UnavailableFile(fileId, listNeededServerNames(file)));
        }
      }
    }
    return new FileHealthReport(files.size(), underReplicatedCount, samples, unavailableFiles);
  }

  /**
   * Returns the listed servers whose inventories were not read, since the others have no intact
   * replica. If there is none, only an earlier disk of a listed server can have one.
   */
  private List<String> listNeededServerNames(FileRecord file) {
    List<String> listedNames = FileRecords.getServerNames(file);
    List<String> absentNames =
        listedNames.stream().filter(name -> !inventories.containsKey(name)).toList();
    return absentNames.isEmpty() ? listedNames : absentNames;
  }

  /** Returns the open files that count as under-replicated. */
  List<Long> findDegradedOpenFileIds() {
    return listSuspectFiles().stream()
        .filter(entry -> !entry.getValue().hasSealedLength())
        .filter(entry -> isUnderReplicated(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Returns the sealed files whose replica set is not right, those with fewest copies first. */
  List<DegradedFile> findFilesToRepair() {
    return listSuspectFiles().stream()
        .filter(
            entry -> entry.getValue().hasSealedLength() && !isNewerThanInventories(entry.getKey()))
        .filter(entry -> needsRepair(entry.getKey(), entry.getValue()))
        .map(
            it ->
                new DegradedFile(
                    it.getKey(), it.getValue(), findHolders(it.getKey(), it.getValue()).size()))
        .sorted(Comparator.comparingInt(DegradedFile::copyCount))
        .toList();
  }

  /** Returns the sealed store files whose replica set is right. */
  Map<Long, FileRecord> findHealthyStoreFiles() {
    return files.entrySet().stream()
        .filter(
            entry -> !entry.getValue().getIsLogSegment() && entry.getValue().getSealedLength() > 0)
        .filter(entry -> !isNewerThanInventories(entry.getKey()))
        .filter(entry -> !needsRepair(entry.getKey(), entry.getValue()))
        .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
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

  /** Returns the unlisted replicas of sealed files that have two intact, listed replicas. */
  List<UnlistedReplica> findSurplusReplicas() {
    return suspectReplicas.stream()
        .filter(it -> !isListed(it.fileId(), it.serverName()) && hasRedundantCopies(it.fileId()))
        .toList();
  }

  List<UnlistedReplica> findReplicasWithoutRecord() {
    return suspectReplicas.stream().filter(it -> !files.containsKey(it.fileId())).toList();
  }

  private boolean hasRedundantCopies(long fileId) {
    FileRecord file = files.get(fileId);
    return file != null
        && file.hasSealedLength()
        && findHolders(fileId, file).size() >= FileRecords.WRITE_QUORUM;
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

  private boolean isListed(long fileId, String serverName) {
    FileRecord file = files.get(fileId);
    return file != null && FileRecords.getServerNames(file).contains(serverName);
  }

  private String describeFile(long fileId, FileRecord file) {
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

  private boolean isNewerThanInventories(long fileId) {
    return newFileIds.contains(fileId) || movedFileIds.contains(fileId);
  }

  private boolean needsRepair(long fileId, FileRecord file) {
    return isUnderReplicated(fileId, file)
        || file.getReplicasCount() > FileRecords.REPLICA_COUNT
        || hasStaleLocation(fileId, file);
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

  private boolean isUnderReplicated(long fileId, FileRecord file) {
    if (!file.hasSealedLength()) {
      return file.getReplicasList().stream().anyMatch(this::hasLostDisk) || isMisplaced(file);
    }
    if (isNewerThanInventories(fileId)) {
      return false;
    }
    if (file.getSealedLength() == 0) {
      // An idle log keeps empty segments. They have nothing to lose, but must leave the server too.
      return isMisplaced(file);
    }
    return findHolders(fileId, file).stream()
            .filter(ReplicaInventory::keepsReplicas)
            .map(ServerStatus::getFailureDomain)
            .distinct()
            .count()
        < FileRecords.REPLICA_COUNT;
  }

  private static boolean keepsReplicas(ServerStatus server) {
    return !server.getIsDecommissioning() && !server.getHasInvalidCertificate();
  }

  private boolean isMisplaced(FileRecord file) {
    List<String> domains = listFailureDomains(file);
    return Set.copyOf(domains).size() < domains.size() || isOnDecommissioningServer(file);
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

  private boolean hasLostDisk(ReplicaLocation replica) {
    ServerInventory inventory = inventories.get(replica.getServerName());
    return inventory == null
        ? failedDiskServerNames.contains(replica.getServerName())
        : !FileRecords.isCurrent(replica, inventory.getStatus());
  }

  /** Finds the suspects, and returns those whose cached record the inventories do not confirm. */
  private Set<Long> compareAllFiles() {
    inventories.forEach(
        (serverName, inventory) ->
            inventory
                .streamFileIds()
                .filter(fileId -> !isListed(fileId, serverName))
                .forEach(fileId -> suspectReplicas.add(new UnlistedReplica(serverName, fileId))));
    // In id order, the searches of the inventories hit the processor's cache.
    files.entrySet().stream()
        .sorted(Map.Entry.comparingByKey())
        .filter(
            it -> it.getValue().getSealedLength() == 0 || needsRepair(it.getKey(), it.getValue()))
        .forEach(it -> suspectFileIds.add(it.getKey()));
    var unconfirmedIds = new TreeSet<Long>();
    suspectReplicas.forEach(replica -> unconfirmedIds.add(replica.fileId()));
    for (Map.Entry<Long, FileRecord> entry : listSuspectFiles()) {
      FileRecord file = entry.getValue();
      if (file.hasSealedLength()
          && findHolders(entry.getKey(), file).size()
              < Math.max(1, findInventories(file).count())) {
        unconfirmedIds.add(entry.getKey());
      }
    }
    suspectFileIds.addAll(unconfirmedIds);
    return unconfirmedIds;
  }

  private List<Map.Entry<Long, FileRecord>> listSuspectFiles() {
    return suspectFileIds.stream()
        .flatMap(id -> Stream.ofNullable(files.get(id)).map(file -> Map.entry(id, file)))
        .toList();
  }

  private Stream<ServerInventory> findInventories(FileRecord file) {
    return FileRecords.getServerNames(file).stream().map(inventories::get).filter(Objects::nonNull);
  }

  /** Adds the inventory of {@code server}, unless it fails to respond or its disk has failed. */
  private CompletableFuture<Void> addInventory(EventLoop loop, RemoteServer server) {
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
}
