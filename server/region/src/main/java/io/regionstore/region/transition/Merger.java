package io.regionstore.region.transition;

import io.regionstore.metadata.RecordLimits;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.RegionBoundary;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import io.regionstore.region.commit.CommitQueue;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Job;
import io.regionstore.region.core.Region;
import io.regionstore.region.maintenance.Flusher;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The merge protocol, for two adjacent regions of this host. {@link #runMerge} and {@link
 * #replaceParents} give the order of its six steps, and one method per step follows them.
 *
 * <p>The range is offline from step 3 to step 6, for one metadata commit. A crash before the commit
 * point leaves both parents in the metadata, and a crash after it leaves the merged region. Either
 * way the master recovers the records that it finds, so a merge needs no journal record.
 *
 * <p>The merged region inherits no job. No flush runs after step 1, and a running compaction
 * abandons its output, because its inputs are no longer adjacent.
 */
public final class Merger {
  private static final Logger LOGGER = LoggerFactory.getLogger(Merger.class);

  /** A second flush is needed only if another job flushes just one parent after the first. */
  private static final int MAX_FLUSH_COUNT = 3;

  /** One merge. {@code startLsn} was the end of the log when it began. */
  private record Merge(
      Region lower,
      Region upper,
      @Nullable RegionBoundary expectedBoundary,
      long startLsn,
      Job job) {
    List<Region> listParents() {
      return List.of(lower, upper);
    }

    @Override
    public String toString() {
      return "the merge of %s and %s".formatted(lower, upper);
    }
  }

  private final HostContext host;
  private final Flusher flusher;
  private final CommitQueue commitQueue;
  private final RegionIdAllocator idAllocator;
  private final MergeTracker tracker;

  public Merger(
      HostContext host, Flusher flusher, CommitQueue commitQueue, RegionIdAllocator idAllocator) {
    this.host = host;
    this.flusher = flusher;
    this.commitQueue = commitQueue;
    this.idAllocator = idAllocator;
    tracker = new MergeTracker(host.environment().getEventLoop());
  }

  public MergeTracker getTracker() {
    return tracker;
  }

  /**
   * Merges two online regions, and keeps them out of any other transition meanwhile. Rolls back if
   * {@code expectedBoundary} is given and differs from the boundary between them.
   */
  public CompletableFuture<Void> mergeRegions(
      Region lower, Region upper, @Nullable RegionBoundary expectedBoundary) {
    var merge = new Merge(lower, upper, expectedBoundary, host.log().getLastLsn(), new Job());
    merge.listParents().forEach(parent -> parent.beginTransition(RegionState.MERGING, merge.job));
    return merge.job.endWith(
        Futures.invoke(() -> runMerge(merge))
            .whenComplete(
                (_, failure) -> {
                  // This has no effect after a commit or an unknown outcome.
                  merge.listParents().forEach(Region::markOnline);
                  tracker.recordEnd(lower, failure == null);
                }));
  }

  /** Steps 1 to 6. Step 2, the probe, keeps the parents online unless the master responds. */
  private CompletableFuture<Void> runMerge(Merge merge) {
    return alignRedoPoints(merge, MAX_FLUSH_COUNT)
        .thenCompose(_ -> commitQueue.probe())
        .thenCompose(_ -> commitQueue.runExclusively(() -> replaceParents(merge)));
  }

  /** Steps 3 to 6. No other commit is in flight, so the parents' file lists are final. */
  private CompletableFuture<Void> replaceParents(Merge merge) {
    // A requested split may have protected the boundary since the master planned the merge.
    if (merge.expectedBoundary != null
        && !merge.expectedBoundary.equals(merge.upper.getRecord().getStartBoundary())) {
      throw createRollbackError(merge);
    }
    Optional<String> violation =
        RecordLimits.findMergeViolation(merge.lower.getRecord(), merge.upper.getRecord());
    if (violation.isPresent()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "%s and %s %s".formatted(merge.lower, merge.upper, violation.get()));
    }
    takeParentsOffline(merge);
    return commitRecord(merge, buildRecord(merge))
        .thenApply(record -> openMergedRegion(merge, record))
        .thenCompose(
            merged ->
                merged.getRecord().getLoadedRangesCount() > 1
                    ? commitQueue.updateFirstBatch(
                        List.of(merged), RecordTransitions::joinLoadedRanges)
                    : Futures.completedVoid());
  }

  /** Step 1. Flushes, still online, until one redo point fits both parents, and keeps it so. */
  private CompletableFuture<Void> alignRedoPoints(Merge merge, int remainingFlushCount) {
    if (merge.listParents().stream().allMatch(parent -> isAligned(parent, merge))) {
      merge.listParents().forEach(parent -> parent.setLastFlush(merge.job));
      reachFailpoint(Failpoint.MERGE_PREPARED);
      return Futures.completedVoid();
    }
    if (remainingFlushCount == 0) {
      throw createRollbackError(merge);
    }
    return flusher
        .flushRegions(merge::listParents)
        .thenCompose(_ -> alignRedoPoints(merge, remainingFlushCount - 1));
  }

  /**
   * The merged region replays the log from the later redo point, so every unflushed entry must
   * follow that one. It also sees each inherited memtable in its whole range, and a memtable that
   * was frozen before the merge began may have outdated rows in the other parent's range.
   */
  private static boolean isAligned(Region parent, Merge merge) {
    long redoLsn = Math.max(merge.lower.getRedoLsn(), merge.upper.getRedoLsn());
    return !parent.getLastFlush().isRunning()
        && parent.getOldestUnflushedLsn() > redoLsn
        && parent.getFrozenMemtables().stream()
            .allMatch(frozen -> frozen.lastLsn() > merge.startLsn);
  }

  /** Step 3. Every admitted write is in a memtable and the log buffer, so nothing has to drain. */
  private void takeParentsOffline(Merge merge) {
    if (!merge.listParents().stream().allMatch(Region::isOwned)) {
      throw createRollbackError(merge);
    }
    merge.listParents().forEach(Region::markOffline);
    tracker.recordOffline(merge.lower);
    reachFailpoint(Failpoint.MERGE_PARENTS_OFFLINE);
  }

  /** Step 4. The record takes over both parents' file references, with their bounds. */
  private RegionRecord buildRecord(Merge merge) {
    return RecordTransitions.merge(
        merge.lower.getRecord(), merge.upper.getRecord(), idAllocator.allocateId());
  }

  /** Step 5, the commit point. The parents stay offline until the outcome is definite. */
  private CompletableFuture<RegionRecord> commitRecord(Merge merge, RegionRecord record) {
    return commitQueue
        .commit(merge.listParents(), List.of(record))
        .thenApply(
            outcome ->
                switch (outcome) {
                  case CommitQueue.Committed(var records) -> records.getFirst();
                  case CommitQueue.Superseded _ -> throw createRollbackError(merge);
                  case CommitQueue.Lost _ ->
                      throw new StoreException(
                          ErrorCode.OUTCOME_UNKNOWN, "the regions were lost during " + merge);
                });
  }

  /** Step 6. */
  private Region openMergedRegion(Merge merge, RegionRecord record) {
    reachFailpoint(Failpoint.MERGE_COMMITTED);
    Region merged = Region.createMerged(merge.lower, merge.upper, record);
    merge.listParents().forEach(host.regions()::remove);
    host.regions().add(merged);
    reachFailpoint(Failpoint.MERGE_REGION_OPEN);
    LOGGER.info("Merged {} and {} into {}", merge.lower, merge.upper, merged);
    return merged;
  }

  private static StoreException createRollbackError(Merge merge) {
    return new StoreException(ErrorCode.UNAVAILABLE, merge + " was rolled back");
  }

  private void reachFailpoint(Failpoint failpoint) {
    host.environment().reachFailpoint(failpoint);
  }
}
