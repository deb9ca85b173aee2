package io.regionstore.monitoring;

import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.RpcMetrics;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Measures how long the handlers of a process take. Confined to the event loop. */
public final class MeteredTransport implements Transport {
  private final Transport delegate;
  private final EventLoop loop;
  private final RpcMetrics metrics = new RpcMetrics();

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
    RpcMetrics.MethodMeter meter = metrics.getMeter(method.name());
    delegate.serve(
        method,
        request -> {
          long startNanos = loop.getMonotonicNanos();
          CompletableFuture<R> response = Futures.invoke(() -> handler.apply(request));
          response.whenComplete(
              (_, failure) ->
                  meter.recordCall(
                      loop.getMonotonicNanos() - startNanos,
                      failure == null ? null : StoreException.getCode(failure)));
          return response;
        });
  }

  public void reportMetrics(MetricSink sink) {
    metrics.reportMetrics(sink);
  }
}
