package io.regionstore.runtime;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The durations and failures of the calls that a process serves. Confined to the event loop. */
public final class RpcMetrics {
  private final Map<String, MethodMeter> metersByMethodName = new TreeMap<>();

  /** The calls of one method. */
  public static final class MethodMeter {
    private final LatencyHistogram durations = new LatencyHistogram();
    private final Map<String, Long> failureCounts = new TreeMap<>();

    /** {@code failureCode} is null for a successful call. */
    public void recordCall(long durationNanos, @Nullable Enum<?> failureCode) {
      durations.recordNanos(durationNanos);
      if (failureCode != null) {
        failureCounts.merge(failureCode.name(), 1L, Long::sum);
      }
    }
  }

  public MethodMeter getMeter(String methodName) {
    return metersByMethodName.computeIfAbsent(methodName, unused -> new MethodMeter());
  }

  public void reportMetrics(MetricSink sink) {
    metersByMethodName.forEach(
        (methodName, meter) -> {
          sink.addHistogram(
              "rpc.duration.seconds",
              "From a request's decoding to its response",
              meter.durations,
              "method",
              methodName);
          meter.failureCounts.forEach(
              (code, count) ->
                  sink.addCounter(
                      "rpc.failures",
                      "Requests that ended with an error",
                      count.doubleValue(),
                      "method",
                      methodName,
                      "code",
                      code));
        });
  }
}
