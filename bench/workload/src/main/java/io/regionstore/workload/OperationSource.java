package io.regionstore.workload;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The seeded operations of one load-generating thread, which is its only caller. */
interface OperationSource {
  enum Kind {
    WRITE,
    READ
  }

  /** Advances to the next operation, and returns its kind. */
  Kind selectNextOperation();

  /** Sends the selected operation. */
  CompletableFuture<Reply> startOperation(TableConnection connection);

  static OperationSource repeatOperation(
      Kind kind, Function<TableConnection, CompletableFuture<Reply>> operation) {
    return new OperationSource() {
      @Override
      public Kind selectNextOperation() {
        return kind;
      }

      @Override
      public CompletableFuture<Reply> startOperation(TableConnection connection) {
        return operation.apply(connection);
      }
    };
  }
}
