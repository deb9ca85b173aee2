package io.regionstore.client.internal.write;

import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.OperationIdGenerator.OperationId;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DeleteRangeRequest;
import io.regionstore.protocol.KeyRange;
import io.regionstore.rpc.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes a key range. */
public final class RangeDeletion extends RangeWrite {
  private RangeDeletion(TableRouter router, CallerScope scope) {
    super(router, scope, "the key range is partly deleted");
  }

  public static CompletableFuture<Void> start(
      TableRouter router, KeyRange range, CallerScope scope) {
    return new RangeDeletion(router, scope).writeRange(range);
  }

  @Override
  void sendRequest(RegionOperation operation, Schema schema, Address owner) {
    OperationId id = operation.getOrGenerateId(router.context.operationIds);
    DeleteRangeRequest request =
        DeleteRangeRequest.newBuilder()
            .setTableId(schema.getTableId())
            .setSchemaVersion(schema.getVersion())
            .setStartKey(operation.range.start())
            .setEndKey(operation.range.end())
            .setClientId(id.clientId())
            .setOperationTimeNanos(id.timeNanos())
            .build();
    router.calls.sendCall(
        owner,
        DataMethods.DELETE_RANGE,
        List.of(operation),
        request.getSerializedSize(),
        unused -> request,
        (call, response) ->
            operation.handleResponse(
                call,
                response.hasRejection() ? response.getRejection() : null,
                response.getResumeKey(),
                response.getUptimeMicros()));
  }
}
