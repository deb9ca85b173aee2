package io.regionstore.region.transition;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.SplitInTransition;
import io.regionstore.protocol.SplitReport;
import io.regionstore.protocol.SplitStep;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.LatencyHistogram;
import io.regionstore.runtime.MetricSink;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Observes one host's splits for heartbeats and metrics. No decision depends on it. */
public final class SplitTracker {
  /** Several heartbeats repeat a finished split, because a response may be lost. */
  private static final long RETENTION_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int MAX_FINISHED_COUNT = 32;

  private final EventLoop loop;
  private final Map<Long, Progress> runningByParentId = new LinkedHashMap<>();
  private final Deque<FinishedSplit> finishedSplits = new ArrayDeque<>();
  private final LatencyHistogram stalls = new LatencyHistogram();
  private long startedCount;
  private long committedCount;
  private long abortedCount;

  SplitTracker(EventLoop loop) {
    this.loop = loop;
  }

  void recordStart(Region parent) {
    runningByParentId.put(parent.getId(), new Progress(parent));
  }

  void recordPlan(SplitInTransition split) {
    getProgress(split.getParentId()).report.setSplit(split).setStep(SplitStep.JOURNALING);
  }

  void recordStep(Region parent, SplitStep step) {
    Progress progress = getProgress(parent.getId());
    progress.report.setStep(step);
    if (step == SplitStep.COMMITTING) {
      progress.offlineNanos = OptionalLong.of(loop.getMonotonicNanos());
    }
  }

  /** A split that found no key has changed nothing, and is forgotten. */
  void recordEnd(Region parent, boolean isCommitted) {
    Progress progress = requireNonNull(runningByParentId.remove(parent.getId()));
    if (progress.report.getStep() == SplitStep.CHOOSING_KEY) {
      return;
    }
    long nowNanos = loop.getMonotonicNanos();
    progress.offlineNanos.ifPresent(offlineNanos -> stalls.recordNanos(nowNanos - offlineNanos));
    committedCount += isCommitted ? 1 : 0;
    abortedCount += isCommitted ? 0 : 1;
    progress.report.setStep(isCommitted ? SplitStep.COMMITTED : SplitStep.ABORTED);
    finishedSplits.add(new FinishedSplit(progress.createReport(), nowNanos));
    if (finishedSplits.size() > MAX_FINISHED_COUNT) {
      finishedSplits.remove();
    }
  }

  /** Returns the splits that have just finished, oldest first, and then the running ones. */
  public List<SplitReport> reportSplits() {
    finishedSplits.removeIf(split -> loop.getMonotonicNanos() - split.endNanos() > RETENTION_NANOS);
    return Stream.concat(
            finishedSplits.stream().map(FinishedSplit::report),
            runningByParentId.values().stream().map(Progress::createReport))
        .toList();
  }

  public void reportMetrics(MetricSink sink) {
    sink.addCounter("splits", "Finished splits", (double) committedCount, "outcome", "committed");
    sink.addCounter("splits", "Finished splits", (double) abortedCount, "outcome", "aborted");
    sink.addHistogram("split.stall.seconds", "How long a split kept its range offline", stalls);
    sink.addGauge(
        "split.running.seconds",
        "The age of the oldest running split",
        runningByParentId.values().stream()
            .mapToDouble(progress -> (loop.getMonotonicNanos() - progress.startNanos) / 1e9)
            .max()
            .orElse(0));
  }

  private Progress getProgress(long parentId) {
    return requireNonNull(runningByParentId.get(parentId));
  }

  private record FinishedSplit(SplitReport report, long endNanos) {}

  private final class Progress {
    final SplitReport.Builder report = SplitReport.newBuilder().setNumber(++startedCount);
    final long startNanos = loop.getMonotonicNanos();
    OptionalLong offlineNanos = OptionalLong.empty();

    Progress(Region parent) {
      report.setSplit(
          SplitInTransition.newBuilder()
              .setTableId(parent.getTableId())
              .setParentId(parent.getId()));
    }

    SplitReport createReport() {
      long nowNanos = loop.getMonotonicNanos();
      return report
          .setDurationNanos(nowNanos - startNanos)
          .setStallNanos(nowNanos - offlineNanos.orElse(nowNanos))
          .build();
    }
  }
}
