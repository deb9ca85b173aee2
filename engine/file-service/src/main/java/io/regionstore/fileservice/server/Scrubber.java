package io.regionstore.fileservice.server;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.Extent;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.Throttle;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Reads all replicas in turn, so that one that has decayed is marked as damaged and repaired. */
final class Scrubber {
  private static final Duration DELAY_BETWEEN_PASSES = Duration.ofSeconds(10);

  private final EventLoop loop;
  private final ReplicaStore store;
  private final DiskMonitor diskMonitor;
  private final Throttle throttle;

  private long lastFileId;
  private long offset;

  Scrubber(ProcessContext context, ReplicaStore store, DiskMonitor diskMonitor) {
    this.loop = context.environment().getEventLoop();
    this.store = store;
    this.diskMonitor = diskMonitor;
    this.throttle = new Throttle(loop, context.settings().get(FileServiceSettings.SCRUB_RATE));
    // A random start gives every replica its turn, even if the server restarts often.
    this.lastFileId = context.environment().getRandom().nextLong(Long.MAX_VALUE);
  }

  /** Scrubs until {@code isActive} is false. */
  void start(BooleanSupplier isActive) {
    PeriodicTasks.repeatWithDelay(
        loop,
        "scrubbing",
        () -> lastFileId == 0 ? DELAY_BETWEEN_PASSES : Duration.ZERO,
        isActive,
        this::scrubNextReplica);
  }

  private CompletableFuture<?> scrubNextReplica() {
    if (diskMonitor.findFailureReason().isPresent()) {
      // Each failed read would mark a replica as damaged that is intact if the disk recovers.
      return Futures.sleep(loop, DELAY_BETWEEN_PASSES);
    }
    List<Replica> next = store.listReplicasAfter(lastFileId, 1);
    if (next.isEmpty()) {
      lastFileId = 0;
      return Futures.completedVoid();
    }
    Replica replica = next.getFirst();
    lastFileId = replica.getFileId();
    offset = 0;
    return replica
        .loadExtent(Priority.BULK_READ)
        .thenCompose(
            extent ->
                AsyncLoops.repeatWhile(
                    loop,
                    () -> offset < extent.length() && !extent.isDamaged(),
                    () -> scrubChunk(replica, extent)))
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.NOT_FOUND
                    ? Futures.completedVoid()
                    : failedFuture(failure));
  }

  private CompletableFuture<byte[]> scrubChunk(Replica replica, Extent extent) {
    long chunkOffset = offset;
    int length = (int) Math.min(FileMethods.CHUNK_BYTES, extent.length() - offset);
    offset += length;
    return throttle
        .awaitPermit(Math.max(length, FileMethods.CHUNK_BYTES / 8))
        .thenCompose(_ -> replica.read(Priority.BULK_READ, chunkOffset, length));
  }
}
