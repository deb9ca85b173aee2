package io.regionstore.fileservice.server;

import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Records in the catalog that a replica of an open log segment contributes to no acknowledgement
 * beyond some length. No fault of the replica's disk can alter that record, so {@code SealDecision}
 * can use it in place of the replica's response. A missing record can cost a wait, but no data.
 */
public final class FinalLengthRecorder {
  /** Limits the delay of a shutdown by a stalled disk or an unavailable coordination store. */
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(2);

  private static final int MAX_CONCURRENT_UPDATES = 32;

  private final Environment environment;
  private final Catalog catalog;
  private boolean isStopped;

  public FinalLengthRecorder(Environment environment, Catalog catalog) {
    this.environment = environment;
    this.catalog = catalog;
  }

  /** Ends the retries. */
  public void stop() {
    isStopped = true;
  }

  /**
   * Records {@code length} for the replicas on {@code serverNames}, unless the file is sealed or
   * deleted. Retries while the coordination store is unavailable. The future never fails.
   */
  public CompletableFuture<Void> recordLength(long fileId, List<String> serverNames, long length) {
    return updateRecord(fileId, file -> addLength(file, serverNames, length));
  }

  /** As {@link #recordLength}, for the lower bound {@code minLength} of the file's final length. */
  public CompletableFuture<Void> recordMinLength(long fileId, long minLength) {
    return updateRecord(fileId, file -> file.toBuilder().setMinLength(minLength).build());
  }

  private CompletableFuture<Void> updateRecord(long fileId, UnaryOperator<FileRecord> update) {
    return Futures.awaitEnd(
        Futures.retry(
            environment,
            failure -> !isStopped && Futures.isTransient(failure),
            () -> catalog.updateOpenFile(fileId, update)));
  }

  /**
   * Records the lengths of the log segments that this incarnation of {@code serverName} created in
   * {@code store}, and stops. The server must already reject all calls.
   */
  CompletableFuture<Void> recordShutdown(String serverName, ReplicaStore store) {
    EventLoop loop = environment.getEventLoop();
    CompletableFuture<Void> updates =
        AsyncLoops.forEach(
            loop,
            store.listReplicasAfter(0, Integer.MAX_VALUE).stream()
                .filter(Replica::isLogSegment)
                .toList(),
            MAX_CONCURRENT_UPDATES,
            replica ->
                // A commit that is in progress can still be acknowledged.
                replica
                    .loadExtentAfterWrites(Priority.URGENT)
                    .thenCompose(
                        extent ->
                            recordLength(
                                replica.getFileId(), List.of(serverName), extent.length())));
    return CompletableFuture.anyOf(updates, Futures.sleep(loop, SHUTDOWN_TIMEOUT))
        .thenRun(this::stop);
  }

  private static FileRecord addLength(FileRecord file, List<String> serverNames, long length) {
    FileRecord.Builder updated = file.toBuilder();
    for (ReplicaLocation.Builder replica : updated.getReplicasBuilderList()) {
      // The writer's and the server's values are both upper bounds, and the lower proves more.
      if (serverNames.contains(replica.getServerName())
          && (!replica.hasFinalLength() || length < replica.getFinalLength())) {
        replica.setFinalLength(length);
      }
    }
    return updated.build();
  }
}
