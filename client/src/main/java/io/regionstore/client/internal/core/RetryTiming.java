package io.regionstore.client.internal.core;

import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * Delays and timeouts of attempts. Both grow with the age of the operation, so they need no attempt
 * counter, and a backoff adds at most a quarter to an outage.
 */
public final class RetryTiming {
  /** The longest backoff while a region or server is unavailable. */
  public static final long MAX_BACKOFF_NANOS = Duration.ofMillis(32).toNanos();

  /** The longest backoff from a range lock, until {@link #STALL_THRESHOLD_NANOS}. */
  public static final long MAX_RANGE_LOCK_BACKOFF_NANOS = Duration.ofMillis(8).toNanos();

  /** The longest backoff from an overloaded server. */
  public static final long MAX_OVERLOAD_BACKOFF_NANOS = Duration.ofMillis(250).toNanos();

  /** The time without progress after which a server or region counts as unavailable. */
  public static final long STALL_THRESHOLD_NANOS = Duration.ofMillis(300).toNanos();

  private static final long MIN_BACKOFF_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MIN_ATTEMPT_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  /**
   * The transit of this many bytes takes a small part of an attempt's timeout on any usable link.
   */
  private static final long MAX_SHORT_TRANSFER_BYTES = 16 << 10;

  private static final long MIN_TARGET_LATENCY_NANOS = Duration.ofMillis(25).toNanos();
  private static final long MAX_TARGET_LATENCY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int TARGET_LATENCIES_PER_TIMEOUT = 8;

  private final EventLoop loop;
  private final RandomGenerator random;

  public RetryTiming(EventLoop loop, RandomGenerator random) {
    this.loop = loop;
    this.random = random;
  }

  /** Returns the latency of calls above which a {@code SendWindow} shrinks. */
  public static long getTargetLatencyNanos(long operationTimeoutNanos) {
    return Math.max(
        MIN_TARGET_LATENCY_NANOS,
        Math.min(MAX_TARGET_LATENCY_NANOS, operationTimeoutNanos / TARGET_LATENCIES_PER_TIMEOUT));
  }

  /**
   * Returns a number that timeouts share only if they differ by less than a factor of 4, or are
   * both about as long as an attempt, or longer.
   */
  public static int classifyTimeout(long timeoutNanos) {
    return Long.numberOfLeadingZeros(Math.min(timeoutNanos, MIN_ATTEMPT_TIMEOUT_NANOS)) / 2;
  }

  public long getElapsedNanos(long startNanos) {
    return loop.getMonotonicNanos() - startNanos;
  }

  /** Returns the jittered delay before a retry of what began at {@code startNanos}. */
  public Duration drawBackoff(long startNanos, long maxBackoffNanos) {
    long limitNanos =
        Math.max(MIN_BACKOFF_NANOS, Math.min(getElapsedNanos(startNanos) / 4, maxBackoffNanos));
    return Duration.ofNanos(random.nextLong(limitNanos / 2, limitNanos));
  }

  /** Returns the time from the end of {@code timeout} to {@code deadlineNanos}, or zero. */
  public Duration getMaxExtension(Duration timeout, long deadlineNanos) {
    return Duration.ofNanos(
        Math.max(0, deadlineNanos - loop.getMonotonicNanos() - timeout.toNanos()));
  }

  /**
   * Returns {@code method} with the options of a write. A small write gets no transit allowance,
   * because after an unknown outcome the next write of its row waits until it has expired.
   *
   * @param transferBytes the size of the request and of those that may be queued ahead of it
   */
  public static <Q, R> RpcMethod<Q, R> configureWrite(
      RpcMethod<Q, R> method, Duration maxExtension, long transferBytes) {
    return method
        .withMaxExtension(maxExtension)
        .withStrictTimeout(transferBytes > MAX_SHORT_TRANSFER_BYTES ? maxExtension : Duration.ZERO);
  }

  /** Returns the timeout of an attempt. It matters only if a message is lost to a live owner. */
  Duration getAttemptTimeout(long startNanos) {
    return Duration.ofNanos(Math.max(MIN_ATTEMPT_TIMEOUT_NANOS, getElapsedNanos(startNanos)));
  }

  /**
   * Limits the timeout to {@code deadlineNanos}, after which the server does not start the attempt.
   */
  public Duration getAttemptTimeout(long startNanos, long deadlineNanos) {
    long timeoutNanos = getAttemptTimeout(startNanos).toNanos();
    return Duration.ofNanos(Math.min(timeoutNanos, deadlineNanos - loop.getMonotonicNanos()));
  }
}
