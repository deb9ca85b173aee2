package io.regionstore.log;

import java.time.Duration;

/**
 * Selects the interval and the size of a log's group commits. Owned by the event loop.
 *
 * <p>Under heavy writes, the <em>throughput mode</em> doubles both, which saves messages and
 * wake-ups. That would slow down writers that wait for their responses. So the mode starts after an
 * epoch that measures the write rate without it, and ends if the rate falls below that baseline.
 * See journal/decisions/throughput-mode.md.
 */
final class GroupCommitPolicy {
  static final Duration EPOCH_DURATION = Duration.ofMillis(200);

  /** Each such share of a batch lengthens the pause after it by one base interval. */
  private static final int BYTES_PER_INTERVAL = 32 << 10;

  private static final int MAX_INTERVAL_FACTOR = 4;
  private static final int LARGE_BATCH_BYTES = 256 << 10;
  private static final int THROUGHPUT_FACTOR = 2;

  /** From this rate on, the interval is at its maximum without the throughput mode. */
  private static final int MIN_HEAVY_BYTES_PER_BASE_INTERVAL = 24 << 10;

  private static final double MIN_RATE_RATIO = 0.9;
  private static final int THROUGHPUT_EPOCH_COUNT = 15;
  private static final int MAX_BACKOFF_EPOCH_COUNT = 64;

  private final long baseIntervalNanos;
  private boolean isThroughputMode;
  private long epochEndNanos;
  private int remainingEpochCount = 1;
  private int backoffEpochCount = 1;
  private double baselineBytesPerNano;

  // A measurement covers one epoch, or all consecutive epochs of the throughput mode.
  private long measurementStartNanos;
  private long measuredBytes;

  GroupCommitPolicy(Duration baseInterval, long nowNanos) {
    this.baseIntervalNanos = baseInterval.toNanos();
    this.measurementStartNanos = nowNanos;
    this.epochEndNanos = nowNanos + EPOCH_DURATION.toNanos();
  }

  boolean isThroughputMode() {
    return isThroughputMode;
  }

  /** Returns half of the commit interval in the throughput mode, and otherwise 0. */
  long getRequestIntervalNanos() {
    return isThroughputMode ? THROUGHPUT_FACTOR * MAX_INTERVAL_FACTOR * baseIntervalNanos / 2 : 0;
  }

  /** Returns the size of a batch that amortizes a commit, and so is sent without pacing. */
  int getLargeBatchBytes() {
    return isThroughputMode ? THROUGHPUT_FACTOR * LARGE_BATCH_BYTES : LARGE_BATCH_BYTES;
  }

  /** Records a commit, and returns the interval until the next one, in nanoseconds. */
  long recordCommit(int batchBytes, long nowNanos) {
    measuredBytes += batchBytes;
    if (nowNanos - epochEndNanos >= 0) {
      finishEpoch(nowNanos);
    }
    long maxIntervalNanos = MAX_INTERVAL_FACTOR * baseIntervalNanos;
    return isThroughputMode
        ? THROUGHPUT_FACTOR * maxIntervalNanos
        : Math.min(
            maxIntervalNanos,
            baseIntervalNanos + baseIntervalNanos * batchBytes / BYTES_PER_INTERVAL);
  }

  private void finishEpoch(long nowNanos) {
    double bytesPerNano = (double) measuredBytes / (nowNanos - measurementStartNanos);
    epochEndNanos = nowNanos + EPOCH_DURATION.toNanos();
    remainingEpochCount = Math.max(0, remainingEpochCount - 1);
    if (!isThroughputMode) {
      baselineBytesPerNano = bytesPerNano;
      if (remainingEpochCount == 0
          && bytesPerNano * baseIntervalNanos >= MIN_HEAVY_BYTES_PER_BASE_INTERVAL) {
        selectMode(/* isThroughput= */ true, THROUGHPUT_EPOCH_COUNT, nowNanos);
      } else {
        selectMode(/* isThroughput= */ false, remainingEpochCount, nowNanos);
      }
    } else if (bytesPerNano < MIN_RATE_RATIO * baselineBytesPerNano) {
      backoffEpochCount = Math.min(2 * backoffEpochCount, MAX_BACKOFF_EPOCH_COUNT);
      selectMode(/* isThroughput= */ false, backoffEpochCount, nowNanos);
    } else if (remainingEpochCount == 0) {
      backoffEpochCount = 1;
      selectMode(/* isThroughput= */ false, backoffEpochCount, nowNanos);
    }
  }

  private void selectMode(boolean isThroughput, int epochCount, long nowNanos) {
    isThroughputMode = isThroughput;
    remainingEpochCount = epochCount;
    measurementStartNanos = nowNanos;
    measuredBytes = 0;
  }
}
