package io.regionstore.client.internal.write;

import com.google.protobuf.ByteString;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.OperationIdGenerator.OperationId;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DeleteRangeRequest;
import io.regionstore.protocol.DeleteRangeResponse;
import io.regionstore.protocol.KeyRange;
import io.regionstore.rpc.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Deletes a key range with one operation per region. Cached boundaries only let the operations run
 * in parallel: each response says where its region ended, and a further operation covers the rest.
 */
public final class RangeDeletion {
  private static final int MAX_RUNNING_COUNT = 16;

  private final TableRouter router;
  private final CallerScope scope;
  private final Deque<KeyRange> pendingRanges = new ArrayDeque<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private int runningCount;

  /** Set by the first success, so that the rest cannot go to a new table of the same name. */
  private @Nullable Schema appliedSchema;

  private @Nullable RegionStoreException failure;

  private RangeDeletion(TableRouter router, CallerScope scope) {
    this.router = router;
    this.scope = scope;
  }

  public static CompletableFuture<Void> start(
      TableRouter router, KeyRange range, CallerScope scope) {
    var deletion = new RangeDeletion(router, scope);
    if (!range.isEmpty()) {
      deletion.pendingRanges.add(range);
    }
    deletion.startOperations();
    return deletion.result;
  }

  private void startOperations() {
    while (failure == null && runningCount < MAX_RUNNING_COUNT && !pendingRanges.isEmpty()) {
      runningCount++;
      router.start(new RegionOperation(takeNextRange()));
    }
    if (runningCount > 0) {
      return;
    }
    if (failure == null) {
      result.complete(null);
    } else if (appliedSchema == null) {
      result.completeExceptionally(failure);
    } else {
      result.completeExceptionally(
          new OutcomeUnknownException(
              "the key range is partly deleted: " + failure.getMessage(), failure));
    }
  }

  /** Removes the pending keys up to the next cached region boundary. */
  private KeyRange takeNextRange() {
    KeyRange range = pendingRanges.removeFirst();
    byte[] boundary = router.locator.findNextBoundary(range.start().toByteArray());
    if (boundary == null || !range.contains(ByteString.copyFrom(boundary))) {
      return range;
    }
    pendingRanges.addFirst(new KeyRange(ByteString.copyFrom(boundary), range.end()));
    return new KeyRange(range.start(), pendingRanges.getFirst().start());
  }

  /** Deletes the part of a range that lies in the region of its start key. */
  private final class RegionOperation extends Operation {
    private final KeyRange range;

    RegionOperation(KeyRange range) {
      super(range.start().toByteArray(), /* isReverse= */ false, RangeDeletion.this.scope);
      this.range = range;
      attemptSchema = appliedSchema;
    }

    @Override
    public boolean isWrite() {
      return true;
    }

    @Override
    public boolean isBoundToTable() {
      return appliedSchema != null || super.isBoundToTable();
    }

    @Override
    public void sendAttempt(Schema schema, Address owner) {
      OperationId id = getOrGenerateId(router.context.operationIds);
      DeleteRangeRequest request =
          DeleteRangeRequest.newBuilder()
              .setTableId(schema.getTableId())
              .setSchemaVersion(schema.getVersion())
              .setStartKey(range.start())
              .setEndKey(range.end())
              .setClientId(id.clientId())
              .setOperationTimeNanos(id.timeNanos())
              .build();
      router.calls.sendCall(
          owner,
          DataMethods.DELETE_RANGE,
          List.of(this),
          request.getSerializedSize(),
          unused -> request,
          this::handleResponse);
    }

    @Override
    public void reportFailure(RegionStoreException operationFailure) {
      if (!(failure instanceof OutcomeUnknownException)) {
        failure = operationFailure;
      }
      runningCount--;
      startOperations();
    }

    private void handleResponse(Call<?> call, DeleteRangeResponse response) {
      router.context.operationIds.observeUptime(response.getUptimeMicros());
      if (response.hasRejection()) {
        router.retryPolicy.handleRejection(call, response.getRejection());
      } else if (call.tryRelease(this)) {
        router.finish(this);
        appliedSchema = attemptSchema;
        if (!response.getResumeKey().isEmpty()) {
          pendingRanges.add(new KeyRange(response.getResumeKey(), range.end()));
        }
        runningCount--;
        startOperations();
      }
    }
  }
}
