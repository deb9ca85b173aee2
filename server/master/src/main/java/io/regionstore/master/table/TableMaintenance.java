package io.regionstore.master.table;

import com.google.protobuf.ByteString;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.recovery.Reconciler;
import io.regionstore.master.store.GrowthLimiter;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MaintainTableRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * One requested flush or compaction of a key range. Each round asks the present owners of the
 * ranges that no server has confirmed yet. The master infers nothing from the region records.
 */
final class TableMaintenance {
  /** How long consecutive rounds may confirm nothing. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(20);

  /** The most that one round counts, so that a long compaction is repeated after a move. */
  private static final Duration MAX_STALL_PER_ROUND = Duration.ofSeconds(5);

  private static final Duration MAX_RETRY_DELAY = Duration.ofMillis(200);
  private static final Duration CALL_TIMEOUT = Duration.ofHours(6);

  private final MasterTerm term;
  private final MetadataStore store;
  private final ServerMonitor monitor;
  private final GrowthLimiter growthLimiter;
  private final long tableId;
  private final boolean isCompaction;

  /** Disjoint ranges. Between two rounds, a background thread owns the map. */
  private final NavigableMap<ByteString, KeyRange> pendingRangesByStartKey =
      new TreeMap<>(KeyRange.KEY_ORDER);

  private long confirmedRangeCount;
  private long stallNanos;
  private String retryCause = "";

  TableMaintenance(
      MasterTerm term,
      MetadataStore store,
      ServerMonitor monitor,
      GrowthLimiter growthLimiter,
      long tableId,
      boolean isCompaction) {
    this.term = term;
    this.store = store;
    this.monitor = monitor;
    this.growthLimiter = growthLimiter;
    this.tableId = tableId;
    this.isCompaction = isCompaction;
  }

  /** Completes once the work is confirmed for every region that overlaps {@code range}. */
  CompletableFuture<Void> maintainRange(KeyRange range) {
    pendingRangesByStartKey.put(range.start(), range);
    return isCompaction
        ? growthLimiter.runRequestedCompaction(tableId, this::runRound)
        : growthLimiter.runRequestedFlush(tableId, this::runRound);
  }

  private CompletableFuture<Void> runRound() {
    long startNanos = term.getNowNanos();
    long initialConfirmedCount = confirmedRangeCount;
    retryCause = "its region is opening, or has moved or merged";
    return store
        .read(this::listRegions)
        .thenCompose(records -> term.computeInBackground(() -> planRound(records)))
        .thenCompose(groups -> Futures.awaitAll(groups.stream().map(this::callOwner).toList()))
        .thenCompose(
            _ -> {
              long roundNanos =
                  Math.min(term.getNowNanos() - startNanos, MAX_STALL_PER_ROUND.toNanos());
              stallNanos =
                  confirmedRangeCount > initialConfirmedCount ? 0 : stallNanos + roundNanos;
              return pendingRangesByStartKey.isEmpty() ? Futures.completedVoid() : scheduleRound();
            });
  }

  private CompletableFuture<Void> scheduleRound() {
    if (stallNanos >= STALL_TIMEOUT.toNanos()) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE,
          "no server has confirmed the %s of range %s of tableId=%d: %s"
              .formatted(
                  isCompaction ? "compaction" : "flush",
                  pendingRangesByStartKey.sequencedValues().getFirst(),
                  tableId,
                  retryCause));
    }
    long delayNanos = Math.min(stallNanos, MAX_RETRY_DELAY.toNanos());
    stallNanos += delayNanos;
    return Futures.sleep(term.getLoop(), Duration.ofNanos(delayNanos)).thenCompose(_ -> runRound());
  }

  private List<RegionRecord> listRegions() {
    if (!store.getState().hasTable(tableId)) {
      throw MetadataState.createDroppedTableError(tableId);
    }
    return List.copyOf(store.getState().getTableRegions(tableId));
  }

  /** Replaces the pending ranges by the records that overlap them, and groups those by owner. */
  private Collection<List<RegionRecord>> planRound(List<RegionRecord> records) {
    List<RegionRecord> pendingRecords = records.stream().filter(this::isPending).toList();
    pendingRangesByStartKey.clear();
    pendingRecords.forEach(
        record -> pendingRangesByStartKey.put(record.getStartKey(), KeyRange.of(record)));
    return pendingRecords.stream()
        .collect(Collectors.groupingBy(RegionRecord::getOwnerId, TreeMap::new, Collectors.toList()))
        .values();
  }

  private boolean isPending(RegionRecord record) {
    // The last pending range that can overlap it.
    Map.Entry<ByteString, KeyRange> candidate =
        record.getEndKey().isEmpty()
            ? pendingRangesByStartKey.lastEntry()
            : pendingRangesByStartKey.lowerEntry(record.getEndKey());
    return candidate != null && candidate.getValue().overlaps(KeyRange.of(record));
  }

  /** Sends the ranges of {@code records}, which have one owner, a batch at a time. */
  private CompletableFuture<Void> callOwner(List<RegionRecord> records) {
    if (records.isEmpty()) {
      return Futures.completedVoid();
    }
    List<RegionRecord> batch = Reconciler.selectFirstBatch(records);
    MaintainTableRequest.Builder request =
        MaintainTableRequest.newBuilder()
            .setServerId(batch.getFirst().getOwnerId())
            .setTableId(tableId)
            .setIsCompaction(isCompaction)
            .setIsFlushAdmitted(growthLimiter.hasCapacityForRequestedFlush(tableId));
    batch.forEach(
        record ->
            request
                .addRangesBuilder()
                .setStartKey(record.getStartKey())
                .setEndKey(record.getEndKey()));
    return monitor
        .callServer(
            request.getServerId(), ClusterMethods.MAINTAIN_TABLE, request.build(), CALL_TIMEOUT)
        .thenCompose(
            response -> {
              response
                  .getConfirmedRangeIndexesList()
                  .forEach(index -> pendingRangesByStartKey.remove(batch.get(index).getStartKey()));
              confirmedRangeCount += response.getConfirmedRangeIndexesCount();
              return callOwner(records.subList(batch.size(), records.size()));
            })
        .exceptionallyCompose(
            failure -> {
              retryCause = String.valueOf(Futures.unwrap(failure).getMessage());
              return Futures.isTransient(failure)
                  ? Futures.completedVoid()
                  : CompletableFuture.failedFuture(failure);
            });
  }
}
