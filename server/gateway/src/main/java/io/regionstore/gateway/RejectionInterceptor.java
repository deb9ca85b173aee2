package io.regionstore.gateway;

import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.InputStream;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Runs each call as a {@link BoundedCall}, which ends it with a status that names the cause if its
 * request exceeds a limit, cannot be parsed, or is rejected by another interceptor. gRPC itself
 * would respond with {@code UNKNOWN}.
 */
final class RejectionInterceptor implements ServerInterceptor {
  /** Postpones the parsing until an interceptor has run, and copies nothing. */
  private static final Marshaller<InputStream> IDENTITY_MARSHALLER =
      new Marshaller<>() {
        @Override
        public InputStream stream(InputStream message) {
          return message;
        }

        @Override
        public InputStream parse(InputStream message) {
          return message;
        }
      };

  private final GatewayMemory memory;
  private final ScheduledExecutorService loop;
  private final Duration clientTimeout;
  private final LongSupplier pendingBytesSupplier;
  private final Function<ServerCall<?, ?>, CompletableFuture<Void>> callerAdmission;
  private final Map<String, RequestLimits> limitsByMethodName = new HashMap<>();

  /**
   * {@code pendingBytesSupplier} returns the heap of the operations in the clients of all shards.
   */
  RejectionInterceptor(
      GatewayMemory memory,
      ScheduledExecutorService loop,
      Duration clientTimeout,
      LongSupplier pendingBytesSupplier,
      Function<ServerCall<?, ?>, CompletableFuture<Void>> callerAdmission) {
    this.callerAdmission = callerAdmission;
    this.memory = memory;
    this.loop = loop;
    this.clientTimeout = clientTimeout;
    this.pendingBytesSupplier = pendingBytesSupplier;
  }

  /** {@code interceptors} see parsed requests, last one first, and throw to reject a request. */
  ServerServiceDefinition wrapService(
      ServerServiceDefinition service, List<ServerInterceptor> interceptors) {
    for (MethodDescriptor<?, ?> method : service.getServiceDescriptor().getMethods()) {
      limitsByMethodName.put(method.getFullMethodName(), RequestLimits.selectLimits(method));
    }
    return ServerInterceptors.intercept(
        ServerInterceptors.useMarshalledMessages(
            ServerInterceptors.intercept(service, interceptors), IDENTITY_MARSHALLER),
        this);
  }

  @Override
  @SuppressWarnings("unchecked") // In a wrapped service, Q and R are InputStream.
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    RequestLimits limits =
        Objects.requireNonNull(
            limitsByMethodName.get(call.getMethodDescriptor().getFullMethodName()));
    Runnable admissionCheck = limits.isRowWrite() ? this::checkPendingBytes : () -> {};
    return (ServerCall.Listener<Q>)
        new BoundedCall(
                (ServerCall<InputStream, InputStream>) call,
                limits,
                memory,
                loop,
                clientTimeout,
                admissionCheck)
            .startCall(
                (ServerCallHandler<InputStream, InputStream>) next,
                headers,
                callerAdmission.apply(call));
  }

  private void checkPendingBytes() {
    long pendingBytes = pendingBytesSupplier.getAsLong();
    if (pendingBytes > memory.maxPendingBytes) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the gateway's outstanding operations hold %d bytes, and the limit is %d"
              .formatted(pendingBytes, memory.maxPendingBytes));
    }
  }
}
