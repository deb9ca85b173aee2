package io.regionstore.log;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;

/**
 * Chooses the moment of the next append or barrier message. Without contention that is the end of
 * the present turn of the event loop. With contention it is one interval after the last message, so
 * that each message serves more requests. A long interval ends early if entries stop arriving,
 * since all writers may then be waiting.
 */
final class SendPacer {
  private final EventLoop loop;
  private final Runnable sender;
  private final long maxSilenceNanos;
  private long nextSendNanos;

  /** Whether an entry has arrived since the present wait began. */
  private boolean hasArrival;

  private boolean isScheduled;

  SendPacer(EventLoop loop, Duration maxSilence, Runnable sender) {
    this.maxSilenceNanos = maxSilence.toNanos();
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
    if (isContended && getRemainingNanos() > 0) {
      continueWait();
    } else {
      loop.execute(this::runSender);
    }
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
    loop.schedule(
        Duration.ofNanos(Math.min(getRemainingNanos(), maxSilenceNanos)),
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
    isScheduled = false;
    sender.run();
  }
}
