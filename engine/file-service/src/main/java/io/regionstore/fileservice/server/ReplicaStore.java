package io.regionstore.fileservice.server;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.DiskSpace;
import io.regionstore.fileservice.disk.RecycledFiles;
import io.regionstore.fileservice.disk.ReplicaName;
import io.regionstore.fileservice.disk.ReservingDisk;
import io.regionstore.fileservice.disk.SpaceClass;
import io.regionstore.fileservice.journal.Journal;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The replicas of one file server: their creation, replacement and deletion. */
final class ReplicaStore {
  /** Bounds how long a replica that is never finished keeps the bytes of a deleted file. */
  private static final Duration RECYCLED_TAIL_TIMEOUT = Duration.ofMinutes(2);

  private final EventLoop loop;
  private final Disk disk;
  private final DiskScheduler scheduler;
  private final DiskSpace space;
  private final Journal journal;
  private final long incarnation;
  private final NavigableMap<Long, Replica> replicas = new TreeMap<>(Long::compareUnsigned);
  private final RecycledFiles recycledFiles;
  private long nextSequence;

  /**
   * Adopts the replicas in {@code journal} and among {@code fileNames}, and deletes temporary and
   * superseded ones.
   */
  ReplicaStore(
      ProcessContext context,
      Disk disk,
      DiskScheduler scheduler,
      DiskSpace space,
      Journal journal,
      long incarnation,
      List<String> fileNames) {
    this.loop = context.environment().getEventLoop();
    this.disk = disk;
    this.scheduler = scheduler;
    this.space = space;
    this.journal = journal;
    this.incarnation = incarnation;
    long recycledBytes = context.settings().get(FileServiceSettings.RECYCLED_SPACE);
    this.recycledFiles =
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
    for (long fileId : journal.getIndex().listFileIds()) {
      addJournalReplica(fileId, /* isNew= */ false, (FileReplica) replicas.get(fileId));
    }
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

  /** Returns at most {@code maxCount} replicas with ids above {@code fileId}, in unsigned order. */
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

  /**
   * Registers a writable replica at once, and completes when a store file's disk file is durable.
   */
  CompletableFuture<Void> createForWriter(long fileId, SpaceClass spaceClass, long expectedLength) {
    if (spaceClass.isLog()) {
      // Nothing is stored, because an unknown file is reported as an empty replica.
      addJournalReplica(fileId, /* isNew= */ true, null);
      return Futures.completedVoid();
    }
    ReplicaName name = createName(fileId, false);
    FileReplica replica =
        FileReplica.forWriter(
            scheduler,
            spaceClass.mayUseReserve() ? disk : ReservingDisk.excludeReserve(disk),
            name);
    replicas.put(fileId, replica);
    // What a store file leaves unused is freed when it is finished.
    String recycledName = recycledFiles.takeFile(expectedLength + expectedLength / 8);
    if (recycledName != null) {
      loop.schedule(
          RECYCLED_TAIL_TIMEOUT,
          () -> Futures.logFailure(replica.truncateTail(), "truncating " + name));
    }
    return replica.createOnDisk(
        () -> RecycledFiles.createDurableFile(disk, name.toString(), recycledName));
  }

  /**
   * Has {@code filler} write a new replica, which then replaces any present one. The present one
   * stays readable until then, because it may hold the only good copy of some page.
   */
  CompletableFuture<Void> rebuildReplica(
      long fileId, boolean mayUseReserve, Function<Replica, CompletableFuture<Void>> filler) {
    ReplicaName temporaryName = createName(fileId, true);
    ReplicaName name = temporaryName.withTemporary(false);
    FileReplica replica =
        FileReplica.forCopy(
            scheduler, mayUseReserve ? disk : ReservingDisk.excludeReserve(disk), temporaryName);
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

  int getReplicaCount() {
    return replicas.size();
  }

  DiskSpace getSpace() {
    return space;
  }

  CompletableFuture<Void> measureFreeSpace() {
    return space
        .measureFreeSpace()
        .thenRun(
            () -> {
              recycledFiles.deleteExpiredFiles();
              if (space.isDataDiskLow()) {
                recycledFiles.deleteAllFiles();
              }
            });
  }

  private void addJournalReplica(long fileId, boolean isNew, @Nullable FileReplica prefix) {
    // The name is chosen now, so that it precedes that of any rebuilt replica of this file.
    ReplicaName prefixName = createName(fileId, false);
    replicas.put(
        fileId,
        new JournalReplica(loop, journal, fileId, isNew, prefix, () -> createPrefix(prefixName)));
  }

  private CompletableFuture<FileReplica> createPrefix(ReplicaName name) {
    return scheduler
        .run(
            Priority.BULK_WRITE, () -> RecycledFiles.createDurableFile(disk, name.toString(), null))
        .thenApply(_ -> FileReplica.forCopy(scheduler, disk, name));
  }

  private ReplicaName createName(long fileId, boolean isTemporary) {
    return new ReplicaName(fileId, incarnation, nextSequence++, isTemporary);
  }

  private void adoptFile(ReplicaName name) {
    deleteReplica(name.fileId());
    replicas.put(name.fileId(), FileReplica.forExistingFile(scheduler, disk, name));
  }

  private void discardReplica(Replica replica) {
    Futures.logFailure(
        replica
            .retire()
            .thenCompose(file -> file.map(this::freeDiskFile).orElseGet(Futures::completedVoid)),
        "deleting the replica of fileId=" + replica.getFileId());
  }

  private CompletableFuture<Void> freeDiskFile(FileReplica replica) {
    return replica.isRecyclable() && recycledFiles.acceptsSize(replica.getUsedBytes())
        ? recycledFiles.recycleFile(replica.getName(), replica.getUsedBytes())
        : scheduler.run(Priority.CLEANUP, () -> disk.deleteFile(replica.getName().toString()));
  }
}
