package io.regionstore.coordinator;

import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.coordination.StoreMessages.OperationResult;
import io.regionstore.coordination.StoreMessages.StoreOperation;
import io.regionstore.coordination.StoreMessages.StoreOperation.Kind;
import io.regionstore.coordination.StoreMessages.StoreRequest;
import io.regionstore.coordination.StoreMessages.StoreResponse;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.CompletableFuture;

/** Applies the operations of a request to a {@link LeaderStore}. */
final class StoreOperations {
  /** A response takes no further result above this size, which bounds a turn of the event loop. */
  private static final int MAX_RESPONSE_BYTES = 256 << 10;

  private StoreOperations() {}

  static CompletableFuture<StoreResponse> executeReads(LeaderStore store, StoreRequest request) {
    return store.readTree(
        () -> {
          StoreResponse.Builder response = StoreResponse.newBuilder();
          int sizeBytes = 0;
          for (int index = 0;
              index < request.getOperationsCount() && sizeBytes < MAX_RESPONSE_BYTES;
              index++) {
            OperationResult result = executeRead(store, request.getOperations(index));
            response.addResults(result);
            sizeBytes += result.getSerializedSize();
          }
          return response.build();
        });
  }

  static CompletableFuture<StoreResponse> executeWrites(LeaderStore store, StoreRequest request) {
    return Futures.collectAll(
            request.getOperationsList().stream()
                .map(
                    operation ->
                        executeWrite(store, operation)
                            .thenApply(it -> OperationResult.newBuilder().setIsApplied(it).build())
                            .exceptionally(StoreOperations::encodeFailure))
                .toList())
        .thenApply(results -> StoreResponse.newBuilder().addAllResults(results).build());
  }

  private static OperationResult executeRead(LeaderStore store, StoreOperation operation) {
    OperationResult.Builder result = OperationResult.newBuilder();
    if (operation.getKind() == Kind.LIST) {
      return result.addAllNames(store.listNames(operation.getPaths(0))).build();
    }
    for (String path : operation.getPathsList()) {
      OperationResult.Record.Builder record = OperationResult.Record.newBuilder();
      store
          .findRecord(path)
          .ifPresent(
              stored ->
                  record
                      .setValue(UnsafeByteOperations.unsafeWrap(stored.value()))
                      .setVersion(stored.version()));
      result.addRecords(record);
    }
    return result.build();
  }

  private static CompletableFuture<Boolean> executeWrite(
      LeaderStore store, StoreOperation operation) {
    String path = operation.getPaths(0);
    return switch (operation.getKind()) {
      case CREATE -> store.create(path, operation.getValue().toByteArray());
      case UPDATE ->
          store.compareAndSet(
              path, operation.getExpectedVersion(), operation.getValue().toByteArray());
      case DELETE -> store.delete(path, operation.getExpectedVersion());
      case READ, LIST, UNRECOGNIZED ->
          Futures.fail(ErrorCode.INVALID_ARGUMENT, "kind=" + operation.getKind() + " is no write");
    };
  }

  private static OperationResult encodeFailure(Throwable failure) {
    return OperationResult.newBuilder()
        .setErrorCode(StoreException.getCode(failure).getNumber())
        .setErrorMessage(String.valueOf(Futures.unwrap(failure).getMessage()))
        .build();
  }
}
