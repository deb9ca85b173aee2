package io.regionstore.coordination;

import io.regionstore.coordination.StoreMessages.OperationResult;
import io.regionstore.coordination.StoreMessages.StoreOperation;
import io.regionstore.coordination.StoreMessages.StoreResponse;
import io.regionstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Sends the operations of one turn of the event loop in one request. Confined to that loop. */
final class OperationBatcher {
  /** A request takes no further operation above this size. */
  private static final int MAX_REQUEST_BYTES = 64 << 10;

  private record Call(StoreOperation operation, CompletableFuture<OperationResult> result) {}

  private final Executor loop;
  private final Function<List<StoreOperation>, CompletableFuture<StoreResponse>> sender;
  private final Queue<Call> unsentCalls = new ArrayDeque<>();

  OperationBatcher(
      Executor loop, Function<List<StoreOperation>, CompletableFuture<StoreResponse>> sender) {
    this.loop = loop;
    this.sender = sender;
  }

  CompletableFuture<OperationResult> submitOperation(StoreOperation operation) {
    var call = new Call(operation, new CompletableFuture<>());
    if (unsentCalls.isEmpty()) {
      loop.execute(this::sendCalls);
    }
    unsentCalls.add(call);
    return call.result;
  }

  private void sendCalls() {
    while (!unsentCalls.isEmpty()) {
      var batch = new ArrayList<Call>();
      for (int sizeBytes = 0; sizeBytes < MAX_REQUEST_BYTES && !unsentCalls.isEmpty(); ) {
        batch.add(unsentCalls.remove());
        sizeBytes += batch.getLast().operation.getSerializedSize();
      }
      sendBatch(batch);
    }
  }

  private void sendBatch(List<Call> batch) {
    Futures.handleOutcome(
        sender.apply(batch.stream().map(Call::operation).toList()),
        response -> completeCalls(batch, response),
        failure -> batch.forEach(call -> call.result.completeExceptionally(failure)));
  }

  private void completeCalls(List<Call> batch, StoreResponse response) {
    if (response.getResultsCount() < batch.size()) {
      // No later operation joins them, because it would wait for their large results.
      sendBatch(List.copyOf(batch.subList(response.getResultsCount(), batch.size())));
    }
    for (int index = 0; index < response.getResultsCount(); index++) {
      batch.get(index).result.complete(response.getResults(index));
    }
  }
}
