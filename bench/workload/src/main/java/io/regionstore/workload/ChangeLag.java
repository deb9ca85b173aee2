package io.regionstore.workload;

import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Measures the time from the acknowledgement of a write to its change at a consumer, on one row of
 * each write. It also checks that the changes are exactly the acknowledged rows. Thread-safe.
 */
final class ChangeLag {
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(1);
  private static final long NOT_ACKNOWLEDGED = Long.MIN_VALUE;

  private final CheckedTable table;

  private final Latencies lags = new Latencies();

  /** The sampled rows that the consumer has yet to receive. */
  private final Map<Long, Long> acknowledgementNanosByPosition = new ConcurrentHashMap<>();

  // Acknowledged rows add to both, and received rows subtract.
  private final LongAdder missingRowCount = new LongAdder();
  private final LongAdder missingHashSum = new LongAdder();

  ChangeLag(CheckedTable table) {
    this.table = table;
  }

  /** Precedes a write. Returns what must run on its acknowledgement. */
  Runnable recordWrite(long[] positions, Schedule schedule) {
    if (System.nanoTime() - schedule.getMeasurementStartNanos() >= 0) {
      acknowledgementNanosByPosition.put(positions[0], NOT_ACKNOWLEDGED);
    }
    return () -> {
      acknowledgementNanosByPosition.replace(positions[0], NOT_ACKNOWLEDGED, System.nanoTime());
      missingRowCount.add(positions.length);
      missingHashSum.add(Arrays.stream(positions).map(ChangeLag::hashPosition).sum());
    };
  }

  void recordChange(byte[] key) {
    long position = table.getFormat().decodeKey(key);
    missingRowCount.decrement();
    missingHashSum.add(-hashPosition(position));
    Long acknowledgementNanos = acknowledgementNanosByPosition.remove(position);
    if (acknowledgementNanos != null) {
      lags.recordSuccess(
          acknowledgementNanos == NOT_ACKNOWLEDGED ? 0 : System.nanoTime() - acknowledgementNanos,
          1);
    }
  }

  /** Waits for the remaining changes. Writes of unknown outcome may add further ones. */
  void addFigures(Report report) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    while (missingRowCount.sum() > 0 && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(100);
    }
    if (missingRowCount.sum() > 0
        || (table.getUnknownRowCount() == 0 && missingHashSum.sum() != 0)) {
      table
          .getViolations()
          .add(
              Violations.Kind.MISSING_ROW,
              "the changes differ from the acknowledged rows, of which %d are missing"
                  .formatted(missingRowCount.sum()));
    }
    lags.addPercentiles(report, "change_lag");
  }

  private static long hashPosition(long position) {
    return new SplittableRandom(position).nextLong();
  }
}
