package io.regionstore.log;

import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments of an open log, and the background work that keeps its record equal to them.
 *
 * <p>A segment is created, listed, a spare, current, retired, dropped from the record and deleted,
 * in that order. A roll only moves a spare in memory, so it waits for nothing. Owned by the event
 * loop.
 */
final class SegmentChain {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentChain.class);
  private static final int SPARE_COUNT = 2;

  /** Receives the results of the background work. */
  interface Listener {
    void handleSpareListed();

    void handleFenced();
  }

  private final Environment environment;
  private final FileService fileService;
  private final LogRecordWriter recordWriter;
  private final long logId;
  private final Listener listener;

  /** The retired segments, oldest first, and then the current one. */
  private final Deque<Segment> usedSegments = new ArrayDeque<>();

  private final List<Segment> spares = new ArrayList<>();
  private final List<Segment> unlistedSegments = new ArrayList<>();

  /** The files to delete once a record without them has been written. */
  private final List<Long> droppedFileIds = new ArrayList<>();

  /** The last segment of the last record that has been written and checked. */
  private @Nullable Segment lastListedSegment;

  /** The segment whose writer has retried a call since the record was last read. */
  private @Nullable Segment retryingSegment;

  private long releasedLsn;
  private long truncatedLsn;
  private boolean isCreating;
  private boolean isWritingRecord;
  private boolean isVerifyingRecord;
  private boolean isClosed;

  SegmentChain(
      Environment environment,
      FileService fileService,
      LogRecordWriter recordWriter,
      long logId,
      Listener listener) {
    this.environment = environment;
    this.fileService = fileService;
    this.recordWriter = recordWriter;
    this.logId = logId;
    this.listener = listener;
  }

  /** Returns the segment that takes appends and barriers, or null before the first roll. */
  @Nullable Segment getCurrent() {
    return usedSegments.peekLast();
  }

  /** Returns the first healthy spare, or else the first usable one. */
  Optional<Segment> selectSpare() {
    return spares.stream()
        .filter(Segment::isHealthy)
        .findFirst()
        .or(() -> spares.stream().filter(Segment::isUsable).findFirst());
  }

  /**
   * Makes {@code spare} the current segment, and seals its predecessor in the background.
   *
   * @param hasAppendsInFlight whether the predecessor has outstanding appends
   */
  void rollTo(Segment spare, boolean hasAppendsInFlight) {
    Segment predecessor = getCurrent();
    // The record's order must be the order of use.
    List.copyOf(spares.subList(0, spares.indexOf(spare))).forEach(this::dropSpare);
    spares.remove(spare);
    usedSegments.add(spare);
    if (predecessor != null) {
      sealSegment(predecessor, hasAppendsInFlight);
    }
    maintainChain();
  }

  void truncateThrough(long lsn) {
    if (lsn > releasedLsn) {
      releasedLsn = lsn;
      maintainChain();
    }
  }

  /** Returns whether {@code segment} has entries, none of which is still needed. */
  boolean isReleased(Segment segment) {
    return segment.getDurableBytes() > 0 && segment.getLastDurableLsn() <= releasedLsn;
  }

  List<Long> listUnsealedSegmentIds() {
    return usedSegments.stream()
        .filter(segment -> !segment.isSealed() && segment.getLastDurableLsn() > releasedLsn)
        .map(Segment::getFileId)
        .toList();
  }

  long getRetainedBytes() {
    long retainedBytes = 0;
    for (Segment segment : usedSegments) {
      retainedBytes += segment.getLastDurableLsn() > releasedLsn ? segment.getDurableBytes() : 0;
    }
    return retainedBytes;
  }

  long findTruncationLsn(long maxBytes) {
    long remainingBytes = maxBytes;
    long nowNanos = environment.getEventLoop().getMonotonicNanos();
    for (Segment segment : usedSegments.reversed()) {
      remainingBytes -= segment.getDurableBytes();
      if ((remainingBytes < 0 || segment.isExpired(nowNanos))
          && segment.getLastDurableLsn() > releasedLsn) {
        return segment.getLastDurableLsn();
      }
    }
    return 0;
  }

  /** Replaces spares whose replicas have failed or restarted, before a roll needs them. */
  void probeSpares() {
    spares.stream().filter(Segment::hasFailed).toList().forEach(this::dropSpare);
    if (spares.size() == SPARE_COUNT) {
      // One degraded spare stays, because a better one may be unobtainable.
      spares.stream().filter(spare -> !spare.isHealthy()).findFirst().ifPresent(this::dropSpare);
    }
    for (Segment spare : spares) {
      spare
          .getWriter()
          .confirmNotFenced()
          .exceptionally(
              failure -> {
                spare.markFailed();
                return null;
              });
    }
    maintainChain();
  }

  /** Reads the record, and reports to the listener if the log is fenced. */
  void verifyRecord() {
    if (!isVerifyingRecord) {
      isVerifyingRecord = true;
      finishStep(
          recordWriter.readOpenVersion().thenRun(this::abandonRetryingSegment),
          "reading",
          () -> isVerifyingRecord = false);
    }
  }

  /** Starts whichever of truncation, listing and creation is due and is not running. */
  void maintainChain() {
    if (isClosed) {
      return;
    }
    while (usedSegments.size() > 1 && usedSegments.getFirst().getLastDurableLsn() <= releasedLsn) {
      Segment oldest = usedSegments.removeFirst();
      truncatedLsn = Math.max(truncatedLsn, oldest.getLastDurableLsn());
      droppedFileIds.add(oldest.getFileId());
    }
    if (!isWritingRecord && !(unlistedSegments.isEmpty() && droppedFileIds.isEmpty())) {
      isWritingRecord = true;
      finishStep(
          retryWhileOpen(this::writeRecord),
          "writing the record of",
          () -> isWritingRecord = false);
    }
    if (!isCreating && spares.size() + unlistedSegments.size() < SPARE_COUNT) {
      isCreating = true;
      finishStep(
          retryWhileOpen(this::createSegment), "creating a segment of", () -> isCreating = false);
    }
  }

  void close() {
    isClosed = true;
    Stream.of(Stream.ofNullable(getCurrent()), spares.stream(), unlistedSegments.stream())
        .flatMap(Function.identity())
        .forEach(segment -> segment.getWriter().abandon());
  }

  private CompletableFuture<Void> createSegment() {
    return fileService
        .createFile(FileKind.LOG_SEGMENT, logId)
        .thenAccept(
            writer -> {
              environment.reachFailpoint(Failpoint.LOG_SEGMENT_CREATED);
              if (isClosed) {
                writer.abandon();
              } else {
                var segment = new Segment(writer);
                writer.setRetryCondition(() -> retainIfIrreplaceable(segment));
                unlistedSegments.add(segment);
              }
            });
  }

  /**
   * Returns whether the writer of {@code segment} must retry instead of closing. A new segment
   * needs the coordinators, so the last usable one stays open until they respond.
   */
  private boolean retainIfIrreplaceable(Segment segment) {
    List<Segment> usableSegments =
        Stream.concat(Stream.ofNullable(getCurrent()), spares.stream())
            .filter(Segment::isUsable)
            .toList();
    if (!usableSegments.equals(List.of(segment))) {
      return false;
    }
    retryingSegment = segment;
    verifyRecord();
    return true;
  }

  /** A closed writer records its final length, so that a recovery needs fewer of its replicas. */
  private void abandonRetryingSegment() {
    Segment segment = retryingSegment;
    retryingSegment = null;
    if (segment != null) {
      segment.getWriter().abandon();
    }
  }

  private CompletableFuture<Void> writeRecord() {
    List<Segment> addedSegments = List.copyOf(unlistedSegments);
    List<Long> removedFileIds = List.copyOf(droppedFileIds);
    LogRecord.Builder logRecord = LogRecordStore.createBuilder().setTruncatedLsn(truncatedLsn);
    List<Segment> listedSegments =
        Stream.of(usedSegments, spares, addedSegments).flatMap(Collection::stream).toList();
    listedSegments.forEach(segment -> logRecord.addSegmentIds(segment.getFileId()));
    return recordWriter
        .writeRecord(logRecord.build())
        .thenCompose(_ -> checkListing(addedSegments))
        .thenRun(
            () -> {
              if (!listedSegments.isEmpty()) {
                lastListedSegment = listedSegments.getLast();
              }
              if (!removedFileIds.isEmpty()) {
                environment.reachFailpoint(Failpoint.LOG_TRUNCATED);
                droppedFileIds.removeAll(removedFileIds);
                removedFileIds.forEach(this::deleteSegment);
              }
              if (!addedSegments.isEmpty() && !isClosed) {
                environment.reachFailpoint(Failpoint.LOG_SEGMENT_LISTED);
                unlistedSegments.removeAll(addedSegments);
                spares.addAll(addedSegments);
                listener.handleSpareListed();
              }
            });
  }

  /**
   * The recovery of an older record calls none of the servers that only {@code addedSegments} have,
   * so the servers of that record's last segment must detect the rollback too.
   */
  private CompletableFuture<Void> checkListing(List<Segment> addedSegments) {
    var checks = new ArrayList<CompletableFuture<Void>>();
    addedSegments.forEach(segment -> checks.add(segment.getWriter().checkCoordinatorsAreCurrent()));
    if (!addedSegments.isEmpty() && lastListedSegment != null) {
      checks.add(lastListedSegment.getWriter().advanceCatalogVersions());
    }
    return Futures.awaitAll(checks);
  }

  private void dropSpare(Segment spare) {
    spares.remove(spare);
    spare.getWriter().abandon();
    droppedFileIds.add(spare.getFileId());
  }

  private void sealSegment(Segment segment, boolean hasAppendsInFlight) {
    CompletableFuture<Void> sealing =
        segment.hasFailed() || hasAppendsInFlight
            ? recoverSegment(segment)
            : segment.getWriter().seal().exceptionallyCompose(failure -> recoverSegment(segment));
    Futures.logFailure(
        sealing.thenRun(segment::markSealed), "sealing segment " + segment.getFileId());
  }

  private CompletableFuture<Void> recoverSegment(Segment segment) {
    segment.getWriter().abandon();
    return retryWhileOpen(
        () ->
            usedSegments.contains(segment)
                ? fileService.fenceAndSeal(segment.getFileId()).thenRun(() -> {})
                : Futures.completedVoid());
  }

  private void deleteSegment(long fileId) {
    Futures.logFailure(
        retryWhileOpen(() -> fileService.deleteFile(fileId)), "deleting segment " + fileId);
  }

  private CompletableFuture<Void> retryWhileOpen(Supplier<CompletableFuture<Void>> attempt) {
    return Futures.retry(
        environment,
        Futures::isTransient,
        () -> isClosed ? Futures.completedVoid() : attempt.get());
  }

  /** After a failure other than the fence, the log's next periodic check repeats the step. */
  private void finishStep(CompletableFuture<?> step, String description, Runnable clearFlag) {
    Futures.logFailure(
        step.handle(
            (result, failure) -> {
              clearFlag.run();
              if (failure == null) {
                maintainChain();
              } else if (Futures.unwrap(failure) instanceof LogFencedException) {
                listener.handleFenced();
              } else {
                LOGGER.warn(
                    "{} logId={} failed: {}",
                    description,
                    logId,
                    Futures.unwrap(failure).toString());
              }
              return result;
            }),
        description + " log " + logId);
  }
}
