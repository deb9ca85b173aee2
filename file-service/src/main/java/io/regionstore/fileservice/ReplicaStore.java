package io.regionstore.fileservice;

import io.regionstore.fileservice.DiskScheduler.Priority;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas on one disk: their creation, replacement and deletion, and the disk's space. */
final class ReplicaStore {
  private final Disk disk;
  private final DiskScheduler scheduler;
  private final long incarnation;
  private final long reservedBytes;
  private final NavigableMap<Long, Replica> replicas = new TreeMap<>();
  private final RecycledFiles recycledSegments;
  private final RecycledFiles recycledStoreFiles;
  private long nextSequence;

  /** The last measurement, less the bytes admitted since. */
  private long freeBytes;

  /** Adopts the replicas among {@code fileNames}, and deletes temporary and superseded ones. */
  ReplicaStore(
      EventLoop loop,
      Disk disk,
      DiskScheduler scheduler,
      long incarnation,
      Settings settings,
      List<String> fileNames) {
    this.disk = disk;
    this.scheduler = scheduler;
    this.incarnation = incarnation;
    this.reservedBytes = settings.get(FileServiceSettings.RESERVED_SPACE);
    long recycledBytes = settings.get(FileServiceSettings.RECYCLED_SPACE);
    this.recycledSegments =
        new RecycledFiles(
            loop, disk, scheduler, RecycledFiles.Limits.forLogSegments(recycledBytes));
    this.recycledStoreFiles =
        new RecycledFiles(
            loop, disk, scheduler, RecycledFiles.Limits.forStoreFiles(2 * recycledBytes));
    fileNames.stream()
        .flatMap(fileName -> ReplicaName.parse(fileName).stream())
        .sorted(ReplicaName.CREATION_ORDER)
        .forEach(
            name -> {
              if (name.isTemporary()) {
                scheduler.deleteFile(disk, name.toString());
              } else {
                adoptFile(name);
              }
            });
  }

  @Nullable Replica findReplica(long fileId) {
    return replicas.get(fileId);
  }

  /** Returns the replica of {@code fileId}, or throws {@code NOT_FOUND}. */
  Replica getReplica(long fileId) {
    Replica replica = replicas.get(fileId);
    if (replica == null) {
      throw new StoreException(ErrorCode.NOT_FOUND, "no replica of fileId=" + fileId);
    }
    return replica;
  }

  /** Returns at most {@code maxCount} replicas with ids above {@code fileId}, in id order. */
  List<Replica> listReplicasAfter(long fileId, int maxCount) {
    // A stream of a tailMap view would first count all of the view's entries.
    return Stream.iterate(
            replicas.higherEntry(fileId),
            Objects::nonNull,
            entry -> replicas.higherEntry(entry.getKey()))
        .limit(maxCount)
        .map(Map.Entry::getValue)
        .toList();
  }

  /** Registers a writable replica at once, and completes when its disk file is durable. */
  CompletableFuture<Void> createForWriter(long fileId, boolean isLogSegment, long expectedLength) {
    ReplicaName name = createName(fileId, false);
    Replica replica = Replica.forWriter(scheduler, new ReplicaFile(disk, name), isLogSegment);
    replicas.put(fileId, replica);
    // What a store file leaves unused is freed when it is finished.
    String recycledFileName =
        isLogSegment
            ? recycledSegments.takeFile(Long.MAX_VALUE)
            : recycledStoreFiles.takeFile(expectedLength + expectedLength / 8);
    return replica.createOnDisk(
        () -> {
          if (recycledFileName == null) {
            disk.createFile(name.toString());
          } else {
            disk.renameFile(recycledFileName, name.toString());
          }
          disk.syncDirectory();
        });
  }

  /**
   * Has {@code filler} write a new replica, which then replaces any present one. The present one
   * stays readable until then, because it may hold the only good copy of some page.
   */
  CompletableFuture<Void> rebuildReplica(
      long fileId, Function<Replica, CompletableFuture<Void>> filler) {
    ReplicaName temporaryName = createName(fileId, true);
    ReplicaName name = temporaryName.withTemporary(false);
    Replica replica = Replica.forCopy(scheduler, new ReplicaFile(disk, temporaryName));
    return replica
        .createOnDisk(() -> disk.createFile(temporaryName.toString()))
        .thenCompose(_ -> filler.apply(replica))
        .thenCompose(_ -> replica.retire())
        .thenCompose(
            _ ->
                scheduler.run(
                    Priority.URGENT,
                    () -> {
                      disk.renameFile(temporaryName.toString(), name.toString());
                      disk.syncDirectory();
                    }))
        .thenRun(() -> adoptFile(name))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                discardReplica(replica);
              }
            });
  }

  /** Removes the replica of {@code fileId} at once, and frees its space in the background. */
  void deleteReplica(long fileId) {
    Replica replica = replicas.remove(fileId);
    if (replica != null) {
      discardReplica(replica);
    }
  }

  boolean hasSpace(boolean isLogSegment) {
    return freeBytes >= (isLogSegment ? reservedBytes / 4 : reservedBytes);
  }

  /** Accounts for a write of {@code byteCount}, or throws if the disk is too full for it. */
  void claimSpace(boolean isLogSegment, long byteCount) {
    if (!hasSpace(isLogSegment)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the disk is full: freeBytes=%d with %s=%d"
              .formatted(freeBytes, FileServiceSettings.RESERVED_SPACE.key(), reservedBytes));
    }
    freeBytes -= byteCount;
  }

  int getReplicaCount() {
    return replicas.size();
  }

  long getFreeBytes() {
    return freeBytes;
  }

  CompletableFuture<Void> measureFreeSpace() {
    return scheduler
        .call(Priority.URGENT, disk::getFreeBytes)
        .thenAccept(
            measuredBytes -> {
              freeBytes = measuredBytes;
              recycledStoreFiles.deleteExpiredFiles();
              if (freeBytes < 2 * reservedBytes) {
                recycledStoreFiles.deleteAllFiles();
              }
              if (!hasSpace(false)) {
                recycledSegments.deleteAllFiles();
              }
            });
  }

  private ReplicaName createName(long fileId, boolean isTemporary) {
    return new ReplicaName(fileId, incarnation, nextSequence++, isTemporary);
  }

  private void adoptFile(ReplicaName name) {
    deleteReplica(name.fileId());
    replicas.put(name.fileId(), Replica.forExistingFile(scheduler, new ReplicaFile(disk, name)));
  }

  private void discardReplica(Replica replica) {
    String fileName = replica.getName().toString();
    RecycledFiles recycledFiles = replica.isLogSegment() ? recycledSegments : recycledStoreFiles;
    Futures.logFailure(
        replica
            .retire()
            .thenCompose(
                _ ->
                    replica.isRecyclable() && recycledFiles.acceptsSize(replica.getUsedBytes())
                        ? recycledFiles.recycleFile(replica.getName(), replica.getUsedBytes())
                        : scheduler.run(Priority.CLEANUP, () -> disk.deleteFile(fileName))),
        "deleting replica " + fileName);
  }
}
