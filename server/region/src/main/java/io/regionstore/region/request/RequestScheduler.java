package io.regionstore.region.request;

import io.regionstore.region.core.OverloadCause;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.LatencyHistogram;
import io.regionstore.runtime.MetricSink;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides when client requests get the event loop. Control traffic, such as heartbeats, log
 * acknowledgements, read barriers and metadata commits, bypasses it, and so waits for one turn and
 * never for the queue.
 *
 * <p>A request runs as one or more steps. A step runs inline while the turn has budget left and no
 * step is queued. A small request also passes queued bulk work. Any other step joins one of its
 * table's queues: for small requests, bulk reads or bulk writes. The queue that has used the least
 * time runs next, and serves its clients in round-robin order. The event loop polls its sockets
 * between turns.
 *
 * <p>Confined to the event loop. See journal/decisions/request-scheduling.md and
 * journal/decisions/overload.md.
 */
public final class RequestScheduler {
  private static final Duration STEP_TIMEOUT = Duration.ofMillis(50);

  static final Duration TURN_BUDGET = Duration.ofMillis(4);

  /** Longer than an ordinary batch takes, since a sliced get costs its client a round trip. */
  static final Duration STEP_BUDGET = Duration.ofMillis(10);

  /** Below the client's attempt timeout, so that a request and its retry are not both executed. */
  static final Duration MAX_QUEUE_DELAY = Duration.ofSeconds(3);

  /** A queue that has not been empty for this long holds no burst, but an overload. */
  static final Duration OVERLOAD_INTERVAL = Duration.ofSeconds(1);

  /**
   * During an overload, a small request waits for this share of its timeout. That is twice the
   * latency at which clients keep their send windows, so a backlog is not sent twice.
   */
  private static final double OVERLOAD_TIMEOUT_SHARE = 0.25;

  /** The least such wait, and that of a request without a timeout. */
  private static final Duration MIN_OVERLOAD_QUEUE_DELAY = Duration.ofMillis(250);

  /** Bulk work yields to small requests for this long after one has arrived. */
  static final Duration CONTENTION_INTERVAL = Duration.ofMillis(250);

  /** The step and turn budget of yielding bulk work. A small request needs several polls. */
  static final Duration BULK_BUDGET = Duration.ofMillis(1);

  /** Yielding bulk writes wait above this log backlog, which a small write would wait behind. */
  static final long MAX_BULK_LOG_BYTES = 512 << 10;

  /** Guarantees progress to bulk writes, whatever the log's backlog. */
  static final Duration MAX_BULK_DEFERRAL = Duration.ofMillis(20);

  /** For all shards of a process. One table may fill half of the part of a shard. */
  public static final long MAX_QUEUED_BYTES = 128 << 20;

  static final long OVERHEAD_BYTES_PER_STEP = 1 << 10;
  private static final int MAX_FINISH_TIME_COUNT = 1_024;

  /**
   * After two longer steps in succession, a table's queue pauses for as long as the second took,
   * because a large log append or response needs many polls of its socket. A single long step may
   * be an ordinary one that met a pause of the process.
   */
  private static final Duration LONG_STEP = STEP_BUDGET.multipliedBy(4);

  private static final Duration MAX_PAUSE = Duration.ofMillis(500);

  /** A request, as the scheduler sees it. No method may throw. */
  interface Request {
    long getTableId();

    /** Identifies the connection on which the request arrived. */
    String getClient();

    /** Returns whether the request is a long scan or a large batch. */
    boolean isBulk();

    boolean isWrite();

    /** Returns whether the client has probably waited for the opening of the request's region. */
    boolean isPartOfBacklog();

    /** Returns whether the client has stopped waiting for the response. */
    boolean isExpired(long nowNanos);

    /** Returns how long the client waits for the response in all, or 0 if it has not said so. */
    long getTimeoutNanos();

    /**
     * Returns a number in [0, 1) that is equal for the parts of a batch on all servers. So they
     * reject the same batches, instead of one part of most.
     */
    double getOverloadPriority();

    /** Returns the encoded size of the request. */
    int getSizeBytes();

    /** Runs the next step, which should end once {@link #isStepBudgetSpent} is true. */
    void runStep();

    /** Responds that the server is overloaded. No row of a write has been applied then. */
    void reject(OverloadCause cause);
  }

  private record QueuedStep(Request request, boolean isFirst, long sizeBytes, long enqueuedNanos) {}

  private record QueueKey(long tableId, boolean isBulk, boolean isBulkWrite) {
    QueueKey(Request request) {
      this(request.getTableId(), request.isBulk(), request.isBulk() && request.isWrite());
    }
  }

  private static final class TableQueue {
    final QueueKey key;
    final long createdNanos;
    final RoundRobinQueue<QueuedStep> steps = new RoundRobinQueue<>();

    /**
     * These run first: they hold the blocks that they waited for, or have waited for an opening.
     */
    final ArrayDeque<QueuedStep> unblockedSteps = new ArrayDeque<>();

    long sizeBytes;

    /** The scheduler's virtual time when this queue was created, plus the time of its steps. */
    long virtualNanos;

    /** The time of its steps since the last {@link #LONG_STEP}. */
    long nanosSinceLongStep = LONG_STEP.toNanos();

    long lastStepNanos;

    TableQueue(QueueKey key, long createdNanos) {
      this.key = key;
      this.createdNanos = createdNanos;
      this.lastStepNanos = createdNanos;
    }
  }

  private final EventLoop loop;
  private final long maxQueuedBytes;
  private final LongSupplier pendingLogBytes;
  private final LatencyHistogram queueDelays = new LatencyHistogram();
  private final Map<QueueKey, TableQueue> queuesByKey = new HashMap<>();

  /** The queues of {@link #queuesByKey}, except those that are running or paused. */
  private final PriorityQueue<TableQueue> readyQueues =
      new PriorityQueue<>(Comparator.comparingLong(queue -> queue.virtualNanos));

  /**
   * The virtual time at which a table's last costly step ended. Without it, a table that sends one
   * costly request at a time would start each as a new queue, ahead of all others.
   */
  private final LinkedHashMap<QueueKey, Long> finishNanosByKey = new LinkedHashMap<>();

  private long virtualNanos;
  private long queuedBytes;
  private int smallQueueCount;

  // The time of this turn's ordinary steps, and of its yielding bulk steps.
  private long turnNanos;
  private long yieldingNanos;

  private long stepStartNanos;
  private long stepBudgetNanos;
  private long contentionEndNanos;
  private boolean isStepRunning;
  private boolean isYielding;
  private boolean isTurnScheduled;
  private long queuedStepCount;
  private long rejectionCount;

  public RequestScheduler(EventLoop loop, long maxQueuedBytes, LongSupplier pendingLogBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
    this.loop = loop;
    this.pendingLogBytes = pendingLogBytes;
    this.contentionEndNanos = loop.getMonotonicNanos();
  }

  /** Runs or queues the first step of {@code request}, or rejects it. */
  void startRequest(Request request) {
    long nowNanos = loop.getMonotonicNanos();
    if (!request.isBulk()) {
      contentionEndNanos = nowNanos + CONTENTION_INTERVAL.toNanos();
    }
    if (request.isExpired(nowNanos)) {
      rejectRequest(request, OverloadCause.DEADLINE);
      return;
    }
    if (tryRunInline(request, nowNanos)) {
      return;
    }
    if (isQueueFull(new QueueKey(request))) {
      rejectRequest(request, OverloadCause.QUEUE_FULL);
    } else {
      enqueueStep(request, /* isFirst= */ true);
    }
  }

  /**
   * Runs or queues a further step. That of a write is never rejected, since an earlier one may have
   * applied rows.
   */
  void resumeRequest(Request request) {
    long nowNanos = loop.getMonotonicNanos();
    if (!request.isWrite() && request.isExpired(nowNanos)) {
      rejectRequest(request, OverloadCause.DEADLINE);
    } else if (!tryRunInline(request, nowNanos)) {
      enqueueStep(request, /* isFirst= */ false);
    }
  }

  long getMaxQueuedBytes() {
    return maxQueuedBytes;
  }

  /** Returns whether the running step has taken {@link #STEP_BUDGET} or {@link #BULK_BUDGET}. */
  boolean isStepBudgetSpent() {
    return loop.getMonotonicNanos() - stepStartNanos >= stepBudgetNanos;
  }

  /**
   * Returns whether the running step is delaying the heartbeats, with or without other requests.
   */
  boolean isStepTimedOut() {
    return isStepRunning && loop.getMonotonicNanos() - stepStartNanos >= STEP_TIMEOUT.toNanos();
  }

  boolean isRunningBesideSmallRequests() {
    return isStepRunning && isYielding;
  }

  /** Returns whether the running step is bulk work beside small requests, and has had its turn. */
  boolean shouldBulkStepYield() {
    return shouldBulkStepYield(BULK_BUDGET);
  }

  boolean shouldBulkStepYield(Duration budget) {
    return isRunningBesideSmallRequests()
        && loop.getMonotonicNanos() - stepStartNanos >= budget.toNanos();
  }

  /** Returns whether small requests have arrived recently, to which bulk work should yield. */
  boolean isContended() {
    return isContended(loop.getMonotonicNanos());
  }

  public void reportMetrics(MetricSink sink) {
    sink.addHistogram("request.queue.delay.seconds", "How long queued steps waited", queueDelays);
    sink.addGauge(
        "request.queue.bytes", "Requests that wait for the event loop", (double) queuedBytes);
    sink.addCounter(
        "request.queue.steps", "Steps of requests that were queued", (double) queuedStepCount);
    sink.addCounter(
        "request.queue.rejections",
        "Requests rejected by a full or slow queue",
        (double) rejectionCount);
  }

  private boolean tryRunInline(Request request, long nowNanos) {
    boolean mustWait =
        request.isBulk()
            ? !queuesByKey.isEmpty()
                || isTurnBudgetSpent()
                || (request.isWrite() && isLogContended(nowNanos))
            : smallQueueCount > 0 || turnNanos >= TURN_BUDGET.toNanos();
    if (mustWait || isStepRunning) {
      return false;
    }
    runTimedStep(request, nowNanos);
    scheduleTurnIfNeeded();
    return true;
  }

  private boolean isContended(long nowNanos) {
    return contentionEndNanos - nowNanos > 0;
  }

  private boolean isLogContended(long nowNanos) {
    return isContended(nowNanos) && pendingLogBytes.getAsLong() > MAX_BULK_LOG_BYTES;
  }

  private boolean mustWaitForLog(TableQueue queue, long nowNanos) {
    return queue.key.isBulkWrite()
        && isLogContended(nowNanos)
        && nowNanos - queue.lastStepNanos < MAX_BULK_DEFERRAL.toNanos();
  }

  private boolean isTurnBudgetSpent() {
    return turnNanos >= TURN_BUDGET.toNanos() || yieldingNanos >= BULK_BUDGET.toNanos();
  }

  private boolean isQueueFull(QueueKey key) {
    TableQueue queue = queuesByKey.get(key);
    return queuedBytes >= maxQueuedBytes
        || (queue != null && queue.sizeBytes >= maxQueuedBytes / 2);
  }

  private void enqueueStep(Request request, boolean isFirst) {
    long nowNanos = loop.getMonotonicNanos();
    var key = new QueueKey(request);
    TableQueue queue = queuesByKey.get(key);
    if (queue == null) {
      queue = new TableQueue(key, nowNanos);
      queue.virtualNanos = Math.max(virtualNanos, finishNanosByKey.getOrDefault(key, 0L));
      queuesByKey.put(key, queue);
      smallQueueCount += key.isBulk() ? 0 : 1;
      readyQueues.add(queue);
    }
    long sizeBytes = OVERHEAD_BYTES_PER_STEP + request.getSizeBytes();
    var step = new QueuedStep(request, isFirst, sizeBytes, nowNanos);
    if ((isFirst || isStepRunning) && !request.isPartOfBacklog()) {
      queue.steps.addElement(request.getClient(), step, /* isUrgent= */ !isFirst);
    } else {
      queue.unblockedSteps.add(step);
    }
    queue.sizeBytes += sizeBytes;
    queuedBytes += sizeBytes;
    queuedStepCount++;
    scheduleTurnIfNeeded();
  }

  /** A running step's caller repeats this call, when the length of the turn is known. */
  private void scheduleTurnIfNeeded() {
    if (!isTurnScheduled && !isStepRunning && (isTurnBudgetSpent() || !readyQueues.isEmpty())) {
      isTurnScheduled = true;
      loop.schedule(Duration.ZERO, this::runTurn);
    }
  }

  private void runTurn() {
    turnNanos = 0;
    yieldingNanos = 0;
    try {
      while (!readyQueues.isEmpty() && !isTurnBudgetSpent()) {
        runNextStep(readyQueues.remove());
      }
    } finally {
      isTurnScheduled = false;
      scheduleTurnIfNeeded();
    }
  }

  private void runNextStep(TableQueue queue) {
    long nowNanos = loop.getMonotonicNanos();
    if (mustWaitForLog(queue, nowNanos)) {
      loop.schedule(BULK_BUDGET, () -> releaseQueue(queue));
      return;
    }
    queue.lastStepNanos = nowNanos;
    QueuedStep step =
        queue.unblockedSteps.isEmpty() ? queue.steps.removeNext() : queue.unblockedSteps.remove();
    queue.sizeBytes -= step.sizeBytes;
    queuedBytes -= step.sizeBytes;
    virtualNanos = queue.virtualNanos;
    long stepNanos = 0;
    queueDelays.recordNanos(nowNanos - step.enqueuedNanos);
    OverloadCause cause = findRejectionCause(queue, step, nowNanos);
    if (cause != null) {
      rejectRequest(step.request, cause);
    } else {
      stepNanos = runTimedStep(step.request, nowNanos);
    }
    boolean isLong = stepNanos > LONG_STEP.toNanos();
    boolean needsPause = isLong && queue.nanosSinceLongStep < LONG_STEP.toNanos();
    queue.virtualNanos += stepNanos;
    queue.nanosSinceLongStep = isLong ? 0 : queue.nanosSinceLongStep + stepNanos;
    if (needsPause) {
      loop.schedule(
          Duration.ofNanos(Math.min(stepNanos, MAX_PAUSE.toNanos())), () -> releaseQueue(queue));
    } else {
      releaseQueue(queue);
    }
  }

  private static @Nullable OverloadCause findRejectionCause(
      TableQueue queue, QueuedStep step, long nowNanos) {
    if ((step.isFirst || !step.request.isWrite()) && step.request.isExpired(nowNanos)) {
      return OverloadCause.DEADLINE;
    }
    boolean isOverloaded =
        !queue.key.isBulk() && nowNanos - queue.createdNanos > OVERLOAD_INTERVAL.toNanos();
    double maxDelayNanos =
        isOverloaded ? computeOverloadDelayNanos(step.request) : (double) MAX_QUEUE_DELAY.toNanos();
    return step.isFirst && nowNanos - step.enqueuedNanos > maxDelayNanos
        ? OverloadCause.QUEUE_DELAY
        : null;
  }

  /** The request's priority extends the delay up to twofold. */
  private static double computeOverloadDelayNanos(Request request) {
    return (1 + request.getOverloadPriority())
        * Math.clamp(
            OVERLOAD_TIMEOUT_SHARE * (double) request.getTimeoutNanos(),
            (double) MIN_OVERLOAD_QUEUE_DELAY.toNanos(),
            (double) MAX_QUEUE_DELAY.dividedBy(2).toNanos());
  }

  private void releaseQueue(TableQueue queue) {
    if (queue.steps.isEmpty() && queue.unblockedSteps.isEmpty()) {
      queuesByKey.remove(queue.key);
      smallQueueCount -= queue.key.isBulk() ? 0 : 1;
    } else {
      queue.virtualNanos = Math.max(queue.virtualNanos, virtualNanos);
      readyQueues.add(queue);
      scheduleTurnIfNeeded();
    }
  }

  /** Returns the duration of the step in nanoseconds. */
  private long runTimedStep(Request request, long nowNanos) {
    isYielding = request.isBulk() && isContended(nowNanos);
    stepStartNanos = nowNanos;
    // A read that ends early costs its client a round trip.
    stepBudgetNanos = (isYielding && request.isWrite() ? BULK_BUDGET : STEP_BUDGET).toNanos();
    isStepRunning = true;
    try {
      request.runStep();
    } finally {
      isStepRunning = false;
    }
    long stepNanos = loop.getMonotonicNanos() - stepStartNanos;
    if (isYielding) {
      yieldingNanos += stepNanos;
    } else {
      turnNanos += stepNanos;
    }
    if (stepNanos >= TURN_BUDGET.toNanos()) {
      finishNanosByKey.putLast(new QueueKey(request), virtualNanos + stepNanos);
      if (finishNanosByKey.size() > MAX_FINISH_TIME_COUNT) {
        finishNanosByKey.pollFirstEntry();
      }
    }
    return stepNanos;
  }

  private void rejectRequest(Request request, OverloadCause cause) {
    rejectionCount++;
    request.reject(cause);
  }
}
