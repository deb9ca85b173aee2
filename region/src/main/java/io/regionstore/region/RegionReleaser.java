package io.regionstore.region;

import io.regionstore.protocol.RegionState;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The old owner's half of a move: flush online, go offline, flush the rest, commit the new owner.
 */
final class RegionReleaser {
  private final HostContext host;
  private final Flusher flusher;
  private final CommitQueue commitQueue;

  RegionReleaser(HostContext host, Flusher flusher, CommitQueue commitQueue) {
    this.host = host;
    this.flusher = flusher;
    this.commitQueue = commitQueue;
  }

  /** Hands an online region to {@code targetServerId}. */
  CompletableFuture<Void> releaseRegion(Region region, long targetServerId) {
    var job = new Job();
    region.beginTransition(RegionState.MOVING, job);
    return job.endWith(
        flusher
            .flushRange(region.getTableId(), region.getRange())
            .thenRun(() -> reach(Failpoint.MOVE_FLUSHED_ONLINE))
            .thenCompose(_ -> commitQueue.probe())
            .thenCompose(_ -> flushOffline(region))
            .thenCompose(
                _ -> commitQueue.runExclusively(() -> commitNewOwner(region, targetServerId)))
            // After a commit or an unknown outcome the region is closed, and stays so.
            .whenComplete((_, failure) -> region.markOnline()));
  }

  private CompletableFuture<Void> flushOffline(Region region) {
    if (region.getLastFlush().isRunning()) {
      // A flush of the whole table can take a second, which the region must not spend offline.
      return region.getLastFlush().awaitEnd().thenCompose(_ -> flushOffline(region));
    }
    region.markOffline();
    reach(Failpoint.MOVE_OFFLINE);
    return flusher
        .flushRange(region.getTableId(), region.getRange())
        .thenRun(() -> reach(Failpoint.MOVE_FLUSHED_OFFLINE));
  }

  private CompletableFuture<Void> commitNewOwner(Region region, long targetServerId) {
    if (!region.isOwned() || region.hasUnflushedRows()) {
      return Futures.fail(ErrorCode.UNAVAILABLE, region + " was lost before its move");
    }
    return commitQueue
        .commit(
            List.of(region), List.of(RecordTransitions.release(region.getRecord(), targetServerId)))
        .thenCompose(
            outcome -> {
              if (outcome instanceof CommitQueue.Superseded) {
                return Futures.fail(
                    ErrorCode.UNAVAILABLE, "the move of " + region + " was rolled back");
              }
              // Whoever owns the region now needs nothing from this host's memory or log.
              reach(Failpoint.MOVE_COMMITTED);
              host.regions().remove(region);
              return outcome instanceof CommitQueue.Committed
                  ? Futures.completedVoid()
                  : Futures.fail(ErrorCode.OUTCOME_UNKNOWN, region + " was lost during its move");
            });
  }

  private void reach(Failpoint failpoint) {
    host.environment().reachFailpoint(failpoint);
  }
}
