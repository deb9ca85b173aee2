package io.regionstore.fileservice.server;

import io.regionstore.fileservice.journal.Journal;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Trades a few milliseconds of latency for CPU time while this server forwards for many logs. Each
 * has too few rows for a group commit of its own, so this server does the batching: it reads its
 * sockets and commits its journal at intervals. See journal/decisions/forwarded-appends.md. Owned
 * by the event loop.
 */
final class BatchingMode {
  /** The mode starts when this many segments have an append in one window. */
  private static final int MIN_LOG_COUNT = 10;

  /** One writer that waits for each row reaches too few logs in this time to start the mode. */
  private static final long WINDOW_NANOS = Duration.ofMillis(10).toNanos();

  private static final Duration PACING_DURATION = Duration.ofMillis(100);
  private static final Duration MAX_WAKE_UP_DELAY = Duration.ofMillis(1);
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(2);

  private final EventLoop loop;
  private final Journal journal;

  /** The segments with an append in the present window, up to {@link #MIN_LOG_COUNT}. */
  private final Set<Long> activeFileIds = new HashSet<>();

  private long windowEndNanos;

  BatchingMode(EventLoop loop, Journal journal) {
    this.loop = loop;
    this.journal = journal;
    windowEndNanos = loop.getMonotonicNanos();
  }

  void recordForwardedAppend(long fileId) {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - windowEndNanos >= 0) {
      windowEndNanos = nowNanos + WINDOW_NANOS;
      activeFileIds.clear();
    }
    if (activeFileIds.size() < MIN_LOG_COUNT
        && activeFileIds.add(fileId)
        && activeFileIds.size() == MIN_LOG_COUNT) {
      loop.coalesceWakeUps(MAX_WAKE_UP_DELAY, PACING_DURATION);
      journal.paceCommits(COMMIT_INTERVAL, PACING_DURATION);
    }
  }
}
