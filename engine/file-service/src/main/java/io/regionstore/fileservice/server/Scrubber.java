package io.regionstore.fileservice.server;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.disk.DiskScheduler;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.Extent;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Disk;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.Throttle;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Reads all replicas in id order, so that one that has decayed is marked as damaged and repaired.
 * Its rate follows the stored bytes, and a restart continues the pass. Owned by the event loop.
 */
final class Scrubber {
  private static final Duration DELAY_BETWEEN_PASSES = Duration.ofSeconds(10);
  private static final Duration MIN_SAVE_INTERVAL = Duration.ofSeconds(10);

  /** A smaller read counts as this large, because it costs the disk about as much. */
  private static final int MIN_READ_COST_BYTES = FileMethods.CHUNK_BYTES / 8;

  /** The share of the period in which a pass is planned to end. The rest covers late downtime. */
  private static final double PLANNED_PERIOD_SHARE = 0.9;

  /** Bounds the rate after downtime or a step of the wall clock, as a multiple of the even rate. */
  private static final int MAX_CATCH_UP_FACTOR = 3;

  private static final int RATE_UPDATES_PER_PERIOD = 200;

  private final Environment environment;
  private final EventLoop loop;
  private final Disk disk;
  private final DiskScheduler scheduler;
  private final ReplicaStore store;
  private final DiskMonitor diskMonitor;
  private final ContentVerifier verifier;
  private final Duration period;
  private final Throttle throttle;
  private ScrubPosition position;
  private long totalBytes;
  private long remainingBytes;
  private double requiredBytesPerSecond;
  private long nextRateUpdateNanos;
  private long lastSaveNanos;

  Scrubber(
      ProcessContext context,
      Disk disk,
      DiskScheduler scheduler,
      ReplicaStore store,
      DiskMonitor diskMonitor,
      ContentVerifier verifier) {
    this.environment = context.environment();
    this.loop = environment.getEventLoop();
    this.disk = disk;
    this.scheduler = scheduler;
    this.store = store;
    this.diskMonitor = diskMonitor;
    this.verifier = verifier;
    this.period = context.settings().get(FileServiceSettings.SCRUB_PERIOD);
    Supplier<Long> minBytesPerSecond =
        context.settings().watchValue(FileServiceSettings.SCRUB_RATE);
    this.throttle =
        new Throttle(
            loop, () -> Math.max(minBytesPerSecond.get().doubleValue(), requiredBytesPerSecond));
    this.position = new ScrubPosition(0, environment.getWallClockMicros());
    this.nextRateUpdateNanos = loop.getMonotonicNanos();
    this.lastSaveNanos = loop.getMonotonicNanos();
  }

  /** Scrubs until {@code isActive} is false. */
  void start(BooleanSupplier isActive) {
    Futures.logFailure(
        scheduler
            .call(Priority.BULK_READ, () -> ScrubPosition.readFrom(disk))
            .exceptionally(_ -> Optional.empty())
            .thenAccept(
                savedPosition -> {
                  position = savedPosition.orElse(position);
                  PeriodicTasks.repeatWithDelay(
                      loop,
                      "scrubbing",
                      () -> position.lastFileId() == 0 ? DELAY_BETWEEN_PASSES : Duration.ZERO,
                      isActive,
                      this::runStep);
                }),
        "starting the scrubber");
  }

  private CompletableFuture<?> runStep() {
    if (diskMonitor.findFailureReason().isPresent()) {
      // Each failed read would mark a replica as damaged that is intact if the disk recovers.
      return Futures.sleep(loop, DELAY_BETWEEN_PASSES);
    }
    return savePositionIfDue()
        .thenCompose(_ -> updateRateIfDue())
        .thenCompose(_ -> scrubNextReplica());
  }

  private CompletableFuture<Void> savePositionIfDue() {
    if (loop.getMonotonicNanos() - lastSaveNanos < MIN_SAVE_INTERVAL.toNanos()) {
      return Futures.completedVoid();
    }
    lastSaveNanos = loop.getMonotonicNanos();
    ScrubPosition savedPosition = position;
    return scheduler
        .run(Priority.CLEANUP, () -> savedPosition.writeTo(disk))
        // A full disk must still be scrubbed, and the disk monitor reports a failed one.
        .exceptionallyCompose(_ -> Futures.completedVoid());
  }

  private CompletableFuture<Void> updateRateIfDue() {
    if (loop.getMonotonicNanos() - nextRateUpdateNanos < 0) {
      return Futures.completedVoid();
    }
    nextRateUpdateNanos =
        loop.getMonotonicNanos() + period.dividedBy(RATE_UPDATES_PER_PERIOD).toNanos();
    totalBytes = 0;
    remainingBytes = 0;
    return AsyncLoops.forEach(
            loop, store.listReplicasAfter(0, Integer.MAX_VALUE), 1, this::countBytes)
        .thenRun(() -> requiredBytesPerSecond = computeRequiredRate());
  }

  private CompletableFuture<Void> countBytes(Replica replica) {
    return replica
        .loadExtent(Priority.BULK_READ)
        .exceptionally(_ -> Extent.EMPTY)
        .thenAccept(
            extent -> {
              long costBytes = extent.length() + MIN_READ_COST_BYTES;
              totalBytes += costBytes;
              if (Long.compareUnsigned(replica.getFileId(), position.lastFileId()) > 0) {
                remainingBytes += costBytes;
              }
            });
  }

  private double computeRequiredRate() {
    double plannedSeconds = Math.max(1, PLANNED_PERIOD_SHARE * period.toSeconds());
    double elapsedSeconds = (environment.getWallClockMicros() - position.passStartMicros()) / 1e6;
    double evenRate = totalBytes / plannedSeconds;
    return Math.clamp(
        remainingBytes / Math.max(1, plannedSeconds - elapsedSeconds),
        evenRate,
        MAX_CATCH_UP_FACTOR * evenRate);
  }

  private CompletableFuture<Void> scrubNextReplica() {
    List<Replica> next = store.listReplicasAfter(position.lastFileId(), 1);
    if (next.isEmpty()) {
      position = new ScrubPosition(0, environment.getWallClockMicros());
      return Futures.completedVoid();
    }
    Replica replica = next.getFirst();
    position = new ScrubPosition(replica.getFileId(), position.passStartMicros());
    return replica
        .loadExtent(Priority.BULK_READ)
        .thenCompose(extent -> scrubReplica(replica, extent))
        .exceptionallyCompose(
            failure ->
                StoreException.getCode(failure) == ErrorCode.NOT_FOUND
                    ? Futures.completedVoid()
                    : failedFuture(failure));
  }

  private CompletableFuture<Void> scrubReplica(Replica replica, Extent extent) {
    return extent.isDamaged()
        ? Futures.completedVoid()
        : verifier
            .scanReplica(
                replica,
                extent.length(),
                length -> throttle.awaitPermit(Math.max(length, MIN_READ_COST_BYTES)))
            .thenRun(() -> {});
  }
}
