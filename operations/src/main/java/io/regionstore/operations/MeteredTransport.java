package io.regionstore.operations;

import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.LatencyHistogram;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Measures how long the handlers of a process take. Confined to the event loop. */
public final class MeteredTransport implements Transport {
  private final Transport delegate;
  private final EventLoop loop;
  private final Map<String, MethodMeter> metersByMethodName = new TreeMap<>();

  public MeteredTransport(Transport delegate, EventLoop loop) {
    this.delegate = delegate;
    this.loop = loop;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return delegate.call(address, method, request, timeout);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The delegate receives the response's failure.
  public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    MethodMeter meter = metersByMethodName.computeIfAbsent(method.name(), _ -> new MethodMeter());
    delegate.serve(
        method,
        request -> {
          long startNanos = loop.getMonotonicNanos();
          CompletableFuture<R> response = Futures.invoke(() -> handler.apply(request));
          response.whenComplete(
              (_, failure) -> meter.recordCall(loop.getMonotonicNanos() - startNanos, failure));
          return response;
        });
  }

  void reportMetrics(MetricSink sink) {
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
                      code.name()));
        });
  }

  private static final class MethodMeter {
    final LatencyHistogram durations = new LatencyHistogram();
    final Map<ErrorCode, Long> failureCounts = new EnumMap<>(ErrorCode.class);

    void recordCall(long durationNanos, @Nullable Throwable failure) {
      durations.recordNanos(durationNanos);
      if (failure != null) {
        failureCounts.merge(StoreException.getCode(failure), 1L, Long::sum);
      }
    }
  }
}
