package io.regionstore.master.store;

import io.regionstore.metadata.RecordDeltas;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.GrowthRestrictions;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionVersion;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the growth of existing tables' metadata, as {@link TableQuota} bounds new tables. Writes
 * stop before flushes do, so that their acknowledged rows can normally still be flushed. Claims,
 * replays, compactions, merges and drops are never restricted.
 */
public final class GrowthLimiter {
  private static final Logger LOGGER = LoggerFactory.getLogger(GrowthLimiter.class);
  static final double SPLIT_HEAP_FRACTION = 0.48;
  private static final double WRITE_HEAP_FRACTION = 0.5;
  static final double FLUSH_HEAP_FRACTION = 0.6;

  /** What tables and snapshots together may take while writes are accepted. */
  private static final double REQUESTED_FLUSH_HEAP_FRACTION =
      WRITE_HEAP_FRACTION + 1.0 / SnapshotQuota.HEAP_DIVISOR;

  /** What requested compactions may add, in total, during one restriction of flushes. */
  private static final double COMPACTION_HEAP_FRACTION = 1.0 / 64;

  private final MetadataState state;
  private final long heapBytes;

  /** The regions of the requested merges in progress, once for each request. */
  private final List<Long> mergingRegionIds = new ArrayList<>();

  /** The tables of the requested flushes in progress, once for each request. */
  private final List<Long> flushingTableIds = new ArrayList<>();

  /** The tables of the requested compactions in progress, once for each request. */
  private final List<Long> compactingTableIds = new ArrayList<>();

  /** While a requested compaction runs, the charged size without the growth by compactions. */
  private long compactionBaseBytes;

  /** The net growth by the requested compactions that have ended during this restriction. */
  private long compactionGrowthBytes;

  /** See {@link RetainedSnapshots}. */
  private long excessSnapshotBytes;

  private GrowthRestriction loggedRestriction = GrowthRestriction.NO_RESTRICTION;

  public GrowthLimiter(long heapBytes, MetadataState state) {
    this.heapBytes = heapBytes;
    this.state = state;
  }

  public GrowthRestriction getRestriction() {
    MetadataSize size = getChargedSize();
    if (size.heapBytes() > FLUSH_HEAP_FRACTION * heapBytes) {
      return GrowthRestriction.NO_FLUSHES;
    }
    if (size.heapBytes() > WRITE_HEAP_FRACTION * heapBytes) {
      return GrowthRestriction.NO_WRITES;
    }
    return size.heapBytes() > SPLIT_HEAP_FRACTION * heapBytes
            || size.splitKeyBytes() > TableQuota.MAX_SPLIT_KEY_BYTES
        ? GrowthRestriction.NO_SPLITS
        : GrowthRestriction.NO_RESTRICTION;
  }

  /** Returns the restriction that rejects {@code request}, if there is one. */
  public Optional<GrowthRestriction> findCommitRestriction(CommitRequest request) {
    GrowthRestriction restriction = getRestriction();
    boolean isRejected =
        request.getReplacementsCount() > request.getExpectedCount()
            ? restriction != GrowthRestriction.NO_RESTRICTION
            : restriction == GrowthRestriction.NO_FLUSHES
                && !isExempt(request)
                && addsReferences(request);
    return isRejected ? Optional.of(restriction) : Optional.empty();
  }

  /** Admits the flushes of the regions of {@code pair} while {@code merge} runs. */
  public <T> CompletableFuture<T> runRequestedMerge(
      RegionPair pair, Supplier<CompletableFuture<T>> merge) {
    List<Long> regionIds = List.of(pair.lower().getRegionId(), pair.upper().getRegionId());
    mergingRegionIds.addAll(regionIds);
    return Futures.invoke(merge)
        .whenComplete((_, _) -> regionIds.forEach(mergingRegionIds::remove));
  }

  /**
   * While {@code flush} runs, admits the flushes of {@code tableId} as long as {@link
   * #hasCapacityForRequestedFlush}.
   */
  public <T> CompletableFuture<T> runRequestedFlush(
      long tableId, Supplier<CompletableFuture<T>> flush) {
    flushingTableIds.add(tableId);
    return Futures.invoke(flush).whenComplete((_, _) -> flushingTableIds.remove(tableId));
  }

  /**
   * As {@link #runRequestedFlush}. A compaction removes the references that its flush has added, so
   * its flushes are also admitted at any size, until the net growth exceeds a small share.
   */
  public <T> CompletableFuture<T> runRequestedCompaction(
      long tableId, Supplier<CompletableFuture<T>> compaction) {
    if (compactingTableIds.isEmpty()) {
      compactionBaseBytes =
          Math.max(
              (long) (FLUSH_HEAP_FRACTION * heapBytes),
              getChargedSize().heapBytes() - compactionGrowthBytes);
    }
    compactingTableIds.add(tableId);
    return runRequestedFlush(tableId, compaction)
        .whenComplete(
            (_, _) -> {
              compactingTableIds.remove(tableId);
              compactionGrowthBytes =
                  Math.max(0, getChargedSize().heapBytes() - compactionBaseBytes);
            });
  }

  /**
   * A requested flush may use the part of the snapshots' share that no snapshot occupies. A table
   * that is too large for a backup leaves that part to the others.
   */
  public boolean hasCapacityForRequestedFlush(long tableId) {
    if (getRestriction() != GrowthRestriction.NO_FLUSHES || hasCapacityForCompaction(tableId)) {
      return true;
    }
    long totalBytes =
        state.getTablesSize().heapBytes() + SnapshotQuota.estimateTotalBytes(state.getSnapshots());
    return totalBytes <= REQUESTED_FLUSH_HEAP_FRACTION * heapBytes
        && SnapshotQuota.estimateCopyBytes(state.getTableRegions(tableId))
            <= SnapshotQuota.MAX_HEAP_FRACTION * heapBytes;
  }

  public List<String> listViolations() {
    return getRestriction() == GrowthRestriction.NO_RESTRICTION
        ? List.of()
        : List.of("AVAILABLE: " + describeRestriction());
  }

  /** Recounts the snapshots, and logs a change of the restriction. Call it periodically. */
  public void refreshState() {
    excessSnapshotBytes = RetainedSnapshots.of(state.getSnapshots()).computeExcessBytes(heapBytes);
    if (getRestriction() != GrowthRestriction.NO_FLUSHES) {
      compactionGrowthBytes = 0;
    }
    if (loggedRestriction != getRestriction()) {
      loggedRestriction = getRestriction();
      LOGGER.warn("{}", describeRestriction());
    }
  }

  private boolean hasCapacityForCompaction(long tableId) {
    return compactingTableIds.contains(tableId)
        && getChargedSize().heapBytes() - compactionBaseBytes
            <= COMPACTION_HEAP_FRACTION * heapBytes;
  }

  private MetadataSize getChargedSize() {
    return state.getTablesSize().addSize(new MetadataSize(excessSnapshotBytes, 0));
  }

  private String describeRestriction() {
    MetadataSize size = getChargedSize();
    return "%s (metadataBytes=%d, heapBytes=%d, splitKeyBytes=%d)"
        .formatted(
            GrowthRestrictions.describeRestriction(getRestriction()),
            size.heapBytes(),
            heapBytes,
            size.splitKeyBytes());
  }

  private boolean isExempt(CommitRequest request) {
    return request.getIsOpening()
        || request.hasAppliedRetention()
        || request.getExpectedList().stream()
            .map(RegionVersion::getRegionId)
            .allMatch(mergingRegionIds::contains)
        || isAdmittedRequestedFlush(request);
  }

  private boolean isAdmittedRequestedFlush(CommitRequest request) {
    return request.getReplacementsList().stream()
        .map(RegionRecord::getTableId)
        .distinct()
        .allMatch(
            tableId -> flushingTableIds.contains(tableId) && hasCapacityForRequestedFlush(tableId));
  }

  private boolean addsReferences(CommitRequest request) {
    return countReferences(
            RecordDeltas.restoreKeptFiles(request, state::findRegion)
                .getReplacementsList()
                .stream())
        > countReferences(
            request.getExpectedList().stream()
                .flatMap(expected -> Stream.ofNullable(state.findRegion(expected.getRegionId()))));
  }

  private static long countReferences(Stream<RegionRecord> records) {
    return records
        .mapToLong(record -> (long) record.getFilesCount() + record.getRangeTombstonesCount())
        .sum();
  }
}
