package io.regionstore.bench.controlplane;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** What the light servers and the listers observe. Thread-safe. Durations are in nanoseconds. */
final class Measurements {
  final Recorder splitStalls = new Recorder(2);
  final Recorder commits = new Recorder(2);
  final Recorder catalogWrites = new Recorder(2);
  final Recorder listings = new Recorder(2);
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  /** Fails the benchmark if {@code future} fails. */
  void requireSuccess(CompletableFuture<?> future) {
    Futures.handleOutcome(future, _ -> {}, failure -> firstFailure.compareAndSet(null, failure));
  }

  /** Returns the figures since the last call, or throws the first failure. */
  Map<String, Number> takeFigures() {
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "the workload failed: " + failure.getMessage(), failure);
    }
    var figures = new LinkedHashMap<String, Number>();
    addFigures(figures, "split_stall", splitStalls);
    addFigures(figures, "commit", commits);
    addFigures(figures, "catalog_write", catalogWrites);
    addFigures(figures, "listing", listings);
    return figures;
  }

  private static void addFigures(Map<String, Number> figures, String name, Recorder recorder) {
    Histogram nanos = recorder.getIntervalHistogram();
    if (nanos.getTotalCount() > 0) {
      figures.put(name + "_count", nanos.getTotalCount());
      figures.put(name + "_p50_ms", Math.round(nanos.getValueAtPercentile(50) / 1e6));
      figures.put(name + "_p99_ms", Math.round(nanos.getValueAtPercentile(99) / 1e6));
      figures.put(name + "_max_ms", Math.round(nanos.getValueAtPercentile(100) / 1e6));
    }
  }
}
