package io.regionstore.client.internal.scan;

import io.regionstore.client.AggregateGroup;
import io.regionstore.client.AggregateMemory;
import io.regionstore.client.AggregateReader;
import io.regionstore.client.Aggregation;
import io.regionstore.client.ColumnSummary;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.Scan;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.AggregatePage;
import io.regionstore.protocol.GroupAccumulator;
import io.regionstore.protocol.PartialGroup;
import io.regionstore.protocol.PartialSummary;
import io.regionstore.runtime.Futures;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Combines the pages of an aggregate in scan order, each once. Without a row or series limit it
 * divides the range at the known region boundaries, and reads several parts concurrently. Its state
 * is confined to the event loop.
 */
public final class AggregateCursor implements AggregateReader {
  private static final int MAX_PART_COUNT = 16;

  /** A part reads no further page while this many bytes of its pages wait to be combined. */
  private static final int MAX_BUFFERED_BYTES = 128 << 10;

  /** The expected heap of a page until the first one has arrived. */
  private static final int INITIAL_PAGE_HEAP_BYTES = 2 << 20;

  /** A key range, and its pages that have not been combined. */
  private static final class Part {
    final ScanCursor cursor;
    final Deque<AggregatePage> pages = new ArrayDeque<>();
    long bufferedBytes;

    /** The estimated heap of {@link #pages}. */
    long heapBytes;

    /** The expected heap of the page that is being prefetched. */
    long prefetchBytes;

    boolean isReading;

    Part(ScanCursor cursor) {
      this.cursor = cursor;
    }
  }

  private final TableRouter router;
  private final boolean isDivisible;
  private final GroupAccumulator groups;
  private final AggregateMemory memory;
  private final long maxReadBytes;

  /** In scan order. Only the first {@link #MAX_PART_COUNT} are read. */
  private final List<Part> parts = new ArrayList<>();

  /** The first cursor that has received a page. */
  private @Nullable ScanCursor referenceCursor;

  private long latestPageHeapBytes = INITIAL_PAGE_HEAP_BYTES;
  private @Nullable CompletableFuture<List<AggregateGroup>> pendingRead;
  private @Nullable Throwable failure;
  private final PageBuffer<List<AggregateGroup>> buffer;

  public AggregateCursor(
      TableReader tableReader, Scan scan, Aggregation aggregation, CallerScope scope) {
    this(tableReader, scan, aggregation, scope, null, AggregateMemory.UNLIMITED, Long.MAX_VALUE);
  }

  AggregateCursor(
      TableReader tableReader,
      Scan scan,
      Aggregation aggregation,
      CallerScope scope,
      @Nullable DefaultQueryReader query,
      AggregateMemory memory,
      long maxReadBytes) {
    this.memory = memory;
    this.maxReadBytes = maxReadBytes;
    router = tableReader.router;
    buffer = PageBuffer.createWithoutRetries(router.context, this::startRead);
    isDivisible =
        !scan.isReverse && scan.maxRowCount == Long.MAX_VALUE && scan.series.maxRowCount() == 0;
    groups = new GroupAccumulator(aggregation.columns.size(), scan.isReverse);
    boolean needsCells = !aggregation.columns.isEmpty() || aggregation.bucketMicros > 0;
    parts.add(
        new Part(
            ScanCursor.forAggregate(
                tableReader,
                needsCells ? scan : scan.withSelection(scan.selection.withKeysOnly()),
                aggregation,
                scope.withCancellation(this::hasFailed))));
    parts.get(0).cursor.query = query;
  }

  @Override
  public CompletableFuture<List<AggregateGroup>> readNextGroups() {
    return buffer.takePage();
  }

  /** Returns all groups. Called on the event loop. */
  public CompletableFuture<List<AggregateGroup>> collectGroups() {
    var result = new CompletableFuture<List<AggregateGroup>>();
    collectGroups(new ArrayList<>(), result);
    return result;
  }

  private void collectGroups(
      List<AggregateGroup> collected, CompletableFuture<List<AggregateGroup>> result) {
    Futures.handleOutcome(
        startRead(),
        nextGroups -> {
          if (collected.addAll(nextGroups)) {
            collectGroups(collected, result);
          } else {
            result.complete(collected);
          }
        },
        result::completeExceptionally);
  }

  private boolean hasFailed() {
    return failure != null || buffer.hasEnded();
  }

  private CompletableFuture<List<AggregateGroup>> startRead() {
    var result = new CompletableFuture<List<AggregateGroup>>();
    pendingRead = result;
    continueRead();
    return result;
  }

  private void continueRead() {
    List<PartialGroup> completeGroups = List.of();
    if (pendingRead != null && failure == null) {
      try {
        if (!groups.hasCompleteGroups()) {
          Arguments.runCheck(this::combinePages);
        }
        completeGroups = groups.takeCompleteGroups(maxReadBytes);
      } catch (RuntimeException invalid) {
        failure = invalid;
      }
    }
    long heapBytes = estimateHeapBytes();
    if (failure == null && !memory.tryResize(heapBytes, /* isPrefetch= */ false)) {
      failure =
          new RequestRefusedException("no memory for %d bytes of groups".formatted(heapBytes));
    }
    for (int index = 0; index < Math.min(MAX_PART_COUNT, parts.size()) && !hasFailed(); index++) {
      readPageIfIdle(parts.get(index), /* isPrefetch= */ index > 0);
    }
    if (failure != null) {
      groups.discardGroups();
      parts.forEach(part -> part.pages.clear());
    }
    CompletableFuture<List<AggregateGroup>> read = pendingRead;
    if (read != null && failure != null) {
      pendingRead = null;
      read.completeExceptionally(failure);
    } else if (read != null && (!completeGroups.isEmpty() || parts.isEmpty())) {
      pendingRead = null;
      read.complete(completeGroups.stream().map(AggregateCursor::decodeGroup).toList());
    }
  }

  private long estimateHeapBytes() {
    return groups.getHeapBytes()
        + parts.stream().mapToLong(part -> part.heapBytes + part.prefetchBytes).sum();
  }

  private void combinePages() {
    while (!parts.isEmpty()) {
      Part part = parts.get(0);
      while (!part.pages.isEmpty()) {
        part.pages.remove().getGroupsList().forEach(groups::addGroup);
      }
      part.bufferedBytes = 0;
      part.heapBytes = 0;
      if (part.isReading || !part.cursor.isFinished()) {
        return;
      }
      parts.remove(0);
    }
    groups.finishSeries();
  }

  private void readPageIfIdle(Part part, boolean isPrefetch) {
    if (part.isReading || part.cursor.isFinished() || part.bufferedBytes >= MAX_BUFFERED_BYTES) {
      return;
    }
    if (isPrefetch) {
      if (!memory.tryResize(estimateHeapBytes() + latestPageHeapBytes, /* isPrefetch= */ true)) {
        return;
      }
      part.prefetchBytes = latestPageHeapBytes;
    }
    if (isDivisible && part.equals(parts.get(parts.size() - 1))) {
      part.cursor.splitAtRegionEnd().ifPresent(remainder -> parts.add(new Part(remainder)));
    }
    part.isReading = true;
    Futures.handleOutcome(
        part.cursor.readAggregatePage().thenAccept(page -> bufferPage(part, page)),
        (unused, pageFailure) -> {
          failure = failure == null ? pageFailure : failure;
          continueRead();
        });
  }

  private void bufferPage(Part part, AggregatePage page) {
    if (referenceCursor == null) {
      referenceCursor = part.cursor;
    }
    part.cursor.checkSameTableAndSeries(referenceCursor);
    part.isReading = false;
    part.prefetchBytes = 0;
    latestPageHeapBytes =
        page.getGroupsList().stream().mapToLong(GroupAccumulator::estimateHeapBytes).sum();
    if (page.getGroupsCount() > 0) {
      part.pages.add(page);
      part.bufferedBytes += page.getSerializedSize();
      part.heapBytes += latestPageHeapBytes;
    }
  }

  private static AggregateGroup decodeGroup(PartialGroup group) {
    return new AggregateGroup(
        group.getSeries().toByteArray(),
        group.getBucketStartMicros(),
        group.getRowCount(),
        group.getSummariesList().stream().map(AggregateCursor::decodeSummary).toList());
  }

  private static Optional<ColumnSummary> decodeSummary(PartialSummary summary) {
    if (summary.getCount() == 0) {
      return Optional.empty();
    }
    return Optional.of(
        new ColumnSummary(
            summary.getCount(),
            new BigDecimal(summary.getMin()),
            new BigDecimal(summary.getMax()),
            new BigDecimal(summary.getSum()),
            new BigDecimal(summary.getFirst()),
            new BigDecimal(summary.getLast())));
  }
}
