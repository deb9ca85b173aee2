package io.regionstore.client.internal.routing;

import io.regionstore.client.internal.core.RetryTiming;
import io.regionstore.runtime.EventLoop;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;

/**
 * The calls that wait for one {@link SendWindow}, oldest operation first, so that a retry keeps its
 * position in a backlog.
 *
 * <p>A call is shed when it has waited so long that its response would probably be late. {@link
 * AdmissionControl} keeps that rare for writes. See journal/decisions/overload.md.
 */
final class SendQueue {
  /** The time that a delayed call must have left, as a multiple of its target latency. */
  private static final int DEADLINE_MARGIN_FACTOR = 3;

  /** The share of the target latency above which a server has no capacity to spare. */
  private static final double CONGESTED_LATENCY_RATIO = 0.25;

  private record Entry(Call<?> call, Runnable sender, long startNanos, long sequence)
      implements Comparable<Entry> {
    @Override
    public int compareTo(Entry other) {
      return Long.signum(
          startNanos == other.startNanos
              ? sequence - other.sequence
              : startNanos - other.startNanos);
    }
  }

  final SendWindow window = new SendWindow();

  private final EventLoop loop;
  private final Consumer<Call<?>> shedListener;
  private final Queue<Entry> entries = new PriorityQueue<>(1);
  private long submittedCount;
  private long queuedBytes;
  private boolean isDraining;

  SendQueue(EventLoop loop, Consumer<Call<?>> shedListener) {
    this.loop = loop;
    this.shedListener = shedListener;
  }

  /** Sheds {@code call}, or acquires its bytes and runs {@code sender}, now or later. */
  void submitCall(Call<?> call, Runnable sender) {
    entries.add(new Entry(call, sender, call.operations.get(0).getSubmitNanos(), submittedCount++));
    queuedBytes += call.sizeBytes;
    drainEntries();
  }

  /** Returns whether a call that is submitted now would risk being shed. */
  boolean isSaturated(long timeoutNanos) {
    long targetLatencyNanos = RetryTiming.getTargetLatencyNanos(timeoutNanos);
    long maxDelayNanos = timeoutNanos - 2 * DEADLINE_MARGIN_FACTOR * targetLatencyNanos;
    // After an outage the window is far below the capacity, so the estimate alone is no evidence.
    long minWaitNanos = Math.max(targetLatencyNanos, maxDelayNanos - targetLatencyNanos);
    if (entries.isEmpty()
        || loop.getMonotonicNanos() - entries.element().call().createdNanos < minWaitNanos) {
      return false;
    }
    // A full window takes about the target latency.
    double delayNanos = (double) queuedBytes / window.getLimitBytes() * targetLatencyNanos;
    return delayNanos > maxDelayNanos;
  }

  /** Returns whether the server has a backlog, so that further work would delay these calls. */
  boolean isCongested() {
    return window.getLastLatencyRatio() > CONGESTED_LATENCY_RATIO;
  }

  /** Releases the bytes of a call whose sender has run. */
  void releaseCall(Call<?> call) {
    window.releaseBytes(call.sizeBytes);
    drainEntries();
  }

  /** A sender can release its call at once, so recursion could overflow the stack. */
  private void drainEntries() {
    if (isDraining) {
      return;
    }
    isDraining = true;
    try {
      while (!entries.isEmpty() && window.hasCapacity()) {
        Call<?> call = entries.element().call();
        queuedBytes -= call.sizeBytes;
        if (isTooLate(call)) {
          shedListener.accept(entries.remove().call());
        } else {
          window.acquireBytes(call);
          entries.remove().sender().run();
        }
      }
    } finally {
      isDraining = false;
    }
  }

  private boolean isTooLate(Call<?> call) {
    long nowNanos = loop.getMonotonicNanos();
    return nowNanos - call.createdNanos > call.targetLatencyNanos
        && call.deadlineNanos - nowNanos < DEADLINE_MARGIN_FACTOR * call.targetLatencyNanos;
  }
}
