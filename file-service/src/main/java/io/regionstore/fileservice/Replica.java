package io.regionstore.fileservice;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.fileservice.DiskScheduler.Priority;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file's replica on a file server.
 *
 * <p>Its writes run one at a time, in order. Appends that arrive during a commit form the next one.
 * An append is acknowledged only if the replica is still writable after the sync, so a fence takes
 * effect at once and needs no disk access: the extent covers every acknowledgement.
 */
final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private enum State {
    WRITABLE,
    /** A write failed. The writer gets no further acknowledgement, but has not been deposed. */
    FAILED,
    /** Fenced, finished by its writer, or not created by a writer in this incarnation. */
    FENCED
  }

  private final DiskScheduler scheduler;
  private final ReplicaFile file;
  private final TaskLimiter writeQueue = new TaskLimiter(1);
  private final boolean isLogSegment;
  private State state;

  /** Null until the disk file of an earlier incarnation has been examined. */
  private @Nullable Extent extent;

  /** The offset of the writer's next append. */
  private long acceptedLength;

  /** A lower bound on the size of a log segment's disk file. Owned by the running commit. */
  private int allocatedPageCount;

  /** The commit that has not started yet, which new appends join. */
  private @Nullable PendingCommit pendingCommit;

  private record PendingCommit(List<ByteBuffer> chunks, CompletableFuture<Void> acknowledgement) {}

  private Replica(
      DiskScheduler scheduler,
      ReplicaFile file,
      State state,
      @Nullable Extent extent,
      boolean isLogSegment) {
    this.scheduler = scheduler;
    this.file = file;
    this.state = state;
    this.extent = extent;
    this.isLogSegment = isLogSegment;
  }

  /** Returns an empty replica that accepts a writer. Call {@link #createOnDisk} next. */
  static Replica forWriter(DiskScheduler scheduler, ReplicaFile file, boolean isLogSegment) {
    return new Replica(scheduler, file, State.WRITABLE, Extent.EMPTY, isLogSegment);
  }

  /** Returns an empty replica that is filled from others. Call {@link #createOnDisk} next. */
  static Replica forCopy(DiskScheduler scheduler, ReplicaFile file) {
    return new Replica(scheduler, file, State.FENCED, Extent.EMPTY, false);
  }

  static Replica forExistingFile(DiskScheduler scheduler, ReplicaFile file) {
    return new Replica(scheduler, file, State.FENCED, null, false);
  }

  long getFileId() {
    return file.getName().fileId();
  }

  ReplicaName getName() {
    return file.getName();
  }

  /** Returns whether the disk file is worth keeping for another file of its kind. */
  boolean isRecyclable() {
    return extent != null && !extent.isDamaged();
  }

  /** Returns the size of the pages that are known to hold data. */
  long getUsedBytes() {
    return extent == null ? 0 : (long) extent.pageCount() * Page.BYTES;
  }

  /** Returns whether this incarnation created the replica for a log's writer. */
  boolean isLogSegment() {
    return isLogSegment;
  }

  /** Runs {@code creation}, which must make the disk file durable, before any write. */
  CompletableFuture<Void> createOnDisk(DiskScheduler.DiskAction creation) {
    return writeQueue.submit(
        () ->
            scheduler
                .run(Priority.URGENT, creation)
                .whenComplete(
                    (_, failure) -> {
                      if (failure != null) {
                        markDamaged(failure);
                      }
                    }));
  }

  /** Throws unless the writer may be acknowledged. */
  void checkWritable() {
    switch (state) {
      case WRITABLE -> {}
      case FAILED ->
          throw new StoreException(
              ErrorCode.UNAVAILABLE, "the replica of fileId=%d has failed".formatted(getFileId()));
      case FENCED ->
          throw new StoreException(ErrorCode.FENCED, "fileId=%d is fenced".formatted(getFileId()));
    }
  }

  /** Completes once {@code bytes} are durable. They are in use until the result completes. */
  CompletableFuture<Void> append(long offset, ByteBuffer bytes) {
    checkWritable();
    if (offset != acceptedLength) {
      throw createOffsetMismatch(offset, acceptedLength);
    }
    acceptedLength += bytes.remaining();
    if (pendingCommit != null) {
      pendingCommit.chunks().add(bytes);
      return pendingCommit.acknowledgement();
    }
    var commit = new PendingCommit(new ArrayList<>(List.of(bytes)), new CompletableFuture<>());
    pendingCommit = commit;
    Priority priority = isLogSegment ? Priority.URGENT : Priority.BULK_WRITE;
    Futures.forward(
        writeQueue.submit(
            () -> {
              pendingCommit = null;
              return commitChunks(priority, offset, commit.chunks()).thenRun(this::checkWritable);
            }),
        commit.acknowledgement());
    return commit.acknowledgement();
  }

  /** Appends bytes that were read from another replica. */
  CompletableFuture<Void> appendCopy(Priority priority, long offset, byte[] bytes) {
    return writeQueue.submit(() -> commitChunks(priority, offset, List.of(ByteBuffer.wrap(bytes))));
  }

  /** Stops all acknowledgements, including those of commits in progress. */
  void fence() {
    state = State.FENCED;
  }

  /**
   * Completes the accepted appends, fences the replica, and writes its summary page. A store file
   * also frees what it has left of a recycled disk file.
   */
  CompletableFuture<Void> finish() {
    return writeQueue.submit(
        () -> {
          fence();
          Extent finalExtent = extent;
          if (finalExtent == null || finalExtent.isDamaged()) {
            return Futures.completedVoid();
          }
          return scheduler
              .access(
                  Priority.URGENT,
                  file,
                  pages -> {
                    pages.writeSummary(finalExtent);
                    if (!isLogSegment) {
                      pages.truncateAfter(finalExtent);
                    }
                    return finalExtent;
                  })
              .thenRun(() -> {});
        });
  }

  /** Returns the extent, at once unless the disk file has to be examined first. */
  CompletableFuture<Extent> loadExtent(Priority priority) {
    return extent != null ? completedFuture(extent) : loadExtentAfterWrites(priority);
  }

  /** Returns the extent once the queued writes have ended. */
  CompletableFuture<Extent> loadExtentAfterWrites(Priority priority) {
    return writeQueue.submit(
        () ->
            extent != null
                ? completedFuture(extent)
                : scheduler
                    .access(priority, file, ReplicaPages::recoverExtent)
                    .thenApply(recovered -> extent = recovered));
  }

  /** Returns verified bytes. A checksum or disk error marks the replica as damaged. */
  CompletableFuture<byte[]> read(Priority priority, long offset, int length) {
    return loadExtent(priority)
        .thenCompose(
            readable -> {
              if (offset > readable.length() - length) {
                return Futures.fail(
                    ErrorCode.UNAVAILABLE,
                    "the replica of fileId=%d ends at %d, before offset=%d plus length=%d"
                        .formatted(getFileId(), readable.length(), offset, length));
              }
              return scheduler
                  .access(priority, file, pages -> pages.read(readable, offset, length))
                  .whenComplete(
                      (bytes, failure) -> {
                        if (failure != null && indicatesDamage(failure)) {
                          markDamaged(failure);
                        }
                      });
            });
  }

  /** Fences the replica, and closes its disk file permanently after the queued writes. */
  CompletableFuture<Void> retire() {
    fence();
    return writeQueue.submit(() -> scheduler.retireFile(file));
  }

  private CompletableFuture<Void> commitChunks(
      Priority priority, long offset, List<ByteBuffer> chunks) {
    Extent base = requireNonNull(extent);
    if (base.isDamaged() || base.length() != offset) {
      return failedFuture(createOffsetMismatch(offset, base.length()));
    }
    return scheduler
        .access(
            priority,
            file,
            pages -> {
              if (isLogSegment) {
                int byteCount = chunks.stream().mapToInt(ByteBuffer::remaining).sum();
                allocatedPageCount = pages.preallocatePages(base, byteCount, allocatedPageCount);
              }
              return pages.commit(base, chunks);
            })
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

  private void markDamaged(Throwable failure) {
    if (extent != null && !extent.isDamaged()) {
      LOGGER.warn("replica {} is damaged: {}", getName(), Futures.unwrap(failure).getMessage());
      extent = extent.withDamage();
    }
    stopWriter();
  }

  private void stopWriter() {
    if (state == State.WRITABLE) {
      state = State.FAILED;
    }
  }

  private static boolean indicatesDamage(Throwable failure) {
    return StoreException.getCode(failure) == ErrorCode.CORRUPTED
        || Futures.unwrap(failure) instanceof DiskScheduler.DiskException;
  }

  private StoreException createOffsetMismatch(long offset, long length) {
    return new StoreException(
        ErrorCode.UNAVAILABLE,
        "the replica of fileId=%d with length=%d cannot be extended at offset=%d"
            .formatted(getFileId(), length, offset));
  }
}
