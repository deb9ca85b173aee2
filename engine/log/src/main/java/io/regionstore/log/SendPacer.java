package io.regionstore.log;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the moment of the next append or barrier message. Without contention that is the end of
 * the present turn of the event loop. With contention it is one interval after the last message, so
 * that each message serves more requests. A long interval ends early if entries stop arriving,
 * since all writers may then be waiting.
 */
final class SendPacer {
  private final EventLoop loop;
  private final Runnable sender;
  private final long maxUnresponsiveNanos;
  private long nextSendNanos;

  /** Whether an entry has arrived since the present wait began. */
  private boolean hasArrival;

  private boolean isScheduled;

  /** Null unless the sender is scheduled for the end of an interval. */
  private EventLoop.@Nullable ScheduledTask timer;

  SendPacer(EventLoop loop, Duration maxUnresponsiveTime, Runnable sender) {
    this.maxUnresponsiveNanos = maxUnresponsiveTime.toNanos();
    this.loop = loop;
    this.sender = sender;
    this.nextSendNanos = loop.getMonotonicNanos();
  }

  /**
   * Schedules the sender, unless it is scheduled.
   *
   * @param isContended whether a request arrived while the last message was outstanding
   */
  void scheduleSend(boolean isContended) {
    if (isScheduled) {
      return;
    }
    isScheduled = true;
    if (isContended && getRemainingNanos() > 0) {
      continueWait();
    } else {
      loop.execute(this::runSender);
    }
  }

  /** Schedules the sender for the end of this turn, also if it is waiting for an interval. */
  void scheduleImmediateSend() {
    if (timer != null) {
      timer.cancel();
      timer = null;
      isScheduled = false;
    }
    scheduleSend(/* isContended= */ false);
  }

  void recordArrival() {
    hasArrival = true;
  }

  /** Delays the next contended message until {@code intervalNanos} from now. */
  void recordSend(long intervalNanos) {
    nextSendNanos = loop.getMonotonicNanos() + intervalNanos;
  }

  private void continueWait() {
    hasArrival = false;
    timer =
        loop.schedule(
            Duration.ofNanos(Math.min(getRemainingNanos(), maxUnresponsiveNanos)),
            () -> {
              if (hasArrival && getRemainingNanos() > 0) {
                continueWait();
              } else {
                runSender();
              }
            });
  }

  private long getRemainingNanos() {
    return nextSendNanos - loop.getMonotonicNanos();
  }

  private void runSender() {
    timer = null;
    isScheduled = false;
    sender.run();
  }
}
