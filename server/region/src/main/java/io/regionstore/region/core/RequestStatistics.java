package io.regionstore.region.core;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.GetResponse;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.MultiScanResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.RequestReport;
import io.regionstore.protocol.RequestTotals;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.SampledKey;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.protocol.SlowRequest.Kind;
import io.regionstore.protocol.UpdateResponse;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.region.core.RequestTrace.Phase;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.LatencyHistogram;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Measures a host's requests for the console and the balancer. It counts every request and row, and
 * samples keys. It has no timer: the master's periodic report collects the results.
 *
 * <p>Confined to the event loop. See journal/decisions/console.md.
 */
public final class RequestStatistics {
  private static final Duration MIN_SLOW_DURATION = Duration.ofMillis(100);
  private static final int ROWS_PER_SAMPLE = 64;
  private static final int MAX_SAMPLE_BYTES = 2 << 10;
  private static final int MAX_HOT_KEY_COUNT = 5;

  /** Among many equally busy keys, some are sampled twice by chance. */
  private static final int MIN_HOT_KEY_SAMPLE_COUNT = 3;

  private static final class Counters {
    final LatencyHistogram latency = new LatencyHistogram();
    long rowCount;
    long rejectionCount;

    RequestTotals toTotals() {
      RequestTotals.Builder totals =
          RequestTotals.newBuilder().setRowCount(rowCount).setRejectionCount(rejectionCount);
      for (long count : latency.copyCounts()) {
        totals.addLatencyCounts(count);
      }
      return totals.build();
    }
  }

  /** The measurements since the previous report. */
  private final class Interval {
    final Counters reads = new Counters();
    final Counters writes = new Counters();
    final KeySample sample = new KeySample(MAX_SAMPLE_BYTES, random);
    final SlowestRequests slowRequests = new SlowestRequests();
    long executionNanos;
  }

  private final EventLoop loop;

  /** Separate from the environment's generator, so that sampling changes no simulated run. */
  private final SplittableRandom random;

  private final ScanTracker scans = new ScanTracker();
  private final RejectionCounter rejections = new RejectionCounter();

  /**
   * The counts that no report has had yet. Reports can be too frequent for any key to stand out.
   */
  private final HotKeyCounter hotKeys = new HotKeyCounter();

  /** Null while the host is idle. */
  private @Nullable Interval interval;

  private long lastReportNanos;
  private long lastIdleNanos;
  private long lastCpuNanos;
  private long lastExternalPauseNanos;
  private long requestCount;
  private long stepRowCount;
  private int rowsUntilSample = ROWS_PER_SAMPLE;

  public RequestStatistics(EventLoop loop, long serverId) {
    this.loop = loop;
    random = new SplittableRandom(serverId);
    lastReportNanos = loop.getMonotonicNanos();
    lastIdleNanos = loop.getIdleNanos().orElse(0);
    lastCpuNanos = loop.getCpuNanos().orElse(0);
    lastExternalPauseNanos = loop.getExternalPauseNanos();
  }

  /** Must be called before the RPC handler returns, while the caller is known. */
  public RequestTrace startTrace(Kind kind, long tableId, ByteString firstKey) {
    return new RequestTrace(kind, tableId, firstKey, loop.getMonotonicNanos());
  }

  void enterPhase(RequestTrace trace, Phase phase) {
    trace.enterPhase(phase, loop.getMonotonicNanos());
  }

  /** Attributes the rows that are recorded until {@link #endStep} to {@code trace}. */
  public void beginStep(RequestTrace trace) {
    stepRowCount = 0;
    enterPhase(trace, Phase.EXECUTION);
  }

  public void endStep(RequestTrace trace, Phase nextPhase) {
    trace.recordStepRows(stepRowCount);
    enterPhase(trace, nextPhase);
  }

  public void recordRowRead(long tableId, byte[] key) {
    int weight = countRows(1);
    if (weight > 0) {
      sampleRow(tableId, ByteString.copyFrom(key), weight, 0);
    }
  }

  public void recordRowWrite(long tableId, RowEntryCursor entry) {
    int weight = countRows(1);
    if (weight > 0) {
      sampleRow(tableId, ByteString.copyFrom(entry.copyKey()), 0, weight);
    }
  }

  /** Attributes the rows of {@code page} to its first key. */
  public void recordScanPage(long tableId, ScanResponse page, int rowCount) {
    try {
      int weight = countRows(rowCount);
      if (weight > 0) {
        sampleKey(tableId, page.getRows().newCodedInput().readBytes(), weight);
      }
    } catch (IOException malformedPage) {
      throw new UncheckedIOException(malformedPage);
    }
  }

  /** Records the outcome of a request, which is either {@code response} or {@code failure}. */
  public void finishTrace(
      RequestTrace trace, @Nullable Object response, @Nullable Throwable failure) {
    long nowNanos = loop.getMonotonicNanos();
    long durationNanos = nowNanos - trace.getStartNanos();
    Rejection rejection = findRejection(response);
    String error = failure == null ? "" : StoreException.getCode(failure).name();
    if (rejection != null) {
      rejections.recordRejection(rejection);
      error = rejection.getReason().name();
    }
    Counters counters = trace.isWrite() ? getInterval().writes : getInterval().reads;
    counters.latency.recordNanos(durationNanos);
    counters.rowCount += failure == null ? trace.getRowCount() : 0;
    counters.rejectionCount += error.isEmpty() ? 0 : 1;
    getInterval().executionNanos += trace.getPhaseNanos(Phase.EXECUTION);
    requestCount++;
    ScanResponse page =
        response instanceof ScanResponse scan
                && scans.mayJoinPage(scan, trace.getRowCount(), nowNanos)
            ? scan
            : null;
    if (page == null && !isReportedAsSlow(durationNanos)) {
      return;
    }
    SlowRequest.Builder request =
        trace.describeRequest(nowNanos).setNumber(requestCount).setError(error);
    if (page != null) {
      scans.joinPage(request, page, nowNanos);
    }
    if (isReportedAsSlow(request.getDurationNanos())) {
      getInterval().slowRequests.addRequest(request.build());
    }
  }

  public void recordLimitedCall(boolean isWrite) {
    (isWrite ? getInterval().writes : getInterval().reads).rejectionCount++;
  }

  public void reportMetrics(MetricSink sink) {
    rejections.reportMetrics(sink);
  }

  /** Returns the measurements since the previous call. */
  public RequestReport takeReport() {
    long nowNanos = loop.getMonotonicNanos();
    RequestReport.Builder report =
        RequestReport.newBuilder()
            .setDurationMillis(Duration.ofNanos(nowNanos - lastReportNanos).toMillis());
    loop.getIdleNanos()
        .ifPresent(
            idleNanos -> {
              report.setBusyNanos(nowNanos - lastReportNanos - (idleNanos - lastIdleNanos));
              lastIdleNanos = idleNanos;
            });
    long cpuNanos = loop.getCpuNanos().orElse(lastCpuNanos);
    report.setCpuNanos(cpuNanos - lastCpuNanos);
    lastCpuNanos = cpuNanos;
    long externalPauseNanos = loop.getExternalPauseNanos();
    report.setExternalPauseNanos(externalPauseNanos - lastExternalPauseNanos);
    lastExternalPauseNanos = externalPauseNanos;
    lastReportNanos = nowNanos;
    if (interval != null) {
      report
          .setReads(interval.reads.toTotals())
          .setWrites(interval.writes.toTotals())
          .setExecutionNanos(interval.executionNanos)
          .addAllSampledKeys(interval.sample.listKeys())
          .addAllSlowRequests(interval.slowRequests.listRequests());
      interval = null;
    }
    return report
        .addAllHotKeys(
            hotKeys.takeHottestKeys(MAX_HOT_KEY_COUNT, MIN_HOT_KEY_SAMPLE_COUNT * ROWS_PER_SAMPLE))
        .build();
  }

  private boolean isReportedAsSlow(long durationNanos) {
    return durationNanos >= MIN_SLOW_DURATION.toNanos()
        && getInterval().slowRequests.isAmongSlowest(durationNanos);
  }

  /** Returns the number of rows that these rows represent in the sample, which is usually 0. */
  private int countRows(int rowCount) {
    stepRowCount += rowCount;
    rowsUntilSample -= rowCount;
    int weight = 0;
    while (rowsUntilSample <= 0) {
      weight += ROWS_PER_SAMPLE;
      // A fixed gap would select the same keys of a periodic workload again and again.
      rowsUntilSample += random.nextInt(1, 2 * ROWS_PER_SAMPLE);
    }
    return weight;
  }

  private void sampleRow(long tableId, ByteString key, int readCount, int writeCount) {
    if (key.size() <= Limits.MAX_KEY_BYTES) {
      sampleKey(tableId, key, readCount + writeCount);
      hotKeys.addCounts(tableId, key, readCount, writeCount);
    }
  }

  private void sampleKey(long tableId, ByteString key, int rowCount) {
    getInterval()
        .sample
        .addKey(
            SampledKey.newBuilder().setTableId(tableId).setKey(key).setRowCount(rowCount).build());
  }

  private Interval getInterval() {
    if (interval == null) {
      interval = new Interval();
    }
    return interval;
  }

  /** Returns the first rejection in {@code response}, or null. */
  private static @Nullable Rejection findRejection(@Nullable Object response) {
    return switch (response) {
      case WriteResponse write when write.getRejectionsCount() > 0 -> write.getRejections(0);
      case GetResponse get when get.getRejectionsCount() > 0 -> get.getRejections(0);
      case ScanResponse scan when scan.hasRejection() -> scan.getRejection();

      case MultiScanResponse scan when scan.getRejectionsCount() > 0 -> scan.getRejections(0);
      case UpdateResponse update when update.hasRejection() -> update.getRejection();
      case null, default -> null;
    };
  }
}
