package io.regionstore.region.maintenance;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.metadata.RangeTombstones;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.GrowthRestrictions;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MaintainTableRequest;
import io.regionstore.protocol.MaintainTableResponse;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * One request of the master to flush or compact key ranges. The response confirms a range only if
 * the work is committed for all of it, so an absent, opening or lost region never counts.
 */
public final class RangeMaintainer {
  private final HostContext host;
  private final MaintainTableRequest request;
  private final List<KeyRange> ranges;
  private final long startLsn;

  public RangeMaintainer(HostContext host, MaintainTableRequest request) {
    this.host = host;
    this.request = request;
    ranges =
        request.getRangesList().stream()
            .map(range -> new KeyRange(range.getStartKey(), range.getEndKey()))
            .toList();
    startLsn = host.log().getLastLsn();
  }

  /** An undo snapshot follows the flush, and must have each load that can still succeed. */
  public CompletableFuture<MaintainTableResponse> maintainRanges(
      Flusher flusher, Compactor compactor) {
    return Futures.awaitAll(
            listAllOpenRegions().stream()
                .map(region -> region.getRangeLocks().awaitLoadCommit())
                .toList())
        .thenCompose(_ -> flushAndMaintainRanges(flusher, compactor));
  }

  private CompletableFuture<MaintainTableResponse> flushAndMaintainRanges(
      Flusher flusher, Compactor compactor) {
    CompletableFuture<List<Integer>> confirmedIndexes =
        host.hasRestriction(GrowthRestriction.NO_FLUSHES) && !request.getIsFlushAdmitted()
            ? maintainWithoutFlush(compactor)
            : flusher
                .flushRegions(this::listAllOpenRegions)
                .thenCompose(_ -> maintainFlushedRanges(compactor));
    return confirmedIndexes.thenApply(
        indexes -> MaintainTableResponse.newBuilder().addAllConfirmedRangeIndexes(indexes).build());
  }

  private CompletableFuture<List<Integer>> maintainFlushedRanges(Compactor compactor) {
    Map<Integer, List<Region>> flushed = findFlushedRanges();
    return request.getIsCompaction()
        ? compactRanges(flushed, compactor)
        : completedFuture(List.copyOf(flushed.keySet()));
  }

  /**
   * A range with unflushed rows stays unconfirmed. A compaction still merges its files, which frees
   * metadata for the flush in the master's next round.
   */
  private CompletableFuture<List<Integer>> maintainWithoutFlush(Compactor compactor) {
    List<Region> mergeableRegions =
        listAllOpenRegions().stream()
            .filter(region -> region.hasUnflushedEntriesThrough(startLsn))
            .filter(
                region ->
                    region.getRecord().getFilesCount() > 1
                        || !RangeTombstones.listMasking(region.getRecord()).isEmpty())
            .toList();
    return compactor
        .compactRegions(request.getIsCompaction() ? mergeableRegions : List.of())
        .thenCompose(_ -> maintainFlushedRanges(compactor))
        .thenApply(
            indexes -> {
              if (indexes.isEmpty()) {
                throw GrowthRestrictions.createError(GrowthRestriction.NO_FLUSHES);
              }
              return indexes;
            });
  }

  private List<Region> listAllOpenRegions() {
    return ranges.stream().map(this::listOpenRegions).flatMap(List::stream).distinct().toList();
  }

  /** Returns, by range index, the regions of each range whose files hold all earlier writes. */
  private Map<Integer, List<Region>> findFlushedRanges() {
    var regionsByRangeIndex = new TreeMap<Integer, List<Region>>();
    for (int index = 0; index < ranges.size(); index++) {
      List<Region> regions = listOpenRegions(ranges.get(index));
      if (coversRange(regions, ranges.get(index))
          && regions.stream().noneMatch(region -> region.hasUnflushedEntriesThrough(startLsn))) {
        regionsByRangeIndex.put(index, regions);
      }
    }
    return regionsByRangeIndex;
  }

  /** Returns the indexes of the ranges in which every file was rewritten. */
  private static CompletableFuture<List<Integer>> compactRanges(
      Map<Integer, List<Region>> regionsByRangeIndex, Compactor compactor) {
    return compactor
        .compactRegions(
            regionsByRangeIndex.values().stream().flatMap(List::stream).distinct().toList())
        .thenApply(
            compactedRegions ->
                regionsByRangeIndex.entrySet().stream()
                    .filter(entry -> compactedRegions.containsAll(entry.getValue()))
                    .map(Map.Entry::getKey)
                    .toList());
  }

  private List<Region> listOpenRegions(KeyRange range) {
    return host.regions().listOverlapping(request.getTableId(), range).stream()
        .filter(region -> region.isOwned() && !region.isOpening())
        .toList();
  }

  /** {@code regions} are in key order. */
  private static boolean coversRange(List<Region> regions, KeyRange range) {
    return !regions.isEmpty()
        && new KeyRange(regions.getFirst().getRange().start(), regions.getLast().getRange().end())
            .encloses(range)
        && IntStream.range(1, regions.size())
            .allMatch(
                index ->
                    regions
                        .get(index - 1)
                        .getRange()
                        .end()
                        .equals(regions.get(index).getRange().start()));
  }
}
