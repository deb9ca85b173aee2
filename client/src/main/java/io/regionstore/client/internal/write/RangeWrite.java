package io.regionstore.client.internal.write;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Rejection;
import io.regionstore.rpc.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a key range with one operation per region. Cached boundaries only let the operations
 * run in parallel: each response says where its region ended, and a further operation covers the
 * rest.
 */
abstract class RangeWrite {
  private static final int MAX_RUNNING_COUNT = 16;

  final TableRouter router;
  private final CallerScope scope;
  private final String partialOutcome;
  private final Deque<KeyRange> pendingRanges = new ArrayDeque<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private int runningCount;

  /** Set by the first success, so that the rest cannot go to a new table of the same name. */
  private @Nullable Schema appliedSchema;

  private @Nullable RegionStoreException failure;

  /** {@code partialOutcome} describes a failure after some regions have been written. */
  RangeWrite(TableRouter router, CallerScope scope, String partialOutcome) {
    this.router = router;
    this.scope = scope;
    this.partialOutcome = partialOutcome;
  }

  /** Sends an attempt, whose response goes to {@link RegionOperation#handleResponse}. */
  abstract void sendRequest(RegionOperation operation, Schema schema, Address owner);

  /** Returns whether several operations may write the parts of {@code range} in parallel. */
  boolean mayDivide(KeyRange range) {
    return true;
  }

  /** A load waits for as long as a rate limit requires. */
  boolean isLoad() {
    return false;
  }

  /** Called when all operations have succeeded. Returns a range that needs further ones. */
  Optional<KeyRange> startNextPass() {
    return Optional.empty();
  }

  final CompletableFuture<Void> writeRange(KeyRange range) {
    if (!range.isEmpty()) {
      pendingRanges.add(range);
    }
    startOperations();
    return result;
  }

  private void startOperations() {
    if (failure == null && runningCount == 0 && pendingRanges.isEmpty()) {
      startNextPass().ifPresent(pendingRanges::add);
    }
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
          new OutcomeUnknownException(partialOutcome + ": " + failure.getMessage(), failure));
    }
  }

  /** Operations that start before the first success are not bound to its table. */
  private void recordAppliedPart(Schema schema) {
    if (appliedSchema != null && appliedSchema.getTableId() != schema.getTableId()) {
      failure = new InvalidRequestException("table '" + router.tableName + "' was replaced");
    }
    appliedSchema = schema;
  }

  /** Removes the pending keys up to the next cached region boundary. */
  private KeyRange takeNextRange() {
    KeyRange range = pendingRanges.removeFirst();
    byte[] boundary = router.locator.findNextBoundary(range.start().toByteArray());
    if (boundary == null || !mayDivide(range) || !range.contains(ByteString.copyFrom(boundary))) {
      return range;
    }
    pendingRanges.addFirst(new KeyRange(ByteString.copyFrom(boundary), range.end()));
    return new KeyRange(range.start(), pendingRanges.getFirst().start());
  }

  /** Writes the part of a range that lies in the region of its start key. */
  final class RegionOperation extends Operation {
    final KeyRange range;

    RegionOperation(KeyRange range) {
      super(range.start().toByteArray(), /* isReverse= */ false, RangeWrite.this.scope);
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
      sendRequest(this, schema, owner);
    }

    @Override
    public boolean outlastsRateLimit() {
      return isLoad();
    }

    @Override
    public void reportFailure(RegionStoreException operationFailure) {
      if (router.retryPolicy.hasTimedOutAtRateLimit(this)) {
        pendingRanges.addFirst(range);
      } else if (!(failure instanceof OutcomeUnknownException)) {
        failure = operationFailure;
      }
      runningCount--;
      startOperations();
    }

    void handleResponse(
        Call<?> call, @Nullable Rejection rejection, ByteString resumeKey, long uptimeMicros) {
      handleResponse(call, rejection, resumeKey, uptimeMicros, () -> true);
    }

    /**
     * {@code successHandler} runs once per operation, and returns whether rows may have changed.
     */
    void handleResponse(
        Call<?> call,
        @Nullable Rejection rejection,
        ByteString resumeKey,
        long uptimeMicros,
        BooleanSupplier successHandler) {
      router.context.operationIds.observeUptime(uptimeMicros);
      if (rejection != null) {
        router.retryPolicy.handleRejection(call, rejection);
      } else if (call.tryRelease(this)) {
        router.finish(this);
        if (successHandler.getAsBoolean()) {
          recordAppliedPart(requireNonNull(attemptSchema));
        }
        if (!resumeKey.isEmpty()) {
          pendingRanges.add(new KeyRange(resumeKey, range.end()));
        }
        runningCount--;
        startOperations();
      }
    }
  }
}
