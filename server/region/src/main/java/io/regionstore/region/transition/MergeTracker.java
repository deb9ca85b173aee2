package io.regionstore.region.transition;

import io.regionstore.protocol.RegionReport;
import io.regionstore.protocol.RegionState;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.LatencyHistogram;
import io.regionstore.runtime.MetricSink;
import java.util.HashMap;
import java.util.Map;

/** Observes one host's merges for heartbeats and metrics. No decision depends on it. */
public final class MergeTracker {
  private final EventLoop loop;
  private final Map<Long, Long> offlineNanosByLowerParentId = new HashMap<>();
  private final LatencyHistogram stalls = new LatencyHistogram();
  private long committedCount;
  private long abortedCount;

  MergeTracker(EventLoop loop) {
    this.loop = loop;
  }

  void recordOffline(Region lowerParent) {
    offlineNanosByLowerParentId.put(lowerParent.getId(), loop.getMonotonicNanos());
  }

  void recordEnd(Region lowerParent, boolean isCommitted) {
    Long offlineNanos = offlineNanosByLowerParentId.remove(lowerParent.getId());
    if (offlineNanos != null) {
      stalls.recordNanos(loop.getMonotonicNanos() - offlineNanos);
    }
    committedCount += isCommitted ? 1 : 0;
    abortedCount += isCommitted ? 0 : 1;
  }

  /** Returns {@code report}, with the stall so far if it describes an offline lower parent. */
  public RegionReport addStall(RegionReport report) {
    Long offlineNanos =
        report.getState() == RegionState.MERGING
            ? offlineNanosByLowerParentId.get(report.getRegionId())
            : null;
    return offlineNanos == null
        ? report
        : report.toBuilder().setMergeStallNanos(loop.getMonotonicNanos() - offlineNanos).build();
  }

  public void reportMetrics(MetricSink sink) {
    sink.addCounter("merges", "Finished merges", (double) committedCount, "outcome", "committed");
    sink.addCounter("merges", "Finished merges", (double) abortedCount, "outcome", "aborted");
    sink.addHistogram("merge.stall.seconds", "How long a merge kept its range offline", stalls);
  }
}
