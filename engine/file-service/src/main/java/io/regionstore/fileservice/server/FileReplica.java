package io.regionstore.fileservice.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.Extent;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.disk.ReplicaFile;
import io.regionstore.fileservice.disk.ReplicaName;
import io.regionstore.fileservice.disk.ReplicaPages;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.TaskLimiter;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A replica with a disk file of its own: a store file, a copy that repair has made, or the
 * relocated part of a {@link JournalReplica}.
 *
 * <p>Its writes run one at a time. Appends that arrive during a commit form the next one.
 */
final class FileReplica extends Replica {
  private final DiskScheduler scheduler;
  private final ReplicaName name;
  private final ReplicaFile file;
  private final TaskLimiter writeQueue = new TaskLimiter(1);

  /** Null until the disk file of an earlier incarnation has been examined. */
  private @Nullable Extent extent;

  /** Concurrent reads share one scan, because one that has failed is repeated. */
  private @Nullable CompletableFuture<Extent> extentLoad;

  /** The commit that has not started yet, which new appends join. */
  private @Nullable PendingCommit pendingCommit;

  private boolean isRetired;

  private record PendingCommit(List<ByteBuffer> chunks, CompletableFuture<Void> acknowledgement) {}

  private FileReplica(
      DiskScheduler scheduler,
      Disk disk,
      ReplicaName name,
      boolean isWritable,
      @Nullable Extent extent) {
    super(name.fileId(), isWritable, /* isLogSegment= */ false);
    this.scheduler = scheduler;
    this.name = name;
    this.file = new ReplicaFile(disk, name.toString(), name.fileId());
    this.extent = extent;
  }

  /** Returns an empty replica that accepts a writer. Call {@link #createOnDisk} next. */
  static FileReplica forWriter(DiskScheduler scheduler, Disk disk, ReplicaName name) {
    return new FileReplica(scheduler, disk, name, true, Extent.EMPTY);
  }

  /** Returns an empty replica that is filled from others. The caller creates its disk file. */
  static FileReplica forCopy(DiskScheduler scheduler, Disk disk, ReplicaName name) {
    return new FileReplica(scheduler, disk, name, false, Extent.EMPTY);
  }

  static FileReplica forExistingFile(DiskScheduler scheduler, Disk disk, ReplicaName name) {
    return new FileReplica(scheduler, disk, name, false, null);
  }

  ReplicaName getName() {
    return name;
  }

  /** Returns whether the disk file should be reused for another file of its kind. */
  boolean isRecyclable() {
    return extent != null && !extent.isDamaged();
  }

  /** Returns the size of the pages that are known to hold data. */
  long getUsedBytes() {
    return extent == null ? 0 : (long) extent.pageCount() * Page.BYTES;
  }

  /** Runs {@code creation}, which must make the disk file durable, before any write. */
  CompletableFuture<Void> createOnDisk(DiskScheduler.DiskAction creation) {
    return writeQueue.submit(
        () ->
            scheduler
                .run(Priority.URGENT, creation)
                .whenComplete((_, failure) -> checkForDamage(failure)));
  }

  @Override
  CompletableFuture<Void> commitAppend(long offset, ByteBuffer bytes) {
    if (pendingCommit != null) {
      pendingCommit.chunks().add(bytes);
      return pendingCommit.acknowledgement();
    }
    var commit = new PendingCommit(new ArrayList<>(List.of(bytes)), new CompletableFuture<>());
    pendingCommit = commit;
    Futures.forward(
        writeQueue.submit(
            () -> {
              pendingCommit = null;
              return commitChunks(Priority.BULK_WRITE, offset, commit.chunks())
                  .thenRun(this::checkWritable);
            }),
        commit.acknowledgement());
    return commit.acknowledgement();
  }

  @Override
  CompletableFuture<Void> appendCopy(Priority priority, long offset, byte[] bytes) {
    return writeQueue.submit(() -> commitChunks(priority, offset, List.of(ByteBuffer.wrap(bytes))));
  }

  /** Appends bytes that leave the journal, even after a hole. */
  CompletableFuture<Void> appendRelocated(byte[] bytes) {
    return writeQueue.submit(
        () -> {
          Extent base = requireNonNull(extent);
          return extendFile(
              Priority.BULK_WRITE,
              pages -> pages.syncSummary(pages.commit(base, List.of(ByteBuffer.wrap(bytes)))));
        });
  }

  /** Extends the replica to {@code endOffset} with bytes that fail every read. */
  CompletableFuture<Void> appendHole(long endOffset) {
    return writeQueue.submit(
        () -> {
          Extent base = requireNonNull(extent);
          return extendFile(
              Priority.BULK_WRITE, pages -> pages.syncSummary(pages.commitHole(base, endOffset)));
        });
  }

  /** Also writes the summary page, and frees what is left of a recycled disk file. */
  @Override
  CompletableFuture<Void> finish() {
    return writeQueue.submit(
        () -> {
          fence();
          Extent finalExtent = extent;
          if (finalExtent == null || finalExtent.isDamaged()) {
            return Futures.completedVoid();
          }
          return scheduler.runOnFile(
              Priority.URGENT,
              file,
              pages -> {
                pages.writeSummary(finalExtent);
                pages.truncateAfter(finalExtent);
              });
        });
  }

  /**
   * Frees what is left of a recycled disk file, which {@link #finish} may never be called to do.
   */
  CompletableFuture<Void> truncateTail() {
    return writeQueue.submit(
        () -> {
          Extent committed = requireNonNull(extent);
          return isRetired || committed.isDamaged()
              ? Futures.completedVoid()
              : scheduler.runOnFile(
                  Priority.CLEANUP, file, pages -> pages.truncateAfter(committed));
        });
  }

  @Override
  CompletableFuture<Extent> loadExtent(Priority priority) {
    if (extent != null) {
      return completedFuture(extent);
    }
    if (extentLoad == null || extentLoad.isDone()) {
      extentLoad = loadExtentAfterWrites(priority);
    }
    return extentLoad;
  }

  @Override
  CompletableFuture<Extent> loadExtentAfterWrites(Priority priority) {
    return writeQueue.submit(
        () ->
            extent != null
                ? completedFuture(extent)
                : scheduler
                    .access(priority, file, ReplicaPages::recoverExtent)
                    .thenApply(recovered -> extent = recovered));
  }

  @Override
  CompletableFuture<byte[]> readVerified(
      Priority priority, Extent readable, long offset, int byteCount) {
    return scheduler.access(priority, file, pages -> pages.read(readable, offset, byteCount));
  }

  @Override
  boolean recordDamage() {
    if (extent == null || extent.isDamaged()) {
      return false;
    }
    extent = extent.withDamage();
    return true;
  }

  @Override
  CompletableFuture<Optional<FileReplica>> retire() {
    fence();
    isRetired = true;
    return writeQueue
        .submit(() -> scheduler.retireFile(Priority.CLEANUP, file))
        .thenApply(_ -> Optional.of(this));
  }

  private CompletableFuture<Void> commitChunks(
      Priority priority, long offset, List<ByteBuffer> chunks) {
    Extent base = requireNonNull(extent);
    if (base.isDamaged() || base.length() != offset) {
      return failedFuture(createOffsetMismatch(offset, base.length()));
    }
    return extendFile(priority, pages -> pages.commit(base, chunks));
  }

  private CompletableFuture<Void> extendFile(
      Priority priority, ReplicaFile.PageOperation<Extent> write) {
    return scheduler
        .access(priority, file, write)
        .whenComplete(
            (committed, failure) -> {
              if (failure != null) {
                stopWriter();
              } else {
                extent = requireNonNull(extent).isDamaged() ? committed.withDamage() : committed;
              }
            })
        .thenRun(() -> {});
  }
}
