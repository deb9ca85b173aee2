package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.erasure.ShardIds;
import io.regionstore.fileservice.repair.RepairQueue.Category;
import io.regionstore.fileservice.repair.RepairQueue.Task;
import io.regionstore.fileservice.repair.ReplicaInventory.UnlistedReplica;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Has the file servers remove the replicas and shards that the catalog does not list. */
final class ReplicaRemover {
  private static final Duration DELETE_TIMEOUT = Duration.ofSeconds(10);

  /** Region servers reload the record of a converted file within 30 s, and need no catalog then. */
  static final Duration REPLACED_LAYOUT_DELAY = Duration.ofSeconds(32);

  private final FileServiceClient client;
  private final ReferenceSource references;
  private final BooleanSupplier isClosed;
  private final OverdueTracker<UnlistedReplica> convertedReplicas =
      new OverdueTracker<>(REPLACED_LAYOUT_DELAY);

  ReplicaRemover(FileServiceClient client, ReferenceSource references, BooleanSupplier isClosed) {
    this.client = client;
    this.references = references;
    this.isClosed = isClosed;
  }

  /** Runs on the background executor, for one inventory at a time. The tasks run on the loop. */
  List<Task> createTasks(ReplicaInventory inventory, long nowNanos) {
    List<UnlistedReplica> unrecordedReplicas = inventory.findReplicasWithoutRecord();
    var round = new Round(unrecordedReplicas);
    var tasks = new ArrayList<Task>();
    var replacedReplicas = new ArrayList<UnlistedReplica>();
    for (UnlistedReplica replica : inventory.findSurplusReplicas()) {
      if (inventory.isOfOtherLayout(replica)) {
        replacedReplicas.add(replica);
      } else if (ShardIds.isShardId(replica.replicaId())) {
        tasks.add(createTask(replica, round::removeAfterVersionSync));
      } else {
        tasks.add(createTask(replica, this::removeReplica));
      }
    }
    convertedReplicas
        .selectOverdue(replacedReplicas, nowNanos)
        .forEach(replica -> tasks.add(createTask(replica, round::removeAfterVersionSync)));
    unrecordedReplicas.forEach(
        replica -> tasks.add(createTask(replica, round::removeIfUnreferenced)));
    return tasks;
  }

  private static Task createTask(
      UnlistedReplica replica, Function<UnlistedReplica, CompletableFuture<Void>> removal) {
    return new Task(replica, Category.REMOVAL, () -> removal.apply(replica));
  }

  private CompletableFuture<Void> removeReplica(UnlistedReplica replica) {
    RemoteServer server = client.getDirectory().getServer(replica.serverName());
    FileRequest request = FileRequest.newBuilder().setFileId(replica.replicaId()).build();
    return isClosed.getAsBoolean() || !server.isResponsive()
        ? Futures.completedVoid()
        : server.call(FileMethods.DELETE_IF_UNLISTED, request, DELETE_TIMEOUT).thenRun(() -> {});
  }

  /** The preconditions that the removals of one inventory share. */
  private final class Round {
    private final Set<Long> unrecordedFileIds;
    private @Nullable CompletableFuture<Set<Long>> unreferencedFileIds;
    private @Nullable CompletableFuture<Void> versionSync;

    Round(List<UnlistedReplica> unrecordedReplicas) {
      this.unrecordedFileIds =
          unrecordedReplicas.stream()
              .flatMap(replica -> ShardIds.listOwnerIds(replica.replicaId()).stream())
              .collect(Collectors.toSet());
    }

    /** An absent record may be a lost one. */
    CompletableFuture<Void> removeIfUnreferenced(UnlistedReplica replica) {
      if (unreferencedFileIds == null) {
        unreferencedFileIds = references.selectUnreferenced(unrecordedFileIds);
      }
      return unreferencedFileIds.thenCompose(
          ids ->
              ids.containsAll(ShardIds.listOwnerIds(replica.replicaId()))
                  ? removeReplica(replica)
                  : Futures.completedVoid());
    }

    /**
     * An older record may list only what is removed here. So the file servers must first be able to
     * detect coordinators that lack the present one.
     */
    CompletableFuture<Void> removeAfterVersionSync(UnlistedReplica replica) {
      if (versionSync == null) {
        versionSync = client.advanceAllCatalogVersions();
      }
      return versionSync.thenCompose(_ -> removeReplica(replica));
    }
  }
}
