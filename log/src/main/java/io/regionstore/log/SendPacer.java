package io.regionstore.log;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;

/**
 * Chooses the moment of the next append or barrier message. Without contention that is the end of
 * the present turn of the event loop. With contention it is one interval after the last message, so
 * that each message serves more requests.
 */
final class SendPacer {
  private final EventLoop loop;
  private final long intervalNanos;
  private final Runnable sender;
  private long lastSendNanos;
  private boolean isScheduled;

  SendPacer(EventLoop loop, Duration interval, Runnable sender) {
    this.loop = loop;
    this.intervalNanos = interval.toNanos();
    this.sender = sender;
    this.lastSendNanos = loop.getMonotonicNanos() - intervalNanos;
  }

  /**
   * Schedules the sender, unless it is scheduled.
   *
   * @param isContended whether a request arrived while the last message was unanswered
   */
  void scheduleSend(boolean isContended) {
    if (isScheduled) {
      return;
    }
    isScheduled = true;
    long delayNanos = isContended ? lastSendNanos + intervalNanos - loop.getMonotonicNanos() : 0;
    if (delayNanos > 0) {
      loop.schedule(Duration.ofNanos(delayNanos), this::runSender);
    } else {
      loop.execute(this::runSender);
    }
  }

  void recordSend() {
    lastSendNanos = loop.getMonotonicNanos();
  }

  private void runSender() {
    isScheduled = false;
    sender.run();
  }
}
