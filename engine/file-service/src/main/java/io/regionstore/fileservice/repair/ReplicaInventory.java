package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileHealthReport.UnavailableFile;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.FileTable;
import io.regionstore.fileservice.client.SealedFileCache;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.erasure.ShardIds;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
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

  /** A replica or a shard that the catalog does not list. */
  record UnlistedReplica(String serverName, long replicaId) {}

  /**
   * A sealed file that needs repair, and has {@code copyCount} intact replicas or their equivalent
   * in shards.
   */
  record DegradedFile(long fileId, FileRecord file, int copyCount) {}

  private final FileTable files;
  private final ServerInventories servers = new ServerInventories();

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

  /** The files to which {@link #suspectReplicas} can belong. */
  private final Set<Long> suspectOwnerIds = new HashSet<>();

  private ReplicaInventory(FileTable files) {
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
            server -> servers.addInventory(loop, server))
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
    fileIds.forEach(id -> listedFiles.put(id, getFileOrDefault(id)));
    return cache
        .reloadInto(files, fileIds)
        .thenRun(() -> listedFiles.forEach(this::classifyChange));
  }

  private void classifyChange(long fileId, FileRecord listed) {
    FileRecord reloaded = files.findFile(fileId);
    if (!listed.hasSealedLength()) {
      newFileIds.add(fileId);
    } else if (reloaded != null
        && servers.countCopies(fileId, reloaded) == 0
        && hasMoved(listed, reloaded)) {
      movedFileIds.add(fileId);
    } else if (reloaded != null
        && isUnderReplicated(fileId, reloaded)
        && !isUnderReplicated(fileId, listed)) {
      newFileIds.add(fileId);
    }
  }

  private static boolean hasMoved(FileRecord listed, FileRecord reloaded) {
    return !reloaded.getShards().equals(listed.getShards())
        || (!listed.hasShards()
            && !reloaded.getReplicasList().containsAll(listed.getReplicasList()));
  }

  ServerInventories getServers() {
    return servers;
  }

  boolean containsFile(long fileId) {
    return files.containsFile(fileId);
  }

  int getFileCount() {
    return files.getFileCount();
  }

  FileHealthReport createReport(OptionalDouble daysUntilFull) {
    int underReplicatedCount = 0;
    var samples = new ArrayList<String>();
    var unavailableFiles = new ArrayList<UnavailableFile>();
    var emptyOpenFiles = new ArrayList<UnavailableFile>();
    for (Map.Entry<Long, FileRecord> entry : listSuspectFiles()) {
      long fileId = entry.getKey();
      FileRecord file = entry.getValue();
      if (!file.hasSealedLength() && servers.getLength(fileId, file) == 0) {
        emptyOpenFiles.add(
            new UnavailableFile(fileId, servers.listNeededServerNames(fileId, file)));
      }
      if (isUnderReplicated(fileId, file)) {
        if (++underReplicatedCount <= MAX_SAMPLE_COUNT) {
          samples.add(servers.describeFile(fileId, file));
        }
        if (file.getSealedLength() > 0 && servers.countCopies(fileId, file) == 0) {
          unavailableFiles.add(
              new UnavailableFile(fileId, servers.listNeededServerNames(fileId, file)));
        }
      }
    }
    return new FileHealthReport(
        files.getFileCount(),
        underReplicatedCount,
        samples,
        unavailableFiles,
        emptyOpenFiles,
        measureUsage(daysUntilFull));
  }

  private FileHealthReport.Usage measureUsage(OptionalDouble daysUntilFull) {
    return new FileHealthReport.Usage(
        (int) files.streamFiles().filter(it -> it.getValue().hasShards()).count(),
        files.streamFiles().mapToLong(it -> servers.getLength(it.getKey(), it.getValue())).sum(),
        servers.getInventoriesByName().values().stream()
            .mapToLong(ServerInventory::sumDiskBytes)
            .sum(),
        daysUntilFull);
  }

  List<Long> findUnderReplicatedFileIds() {
    return listSuspectFiles().stream()
        .filter(entry -> isUnderReplicated(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /**
   * Returns the sealed files with a listed replica that has failed its verification. The value
   * tells whether such a replica still counts as intact.
   */
  Map<Long, Boolean> findFailedVerifications() {
    var failures = new TreeMap<Long, Boolean>();
    for (ServerInventory server : servers.getInventoriesByName().values()) {
      for (long fileId : server.streamFailedVerificationIds().toArray()) {
        FileRecord file = getFileOrDefault(fileId);
        long intactLength = server.getIntactLength(fileId);
        if (file.getSealedLength() > 0
            && !file.hasShards()
            && (intactLength < 0 || intactLength == file.getSealedLength())
            && FileRecords.getServerNames(file).contains(server.getStatus().getServerName())) {
          failures.merge(fileId, intactLength > 0, Boolean::logicalOr);
        }
      }
    }
    return failures;
  }

  /** Returns the open files that count as under-replicated. */
  List<Long> findDegradedOpenFileIds() {
    return findUnderReplicatedFileIds().stream()
        .filter(fileId -> !getFileOrDefault(fileId).hasSealedLength())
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
                    it.getKey(), it.getValue(), servers.countCopies(it.getKey(), it.getValue())))
        .sorted(Comparator.comparingInt(DegradedFile::copyCount))
        .toList();
  }

  /** Returns the ids of the sealed store files whose replica set is right, in ascending order. */
  long[] listHealthyStoreFileIds() {
    return files
        .streamFiles()
        .filter(
            entry -> !entry.getValue().getIsLogSegment() && entry.getValue().getSealedLength() > 0)
        .filter(entry -> !isNewerThanInventories(entry.getKey()))
        .filter(entry -> !needsRepair(entry.getKey(), entry.getValue()))
        .mapToLong(Map.Entry::getKey)
        .sorted()
        .toArray();
  }

  /** Returns the healthy files that match {@code isDue}, and whose shard ids no other file has. */
  Stream<Map.Entry<Long, FileRecord>> streamConvertibleFiles(Predicate<FileRecord> isDue) {
    return files
        .streamFiles()
        .filter(it -> isDue.test(it.getValue()) && !isNewerThanInventories(it.getKey()))
        .filter(it -> !needsRepair(it.getKey(), it.getValue()))
        .filter(
            it ->
                ShardIds.listAliasIds(it.getKey()).stream().filter(files::containsFile).count()
                    == 1);
  }

  /** Returns the unlisted replicas and shards of sealed files that are safe without them. */
  List<UnlistedReplica> findSurplusReplicas() {
    return suspectReplicas.stream()
        .filter(it -> !findOwnerIds(it).isEmpty())
        .filter(
            it ->
                findOwnerIds(it).stream()
                    .allMatch(id -> !isListed(id, it) && hasRedundantCopies(id)))
        .toList();
  }

  List<UnlistedReplica> findReplicasWithoutRecord() {
    return suspectReplicas.stream().filter(it -> findOwnerIds(it).isEmpty()).toList();
  }

  /** Returns nothing unless {@code file} is a store file with an unlisted replica or shard. */
  Optional<UnlistedCopies> findUnlistedCopies(long fileId, FileRecord file) {
    return suspectOwnerIds.contains(fileId) && !file.getIsLogSegment() && file.getSealedLength() > 0
        ? UnlistedCopies.findCopies(fileId, file, servers.getInventoriesByName().values())
        : Optional.empty();
  }

  /**
   * Returns the servers that hold {@code replicaId}, which the record of its file does not list.
   */
  Set<String> findUnlistedHolderNames(long fileId, long replicaId, long length) {
    return suspectOwnerIds.contains(fileId)
        ? servers.getInventoriesByName().entrySet().stream()
            .filter(entry -> entry.getValue().hasIntactReplica(replicaId, length))
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet())
        : Set.of();
  }

  /**
   * Returns whether {@code replica} is a replica of a file with shards, or a shard of another code.
   */
  boolean isOfOtherLayout(UnlistedReplica replica) {
    return findOwnerIds(replica).stream()
        .anyMatch(
            fileId -> {
              FileRecord file = getFileOrDefault(fileId);
              if (!file.hasShards()) {
                return ShardIds.isShardId(replica.replicaId());
              }
              ErasureCode code = ErasureCode.fromLayout(file.getShards());
              return code.streamIndexes()
                  .noneMatch(index -> code.getShardId(fileId, index) == replica.replicaId());
            });
  }

  FileRecord getFileOrDefault(long fileId) {
    return Objects.requireNonNullElse(files.findFile(fileId), FileRecord.getDefaultInstance());
  }

  private List<Long> findOwnerIds(UnlistedReplica replica) {
    return ShardIds.listOwnerIds(replica.replicaId()).stream().filter(files::containsFile).toList();
  }

  private boolean hasRedundantCopies(long fileId) {
    FileRecord file = files.findFile(fileId);
    if (file != null && file.hasShards()) {
      return servers.assessShards(fileId, file).areAllIntact();
    }
    return file != null
        && file.hasSealedLength()
        && servers.findHolders(fileId, file).size() >= FileRecords.WRITE_QUORUM;
  }

  private boolean isListed(long fileId, UnlistedReplica replica) {
    FileRecord file = files.findFile(fileId);
    return file != null
        && ShardLayouts.isListed(fileId, file, replica.replicaId(), replica.serverName());
  }

  private boolean isNewerThanInventories(long fileId) {
    return newFileIds.contains(fileId) || movedFileIds.contains(fileId);
  }

  private boolean needsRepair(long fileId, FileRecord file) {
    return isUnderReplicated(fileId, file)
        || file.getReplicasCount() > FileRecords.REPLICA_COUNT
        || ShardLayouts.hasPendingTargets(file)
        || servers.hasStaleLocation(fileId, file);
  }

  private boolean isUnderReplicated(long fileId, FileRecord file) {
    if (!file.hasSealedLength()) {
      return file.getReplicasList().stream().anyMatch(servers::hasLostDisk)
          || servers.isMisplaced(file);
    }
    if (isNewerThanInventories(fileId)) {
      return false;
    }
    if (file.hasShards()) {
      return !servers.assessShards(fileId, file).isHealthy();
    }
    if (file.getSealedLength() == 0) {
      // An idle log keeps empty segments. They have nothing to lose, but must leave the server too.
      return servers.isMisplaced(file);
    }
    return servers.findHolders(fileId, file).stream()
            .filter(ServerInventories::keepsReplicas)
            .map(ServerStatus::getFailureDomain)
            .distinct()
            .count()
        < FileRecords.REPLICA_COUNT;
  }

  /** Finds the suspects, and returns those whose cached record the inventories do not confirm. */
  private Set<Long> compareAllFiles() {
    var listedIndexesByName = new HashMap<String, BitSet>();
    files
        .streamFiles()
        .forEach(
            entry -> {
              long fileId = entry.getKey();
              FileRecord file = entry.getValue();
              file.getReplicasList()
                  .forEach(it -> markListed(listedIndexesByName, it.getServerName(), fileId));
              ShardLayouts.listShards(fileId, file)
                  .forEach(it -> markListed(listedIndexesByName, it.serverName(), it.shardId()));
              if (!file.hasSealedLength() || needsRepair(fileId, file)) {
                suspectFileIds.add(fileId);
              }
            });
    servers
        .getInventoriesByName()
        .forEach(
            (name, inventory) ->
                inventory
                    .streamIdsExcept(listedIndexesByName.getOrDefault(name, new BitSet()))
                    .forEach(id -> suspectReplicas.add(new UnlistedReplica(name, id))));
    suspectReplicas.forEach(replica -> suspectOwnerIds.addAll(findOwnerIds(replica)));
    var unconfirmedIds = new TreeSet<>(suspectOwnerIds);
    for (Map.Entry<Long, FileRecord> entry : listSuspectFiles()) {
      FileRecord file = entry.getValue();
      if (file.hasSealedLength() && servers.isContradicted(entry.getKey(), file)) {
        unconfirmedIds.add(entry.getKey());
      }
    }
    suspectFileIds.addAll(unconfirmedIds);
    return unconfirmedIds;
  }

  private void markListed(
      Map<String, BitSet> listedIndexesByName, String serverName, long replicaId) {
    ServerInventory inventory = servers.getInventoriesByName().get(serverName);
    int index = inventory == null ? -1 : inventory.findIndex(replicaId);
    if (index >= 0) {
      listedIndexesByName.computeIfAbsent(serverName, _ -> new BitSet()).set(index);
    }
  }

  private List<Map.Entry<Long, FileRecord>> listSuspectFiles() {
    return suspectFileIds.stream()
        .flatMap(id -> Stream.ofNullable(files.findFile(id)).map(file -> Map.entry(id, file)))
        .toList();
  }
}
