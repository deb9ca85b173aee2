package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.repair.ReplicaInventory.DegradedFile;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Chooses servers for the shards that are lost, damaged or misplaced. If the cluster has fewer
 * usable failure domains than a file has shards, the file takes a narrower code, or else replicas.
 */
final class ShardRepairer {
  /** A new layout rewrites the whole file, so it waits longer than the rebuild of one shard. */
  private static final int LAYOUT_CHANGE_DELAY_FACTOR = 4;

  /** A new layout needs all of its targets. After this many failures, single shards go first. */
  private static final int MAX_LAYOUT_FAILURE_COUNT = 3;

  private final ServerDirectory directory;
  private final ShardMover mover;
  private final Supplier<Duration> repairDelay;

  /** The consecutive failures of each file's change of layout. */
  private final Map<Long, Integer> failureCountsByFileId = new HashMap<>();

  // Assigned on the background executor, from the last inventory.
  private volatile boolean fitsAllReplicas;
  private volatile long nonRedundantFileCount;

  ShardRepairer(ServerDirectory directory, ShardMover mover, Supplier<Duration> repairDelay) {
    this.directory = directory;
    this.mover = mover;
    this.repairDelay = repairDelay;
  }

  void removeDeletedFiles(ReplicaInventory inventory) {
    failureCountsByFileId.keySet().removeIf(fileId -> !inventory.containsFile(fileId));
  }

  /** Runs on the background executor, before the repairs of {@code degradedFiles}. */
  void assessFiles(ServerInventories servers, List<DegradedFile> degradedFiles) {
    List<DegradedFile> decodableFiles =
        degradedFiles.stream().filter(it -> it.file().hasShards() && it.copyCount() > 0).toList();
    nonRedundantFileCount = decodableFiles.stream().filter(it -> it.copyCount() == 1).count();
    // The remaining shards of a decodable file are at least as long as one replica.
    long addedBytes =
        (FileRecords.REPLICA_COUNT - 1)
            * decodableFiles.stream().mapToLong(it -> it.file().getSealedLength()).sum();
    fitsAllReplicas = addedBytes <= LayoutTargets.sumReplicaSpace(servers);
  }

  List<String> listWarnings() {
    return nonRedundantFileCount == 0
        ? List.of()
        : List.of(
            ("%d erasure-coded files would be lost with one more shard: start the absent file"
                    + " servers, or add space and run 'node declare-lost'")
                .formatted(nonRedundantFileCount));
  }

  CompletableFuture<Void> repairFile(ReplicaInventory inventory, long fileId, FileRecord file) {
    ShardHealth health = inventory.getServers().assessShards(fileId, file);
    var targets = new LayoutTargets(directory, mover, inventory, fileId, file.getSealedLength());
    // The second plan sees the builds that other files have started during the read of the record.
    return planRepair(file, health, targets).isEmpty()
        ? Futures.completedVoid()
        : mover.changeFile(
            fileId,
            file,
            change ->
                planRepair(file, health, targets)
                    .map(plan -> plan.apply(change))
                    .orElseGet(Futures::completedVoid));
  }

  /** Lists replicas from {@code copies}. Repair and conversion then continue as for any file. */
  CompletableFuture<Void> restoreFile(
      ReplicaInventory inventory, long fileId, FileRecord file, UnlistedCopies copies) {
    return mover.changeFile(
        fileId,
        file,
        change ->
            switch (copies) {
              case UnlistedCopies.Replicas(var holders) -> change.relistReplicas(holders);
              case UnlistedCopies.Shards(var layout, var intactIndexes) -> {
                List<ServerStatus> targets =
                    new LayoutTargets(directory, mover, inventory, fileId, file.getSealedLength())
                        .chooseReplicaTargets(
                            LayoutTargets.DEFAULT_MARGIN, /* mayFillDisks= */ true);
                yield targets.isEmpty()
                    ? Futures.completedVoid()
                    : change.convertToReplicas(targets, layout, intactIndexes::contains);
              }
            });
  }

  private Optional<Function<ShardMover.Change, CompletableFuture<Void>>> planRepair(
      FileRecord file, ShardHealth health, LayoutTargets layoutTargets) {
    IntPredicate isIntact = index -> health.states().get(index).isIntact();
    if (!health.isHealthy() && hasEnoughSources(health)) {
      int domainCount = countUsableDomains();
      boolean needsOtherLayout = domainCount < health.code().getShardCount();
      Map<Integer, RemoteServer> targetsByIndex = chooseShardTargets(health);
      if (needsOtherLayout && health.countEquivalentCopies() > 1) {
        // A shard that is only temporary must not take the space for the new layouts.
        targetsByIndex.values().removeIf(it -> !layoutTargets.hasSpaceForShard(it, health.code()));
      }
      long fileId = layoutTargets.fileId();
      boolean prefersMoves =
          !targetsByIndex.isEmpty()
              && failureCountsByFileId.getOrDefault(fileId, 0) >= MAX_LAYOUT_FAILURE_COUNT;
      if (needsOtherLayout && !prefersMoves) {
        var plan = planLayoutChange(file, health.code(), domainCount, layoutTargets, isIntact);
        if (plan.isPresent()) {
          return Optional.of(change -> countFailure(fileId, plan.get().apply(change)));
        }
      }
      if (!targetsByIndex.isEmpty()) {
        return Optional.of(
            change -> {
              failureCountsByFileId.remove(fileId);
              return change.moveShards(targetsByIndex, isIntact);
            });
      }
    }
    return ShardLayouts.hasPendingTargets(file)
        ? Optional.of(ShardMover.Change::unlistPendingTargets)
        : Optional.empty();
  }

  /**
   * Servers that are only unreachable may return, so the space that a file may take in their
   * absence depends on the further losses that it survives with a shard in each usable domain. Even
   * a file that survives none fills no disk for a repair that cannot finish.
   */
  private Optional<Function<ShardMover.Change, CompletableFuture<Void>>> planLayoutChange(
      FileRecord file,
      ErasureCode oldCode,
      int domainCount,
      LayoutTargets layoutTargets,
      IntPredicate isIntact) {
    boolean hasClusterShrunk = directory.countMemberDomains() < oldCode.getShardCount();
    int survivableLossCount = domainCount - oldCode.getDataShardCount();
    boolean mayFillDisks = hasClusterShrunk || (survivableLossCount <= 0 && fitsAllReplicas);
    Optional<ErasureCode> code = ErasureCode.selectFittingCode(domainCount);
    Optional<List<RemoteServer>> shardTargets =
        code.flatMap(it -> layoutTargets.chooseShardTargets(it, mayFillDisks));
    if (shardTargets.isPresent()) {
      return Optional.of(
          change -> change.changeCode(code.orElseThrow(), shardTargets.get(), isIntact));
    }
    boolean mayUseReplicas = hasClusterShrunk || (code.isEmpty() && survivableLossCount <= 1);
    List<ServerStatus> replicaTargets =
        layoutTargets.chooseReplicaTargets(LayoutTargets.REPLICA_MARGIN, mayFillDisks);
    return mayUseReplicas && replicaTargets.size() == FileRecords.REPLICA_COUNT
        ? Optional.of(
            change -> change.convertToReplicas(replicaTargets, file.getShards(), isIntact))
        : Optional.empty();
  }

  private CompletableFuture<Void> countFailure(long fileId, CompletableFuture<Void> layoutChange) {
    return layoutChange.whenComplete(
        (_, failure) -> {
          if (failure == null) {
            failureCountsByFileId.remove(fileId);
          } else {
            failureCountsByFileId.merge(fileId, 1, Integer::sum);
          }
        });
  }

  /** Damaged shards and failed disks count, because their readable pages may suffice. */
  private boolean hasEnoughSources(ShardHealth health) {
    return health
            .code()
            .streamIndexes()
            .filter(index -> health.states().get(index) != ShardHealth.State.MISSING)
            .filter(index -> getHolder(health, index).isResponsive())
            .count()
        >= health.code().getDataShardCount();
  }

  /** Counts the domains with a member whose disk works, or that may only be restarting. */
  private int countUsableDomains() {
    Duration delay = repairDelay.get().multipliedBy(LAYOUT_CHANGE_DELAY_FACTOR);
    Predicate<RemoteServer> isUsable =
        server -> server.isResponsive() ? server.isOperational() : !server.isUnresponsiveFor(delay);
    return (int)
        directory.getMemberDomainsByName().entrySet().stream()
            .filter(entry -> isUsable.test(directory.getServer(entry.getKey())))
            .map(Map.Entry::getValue)
            .distinct()
            .count();
  }

  private Map<Integer, RemoteServer> chooseShardTargets(ShardHealth health) {
    var peers = new ArrayList<RemoteServer>();
    var movingIndexes = new ArrayList<Integer>();
    for (int index = 0; index < health.code().getShardCount(); index++) {
      if (canStay(health, index)) {
        peers.add(getHolder(health, index));
      } else {
        movingIndexes.add(index);
      }
    }
    // If targets are scarce, lost shards get them before misplaced ones.
    movingIndexes.sort(Comparator.comparing(index -> health.states().get(index).isIntact()));
    var targetsByIndex = new TreeMap<Integer, RemoteServer>();
    for (int index : movingIndexes) {
      for (ServerStatus status :
          directory.chooseServers(
              FileKind.STORE_FILE, 1, peers, createTargetOrder(getHolder(health, index)))) {
        if (!status.getHasInvalidCertificate()) {
          peers.add(directory.getServer(status.getServerName()));
          targetsByIndex.put(index, peers.getLast());
        }
      }
    }
    return targetsByIndex;
  }

  /** A file that survives no further loss does not wait for a server that may be restarting. */
  private boolean canStay(ShardHealth health, int index) {
    RemoteServer holder = getHolder(health, index);
    return switch (health.states().get(index)) {
      case HEALTHY -> true;
      case MISPLACED, DAMAGED, MISSING -> false;
      case UNKNOWN ->
          holder.isResponsive()
              ? holder.isOperational()
              : health.countEquivalentCopies() > 1 && !holder.isUnresponsiveFor(repairDelay.get());
    };
  }

  /** Prefers {@code holder}, which keeps the file in its group, unless it is busy. */
  private Comparator<RemoteServer> createTargetOrder(RemoteServer holder) {
    return Comparator.comparing(RemoteServer::hasInvalidCertificate)
        .thenComparing(mover::hasFailedRecently)
        .thenComparing(
            server ->
                !server.equals(holder)
                    || mover.getIncomingCount(server) >= RepairQueue.COPIES_PER_SERVER)
        .thenComparingInt(mover::getIncomingCount);
  }

  private RemoteServer getHolder(ShardHealth health, int index) {
    return directory.getServer(health.serverNames().get(index));
  }
}
