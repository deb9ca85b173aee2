package io.regionstore.fileservice.catalog;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * One empty record per file server that has found the coordinators older than its disk. While any
 * exists, no file server serves, and no client seals or deletes a file or uses a new log segment.
 * So the servers that have no evidence of the rollback keep what the newer records need.
 */
public final class HaltRecords {
  private static final String PATH = "/file-service/halts";
  private static final int MAX_REPORTED_NAME_COUNT = 10;

  private final CoordinationStore store;

  HaltRecords(CoordinationStore store) {
    this.store = store;
  }

  /** Idempotent. */
  public CompletableFuture<Void> createRecord(String serverName) {
    return store.create(PATH + "/" + serverName, new byte[0]).thenRun(() -> {});
  }

  /** Returns false if {@code serverName}, which may be any user input, has no record. */
  public CompletableFuture<Boolean> deleteRecord(String serverName) {
    return store
        .listChildren(PATH)
        .thenCompose(
            names ->
                names.contains(serverName)
                    ? store.delete(PATH + "/" + serverName, CoordinationStore.ANY_VERSION)
                    : CompletableFuture.completedFuture(false));
  }

  public CompletableFuture<Optional<String>> findHaltReason() {
    return store
        .listChildren(PATH)
        .thenApply(names -> names.isEmpty() ? Optional.empty() : Optional.of(describeHalt(names)));
  }

  /** Fails with {@code UNAVAILABLE} if a record exists. */
  public CompletableFuture<Void> checkNotHalted() {
    return findHaltReason()
        .thenCompose(
            reason ->
                reason.isPresent()
                    ? Futures.fail(ErrorCode.UNAVAILABLE, reason.get())
                    : Futures.completedVoid());
  }

  private static String describeHalt(List<String> serverNames) {
    int reportedCount = Math.min(serverNames.size(), MAX_REPORTED_NAME_COUNT);
    return "the cluster is halted, because %s%s%s. Do not erase those disks. The log and /health/ready of each such server have the remedies"
        .formatted(
            FileRecords.ROLLBACK_MESSAGE_PREFIX,
            String.join(", ", serverNames.subList(0, reportedCount)),
            reportedCount < serverNames.size() ? " and others" : "");
  }
}
