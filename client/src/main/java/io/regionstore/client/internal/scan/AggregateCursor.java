package io.regionstore.client.internal.scan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.client.AggregateGroup;
import io.regionstore.client.AggregateReader;
import io.regionstore.client.Aggregation;
import io.regionstore.client.ColumnSummary;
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

  /** A key range, and its pages that have not been combined. */
  private static final class Part {
    final ScanCursor cursor;
    final Deque<AggregatePage> pages = new ArrayDeque<>();
    long bufferedBytes;
    boolean isReading;

    Part(ScanCursor cursor) {
      this.cursor = cursor;
    }
  }

  private final TableRouter router;
  private final boolean isDivisible;
  private final GroupAccumulator groups;

  /** In scan order. Only the first {@link #MAX_PART_COUNT} are read. */
  private final List<Part> parts = new ArrayList<>();

  /** The first cursor that has received a page. */
  private @Nullable ScanCursor referenceCursor;

  private CompletableFuture<List<AggregateGroup>> latestRead = completedFuture(List.of());
  private @Nullable Throwable failure;
  private final PageBuffer<List<AggregateGroup>> buffer;

  public AggregateCursor(
      TableReader tableReader, Scan scan, Aggregation aggregation, CallerScope scope) {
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
    latestRead = result;
    continueRead();
    return result;
  }

  private void continueRead() {
    List<PartialGroup> completeGroups = List.of();
    if (!latestRead.isDone() && failure == null) {
      try {
        Arguments.runCheck(this::combinePages);
        completeGroups = groups.takeCompleteGroups();
      } catch (RuntimeException invalid) {
        failure = invalid;
      }
    }
    for (int index = 0; index < Math.min(MAX_PART_COUNT, parts.size()) && !hasFailed(); index++) {
      readPageIfIdle(parts.get(index));
    }
    if (failure != null) {
      latestRead.completeExceptionally(failure);
    } else if (!completeGroups.isEmpty() || parts.isEmpty()) {
      latestRead.complete(completeGroups.stream().map(AggregateCursor::decodeGroup).toList());
    }
  }

  private void combinePages() {
    while (!parts.isEmpty()) {
      Part part = parts.get(0);
      while (!part.pages.isEmpty()) {
        part.pages.remove().getGroupsList().forEach(groups::addGroup);
      }
      part.bufferedBytes = 0;
      if (part.isReading || !part.cursor.isFinished()) {
        return;
      }
      parts.remove(0);
    }
    groups.finishSeries();
  }

  private void readPageIfIdle(Part part) {
    if (part.isReading || part.cursor.isFinished() || part.bufferedBytes >= MAX_BUFFERED_BYTES) {
      return;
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
    if (page.getGroupsCount() > 0) {
      part.pages.add(page);
      part.bufferedBytes += page.getSerializedSize();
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
