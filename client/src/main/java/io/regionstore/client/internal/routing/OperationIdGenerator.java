package io.regionstore.client.internal.routing;

import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Issues operation ids: a random client id and strictly increasing nanoseconds of the cluster's
 * uptime. The uptime is the latest time in a server's response plus the monotonic time since then.
 */
public final class OperationIdGenerator {
  /** Identifies an operation in all its attempts. */
  public record OperationId(long clientId, long timeNanos, CompletionTracker.Period period) {}

  /** The lead over the cluster's uptime at which the ids restart from it, under a new client id. */
  private static final long MAX_LEAD_NANOS = Duration.ofSeconds(10).toNanos();

  /** Half of the lowest {@code storage.receipt-retention}, the lead at which regions reject ids. */
  private static final long MAX_OBSERVATION_AGE_NANOS = Duration.ofMinutes(2).toNanos();

  private final EventLoop loop;
  private final RandomGenerator random;
  private final CompletionTracker completionTracker = new CompletionTracker();
  private long clientId = RowEntryCursor.NO_CLIENT_ID;
  private long uptimeOffsetNanos;
  private long lastObservationNanos;
  private long lastTimeNanos;

  OperationIdGenerator(EventLoop loop, RandomGenerator random) {
    this.loop = loop;
    this.random = random;
    lastObservationNanos = loop.getMonotonicNanos();
  }

  /** Adopts the cluster's uptime in a response. A server that does not know it sends 0. */
  public void observeUptime(long uptimeMicros) {
    lastObservationNanos = loop.getMonotonicNanos();
    if (uptimeMicros > 0) {
      long uptimeNanos = TimeUnit.MICROSECONDS.toNanos(uptimeMicros);
      uptimeOffsetNanos = uptimeNanos - lastObservationNanos;
      if (lastTimeNanos - uptimeNanos > MAX_LEAD_NANOS) {
        clientId = RowEntryCursor.NO_CLIENT_ID;
        lastTimeNanos = 0;
      }
    }
  }

  /**
   * Returns whether a write that starts at {@code startNanos} needs a lookup first. The uptime may
   * have stopped in a power loss. Regions would then reject the id, which makes the outcome unknown
   * if a response is lost.
   */
  boolean isUptimeOutdated(long startNanos) {
    return startNanos - lastObservationNanos > MAX_OBSERVATION_AGE_NANOS;
  }

  /** Returns a new id whose time is above {@code discardedTimeNanos}. */
  OperationId generateId(long discardedTimeNanos) {
    while (clientId == RowEntryCursor.NO_CLIENT_ID) {
      clientId = random.nextLong();
    }
    long uptimeNanos = loop.getMonotonicNanos() + uptimeOffsetNanos;
    lastTimeNanos = Math.max(uptimeNanos, Math.max(lastTimeNanos, discardedTimeNanos) + 1);
    return new OperationId(
        clientId, lastTimeNanos, completionTracker.addId(clientId, lastTimeNanos));
  }

  CompletionTracker.@Nullable Range getCompletedRange() {
    return completionTracker.getCompletedRange();
  }
}
