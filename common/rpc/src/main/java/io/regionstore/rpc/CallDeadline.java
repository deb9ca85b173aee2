package io.regionstore.rpc;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * When a call times out, by the {@link TimeoutClock}. The progress of a transfer postpones it, by
 * at most {@link CallOptions#maxExtension}.
 *
 * <p>{@code receiveNanos} is the total time that the connection has spent inside response frames.
 * It grows only when bytes arrive, so a silent server gets no extension.
 */
final class CallDeadline {
  private final long timeoutNanos;
  private final long maxDeadlineNanos;
  private long startNanos;
  private long startReceiveNanos;

  CallDeadline(Duration timeout, Duration maxExtension, long nowNanos, long receiveNanos) {
    timeoutNanos = convertToNanos(timeout);
    maxDeadlineNanos = nowNanos + timeoutNanos + convertToNanos(maxExtension);
    restartTimeout(nowNanos, receiveNanos);
  }

  void restartTimeout(long nowNanos, long receiveNanos) {
    startNanos = nowNanos;
    startReceiveNanos = receiveNanos;
  }

  long getDeadlineNanos(long receiveNanos) {
    long extensionNanos = Math.max(0, receiveNanos - startReceiveNanos);
    return Math.min(maxDeadlineNanos, startNanos + timeoutNanos + extensionNanos);
  }

  private static long convertToNanos(Duration duration) {
    return Math.min(TimeUnit.NANOSECONDS.convert(duration), TimeoutClock.NEVER / 4);
  }
}
