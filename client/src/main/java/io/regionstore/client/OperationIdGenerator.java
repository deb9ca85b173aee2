package io.regionstore.client;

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
final class OperationIdGenerator {
  /** Identifies an operation in all its attempts. */
  record OperationId(long clientId, long timeNanos, CompletionTracker.Period period) {}

  /** The lead over the cluster's uptime at which the ids restart from it, under a new client id. */
  private static final long MAX_LEAD_NANOS = Duration.ofSeconds(10).toNanos();

  private final EventLoop loop;
  private final RandomGenerator random;
  private final CompletionTracker completionTracker = new CompletionTracker();
  private long clientId = RowEntryCursor.NO_CLIENT_ID;
  private long uptimeOffsetNanos;
  private long lastTimeNanos;

  OperationIdGenerator(EventLoop loop, RandomGenerator random) {
    this.loop = loop;
    this.random = random;
  }

  /** Adopts the cluster's uptime in a response. A server that does not know it sends 0. */
  void observeUptime(long uptimeMicros) {
    if (uptimeMicros > 0) {
      long uptimeNanos = TimeUnit.MICROSECONDS.toNanos(uptimeMicros);
      uptimeOffsetNanos = uptimeNanos - loop.getMonotonicNanos();
      if (lastTimeNanos - uptimeNanos > MAX_LEAD_NANOS) {
        clientId = RowEntryCursor.NO_CLIENT_ID;
        lastTimeNanos = 0;
      }
    }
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
