package io.regionstore.fileservice.repair;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.fileservice.repair.RepairQueue.Category;
import io.regionstore.fileservice.repair.RepairQueue.Task;
import io.regionstore.fileservice.wire.CopyRequest;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Restores three replicas of every sealed file in distinct failure domains, drains decommissioned
 * servers, and has unlisted replicas removed. It also seals a degraded open file that its writer
 * has not closed in time, so every file that the health report counts is repaired, whether or not
 * its writer exists.
 *
 * <p>Inventories do not wait for repairs. Each replaces the waiting tasks of the {@link
 * RepairQueue}, and one starts early if a server of the last one has failed.
 *
 * <p>Several repairers may run at once. A server is listed before it receives a copy, and is
 * unlisted only by a compare-and-set on the version at which three others confirmed theirs.
 */
public final class FileRepairer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_INVENTORY_INTERVAL = Duration.ofSeconds(5);

  /** Keeps the share of time spent on inventories constant as the catalog grows. */
  private static final Duration INVENTORY_INTERVAL_PER_FILE = Duration.ofNanos(100_000);

  /** Three categories of tasks copy files, and may share one target's repair rate. */
  private static final int MAX_CONCURRENT_COPIES = 3 * RepairQueue.MAX_RUNNING_PER_CATEGORY;

  private static final Duration MIN_CALL_TIMEOUT = Duration.ofSeconds(10);

  /** A log leaves a degraded segment within a second, but a compaction finishes its file. */
  private static final Duration DEGRADED_OPEN_FILE_TIMEOUT = Duration.ofSeconds(45);

  private final Environment environment;
  private final FileServiceClient client;
  private final Catalog catalog;
  private final ServerDirectory directory;
  private final RepairQueue queue;
  private final Duration repairDelay;
  private final long repairBytesPerSecond;

  /** When each open file that the last inventory found degraded was first found so. */
  private final Map<Long, Long> degradedSinceNanosByFileId = new HashMap<>();

  /** The targets that failed in each file's last attempt. The next attempt draws targets anew. */
  private final Map<Long, Set<RemoteServer>> failedTargetsByFileId = new HashMap<>();

  private Set<String> inventoriedServerNames = Set.of();
  private long nextInventoryNanos;
  private int fileCount;
  private boolean isClosed;

  public FileRepairer(ProcessContext context, FileServiceClient client) {
    this.environment = context.environment();
    this.client = client;
    this.catalog = client.getCatalog();
    this.directory = client.getDirectory();
    this.queue = new RepairQueue(environment.getEventLoop());
    this.nextInventoryNanos = environment.getEventLoop().getMonotonicNanos();
    this.repairDelay = context.settings().get(FileServiceSettings.REPAIR_DELAY);
    this.repairBytesPerSecond = context.settings().get(FileServiceSettings.REPAIR_RATE);
  }

  public void start() {
    PeriodicTasks.repeatWithDelay(
        environment.getEventLoop(),
        "repairing files",
        () -> POLL_INTERVAL,
        () -> !isClosed,
        this::refreshTasksIfDue);
  }

  /** Starts no further repair. */
  public void close() {
    isClosed = true;
    queue.replaceTasks(List.of());
  }

  /**
   * Collects an inventory of the catalog and the file servers now. Fails if the catalog cannot be
   * read.
   */
  public CompletableFuture<FileHealthReport> checkHealth() {
    return ReplicaInventory.collect(environment, client)
        .thenCompose(
            inventory -> Futures.computeInBackground(environment, inventory::createReport));
  }

  private CompletableFuture<?> refreshTasksIfDue() {
    EventLoop loop = environment.getEventLoop();
    if (loop.getMonotonicNanos() - nextInventoryNanos < 0
        && inventoriedServerNames.stream()
            .map(directory::getServer)
            .allMatch(RemoteServer::isOperational)) {
      return Futures.completedVoid();
    }
    inventoriedServerNames = Set.of();
    return ReplicaInventory.collect(environment, client)
        .thenCompose(this::refreshTasks)
        .whenComplete(
            (_, _) ->
                nextInventoryNanos =
                    loop.getMonotonicNanos()
                        + MIN_INVENTORY_INTERVAL
                            .plus(INVENTORY_INTERVAL_PER_FILE.multipliedBy(fileCount))
                            .toNanos());
  }

  private CompletableFuture<Void> refreshTasks(ReplicaInventory inventory) {
    fileCount = inventory.getFileCount();
    inventoriedServerNames = inventory.getServerNames();
    failedTargetsByFileId.keySet().removeIf(fileId -> !inventory.containsFile(fileId));
    return Futures.computeInBackground(environment, () -> createReplicaTasks(inventory))
        .thenAcceptBoth(
            Futures.computeInBackground(environment, inventory::findDegradedOpenFileIds),
            (tasks, openFileIds) -> {
              for (long fileId : selectOverdueFileIds(openFileIds)) {
                tasks.add(new Task(fileId, Category.SEAL, () -> sealFile(fileId)));
              }
              queue.replaceTasks(tasks);
            });
  }

  /** Returns a mutable list of the copies and removals that {@code inventory} requires. */
  private List<Task> createReplicaTasks(ReplicaInventory inventory) {
    var tasks = new ArrayList<Task>();
    for (ReplicaInventory.DegradedFile degraded : inventory.findFilesToRepair()) {
      Category category =
          switch (degraded.copyCount()) {
            case 0 -> Category.NO_INTACT_COPY;
            case 1 -> Category.SINGLE_COPY;
            default -> Category.REDUNDANT_COPY;
          };
      long fileId = degraded.fileId();
      tasks.add(new Task(fileId, category, () -> repairFile(inventory, fileId, degraded.file())));
    }
    for (ReplicaInventory.UnlistedReplica replica : inventory.findUnlistedReplicas()) {
      tasks.add(new Task(replica, Category.REMOVAL, () -> removeUnlistedReplica(replica)));
    }
    return tasks;
  }

  /** Fails {@code copy} once {@code target} has failed, because its timeout can be minutes long. */
  private <T> CompletableFuture<T> abortOnServerFailure(
      RemoteServer target, CompletableFuture<T> copy) {
    PeriodicTasks.repeatAtInterval(
        environment.getEventLoop(),
        POLL_INTERVAL,
        () -> !copy.isDone(),
        () -> {
          if (!target.isOperational()) {
            copy.completeExceptionally(
                new StoreException(
                    ErrorCode.UNAVAILABLE,
                    "file server %s failed during a copy".formatted(target.getName())));
          }
        });
    return copy;
  }

  private List<Long> selectOverdueFileIds(List<Long> degradedFileIds) {
    long nowNanos = environment.getEventLoop().getMonotonicNanos();
    degradedSinceNanosByFileId.keySet().retainAll(Set.copyOf(degradedFileIds));
    return degradedFileIds.stream()
        .filter(
            fileId ->
                nowNanos - degradedSinceNanosByFileId.computeIfAbsent(fileId, _ -> nowNanos)
                    >= DEGRADED_OPEN_FILE_TIMEOUT.toNanos())
        .toList();
  }

  /** A writer that still exists is fenced: a log then rolls, and a flush or compaction restarts. */
  private CompletableFuture<?> sealFile(long fileId) {
    return isClosed ? Futures.completedVoid() : client.fenceAndSeal(fileId);
  }

  private CompletableFuture<?> removeUnlistedReplica(ReplicaInventory.UnlistedReplica replica) {
    RemoteServer server = directory.getServer(replica.serverName());
    FileRequest request = FileRequest.newBuilder().setFileId(replica.fileId()).build();
    return isClosed || !server.isResponsive()
        ? Futures.completedVoid()
        : server.call(FileMethods.DELETE_IF_UNLISTED, request, MIN_CALL_TIMEOUT);
  }

  private CompletableFuture<Void> repairFile(
      ReplicaInventory inventory, long fileId, FileRecord inventoriedFile) {
    if (isClosed || !new Plan(inventory, fileId, inventoriedFile).hasWork()) {
      return Futures.completedVoid();
    }
    return catalog
        .readFile(fileId)
        .thenCompose(
            file ->
                file.isEmpty()
                    ? Futures.completedVoid()
                    : new Plan(inventory, fileId, file.get().value())
                        .execute(file.get().version()));
  }

  /** The replica set that one file should have. */
  private final class Plan {
    private final long fileId;
    private final FileRecord file;
    private final List<RemoteServer> holders;

    /** At most three servers: the listed ones that can stay, holders first, and then new ones. */
    private final List<RemoteServer> targets = new ArrayList<>();

    private final List<ReplicaLocation> newLocations;

    Plan(ReplicaInventory inventory, long fileId, FileRecord file) {
      this.fileId = fileId;
      this.file = file;
      this.holders =
          inventory.findHolders(fileId, file).stream()
              .map(holder -> directory.getServer(holder.getServerName()))
              .toList();
      var usedDomains = new HashSet<Optional<String>>();
      Stream.concat(holders.stream(), directory.getServers(file).stream())
          .filter(this::canStay)
          .filter(server -> usedDomains.add(server.getFailureDomain()))
          .limit(FileRecords.REPLICA_COUNT)
          .forEach(targets::add);
      this.newLocations =
          directory
              .chooseServers(
                  FileKind.STORE_FILE, FileRecords.REPLICA_COUNT - targets.size(), targets)
              .stream()
              .map(FileRecords::createLocation)
              .toList();
      newLocations.forEach(location -> targets.add(directory.getServer(location.getServerName())));
    }

    boolean hasWork() {
      return targets.stream().anyMatch(target -> target.isResponsive() && !holders.contains(target))
          || (isComplete() && file.getReplicasCount() > FileRecords.REPLICA_COUNT);
    }

    CompletableFuture<Void> execute(int version) {
      FileRecord.Builder extended = file.toBuilder();
      newLocations.stream()
          .filter(location -> !FileRecords.getServerNames(file).contains(location.getServerName()))
          .forEach(extended::addReplicas);
      // If this repair fails halfway, the next inventory must see the servers that it may have
      // added.
      client.getCache().putFile(fileId, extended.build());
      return replaceRecord(new Versioned<>(file, version), extended.build())
          .thenCompose(
              listed -> copyToTargets().thenCompose(isComplete -> trimRecord(listed, isComplete)));
    }

    private boolean canStay(RemoteServer server) {
      if (!server.isResponsive()) {
        // A file with one copy does not wait for a server that may only be restarting.
        boolean hasSingleCopy = holders.size() == 1 && file.getSealedLength() > 0;
        return !hasSingleCopy && !server.isUnresponsiveFor(repairDelay);
      }
      ServerStatus status = server.getStatus().orElseThrow();
      return holders.contains(server)
          ? server.isOperational() && !status.getIsDecommissioning()
          : status.getAcceptsStoreFiles()
              && !server.hasWritePenalty()
              && !failedTargetsByFileId.getOrDefault(fileId, Set.of()).contains(server);
    }

    private boolean isComplete() {
      return targets.stream().filter(RemoteServer::isResponsive).count()
          == FileRecords.REPLICA_COUNT;
    }

    /** Has the responsive targets confirm or make their copy, and returns whether three did. */
    private CompletableFuture<Boolean> copyToTargets() {
      if (file.getSealedLength() == 0) {
        return completedFuture(isComplete());
      }
      failedTargetsByFileId.remove(fileId);
      return Futures.collectAll(
              targets.stream().filter(RemoteServer::isResponsive).map(this::copyToTarget).toList())
          .thenApply(copies -> copies.size() == FileRecords.REPLICA_COUNT);
    }

    private CompletableFuture<NoContent> copyToTarget(RemoteServer target) {
      long length = file.getSealedLength();
      List<RemoteServer> sources =
          Stream.concat(holders.stream(), directory.getServers(file).stream()).distinct().toList();
      Duration timeout =
          MIN_CALL_TIMEOUT.plusSeconds(MAX_CONCURRENT_COPIES * length / repairBytesPerSecond);
      CopyRequest.Builder request = CopyRequest.newBuilder().setFileId(fileId).setLength(length);
      return abortOnServerFailure(target, directory.requestCopy(target, request, sources, timeout))
          .whenComplete(
              (_, failure) -> {
                if (failure != null) {
                  failedTargetsByFileId.computeIfAbsent(fileId, _ -> new HashSet<>()).add(target);
                }
              });
    }

    private CompletableFuture<Void> trimRecord(Versioned<FileRecord> listed, boolean isComplete) {
      FileRecord.Builder trimmed = listed.value().toBuilder().clearReplicas();
      listed.value().getReplicasList().stream()
          .filter(it -> !isComplete || targets.contains(directory.getServer(it.getServerName())))
          .forEach(trimmed::addReplicas);
      return replaceRecord(listed, trimmed.build())
          .thenAccept(replaced -> client.getCache().putFile(fileId, replaced.value()));
    }

    private CompletableFuture<Versioned<FileRecord>> replaceRecord(
        Versioned<FileRecord> current, FileRecord next) {
      return next.equals(current.value())
          ? completedFuture(current)
          : catalog.replaceFile(fileId, current.version(), next);
    }
  }
}
