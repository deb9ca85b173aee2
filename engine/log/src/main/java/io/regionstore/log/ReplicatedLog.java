package io.regionstore.log;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileService;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The writer of one log: sends batches and barriers to the current segment, and rolls to a spare.
 *
 * <p>Only responses from the current segment count. After a roll, everything outstanding is sent
 * again, in order. A failure of a segment, {@code FENCED} included, only causes a roll: the log
 * record alone says whether the log is fenced. All state is owned by the event loop.
 */
final class ReplicatedLog implements WriteAheadLog, SegmentChain.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicatedLog.class);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  /** Checks without a response that cause a roll. Each such roll doubles it, until a response. */
  private static final int MIN_STALLED_CHECK_COUNT = 2;

  private static final int MAX_STALLED_CHECK_COUNT = 64;

  /** The bytes in flight for which one more check may pass without a response. */
  private static final int BYTES_PER_STALLED_CHECK = 8 << 20;

  private static final int MAX_APPENDS_IN_FLIGHT = 4;

  /**
   * A segment with no needed entry is left once it exceeds the space for flushes divided by this.
   */
  private static final int MAX_RELEASED_SPACE_DIVISOR = 16;

  private static final Duration MAX_WAKE_UP_DELAY = Duration.ofMillis(1);

  /** Barriers that no append carries may be this much more frequent, since they need no fsync. */
  private static final int BARRIERS_PER_INTERVAL = 4;

  /** How long appends may stall, while barriers complete, before the log reports a stall. */
  private static final Duration DISK_STALL_GRACE = Duration.ofSeconds(10);

  private final Environment environment;
  private final EventLoop loop;
  private final long logId;
  private final long segmentSizeBytes;
  private final long groupCommitIntervalNanos;
  private final GroupCommitPolicy policy;
  private final BatchEncoder encoder;
  private final SegmentChain segments;
  private final BatchQueue batches;
  private final DictionaryWriter dictionaries;
  private final BarrierQueue barriers;
  private final BarrierQueue clockBarriers;
  private final StallFilter stallFilter;
  private final SendPacer appendPacer;
  private final SendPacer barrierPacer;
  private final SendPacer clockBarrierPacer;
  private final CompletableFuture<WriteAheadLog> startedFuture = new CompletableFuture<>();
  private final CompletableFuture<Void> fencedFuture = new CompletableFuture<>();
  private @Nullable LogFencedException closedFailure;
  private LogPosition replayStart = LogPosition.START;
  private boolean isBarrierInFlight;
  private boolean isAwaitingSpace;
  private long lastAppendLatencyNanos = Long.MAX_VALUE;
  private long lastResponseNanos;

  /** What the size of the last batch added to the group commit interval. */
  private long lastExtraIntervalNanos;

  private boolean hasResponseSinceCheck;
  private int stalledCheckCount;
  private int stalledCheckLimit = MIN_STALLED_CHECK_COUNT;

  ReplicatedLog(
      ProcessContext context, FileService fileService, LogRecordStore records, long logId) {
    Duration interval = context.settings().get(LogSettings.GROUP_COMMIT_INTERVAL);
    this.environment = context.environment();
    this.loop = environment.getEventLoop();
    this.logId = logId;
    this.lastResponseNanos = loop.getMonotonicNanos();
    this.segmentSizeBytes = context.settings().get(LogSettings.SEGMENT_SIZE);
    this.groupCommitIntervalNanos = interval.toNanos();
    this.policy = new GroupCommitPolicy(interval, loop.getMonotonicNanos());
    this.encoder =
        new BatchEncoder(
            environment,
            context.settings().get(LogSettings.COMPRESSION),
            context.features(),
            this::sendBatches);
    this.batches = new BatchQueue(loop);
    this.dictionaries =
        new DictionaryWriter(batches, () -> scheduleBatch(/* isContended= */ false));
    this.barriers = new BarrierQueue(loop);
    this.clockBarriers = new BarrierQueue(loop);
    this.stallFilter = new StallFilter(CHECK_INTERVAL, loop.getMonotonicNanos());
    Duration maxUnresponsiveTime = interval.multipliedBy(2);
    this.appendPacer = new SendPacer(loop, maxUnresponsiveTime, this::sendBatches);
    this.barrierPacer = new SendPacer(loop, maxUnresponsiveTime, this::sendBarrier);
    this.clockBarrierPacer = new SendPacer(loop, maxUnresponsiveTime, this::sendBarrier);
    this.segments =
        new SegmentChain(
            environment, fileService, new LogRecordWriter(records, logId), logId, this);
  }

  /**
   * Completes once the log has a current segment. Every later record lists one, which a replay
   * requires. A spare is not enough, because it is dropped if it fails.
   */
  CompletableFuture<WriteAheadLog> start() {
    PeriodicTasks.repeatAtInterval(
        loop, CHECK_INTERVAL, () -> closedFailure == null, this::runPeriodicCheck);
    segments.maintainChain();
    return startedFuture;
  }

  @Override
  public long getLogId() {
    return logId;
  }

  @Override
  public long append(byte[] bytes, int offset, int length) {
    if (closedFailure != null) {
      return batches.skipEntry();
    }
    long lsn = dictionaries.addEntry(bytes, offset, length);
    appendPacer.recordArrival();
    barrierPacer.recordArrival();
    scheduleBatch(/* isContended= */ false);
    return lsn;
  }

  @Override
  public <T> CompletableFuture<T> runWithDictionary(
      byte[] bytes, int length, Supplier<CompletableFuture<T>> action) {
    return dictionaries.runWithDictionary(new EntryDictionary(bytes, length), action);
  }

  @Override
  public long getLastLsn() {
    return batches.getLastLsn();
  }

  @Override
  public LogPosition getEndPosition() {
    return replayStart.withLsn(getLastLsn());
  }

  @Override
  public CompletableFuture<Void> awaitDurable(long lsn) {
    return closedFailure != null ? failedFuture(closedFailure) : batches.awaitDurable(lsn);
  }

  @Override
  public CompletableFuture<Void> awaitReadBarrier() {
    if (closedFailure != null) {
      return failedFuture(closedFailure);
    }
    if (!isBarrierInFlight) {
      barrierPacer.scheduleSend(batches.hasUnsent() || batches.getSentCount() > 0);
    }
    return barriers.addBarrier();
  }

  @Override
  public CompletableFuture<Void> awaitClockBarrier() {
    if (closedFailure != null) {
      return failedFuture(closedFailure);
    }
    if (!isBarrierInFlight) {
      clockBarrierPacer.scheduleSend(batches.hasUnsent() || batches.getSentCount() > 0);
    }
    return clockBarriers.addOrderedBarrier();
  }

  @Override
  public void truncateThrough(long lsn) {
    segments.truncateThrough(lsn);
  }

  @Override
  public long findTruncationLsn(long maxBytes) {
    return segments.findTruncationLsn(maxBytes - batches.getPendingBytes());
  }

  @Override
  public List<Long> listUnsealedSegmentIds() {
    return segments.listUnsealedSegmentIds();
  }

  @Override
  public long getRetainedBytes() {
    return segments.getRetainedBytes() + batches.getPendingBytes();
  }

  @Override
  public long getPendingBytes() {
    return batches.getPendingBytes();
  }

  @Override
  public boolean isOutOfSpace() {
    Segment current = segments.getCurrent();
    return current != null && current.getWriter().getAdmissibleBytes() < batches.getPendingBytes();
  }

  @Override
  public long getAppendDelayNanos() {
    // The throughput mode's wait is no sign of overload.
    return Math.max(
        0, batches.getOldestAgeNanos() - (policy.isThroughputMode() ? lastExtraIntervalNanos : 0));
  }

  @Override
  public long getRequestIntervalNanos() {
    return policy.getRequestIntervalNanos();
  }

  @Override
  public Duration getStallDuration() {
    return Duration.ofNanos(
        stallFilter.excludePauses(measureStallNanos(), loop.getMonotonicNanos()));
  }

  private long getBarrierWaitNanos() {
    return Math.max(barriers.getWaitNanos(), clockBarriers.getWaitNanos());
  }

  private long measureStallNanos() {
    long appendStallNanos = batches.getStallNanos();
    long unresponsiveNanos =
        Math.min(
            Math.max(appendStallNanos, getBarrierWaitNanos()),
            loop.getMonotonicNanos() - lastResponseNanos);
    return Math.max(unresponsiveNanos, appendStallNanos - DISK_STALL_GRACE.toNanos());
  }

  @Override
  public CompletableFuture<Void> awaitFenced() {
    return fencedFuture;
  }

  @Override
  public void abort() {
    if (closedFailure == null) {
      var failure = new LogFencedException(logId);
      closedFailure = failure;
      segments.close();
      batches.failAll(failure);
      barriers.failAll(failure);
      clockBarriers.failAll(failure);
      startedFuture.completeExceptionally(failure);
      fencedFuture.complete(null);
    }
  }

  @Override
  public void handleSpareListed() {
    rollIfDue();
  }

  @Override
  public void handleFenced() {
    abort();
  }

  private void scheduleBatch(boolean isContended) {
    if (!canSendBatch()) {
      return;
    }
    if (batches.hasLargeUnsent(policy.getLargeBatchBytes())) {
      appendPacer.scheduleImmediateSend();
    } else {
      appendPacer.scheduleSend(isContended);
    }
  }

  /** A second append joins the pipeline only if it is large. */
  private boolean canSendBatch() {
    return batches.getSentCount() == 0
        ? batches.hasUnsent()
        : batches.getSentCount() < MAX_APPENDS_IN_FLIGHT
            && batches.hasLargeUnsent(policy.getLargeBatchBytes());
  }

  private void sendBatches() {
    while (canSendBatch()) {
      rollIfDue();
      Segment segment = getUsableSegment();
      // A due roll waits until the pipeline is empty, so that it repeats no entry.
      if (segment == null || (batches.getSentCount() > 0 && selectRollTarget().isPresent())) {
        return;
      }
      // A rejected append would close the segment, which the read barriers still need.
      isAwaitingSpace = segment.getWriter().isDiskFull();
      if (isAwaitingSpace) {
        return;
      }
      ByteBuffer encoded = encoder.tryEncode(batches.finishNextBatch(segment.getFileId()));
      if (encoded == null) {
        return;
      }
      sendBatch(segment, batches.takeNextBatch(), encoded);
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // The buffer comes from ByteBuffer.wrap.
  private void sendBatch(Segment segment, Batch batch, ByteBuffer encoded) {
    long sendNanos = loop.getMonotonicNanos();
    long intervalNanos = policy.recordCommit(batch.getSizeBytes(), sendNanos);
    lastExtraIntervalNanos = intervalNanos - groupCommitIntervalNanos;
    if (policy.isThroughputMode()) {
      // Every response waits for the next commit, so its request need not be read at once.
      loop.coalesceWakeUps(MAX_WAKE_UP_DELAY, Duration.ofNanos(2 * intervalNanos));
    }
    // An acknowledged append proves what a barrier proves. Barriers use it while the fsync takes
    // less time than the pacing of their own message may.
    boolean carriesBarriers = barriers.hasUnsent() && lastAppendLatencyNanos <= intervalNanos;
    long barrierSequence = carriesBarriers ? barriers.markSent() : 0;
    int encodedBytes = encoded.limit();
    appendPacer.recordSend(intervalNanos);
    // The next append is due first, and can carry the barriers that arrive until then.
    barrierPacer.recordSend(
        intervalNanos + (policy.isThroughputMode() ? intervalNanos : groupCommitIntervalNanos) / 2);
    awaitResponse(
        segment,
        segment.getWriter().append(encoded.array(), 0, encodedBytes),
        () -> {
          lastAppendLatencyNanos = loop.getMonotonicNanos() - sendNanos;
          batches.removeDurableBatch(batch);
          segment.recordDurable(batch, encodedBytes, lastResponseNanos);
          replayStart = segment.findReplayStart().orElse(replayStart);
          scheduleBatch(/* isContended= */ true);
          batch.getDurableFuture().complete(null);
          barriers.completeThrough(barrierSequence);
        });
  }

  private void sendBarrier() {
    Segment segment = getUsableSegment();
    if (segment == null
        || isBarrierInFlight
        || !(barriers.hasUnsent() || clockBarriers.hasUnsent())) {
      return;
    }
    long barrierSequence = barriers.markSent();
    long clockBarrierSequence = clockBarriers.markSent();
    isBarrierInFlight = true;
    // A write waits for this barrier and then for a commit, so it must not take a whole interval.
    clockBarrierPacer.recordSend(
        (groupCommitIntervalNanos + lastExtraIntervalNanos) / BARRIERS_PER_INTERVAL);
    // Under heavy writes, the messages of frequent barriers would take a tenth of the event loop.
    barrierPacer.recordSend(
        groupCommitIntervalNanos / BARRIERS_PER_INTERVAL
            + (batches.getPendingBytes() > 0 ? lastExtraIntervalNanos : 0));
    awaitResponse(
        segment,
        segment.getWriter().confirmNotFenced(),
        () -> {
          isBarrierInFlight = false;
          if (barriers.hasUnsent()) {
            barrierPacer.scheduleSend(true);
          }
          if (clockBarriers.hasUnsent()) {
            clockBarrierPacer.scheduleSend(true);
          }
          barriers.completeThrough(barrierSequence);
          clockBarriers.completeThrough(clockBarrierSequence);
        });
  }

  /** Runs {@code successHandler} if {@code call} succeeds while {@code segment} is in use. */
  private void awaitResponse(
      Segment segment, CompletableFuture<Void> call, Runnable successHandler) {
    Futures.logFailure(
        call.handle(
            (_, failure) -> {
              if (!segment.equals(getUsableSegment())) {
                return false;
              }
              if (failure == null) {
                lastResponseNanos = loop.getMonotonicNanos();
                hasResponseSinceCheck = true;
                successHandler.run();
              } else {
                handleSegmentFailure(segment, Futures.unwrap(failure));
              }
              return true;
            }),
        "handling a response to the log");
  }

  private void handleSegmentFailure(Segment segment, Throwable failure) {
    LOGGER.info(
        "segment {} of logId={} failed: {}", segment.getFileId(), logId, failure.getMessage());
    segment.markFailed();
    segments.verifyRecord();
    loop.execute(this::rollIfDue);
  }

  private @Nullable Segment getUsableSegment() {
    Segment current = segments.getCurrent();
    return closedFailure != null || current == null || current.hasFailed() ? null : current;
  }

  /** Returns the spare to roll to, if there is a reason to roll and a spare that serves it. */
  private Optional<Segment> selectRollTarget() {
    Segment current = getUsableSegment();
    long maxBytes = segmentSizeBytes + dictionaries.getSegmentExtensionBytes();
    if (current == null
        || current.getDurableBytes() + batches.getSentBytes() >= maxBytes
        || current.isExpired(loop.getMonotonicNanos())
        || (segments.isReleased(current) && isSpaceNeeded(current))) {
      return segments.selectSpare();
    }
    return current.isHealthy()
        ? Optional.empty()
        : segments.selectSpare().filter(Segment::isHealthy);
  }

  private boolean isSpaceNeeded(Segment segment) {
    return isOutOfSpace()
        || segment.getWriter().getUnreservedBytes() / MAX_RELEASED_SPACE_DIVISOR
            < segment.getDurableBytes();
  }

  private void rollIfDue() {
    if (closedFailure == null && (getUsableSegment() == null || batches.getSentCount() == 0)) {
      selectRollTarget().ifPresent(this::rollTo);
    }
  }

  private void rollTo(Segment spare) {
    boolean hasPredecessor = segments.getCurrent() != null;
    segments.rollTo(spare, batches.getSentCount() > 0);
    batches.requeueSentBatches();
    barriers.requeueSentGroups();
    clockBarriers.requeueSentGroups();
    isBarrierInFlight = false;
    stalledCheckCount = 0;
    appendPacer.scheduleSend(false);
    barrierPacer.scheduleSend(false);
    clockBarrierPacer.scheduleSend(false);
    if (hasPredecessor) {
      environment.reachFailpoint(Failpoint.LOG_ROLLED);
    } else {
      startedFuture.complete(this);
    }
  }

  /** Counts checks and not time, so that a pause of this process does not look like a stall. */
  private void runPeriodicCheck() {
    stallFilter.recordCheck(measureStallNanos(), loop.getMonotonicNanos());
    segments.probeSpares();
    if (batches.getStallNanos() < CHECK_INTERVAL.toNanos()
        && getBarrierWaitNanos() < CHECK_INTERVAL.toNanos()) {
      stalledCheckCount = 0;
      stalledCheckLimit = MIN_STALLED_CHECK_COUNT;
    } else {
      handleStall();
    }
    if (barriers.isEmpty()) {
      CompletableFuture<Void> _ = awaitReadBarrier();
    }
    hasResponseSinceCheck = false;
    rollIfDue();
    if (isAwaitingSpace) {
      scheduleBatch(/* isContended= */ false);
    }
  }

  private void handleStall() {
    segments.verifyRecord();
    stalledCheckCount = hasResponseSinceCheck ? 0 : stalledCheckCount + 1;
    if (stalledCheckCount >= stalledCheckLimit + batches.getSentBytes() / BYTES_PER_STALLED_CHECK) {
      segments
          .selectSpare()
          .ifPresent(
              spare -> {
                stalledCheckLimit = Math.min(2 * stalledCheckLimit, MAX_STALLED_CHECK_COUNT);
                rollTo(spare);
              });
    }
  }
}
