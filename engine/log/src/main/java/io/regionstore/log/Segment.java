package io.regionstore.log;

import io.regionstore.fileservice.FileWriter;
import java.time.Duration;
import java.util.Optional;

/** A segment file as its writer knows it. Owned by the event loop. */
final class Segment {
  /** Bounds how long a quiet log keeps a deleted value. See journal/decisions/erasure.md. */
  private static final Duration MAX_AGE = Duration.ofMinutes(4);

  /**
   * Each segment expires earlier by a random part of this. Servers whose writes began together
   * would otherwise all flush in the same second, every time.
   */
  private static final Duration MAX_AGE_JITTER = Duration.ofMinutes(1);

  private final FileWriter writer;
  private final long maxAgeNanos;
  private long firstDurableNanos;
  private long durableBytes;
  private long lastDurableLsn;
  private long storedBytes;
  private boolean hasFragment;
  private boolean hasFailed;
  private boolean isSealed;

  Segment(FileWriter writer) {
    this.writer = writer;
    maxAgeNanos = computeMaxAge(writer.getFileId()).toNanos();
  }

  /** {@code fileId} is random and positive. */
  static Duration computeMaxAge(long fileId) {
    return MAX_AGE.minusNanos(fileId % MAX_AGE_JITTER.toNanos());
  }

  FileWriter getWriter() {
    return writer;
  }

  long getFileId() {
    return writer.getFileId();
  }

  long getDurableBytes() {
    return durableBytes;
  }

  /** Returns the last LSN that this segment acknowledged, or 0. Later segments hold the rest. */
  long getLastDurableLsn() {
    return lastDurableLsn;
  }

  /** Returns whether the segment has an entry so old that it is to be rolled and truncated. */
  boolean isExpired(long nowNanos) {
    return durableBytes > 0 && nowNanos - firstDurableNanos > maxAgeNanos;
  }

  /** Returns the end of the durable batches, unless a later batch may need a fragment in them. */
  Optional<LogPosition> findReplayStart() {
    return hasFragment
        ? Optional.empty()
        : Optional.of(
            new LogPosition(lastDurableLsn, getFileId(), storedBytes, lastDurableLsn + 1));
  }

  /** {@code encodedBytes} is the size of {@code batch} in the file. */
  void recordDurable(Batch batch, int encodedBytes, long nowNanos) {
    storedBytes += encodedBytes;
    hasFragment |= batch.hasFragment();
    if (durableBytes == 0) {
      firstDurableNanos = nowNanos;
    }
    durableBytes += batch.getSizeBytes();
    lastDurableLsn = batch.getLastLsn();
  }

  boolean isSealed() {
    return isSealed;
  }

  void markSealed() {
    isSealed = true;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  void markFailed() {
    hasFailed = true;
  }

  /** Returns whether an append or a barrier can still succeed. */
  boolean isUsable() {
    return !hasFailed && !writer.isClosed();
  }

  /** Returns whether a new segment would have no better replicas than this one. */
  boolean isHealthy() {
    return !hasFailed && !writer.shouldReplace();
  }
}
