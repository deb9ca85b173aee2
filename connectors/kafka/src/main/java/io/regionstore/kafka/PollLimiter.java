package io.regionstore.kafka;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.kafka.connect.sink.SinkTaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Connect's polls short, which otherwise last until the next commit. Connect calls {@code
 * put} after each, except after one that a resume of the connector has woken. That poll consumes
 * the limit, so a timer ends the following one.
 */
final class PollLimiter implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration TICK_INTERVAL = Duration.ofMillis(500);

  /** A count instead of a deadline, so that a pause of the process causes no wake-up. */
  private static final int WAKE_UP_TICK_COUNT = 4;

  private final SinkTaskContext context;
  private final AtomicInteger remainingTickCount = new AtomicInteger();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          action -> {
            var thread = new Thread(action, "regionstore-poll-limiter");
            thread.setDaemon(true);
            return thread;
          });

  PollLimiter(SinkTaskContext context, @Nullable WorkerConsumer consumer) {
    this.context = context;
    if (consumer != null) {
      long intervalMillis = TICK_INTERVAL.toMillis();
      var unused =
          timer.scheduleWithFixedDelay(
              () -> handleTick(consumer), intervalMillis, intervalMillis, MILLISECONDS);
    }
  }

  /** With {@code needsPut}, the consumer is woken once if no call of the task follows. */
  void limitNextPoll(boolean needsPut) {
    context.timeout(POLL_TIMEOUT.toMillis());
    remainingTickCount.set(needsPut ? WAKE_UP_TICK_COUNT : 0);
  }

  void cancelWakeUp() {
    remainingTickCount.set(0);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private void handleTick(WorkerConsumer consumer) {
    if (remainingTickCount.getAndUpdate(count -> Math.max(0, count - 1)) == 1) {
      // The wake-up publishes the timeout to the task's thread.
      context.timeout(POLL_TIMEOUT.toMillis());
      consumer.wakeUp();
    }
  }
}
