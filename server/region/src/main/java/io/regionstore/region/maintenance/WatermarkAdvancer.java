package io.regionstore.region.maintenance;

import io.regionstore.metadata.RecordTransitions;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Advances the watermarks of idle regions while consumers read their changes. A watermark is
 * published only after its commit, so no later owner assigns a lower position, whatever its clock
 * says. Owned by the event loop.
 */
public final class WatermarkAdvancer {
  /** Each idle region with a consumer costs the master one record per interval. */
  private static final long INTERVAL_MICROS = 5_000_000;

  private static final Duration BATCH_DELAY = Duration.ofMillis(50);
  private static final Duration MAX_WAIT = Duration.ofMillis(500);

  private final HostContext host;
  private final CommitQueue commitQueue;
  private final Set<Region> waitingRegions = new LinkedHashSet<>();
  private CompletableFuture<Void> lastCommit = Futures.completedVoid();

  public WatermarkAdvancer(HostContext host, CommitQueue commitQueue) {
    this.host = host;
    this.commitQueue = commitQueue;
  }

  /**
   * Schedules a commit if the watermark is old, or hides recovered changes. Returns whether it is
   * so old that no consumer has been reading the region.
   */
  public boolean refreshWatermark(Region region) {
    long watermark = region.computeChangeWatermark();
    long ageMicros = host.cluster().getClusterTimes().trustedMicros() - watermark;
    // A replica's complete position is a start time for the changes that it lacks.
    long startMicros = host.getSchema(region.getTableId()).getChangeStreamStartMicros();
    boolean precedesStream = watermark < startMicros && startMicros - watermark <= ageMicros;
    if ((ageMicros > INTERVAL_MICROS || precedesStream || region.hasChangesAbove(watermark))
        && waitingRegions.add(region)
        && waitingRegions.size() == 1) {
      lastCommit =
          Futures.sleep(host.environment().getEventLoop(), BATCH_DELAY)
              .thenCompose(_ -> commitQueue.runExclusively(this::commitWatermarks));
      Futures.logFailure(lastCommit, "Advancing the watermarks of change streams");
    }
    return ageMicros > 2 * INTERVAL_MICROS || precedesStream;
  }

  /** Completes after the scheduled commit, or after a short timeout. */
  public CompletableFuture<Void> awaitCommit() {
    return Futures.awaitEnd(lastCommit)
        .acceptEither(Futures.sleep(host.environment().getEventLoop(), MAX_WAIT), _ -> {});
  }

  /** A region that does not fit the commit is scheduled again by its next read. */
  private CompletableFuture<Void> commitWatermarks() {
    List<Region> regions = waitingRegions.stream().filter(Region::isOnline).toList();
    waitingRegions.clear();
    return commitQueue.updateFirstBatch(
        regions,
        record ->
            RecordTransitions.advanceWatermark(
                record, host.timestamps().assignPosition(record.getTableId())));
  }
}
