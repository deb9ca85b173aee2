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
  private final Runnable sender;
  private long nextSendNanos;
  private boolean isScheduled;

  SendPacer(EventLoop loop, Runnable sender) {
    this.loop = loop;
    this.sender = sender;
    this.nextSendNanos = loop.getMonotonicNanos();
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
    long delayNanos = isContended ? nextSendNanos - loop.getMonotonicNanos() : 0;
    if (delayNanos > 0) {
      loop.schedule(Duration.ofNanos(delayNanos), this::runSender);
    } else {
      loop.execute(this::runSender);
    }
  }

  /** Delays the next contended message until {@code intervalNanos} from now. */
  void recordSend(long intervalNanos) {
    nextSendNanos = loop.getMonotonicNanos() + intervalNanos;
  }

  private void runSender() {
    isScheduled = false;
    sender.run();
  }
}
