package io.regionstore.workload;

import java.util.concurrent.CompletableFuture;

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
}
