package io.regionstore.gateway;

import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.protobuf.Message;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.regionstore.rpc.AuditLog;
import io.regionstore.rpc.CurrentCaller;
import java.util.Set;

/**
 * Logs each administrative change with its client. The master knows only the gateway as the client.
 */
final class AuditInterceptor implements ServerInterceptor {
  private static final Set<Class<?>> CHANGE_TYPES =
      Set.of(
          CreateTableRequest.class,
          ModifyColumnFamiliesRequest.class,
          DropRowRangeRequest.class,
          DeleteTableRequest.class);

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String client =
        CurrentCaller.describePeer(
            AccessInterceptor.getCurrentClientName(),
            call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR));
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      public void onMessage(Q request) {
        if (CHANGE_TYPES.contains(request.getClass())) {
          AuditLog.logRequest(
              client, call.getMethodDescriptor().getFullMethodName(), (Message) request);
        }
        super.onMessage(request);
      }
    };
  }
}
