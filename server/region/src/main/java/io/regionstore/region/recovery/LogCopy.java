package io.regionstore.region.recovery;

import com.google.protobuf.ByteString;
import io.regionstore.log.LogPosition;
import io.regionstore.metadata.CopyCoverage;
import io.regionstore.protocol.FollowedRanges;
import io.regionstore.protocol.ShipRowsRequest;
import io.regionstore.protocol.ShippedSection;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.runtime.Futures;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * What one {@link FollowerStream} has delivered: the unflushed rows of some ranges, through one
 * position of the owner's log. It stays correct however far the log grows beyond that position.
 *
 * <p>Rows are grouped as in the owner's memtables. A redo point never divides a region's rows in
 * one memtable: a flush takes whole memtables, and a range that returns to a host starts a new one.
 * So a region needs exactly the memtables that end after its redo point. Owned by the event loop.
 */
final class LogCopy {
  private final HostContext host;
  private final long logId;
  private final long streamId;
  private final AtomicLong insertingBytes;

  /** Oldest first. */
  private final Map<Long, MemtableCopy> memtablesById = new LinkedHashMap<>();

  private final Map<Long, Long> maxTimestampsByTableId = new HashMap<>();
  private FollowedRanges ranges = FollowedRanges.getDefaultInstance();
  private LogPosition position = LogPosition.START;
  private long nextSequence;
  private long lastRequestNanos;

  /** See {@link MemtableCopy} for {@code insertingBytes}. */
  LogCopy(HostContext host, long logId, long streamId, AtomicLong insertingBytes) {
    this.insertingBytes = insertingBytes;
    this.host = host;
    this.logId = logId;
    this.streamId = streamId;
  }

  long getStreamId() {
    return streamId;
  }

  LogPosition getPosition() {
    return position;
  }

  FollowedRanges getRanges() {
    return ranges;
  }

  CopyCoverage createCoverage() {
    return new CopyCoverage(logId, ranges);
  }

  long getLastRequestNanos() {
    return lastRequestNanos;
  }

  /** Returns the size of the rows that are in no memtable yet. */
  long getPendingBytes() {
    return memtablesById.values().stream().mapToLong(MemtableCopy::getPendingBytes).sum();
  }

  /** Returns the memory of the rows that are in no memtable yet. */
  long getStoredBytes() {
    return memtablesById.values().stream().mapToLong(MemtableCopy::getStoredBytes).sum();
  }

  boolean isContinuedBy(ShipRowsRequest request) {
    return request.getStreamId() == streamId && request.getSequence() == nextSequence;
  }

  void addRows(ShipRowsRequest request) {
    int offset = 0;
    for (ShippedSection section : request.getSectionsList()) {
      int storedLength = SectionCompressor.getStoredLength(section);
      ByteString rowEntries = request.getRowEntries().substring(offset, offset + storedLength);
      offset += storedLength;
      // A substring would keep the whole request in memory after the other sections' release.
      memtablesById
          .computeIfAbsent(
              section.getMemtableId(),
              _ -> new MemtableCopy(host, section.getTableId(), insertingBytes))
          .addSection(
              section,
              request.getSectionsCount() == 1
                  ? rowEntries
                  : ByteString.copyFrom(rowEntries.asReadOnlyByteBuffer()));
      maxTimestampsByTableId.merge(
          section.getTableId(), section.getMaxTimestampMicros(), Math::max);
    }
    request
        .getMaxPositionsMap()
        .forEach(
            (tableId, maxPosition) ->
                maxTimestampsByTableId.merge(tableId, maxPosition, Math::max));
    if (request.hasFollowedRanges()) {
      ranges = request.getFollowedRanges();
      releaseFlushedMemtables();
    }
    position =
        new LogPosition(
            request.getThroughLsn(),
            request.getSegmentId(),
            request.getBatchOffset(),
            request.getBatchLsn());
    nextSequence++;
    lastRequestNanos = host.environment().getEventLoop().getMonotonicNanos();
  }

  /**
   * Starts to insert rows until {@code maxPendingBytes} remain. The newest memtable lives longest.
   */
  void insertRows(long maxPendingBytes) {
    long excessBytes = getPendingBytes() - maxPendingBytes;
    for (MemtableCopy memtable : List.copyOf(memtablesById.values()).reversed()) {
      if (excessBytes > 0) {
        long previousBytes = memtable.getPendingBytes();
        memtable.insertRows(excessBytes);
        excessBytes -= previousBytes - memtable.getPendingBytes();
      }
    }
  }

  /** Completes, on any thread, when every row is in a memtable. */
  CompletableFuture<Void> completeMemtables() {
    insertRows(/* maxPendingBytes= */ 0);
    maxTimestampsByTableId.forEach(host.timestamps()::advanceTo);
    return Futures.awaitAll(
        memtablesById.values().stream().map(MemtableCopy::awaitInsertions).toList());
  }

  /** Returns the tables with rows that {@link #completeMemtables} had no current schema for. */
  Set<Long> listIncompleteTableIds() {
    return memtablesById.values().stream()
        .filter(memtable -> memtable.getPendingBytes() > 0)
        .map(MemtableCopy::getTableId)
        .collect(Collectors.toSet());
  }

  /** Gives each of the covered and claimed {@code regions} its memtables, oldest first. */
  void installMemtables(List<Region> regions) {
    Map<Long, List<MemtableCopy>> memtablesByTableId =
        memtablesById.values().stream()
            .sorted(Comparator.comparingLong(MemtableCopy::getLastLsn))
            .collect(Collectors.groupingBy(MemtableCopy::getTableId));
    for (Region region : regions) {
      long fromLsn = region.getRecord().getRedoPoints(0).getFromLsn();
      for (MemtableCopy copy : memtablesByTableId.getOrDefault(region.getTableId(), List.of())) {
        if (copy.getLastLsn() > fromLsn) {
          copy.getMemtable().retain();
          region.addFrozenMemtable(copy.getMemtable(), Region.NO_LSN, region.getRedoLsn());
        }
      }
    }
  }

  void release() {
    memtablesById.values().forEach(MemtableCopy::release);
    memtablesById.clear();
  }

  private void releaseFlushedMemtables() {
    Map<Long, Long> releasedLsnsByTableId =
        ranges.getTablesList().stream()
            .collect(
                Collectors.toMap(
                    FollowedRanges.Table::getTableId, FollowedRanges.Table::getReleasedLsn));
    maxTimestampsByTableId.keySet().retainAll(releasedLsnsByTableId.keySet());
    for (var memtables = memtablesById.values().iterator(); memtables.hasNext(); ) {
      MemtableCopy memtable = memtables.next();
      if (memtable.getLastLsn()
          <= releasedLsnsByTableId.getOrDefault(memtable.getTableId(), Long.MAX_VALUE)) {
        memtable.release();
        memtables.remove();
      }
    }
  }
}
