package io.regionstore.gateway;

import com.google.bigtable.admin.v2.CheckConsistencyRequest;
import com.google.bigtable.admin.v2.CreateTableRequest;
import com.google.bigtable.admin.v2.DeleteTableRequest;
import com.google.bigtable.admin.v2.DropRowRangeRequest;
import com.google.bigtable.admin.v2.GenerateConsistencyTokenRequest;
import com.google.bigtable.admin.v2.GetTableRequest;
import com.google.bigtable.admin.v2.ListTablesRequest;
import com.google.bigtable.admin.v2.ModifyColumnFamiliesRequest;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.PingAndWarmRequest;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.SampleRowKeysRequest;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.regionstore.gateway.AccessPolicy.AccessRequest;
import io.regionstore.gateway.AccessPolicy.Right;
import java.util.List;

/** Submits every request to the {@link AccessPolicy} before a service sees it. */
final class AccessInterceptor implements ServerInterceptor {
  private record Target(List<Right> rights, String tableName) {
    static Target forTable(String resourceName, Right... rights) {
      return new Target(List.of(rights), ResourceNames.parseTableName(resourceName));
    }
  }

  private final AccessPolicy policy;

  AccessInterceptor(AccessPolicy policy) {
    this.policy = policy;
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(
        next.startCall(call, headers)) {
      private boolean isRefused;

      @Override
      public void onMessage(Q request) {
        if (isRefused) {
          return;
        }
        Status status = checkRequest(call, headers, request);
        if (status.isOk()) {
          super.onMessage(request);
        } else {
          isRefused = true;
          call.close(status, new Metadata());
        }
      }

      // Every method takes one request, and its handler runs here.
      @Override
      public void onHalfClose() {
        if (!isRefused) {
          super.onHalfClose();
        }
      }
    };
  }

  private Status checkRequest(ServerCall<?, ?> call, Metadata headers, Object request) {
    try {
      Target target = getTarget(request);
      return policy.checkAccess(
          new AccessRequest(call.getAttributes(), headers, target.rights(), target.tableName()));
    } catch (RuntimeException failure) {
      return Statuses.convertFailure(failure);
    }
  }

  private static Target getTarget(Object message) {
    return switch (message) {
      case ReadRowsRequest request -> Target.forTable(request.getTableName(), Right.READ);
      case SampleRowKeysRequest request -> Target.forTable(request.getTableName(), Right.READ);
      case MutateRowRequest request -> Target.forTable(request.getTableName(), Right.WRITE);
      case MutateRowsRequest request -> Target.forTable(request.getTableName(), Right.WRITE);
      case CheckAndMutateRowRequest request ->
          Target.forTable(request.getTableName(), Right.READ, Right.WRITE);
      case ReadModifyWriteRowRequest request ->
          Target.forTable(request.getTableName(), Right.READ, Right.WRITE);
      case GetTableRequest request -> Target.forTable(request.getName(), Right.READ);
      case GenerateConsistencyTokenRequest request ->
          Target.forTable(request.getName(), Right.READ);
      case CheckConsistencyRequest request -> Target.forTable(request.getName(), Right.READ);
      case ModifyColumnFamiliesRequest request -> Target.forTable(request.getName(), Right.ADMIN);
      case DropRowRangeRequest request -> Target.forTable(request.getName(), Right.ADMIN);
      case DeleteTableRequest request -> Target.forTable(request.getName(), Right.ADMIN);
      case CreateTableRequest request -> new Target(List.of(Right.ADMIN), request.getTableId());
      case ListTablesRequest _, PingAndWarmRequest _ -> new Target(List.of(), "");
      default -> new Target(List.of(Right.ADMIN), "");
    };
  }
}
