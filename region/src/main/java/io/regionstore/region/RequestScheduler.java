package io.regionstore.region;

import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.MetricSink;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.PriorityQueue;

/**
 * Decides when client requests get the event loop. Control traffic, such as heartbeats, log
 * acknowledgements, read barriers and metadata commits, bypasses it, and so waits for one turn and
 * never for the queue.
 *
 * <p>A request runs as one or more steps. A step runs inline while the turn has budget left and no
 * step is queued. Otherwise it joins the FIFO queue of its table, and the table that has used the
 * least time runs next. The event loop polls its sockets between turns.
 *
 * <p>Confined to the event loop. See journal/request-scheduling.md.
 */
final class RequestScheduler {
  static final Duration TURN_BUDGET = Duration.ofMillis(4);

  /** Longer than an ordinary batch takes, since a sliced get costs its client a round trip. */
  static final Duration STEP_BUDGET = Duration.ofMillis(10);

  /** Below the client's attempt timeout, so that a request and its retry are not both executed. */
  static final Duration MAX_QUEUE_DELAY = Duration.ofSeconds(3);

  /** For all shards of a process. One table may fill half of the part of a shard. */
  static final long MAX_QUEUED_BYTES = 128 << 20;

  private static final long OVERHEAD_BYTES_PER_STEP = 1 << 10;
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

    /** Returns the encoded size of the request. */
    int getSizeBytes();

    /** Runs the next step, which should end once {@link #isStepBudgetSpent} is true. */
    void runStep();

    /** Responds that the server is overloaded. It is called only instead of the first step. */
    void reject(String cause);
  }

  private record QueuedStep(Request request, boolean isFirst, long sizeBytes, long enqueuedNanos) {}

  private static final class TableQueue {
    final ArrayDeque<QueuedStep> steps = new ArrayDeque<>();

    /** These run first: they hold the blocks or results that they waited for. */
    final ArrayDeque<QueuedStep> unblockedSteps = new ArrayDeque<>();

    long sizeBytes;

    /** The scheduler's virtual time when this queue was created, plus the time of its steps. */
    long virtualNanos;

    /** The time of its steps since the last {@link #LONG_STEP}. */
    long nanosSinceLongStep = LONG_STEP.toNanos();
  }

  private final EventLoop loop;
  private final long maxQueuedBytes;
  private final Map<Long, TableQueue> queuesByTableId = new HashMap<>();

  /** The queues of {@link #queuesByTableId}, except those that are running or paused. */
  private final PriorityQueue<TableQueue> readyQueues =
      new PriorityQueue<>(Comparator.comparingLong(queue -> queue.virtualNanos));

  /**
   * The virtual time at which a table's last costly step ended. Without it, a table that sends one
   * costly request at a time would start each as a new queue, ahead of all others.
   */
  private final LinkedHashMap<Long, Long> finishNanosByTableId = new LinkedHashMap<>();

  private long virtualNanos;
  private long queuedBytes;
  private long turnNanos;
  private long stepStartNanos;
  private boolean isStepRunning;
  private boolean isTurnScheduled;
  private long queuedStepCount;
  private long rejectionCount;

  RequestScheduler(EventLoop loop, long maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
    this.loop = loop;
  }

  /** Runs or queues the first step of {@code request}, or rejects it. */
  void startRequest(Request request) {
    if (tryRunInline(request)) {
      return;
    }
    if (isQueueFull(request.getTableId())) {
      rejectRequest(request, "the request queue is full");
    } else {
      enqueueStep(request, /* isFirst= */ true);
    }
  }

  /**
   * Runs or queues a further step. It is never rejected, since an earlier one may have applied
   * rows.
   */
  void resumeRequest(Request request) {
    if (!tryRunInline(request)) {
      enqueueStep(request, /* isFirst= */ false);
    }
  }

  /** Returns whether the running step has taken {@link #STEP_BUDGET}. */
  boolean isStepBudgetSpent() {
    return loop.getMonotonicNanos() - stepStartNanos >= STEP_BUDGET.toNanos();
  }

  void reportMetrics(MetricSink sink) {
    sink.addGauge(
        "request.queue.bytes", "Requests that wait for the event loop", (double) queuedBytes);
    sink.addCounter(
        "request.queue.steps", "Steps of requests that were queued", (double) queuedStepCount);
    sink.addCounter(
        "request.queue.rejections",
        "Requests rejected by a full or slow queue",
        (double) rejectionCount);
  }

  private boolean tryRunInline(Request request) {
    if (!queuesByTableId.isEmpty() || isStepRunning || isTurnBudgetSpent()) {
      return false;
    }
    runTimedStep(request);
    scheduleTurnIfNeeded();
    return true;
  }

  private boolean isTurnBudgetSpent() {
    return turnNanos >= TURN_BUDGET.toNanos();
  }

  private boolean isQueueFull(long tableId) {
    TableQueue queue = queuesByTableId.get(tableId);
    return queuedBytes >= maxQueuedBytes
        || (queue != null && queue.sizeBytes >= maxQueuedBytes / 2);
  }

  private void enqueueStep(Request request, boolean isFirst) {
    TableQueue queue = queuesByTableId.get(request.getTableId());
    if (queue == null) {
      queue = new TableQueue();
      queue.virtualNanos =
          Math.max(virtualNanos, finishNanosByTableId.getOrDefault(request.getTableId(), 0L));
      queuesByTableId.put(request.getTableId(), queue);
      readyQueues.add(queue);
    }
    long sizeBytes = OVERHEAD_BYTES_PER_STEP + request.getSizeBytes();
    var step = new QueuedStep(request, isFirst, sizeBytes, loop.getMonotonicNanos());
    (isFirst || isStepRunning ? queue.steps : queue.unblockedSteps).add(step);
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
    QueuedStep step =
        (queue.unblockedSteps.isEmpty() ? queue.steps : queue.unblockedSteps).remove();
    queue.sizeBytes -= step.sizeBytes;
    queuedBytes -= step.sizeBytes;
    virtualNanos = queue.virtualNanos;
    long stepNanos = 0;
    if (step.isFirst && loop.getMonotonicNanos() - step.enqueuedNanos > MAX_QUEUE_DELAY.toNanos()) {
      rejectRequest(
          step.request, "the request was queued for over " + MAX_QUEUE_DELAY.toSeconds() + " s");
    } else {
      stepNanos = runTimedStep(step.request);
    }
    long tableId = step.request.getTableId();
    boolean isLong = stepNanos > LONG_STEP.toNanos();
    boolean needsPause = isLong && queue.nanosSinceLongStep < LONG_STEP.toNanos();
    queue.virtualNanos += stepNanos;
    queue.nanosSinceLongStep = isLong ? 0 : queue.nanosSinceLongStep + stepNanos;
    if (needsPause) {
      loop.schedule(
          Duration.ofNanos(Math.min(stepNanos, MAX_PAUSE.toNanos())),
          () -> releaseQueue(tableId, queue));
    } else {
      releaseQueue(tableId, queue);
    }
  }

  private void releaseQueue(long tableId, TableQueue queue) {
    if (queue.steps.isEmpty() && queue.unblockedSteps.isEmpty()) {
      queuesByTableId.remove(tableId);
    } else {
      queue.virtualNanos = Math.max(queue.virtualNanos, virtualNanos);
      readyQueues.add(queue);
      scheduleTurnIfNeeded();
    }
  }

  /** Returns the duration of the step in nanoseconds. */
  private long runTimedStep(Request request) {
    stepStartNanos = loop.getMonotonicNanos();
    isStepRunning = true;
    try {
      request.runStep();
    } finally {
      isStepRunning = false;
    }
    long stepNanos = loop.getMonotonicNanos() - stepStartNanos;
    turnNanos += stepNanos;
    if (stepNanos >= TURN_BUDGET.toNanos()) {
      finishNanosByTableId.putLast(request.getTableId(), virtualNanos + stepNanos);
      if (finishNanosByTableId.size() > MAX_FINISH_TIME_COUNT) {
        finishNanosByTableId.pollFirstEntry();
      }
    }
    return stepNanos;
  }

  private void rejectRequest(Request request, String cause) {
    rejectionCount++;
    request.reject(cause);
  }
}
