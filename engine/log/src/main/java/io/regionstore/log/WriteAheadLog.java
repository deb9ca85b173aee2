package io.regionstore.log;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * One incarnation's log. Entries get consecutive log sequence numbers (LSNs) from 1.
 *
 * <p>The log overcomes every fault by itself, however long that takes, except being fenced. Its
 * futures therefore fail only with {@code FENCED}, and then all of them do.
 */
public interface WriteAheadLog {
  long getLogId();

  /** Buffers a copy of an entry for the next group commit, and returns its LSN. Never throws. */
  long append(byte[] bytes, int offset, int length);

  /**
   * Stores the first {@code length} of {@code bytes} gradually, between other entries, and then
   * runs {@code action}. If that appends an entry with nearly the same end, later entries need not
   * wait for its transfer. Only speed depends on this. {@code bytes} must never change afterwards.
   */
  <T> CompletableFuture<T> runWithDictionary(
      byte[] bytes, int length, Supplier<CompletableFuture<T>> action);

  /** Returns the LSN of the last append, or 0. */
  long getLastLsn();

  /** Returns the position after the last append, for {@link LogService#replayTail}. */
  LogPosition getEndPosition();

  /** Completes once all entries up to {@code lsn} are fsynced on two replicas. */
  CompletableFuture<Void> awaitDurable(long lsn);

  /**
   * Completes once two replicas confirm, to a message sent after this call, that none is fenced.
   */
  CompletableFuture<Void> awaitReadBarrier();

  /**
   * A read barrier that no append carries, so that its responses report the replicas' clocks to the
   * file service's listener. These barriers complete in the order of their calls.
   */
  CompletableFuture<Void> awaitClockBarrier();

  /** Permits the deletion of the segments that hold no entry after {@code lsn}. */
  void truncateThrough(long lsn);

  /**
   * Returns the LSN through which to truncate so that at most {@code maxBytes} and no expired
   * segment remain, or 0.
   */
  long findTruncationLsn(long maxBytes);

  /** Returns the size of the entries that {@link #truncateThrough} has not released. */
  long getRetainedBytes();

  /**
   * Returns the open segments with durable entries that are not released. The catalog does not tell
   * them from empty ones.
   */
  List<Long> listUnsealedSegmentIds();

  /** Returns the size of the entries that are not durable yet. The caller keeps it bounded. */
  long getPendingBytes();

  /**
   * Returns how long requests have waited without any response from the file servers. A backlog
   * that advances is no stall, and slow disks count only after 10 s, because the same disks would
   * delay another process's log.
   */
  Duration getStallDuration();

  /** Returns whether the file servers have too little space for entries beyond the pending ones. */
  boolean isOutOfSpace();

  /** Returns how long the oldest append that is not durable has waited, or 0. */
  long getAppendDelayNanos();

  /**
   * Returns the interval at which each writer should combine its entries, since they would wait for
   * the next commit anyway. It is 0 except under heavy writes.
   */
  long getRequestIntervalNanos();

  /** Completes normally once the log is found fenced. An idle log checks twice a second. */
  CompletableFuture<Void> awaitFenced();

  /** Stops all activity and fails every pending future, as if the log had been fenced. */
  void abort();
}
