package io.regionstore.fileservice.repair;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileServerSummary;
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
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Restores the replicas or shards of every sealed file in distinct failure domains, drains
 * decommissioned servers, and has unlisted replicas removed. It also seals a degraded open file
 * that its writer has not closed in time, so every file that the health report counts is repaired,
 * whether or not its writer exists.
 *
 * <p>Inventories do not wait for repairs. Each replaces the waiting tasks of the {@link
 * RepairQueue}, and one starts early if a server of the last one has failed.
 */
public final class FileRepairer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_INVENTORY_INTERVAL = Duration.ofSeconds(5);

  /** Keeps the share of time spent on inventories constant as the catalog grows. */
  private static final Duration INVENTORY_INTERVAL_PER_FILE = Duration.ofNanos(100_000);

  /** A log leaves a degraded segment within a second, but a compaction finishes its file. */
  private static final Duration DEGRADED_OPEN_FILE_TIMEOUT = Duration.ofSeconds(45);

  /** File servers halt the cluster sooner, if the operator has not accepted older coordinators. */
  private static final Duration UNLISTED_COPY_DELAY = Duration.ofSeconds(5);

  private static final Duration UNDER_REPLICATION_WARNING_DELAY = Duration.ofMinutes(15);

  private final Environment environment;
  private final FileServiceClient client;
  private final ReplicaRemover remover;
  private final Catalog catalog;
  private final ServerDirectory directory;
  private final RepairQueue queue;
  private final Supplier<Duration> repairDelay;
  private final ReplicaVerifier verifier;
  private final ReplicaMover mover;
  private final ShardMover shardMover;
  private final ShardRepairer shardRepairer;
  private final FileConverter converter;
  private final DiskForecast forecast = new DiskForecast();
  private final Optional<Rebalancer> rebalancer;

  private final OverdueTracker<Long> degradedOpenFiles =
      new OverdueTracker<>(DEGRADED_OPEN_FILE_TIMEOUT);
  private final OverdueTracker<Long> unavailableFiles = new OverdueTracker<>(UNLISTED_COPY_DELAY);

  private final OverdueTracker<Long> underReplicatedFiles =
      new OverdueTracker<>(UNDER_REPLICATION_WARNING_DELAY);

  /** The targets that failed in each file's last attempt. The next attempt draws targets anew. */
  private final Map<Long, Set<RemoteServer>> failedTargetsByFileId = new HashMap<>();

  private Set<String> inventoriedServerNames = Set.of();
  private long nextInventoryNanos;
  private int fileCount;

  /** Assigned on the background executor. */
  private volatile int overdueFileCount;

  private boolean isClosed;

  public FileRepairer(
      ProcessContext context, FileServiceClient client, ReferenceSource references) {
    this.environment = context.environment();
    this.client = client;
    this.remover = new ReplicaRemover(client, references, () -> isClosed);
    this.catalog = client.getCatalog();
    this.directory = client.getDirectory();
    this.queue = new RepairQueue(environment.getEventLoop());
    this.nextInventoryNanos = environment.getEventLoop().getMonotonicNanos();
    this.repairDelay = context.settings().watchValue(FileServiceSettings.REPAIR_DELAY);
    this.verifier = new ReplicaVerifier(context, directory, references);
    this.mover = new ReplicaMover(context, client, verifier);
    this.shardMover = new ShardMover(context, client);
    this.shardRepairer = new ShardRepairer(directory, shardMover, repairDelay);
    this.converter = new FileConverter(context, directory, references, shardMover, verifier);
    this.rebalancer =
        context
            .settings()
            .get(FileServiceSettings.REBALANCE_INTERVAL)
            .map(interval -> new Rebalancer(context, client, mover, shardMover, queue, interval));
  }

  public void start() {
    rebalancer.ifPresent(Rebalancer::start);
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
    rebalancer.ifPresent(Rebalancer::close);
    queue.replaceTasks(List.of());
  }

  /**
   * Collects an inventory of the catalog and the file servers now. Fails if the catalog cannot be
   * read.
   */
  public CompletableFuture<FileHealthReport> checkHealth() {
    return ReplicaInventory.collect(environment, client)
        .thenCompose(
            inventory -> {
              OptionalDouble daysUntilFull = forecast.getDaysUntilFull();
              return Futures.computeInBackground(
                  environment, () -> inventory.createReport(daysUntilFull));
            });
  }

  /** Describes, for {@code check}, what delays repair or conversion, and the endangered files. */
  public List<String> listWarnings() {
    return Stream.of(
            listJoinWarnings(),
            listOverdueWarnings(),
            shardRepairer.listWarnings(),
            verifier.listWarnings())
        .flatMap(List::stream)
        .toList();
  }

  private List<String> listJoinWarnings() {
    return client.listFileServers().stream()
        .filter(server -> server.state() == FileServerSummary.State.JOINING)
        .map(
            server ->
                ("file server %s takes no files until file servers in 2 failure domains have"
                        + " recorded its join: start the absent ones, or run 'node declare-lost' for lost disks")
                    .formatted(server.name()))
        .toList();
  }

  private List<String> listOverdueWarnings() {
    return overdueFileCount == 0
        ? List.of()
        : List.of(
            ("%d files have been under-replicated for over %d minutes: unless their number falls,"
                    + " repair needs more free space or more failure domains")
                .formatted(overdueFileCount, UNDER_REPLICATION_WARNING_DELAY.toMinutes()));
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
    inventoriedServerNames = inventory.getServers().getServerNames();
    queue.setServerCount(inventoriedServerNames.size());
    failedTargetsByFileId.keySet().removeIf(fileId -> !inventory.containsFile(fileId));
    shardRepairer.removeDeletedFiles(inventory);
    long nowNanos = environment.getEventLoop().getMonotonicNanos();
    forecast.addSample(nowNanos, inventory.getServers().getFreeBytesByName());
    return Futures.computeInBackground(environment, () -> createReplicaTasks(inventory, nowNanos))
        .thenCombine(
            converter.createTasks(inventory),
            (tasks, conversions) -> {
              tasks.addAll(verifier.createTasks(inventory));
              tasks.addAll(conversions);
              return tasks;
            })
        .thenAcceptBoth(
            Futures.computeInBackground(environment, inventory::findDegradedOpenFileIds),
            (tasks, openFileIds) -> {
              for (long fileId : degradedOpenFiles.selectOverdue(openFileIds, nowNanos)) {
                tasks.add(new Task(fileId, Category.SEAL, () -> sealFile(fileId)));
              }
              queue.replaceTasks(isClosed ? List.of() : tasks);
            });
  }

  /** Returns a mutable list of the copies and removals that {@code inventory} requires. */
  private List<Task> createReplicaTasks(ReplicaInventory inventory, long nowNanos) {
    overdueFileCount =
        underReplicatedFiles.selectOverdue(inventory.findUnderReplicatedFileIds(), nowNanos).size();
    var tasks = new ArrayList<Task>();
    List<ReplicaInventory.DegradedFile> degradedFiles = inventory.findFilesToRepair();
    shardRepairer.assessFiles(inventory.getServers(), degradedFiles);
    Set<Long> unavailableFileIds =
        Set.copyOf(
            unavailableFiles.selectOverdue(
                degradedFiles.stream()
                    .filter(degraded -> degraded.copyCount() == 0)
                    .map(ReplicaInventory.DegradedFile::fileId)
                    .toList(),
                nowNanos));
    for (ReplicaInventory.DegradedFile degraded : degradedFiles) {
      Category category =
          switch (degraded.copyCount()) {
            case 0 -> Category.NO_INTACT_COPY;
            case 1 -> Category.SINGLE_COPY;
            default -> Category.REDUNDANT_COPY;
          };
      long fileId = degraded.fileId();
      Optional<UnlistedCopies> copies =
          unavailableFileIds.contains(fileId)
              ? inventory.findUnlistedCopies(fileId, degraded.file())
              : Optional.empty();
      tasks.add(
          new Task(fileId, category, () -> repairFile(inventory, fileId, degraded.file(), copies)));
    }
    tasks.addAll(remover.createTasks(inventory, nowNanos));
    return tasks;
  }

  /** A writer that still exists is fenced: a log then rolls, and a flush or compaction restarts. */
  private CompletableFuture<?> sealFile(long fileId) {
    return isClosed ? Futures.completedVoid() : client.fenceAndSeal(fileId);
  }

  private CompletableFuture<Void> repairFile(
      ReplicaInventory inventory,
      long fileId,
      FileRecord inventoriedFile,
      Optional<UnlistedCopies> copies) {
    if (copies.isEmpty() || lacksOnlyRestartingServers(inventory, fileId, inventoriedFile)) {
      return repairListedCopies(inventory, fileId, inventoriedFile);
    }
    return shardRepairer.restoreFile(inventory, fileId, inventoriedFile, copies.get());
  }

  /** Unlisted shards may be from a rejected conversion, so the listed copies take precedence. */
  private boolean lacksOnlyRestartingServers(
      ReplicaInventory inventory, long fileId, FileRecord file) {
    return inventory.getServers().listServersWithoutCopy(fileId, file).stream()
        .map(directory::getServer)
        .noneMatch(
            server ->
                inventory.getServers().getServerNames().contains(server.getName())
                    || server.isUnresponsiveFor(repairDelay.get()));
  }

  private CompletableFuture<Void> repairListedCopies(
      ReplicaInventory inventory, long fileId, FileRecord inventoriedFile) {
    if (inventoriedFile.hasShards()) {
      return shardRepairer.repairFile(inventory, fileId, inventoriedFile);
    }
    return inventoriedFile.hasPendingShards()
        ? shardMover
            .changeFile(fileId, inventoriedFile, ShardMover.Change::unlistPendingTargets)
            .thenCompose(_ -> repairReplicas(inventory, fileId, inventoriedFile))
        : repairReplicas(inventory, fileId, inventoriedFile);
  }

  private CompletableFuture<Void> repairReplicas(
      ReplicaInventory inventory, long fileId, FileRecord inventoriedFile) {
    if (isClosed || !new Plan(inventory, fileId, inventoriedFile).hasWork()) {
      return Futures.completedVoid();
    }
    return catalog
        .readFile(fileId)
        .thenCompose(
            file ->
                file.isEmpty() || file.get().value().hasShards()
                    ? Futures.completedVoid()
                    : new Plan(inventory, fileId, file.get().value())
                        .execute(file.get().version()));
  }

  /** The replica set that one file should have. */
  private final class Plan {
    private final long fileId;
    private final FileRecord file;
    private final List<RemoteServer> holders;
    private final boolean hasStaleLocation;

    /** A target stays listed until the file is repaired, because it may have received a copy. */
    private final int maxNewTargetCount;

    /** At most three servers: the listed ones that can stay, holders first, and then new ones. */
    private final List<RemoteServer> targets = new ArrayList<>();

    Plan(ReplicaInventory inventory, long fileId, FileRecord file) {
      this.fileId = fileId;
      this.file = file;
      this.holders =
          inventory.getServers().findHolders(fileId, file).stream()
              .map(holder -> directory.getServer(holder.getServerName()))
              .toList();
      this.hasStaleLocation = inventory.getServers().hasStaleLocation(fileId, file);
      this.maxNewTargetCount = computeMaxNewTargetCount(inventory);
      var usedDomains = new HashSet<Optional<String>>();
      Stream.concat(holders.stream(), directory.getServers(file).stream())
          .filter(this::canStay)
          .filter(server -> usedDomains.add(server.getFailureDomain()))
          .limit(FileRecords.REPLICA_COUNT)
          .forEach(targets::add);
      // Last replicas are on few disks, which first send one copy of each.
      int targetCount =
          Math.min(
              holders.size() == 1 ? 2 : FileRecords.REPLICA_COUNT,
              targets.size() + maxNewTargetCount);
      for (int count = targets.size(); count < targetCount; count++) {
        directory.chooseServers(FileKind.STORE_FILE, 1, targets, createTargetOrder()).stream()
            .filter(status -> !status.getHasInvalidCertificate())
            .forEach(status -> targets.add(directory.getServer(status.getServerName())));
      }
    }

    /**
     * Without a holder, a copy succeeds only if damaged replicas complement each other. Failed
     * attempts at that must not list one server after another.
     */
    private int computeMaxNewTargetCount(ReplicaInventory inventory) {
      if (!holders.isEmpty() && holders.stream().allMatch(RemoteServer::hasInvalidCertificate)) {
        // No target could open a connection to a source.
        return 0;
      }
      if (file.getSealedLength() == 0 || holders.stream().anyMatch(RemoteServer::isResponsive)) {
        return FileRecords.REPLICA_COUNT;
      }
      long listedTargetCount =
          directory.getServers(file).stream()
              .filter(it -> it.getStatus().filter(ServerStatus::getAcceptsStoreFiles).isPresent())
              .count();
      return inventory.getServers().hasReplicaBytes(fileId, file)
              && listedTargetCount <= FileRecords.REPLICA_COUNT
          ? 1
          : 0;
    }

    /** A file leaves the copysets rather than wait for a busy server. Rebalancing returns it. */
    private Comparator<RemoteServer> createTargetOrder() {
      List<String> completingNames =
          directory
              .getCopysets()
              .findCompletions(targets.stream().map(RemoteServer::getName).toList());
      return Comparator.comparing(RemoteServer::hasInvalidCertificate)
          .thenComparing(this::hasFailedCopy)
          .thenComparing(this::isBusy)
          .thenComparing(server -> isBusy(server) || !completingNames.contains(server.getName()))
          .thenComparingInt(mover::getIncomingCopyCount)
          .thenComparingLong(
              server -> -server.getStatus().map(ServerStatus::getFreeBytes).orElse(0L));
    }

    private boolean hasFailedCopy(RemoteServer server) {
      return failedTargetsByFileId.getOrDefault(fileId, Set.of()).contains(server);
    }

    private boolean isBusy(RemoteServer server) {
      return mover.getIncomingCopyCount(server) > RepairQueue.COPIES_PER_SERVER;
    }

    boolean hasWork() {
      return targets.stream().anyMatch(target -> target.isResponsive() && !holders.contains(target))
          || (isComplete()
              && (hasStaleLocation || file.getReplicasCount() > FileRecords.REPLICA_COUNT));
    }

    CompletableFuture<Void> execute(int version) {
      failedTargetsByFileId.remove(fileId);
      return mover.applyChange(
          new ReplicaMover.Change(fileId, holders, targets),
          new Versioned<>(file, version),
          target ->
              failedTargetsByFileId.computeIfAbsent(fileId, _ -> new HashSet<>()).add(target));
    }

    private boolean canStay(RemoteServer server) {
      if (server.hasInvalidCertificate()) {
        return false;
      }
      if (!server.isResponsive()) {
        // A file with one copy does not wait for a server that may only be restarting.
        boolean hasSingleCopy = holders.size() == 1 && file.getSealedLength() > 0;
        return !hasSingleCopy && !server.isUnresponsiveFor(repairDelay.get());
      }
      ServerStatus status = server.getStatus().orElseThrow();
      return holders.contains(server)
          ? server.isOperational() && !status.getIsDecommissioning()
          : status.getAcceptsStoreFiles()
              && !server.hasWritePenalty()
              && (maxNewTargetCount == 0 || !hasFailedCopy(server))
              // Otherwise a replaced disk would receive all of its files at one server's rate.
              && !(isBusy(server) && hasLostDisk(status));
    }

    private boolean hasLostDisk(ServerStatus status) {
      return file.getReplicasList().stream()
          .filter(replica -> replica.getServerName().equals(status.getServerName()))
          .noneMatch(replica -> FileRecords.isCurrent(replica, status));
    }

    private boolean isComplete() {
      return targets.stream().filter(RemoteServer::isResponsive).count()
          == FileRecords.REPLICA_COUNT;
    }
  }
}
