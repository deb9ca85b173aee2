package io.regionstore.fileservice.server;

import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.Extent;
import io.regionstore.fileservice.disk.SpaceClass;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One file's replica on a file server.
 *
 * <p>Its writes complete in order. An append is acknowledged only if the replica is still writable
 * after the sync, so a fence takes effect at once and needs no disk access: the extent covers every
 * acknowledgement.
 */
abstract sealed class Replica permits FileReplica, JournalReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private enum State {
    WRITABLE,
    /** A write failed. The writer gets no further acknowledgement, but has not been deposed. */
    FAILED,
    /** Fenced, finished by its writer, or not created by a writer in this incarnation. */
    FENCED
  }

  private final long fileId;
  private final boolean isLogSegment;
  private State state;
  private SpaceClass spaceClass = SpaceClass.STORE_FILE;
  private boolean hasInvalidContent;

  /** The length of the prefix that has last failed a content scanner, or -1. */
  private long failedVerificationLength = -1;

  private @Nullable AppendForwarder forwarder;

  /** The offset of the writer's next append. */
  private long acceptedLength;

  Replica(long fileId, boolean isWritable, boolean isLogSegment) {
    this.fileId = fileId;
    this.state = isWritable ? State.WRITABLE : State.FENCED;
    this.isLogSegment = isLogSegment;
  }

  /** Stores the writer's next bytes, and calls {@link #checkWritable} after the sync. */
  abstract CompletableFuture<Void> commitAppend(long offset, ByteBuffer bytes);

  /** Appends bytes that were read from another replica. */
  abstract CompletableFuture<Void> appendCopy(Priority priority, long offset, byte[] bytes);

  /** Completes the accepted appends, and fences the replica. */
  abstract CompletableFuture<Void> finish();

  /** Returns the extent, at once unless a disk file has to be examined first. */
  abstract CompletableFuture<Extent> loadExtent(Priority priority);

  /** Returns the extent once the queued writes have ended. */
  abstract CompletableFuture<Extent> loadExtentAfterWrites(Priority priority);

  /** Reads a range that lies within {@code extent}. */
  abstract CompletableFuture<byte[]> readVerified(
      Priority priority, Extent extent, long offset, int byteCount);

  /** Makes the extent report damage, and returns whether it was intact. */
  abstract boolean recordDamage();

  /**
   * Fences the replica, and closes it permanently after the queued writes. Returns the part that
   * has a disk file of its own.
   */
  abstract CompletableFuture<Optional<FileReplica>> retire();

  final long getFileId() {
    return fileId;
  }

  /** Returns whether this incarnation created the replica for a log's writer. */
  final boolean isLogSegment() {
    return isLogSegment;
  }

  final SpaceClass getSpaceClass() {
    return spaceClass;
  }

  final void setSpaceClass(SpaceClass spaceClass) {
    this.spaceClass = spaceClass;
  }

  final void setForwarder(AppendForwarder forwarder) {
    this.forwarder = forwarder;
  }

  final AppendForwarder getForwarder() {
    if (forwarder == null) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "fileId=%d has no forwarding peers".formatted(fileId));
    }
    return forwarder;
  }

  /** Throws unless the writer may be acknowledged. */
  final void checkWritable() {
    switch (state) {
      case WRITABLE -> {}
      case FAILED ->
          throw new StoreException(
              ErrorCode.UNAVAILABLE, "the replica of fileId=%d has failed".formatted(getFileId()));
      case FENCED ->
          throw new StoreException(ErrorCode.FENCED, "fileId=%d is fenced".formatted(getFileId()));
    }
  }

  /**
   * Completes once {@code bytes} are durable. They are in use until the result completes. A log's
   * append may arrive twice: forwarded, and from the writer, who never changes an offset's byte.
   */
  final CompletableFuture<Void> append(long offset, ByteBuffer bytes) {
    checkWritable();
    if (isLogSegment
        && offset >= 0
        && offset < acceptedLength
        && bytes.remaining() <= acceptedLength - offset) {
      return commitAppend(acceptedLength, ByteBuffer.allocate(0));
    }
    if (offset != acceptedLength) {
      throw createOffsetMismatch(offset, acceptedLength);
    }
    acceptedLength += bytes.remaining();
    return commitAppend(offset, bytes);
  }

  /** Stops all acknowledgements, including those of commits in progress. */
  final void fence() {
    state = State.FENCED;
  }

  /** Returns verified bytes. A checksum or disk error marks the replica as damaged. */
  final CompletableFuture<byte[]> read(Priority priority, long offset, int length) {
    return loadExtent(priority)
        .thenCompose(
            readable -> {
              if (offset > readable.length() - length) {
                return Futures.fail(
                    ErrorCode.UNAVAILABLE,
                    "the replica of fileId=%d ends at %d, before offset=%d plus length=%d"
                        .formatted(getFileId(), readable.length(), offset, length));
              }
              return readVerified(priority, readable, offset, length)
                  .whenComplete((_, failure) -> checkForDamage(failure));
            });
  }

  /** Marks the replica as damaged because its content is wrong under valid page checksums. */
  final void markContentInvalid() {
    hasInvalidContent = true;
    checkForDamage(
        new StoreException(ErrorCode.CORRUPTED, "its content fails its block checksums"));
  }

  final boolean hasInvalidContent() {
    return hasInvalidContent;
  }

  final void recordFailedVerification(long length) {
    failedVerificationLength = length;
  }

  /** A prefix of another length may pass, because a scanner rejects an incomplete file. */
  final boolean hasFailedVerification(long length) {
    return length == failedVerificationLength;
  }

  /** Marks the replica as damaged if {@code failure} is a checksum or disk error. */
  final void checkForDamage(@Nullable Throwable failure) {
    if (failure != null
        && (StoreException.getCode(failure) == ErrorCode.CORRUPTED
            || Futures.unwrap(failure) instanceof DiskScheduler.DiskException)) {
      if (recordDamage()) {
        LOGGER.warn(
            "the replica of fileId={} is damaged: {}",
            fileId,
            Futures.unwrap(failure).getMessage());
      }
      stopWriter();
    }
  }

  final void stopWriter() {
    if (state == State.WRITABLE) {
      state = State.FAILED;
    }
  }

  final StoreException createOffsetMismatch(long offset, long length) {
    return new StoreException(
        ErrorCode.UNAVAILABLE,
        "the replica of fileId=%d with length=%d cannot be extended at offset=%d"
            .formatted(getFileId(), length, offset));
  }
}
