package io.regionstore.client.internal.write;

import io.regionstore.client.RegionStoreException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.rpc.Address;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Obtains a timestamp from the owner of a table's first region, by a write without rows. */
public final class TimestampAssignment extends Operation {
  private final CompletableFuture<OptionalLong> result = new CompletableFuture<>();
  private final TableRouter router;

  private TimestampAssignment(TableRouter router, CallerScope scope) {
    super(new byte[0], /* isReverse= */ false, scope);
    this.router = router;
  }

  public static CompletableFuture<OptionalLong> start(TableRouter router, CallerScope scope) {
    var assignment = new TimestampAssignment(router, scope);
    router.start(assignment);
    return assignment.result;
  }

  @Override
  public boolean isWrite() {
    return false;
  }

  @Override
  public void sendAttempt(Schema schema, Address owner) {
    router.calls.sendCall(
        owner,
        DataMethods.WRITE,
        List.of(this),
        /* payloadBytes= */ 0,
        unused -> new WriteRequest(schema.getTableId(), schema.getVersion(), new byte[0], 0),
        this::handleResponse);
  }

  @Override
  public void reportFailure(RegionStoreException failure) {
    result.completeExceptionally(failure);
  }

  private void handleResponse(Call<TimestampAssignment> call, WriteResponse response) {
    response
        .getRejectionsList()
        .forEach(rejection -> router.retryPolicy.handleRejection(call, rejection));
    if (call.tryRelease(this)) {
      router.finish(this);
      result.complete(
          response.hasAssignedTimestampMicros()
              ? OptionalLong.of(response.getAssignedTimestampMicros())
              : OptionalLong.empty());
    }
  }
}
