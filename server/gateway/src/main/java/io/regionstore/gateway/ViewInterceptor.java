package io.regionstore.gateway;

import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.SampleRowKeysRequest;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;

/** Rejects a request that names a view, even beside a table, so that no view is ignored. */
final class ViewInterceptor implements ServerInterceptor {
  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      public void onMessage(Q request) {
        Statuses.checkSupported(joinViewNames(request).isEmpty(), "a view");
        super.onMessage(request);
      }
    };
  }

  private static String joinViewNames(Object message) {
    return switch (message) {
      case ReadRowsRequest request ->
          request.getAuthorizedViewName() + request.getMaterializedViewName();
      case SampleRowKeysRequest request ->
          request.getAuthorizedViewName() + request.getMaterializedViewName();
      case MutateRowRequest request -> request.getAuthorizedViewName();
      case MutateRowsRequest request -> request.getAuthorizedViewName();
      case CheckAndMutateRowRequest request -> request.getAuthorizedViewName();
      case ReadModifyWriteRowRequest request -> request.getAuthorizedViewName();
      default -> "";
    };
  }
}
