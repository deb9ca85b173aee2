package io.regionstore.client;

import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Delays and timeouts of attempts. Both grow with the age of the operation, so they need no attempt
 * counter, and a backoff adds at most a quarter to an outage.
 */
final class RetryTiming {
  /** The longest backoff while a region or server is unavailable. */
  static final long MAX_BACKOFF_NANOS = Duration.ofMillis(32).toNanos();

  /** The longest backoff from an overloaded server. */
  static final long MAX_OVERLOAD_BACKOFF_NANOS = Duration.ofMillis(250).toNanos();

  /** The time without progress after which the client asks other servers about the owner. */
  static final long STALL_THRESHOLD_NANOS = Duration.ofMillis(300).toNanos();

  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MIN_ATTEMPT_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private final EventLoop loop;
  private final RandomGenerator random;

  RetryTiming(EventLoop loop, RandomGenerator random) {
    this.loop = loop;
    this.random = random;
  }

  long getElapsedNanos(long startNanos) {
    return loop.getMonotonicNanos() - startNanos;
  }

  /** Returns the jittered delay before a retry of what began at {@code startNanos}. */
  Duration drawBackoff(long startNanos, long maxBackoffNanos) {
    long limitNanos =
        Math.max(MIN_BACKOFF_NANOS, Math.min(getElapsedNanos(startNanos) / 4, maxBackoffNanos));
    return Duration.ofNanos(random.nextLong(limitNanos / 2, limitNanos));
  }

  /** Returns the timeout of an attempt. It matters only if a message is lost to a live owner. */
  Duration getAttemptTimeout(long startNanos) {
    return Duration.ofNanos(Math.max(MIN_ATTEMPT_TIMEOUT_NANOS, getElapsedNanos(startNanos)));
  }
}
