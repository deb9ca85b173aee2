package io.regionstore.workload;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;

/** Injects a fault shortly before a flush, when the log is longest and its replay slowest. */
final class FaultEvent implements ScenarioEvent {
  private static final double MIN_SHARE_OF_PEAK_LOG_SIZE = 0.9;

  private final ScenarioFault fault;
  private final ClusterProbe probe;
  private final ExecutorService threads;
  private double lastLogBytes = Double.NaN;

  private double logBytesBeforeLastFlush;

  /** The larger size before the last two flushes. An older maximum might not recur. */
  private double peakLogBytes = Double.NaN;

  FaultEvent(ScenarioFault fault, ClusterProbe probe, ExecutorService threads) {
    this.fault = fault;
    this.probe = probe;
    this.threads = threads;
  }

  @Override
  public void prepareEvent() throws IOException, InterruptedException {
    fault.prepareFault();
  }

  @Override
  public boolean pollPrecondition() {
    double logBytes = probe.readLogBytes();
    if (Double.isNaN(logBytes)) {
      return Double.isNaN(lastLogBytes); // The probe has never had the size.
    }
    if (logBytes < lastLogBytes) {
      peakLogBytes = Math.max(logBytesBeforeLastFlush, lastLogBytes);
      logBytesBeforeLastFlush = lastLogBytes;
    }
    lastLogBytes = logBytes;
    return logBytes >= MIN_SHARE_OF_PEAK_LOG_SIZE * peakLogBytes;
  }

  @Override
  public List<Future<?>> startEvent(Schedule eventSchedule, LoadTimeline timeline) {
    return List.of(
        threads.submit(
            () -> {
              fault.injectFault(
                  Duration.ofNanos(eventSchedule.getEndNanos() - System.nanoTime()),
                  step -> timeline.recordEvent(System.nanoTime(), step));
              Schedule.sleepUntil(eventSchedule.getEndNanos());
              fault.undoFault();
              return null;
            }));
  }

  @Override
  public void addFigures(Report report) {
    report.addOptionalCount("log_bytes_at_fault", lastLogBytes);
    report.addOptionalCount("log_bytes_before_flush", peakLogBytes);
  }
}
