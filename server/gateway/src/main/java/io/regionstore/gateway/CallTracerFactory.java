package io.regionstore.gateway;

import static java.util.Objects.requireNonNull;

import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.RpcMetrics;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Records each call when its stream closes, which includes calls that the caller cancels. */
final class CallTracerFactory extends ServerStreamTracer.Factory {
  private final EventLoop loop;
  private final Supplier<RpcMetrics> currentMetrics;

  CallTracerFactory(EventLoop loop, Supplier<RpcMetrics> currentMetrics) {
    this.loop = loop;
    this.currentMetrics = currentMetrics;
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String fullMethodName, Metadata headers) {
    long startNanos = loop.getMonotonicNanos();
    return new ServerStreamTracer() {
      // Stays null for an unknown method, so that callers cannot create label values.
      private RpcMetrics.@Nullable MethodMeter meter;

      @Override
      public void serverCallStarted(ServerCallInfo<?, ?> call) {
        meter =
            currentMetrics
                .get()
                .getMeter(requireNonNull(call.getMethodDescriptor().getBareMethodName()));
      }

      @Override
      public void streamClosed(Status status) {
        if (meter != null) {
          meter.recordCall(
              loop.getMonotonicNanos() - startNanos, status.isOk() ? null : status.getCode());
        }
      }
    };
  }
}
