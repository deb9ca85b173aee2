package io.regionstore.region.recovery;

import io.regionstore.log.LogService;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeIndex;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.region.core.LogEntry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Passes one log's rows to the buffers of their regions. One thread at a time calls it. */
final class EntryRouter implements LogService.EntryConsumer {
  /** A region that needs the rows of its range whose LSN is above {@code fromLsn}. */
  record Target(long tableId, KeyRange range, long fromLsn, RecoveryBuffer buffer) {}

  private final Map<Long, RangeIndex<Target>> rangesByTableId;
  private final Supplier<CompletableFuture<Void>> backpressure;
  private final IntConsumer memoryReserver;
  private final RowEntryCursor rows = new RowEntryCursor();
  private final Map<Long, Long> maxTimestampsByTableId = new HashMap<>();
  private long entryBytes;

  /**
   * {@code backpressure} implements {@link #awaitCapacity}, and {@code memoryReserver} {@link
   * #reserveMemory}.
   */
  EntryRouter(
      List<Target> targets,
      Supplier<CompletableFuture<Void>> backpressure,
      IntConsumer memoryReserver) {
    this.memoryReserver = memoryReserver;
    this.backpressure = backpressure;
    rangesByTableId =
        targets.stream()
            .collect(
                Collectors.groupingBy(
                    Target::tableId,
                    Collectors.collectingAndThen(
                        Collectors.toList(), group -> new RangeIndex<>(group, Target::range))));
  }

  Map<Long, Long> getMaxTimestampsByTableId() {
    return maxTimestampsByTableId;
  }

  long getEntryBytes() {
    return entryBytes;
  }

  @Override
  public CompletableFuture<Void> awaitCapacity() {
    return backpressure.get();
  }

  @Override
  public void reserveMemory(int sizeBytes) {
    memoryReserver.accept(sizeBytes);
  }

  @Override
  public void accept(long lsn, byte[] bytes, int offset, int length) {
    entryBytes += length;
    LogEntry.Header header = LogEntry.read(bytes, offset, length, rows);
    maxTimestampsByTableId.merge(header.tableId(), header.maxTimestampMicros(), Math::max);
    RangeIndex<Target> ranges = rangesByTableId.get(header.tableId());
    while (ranges != null && rows.advance()) {
      Target target = ranges.find(bytes, rows.getKeyOffset(), rows.getKeyLength());
      if (target != null && lsn > target.fromLsn) {
        target.buffer.addEntry(rows);
      }
    }
  }
}
