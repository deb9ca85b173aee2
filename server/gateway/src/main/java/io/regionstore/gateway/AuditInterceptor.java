package io.regionstore.gateway;

import com.google.protobuf.Message;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.regionstore.rpc.AuditLog;
import io.regionstore.rpc.CurrentCaller;

/** Logs each administrative change with its client. The master knows only the gateway's address. */
final class AuditInterceptor implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    if (!TableAdminService.isChange(call.getMethodDescriptor())) {
      return next.startCall(call, headers);
    }
    String methodName = call.getMethodDescriptor().getFullMethodName();
    String client = describeCaller(call);
    var auditedCall =
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void close(Status status, Metadata trailers) {
            if (!status.isOk()) {
              AuditLog.logFailure(client, methodName, status.getCode());
            }
            super.close(status, trailers);
          }
        };
    ServerCall.Listener<Q> listener;
    try {
      listener = next.startCall(auditedCall, headers);
    } catch (RuntimeException denial) {
      AuditLog.logFailure(client, methodName, Statuses.convertFailure(denial).getCode());
      throw denial;
    }
    return new SimpleForwardingServerCallListener<>(listener) {
      @Override
      public void onMessage(Q request) {
        AuditLog.logRequest(client, methodName, (Message) request);
        try {
          super.onMessage(request);
        } catch (RuntimeException denial) {
          AuditLog.logFailure(client, methodName, Statuses.convertFailure(denial).getCode());
          throw denial;
        }
      }
    };
  }

  /** For a call that ends before it reaches this interceptor. */
  static void logDenial(ServerCall<?, ?> call, Status status) {
    if (TableAdminService.isChange(call.getMethodDescriptor())) {
      AuditLog.logFailure(
          describeCaller(call), call.getMethodDescriptor().getFullMethodName(), status.getCode());
    }
  }

  private static String describeCaller(ServerCall<?, ?> call) {
    return CurrentCaller.describePeer(
        CallerInterceptor.getCaller(call).clientName(),
        call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
  }
}
