package io.regionstore.gateway;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.Marshaller;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import java.io.InputStream;
import java.util.List;

/**
 * Ends a call whose request cannot be parsed, or is rejected by another interceptor, with a status
 * that names the cause. gRPC itself would respond with {@code UNKNOWN}.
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

  private RejectionInterceptor() {}

  /** {@code interceptors} see parsed requests, last one first, and throw to reject a request. */
  static ServerServiceDefinition wrapService(
      ServerServiceDefinition service, List<ServerInterceptor> interceptors) {
    return ServerInterceptors.intercept(
        ServerInterceptors.useMarshalledMessages(
            ServerInterceptors.intercept(service, interceptors), IDENTITY_MARSHALLER),
        new RejectionInterceptor());
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean isRejected;

      @Override
      public void onMessage(Q request) {
        if (isRejected) {
          return;
        }
        try {
          super.onMessage(request);
        } catch (RuntimeException rejection) {
          isRejected = true;
          call.close(convertRejection(rejection), new Metadata());
        }
      }

      // Every method takes one request, and its handler runs here.
      @Override
      public void onHalfClose() {
        if (!isRejected) {
          super.onHalfClose();
        }
      }
    };
  }

  private static Status convertRejection(RuntimeException rejection) {
    return rejection.getCause() instanceof InvalidProtocolBufferException malformed
        ? Status.INVALID_ARGUMENT.withDescription("malformed request: " + malformed.getMessage())
        : Statuses.convertFailure(rejection);
  }
}
