package io.regionstore.region.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.TimestampSource;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lets cluster time affect a request only with clock readings of the log's replicas that follow the
 * request's arrival. No clock of a paused virtual machine counts the pause, so no earlier reading
 * and no local timeout can exclude one.
 */
final class ClockCheck {
  private static final Rejection AWAITING_VOTE =
      Rejections.createOverloaded(TimestampSource.AWAITING_VOTE_MESSAGE);

  private ClockCheck() {}

  /** Runs {@code write} after the readings, because its timestamp and position are irreversible. */
  static <T> CompletableFuture<T> runWrite(
      HostContext host,
      Function<Rejection, T> createRejection,
      Supplier<CompletableFuture<T>> write) {
    return awaitReadings(host)
        .thenCompose(
            _ ->
                host.cluster().isAwaitingClockVote()
                    ? completedFuture(createRejection.apply(AWAITING_VOTE))
                    : write.get());
  }

  /**
   * As {@link #runWrite}, for unconditional mutations. Without a change stream, only the rows that
   * need a timestamp wait for a vote, in {@link TimestampSource}.
   */
  static <T> CompletableFuture<T> runMutations(
      HostContext host,
      long tableId,
      Function<Rejection, T> createRejection,
      Supplier<CompletableFuture<T>> write) {
    return awaitReadings(host)
        .thenCompose(
            _ ->
                host.cluster().isAwaitingClockVote() && mayHaveChangeStream(host, tableId)
                    ? completedFuture(createRejection.apply(AWAITING_VOTE))
                    : write.get());
  }

  private static boolean mayHaveChangeStream(HostContext host, long tableId) {
    TableSchema schema = host.cluster().findSchema(tableId);
    return schema == null || schema.getChangeStreamId() != 0;
  }

  private static CompletableFuture<Void> awaitReadings(HostContext host) {
    return host.log()
        .awaitClockBarrier()
        .exceptionally(
            _ -> {
              throw new StoreException(
                  ErrorCode.UNAVAILABLE, "the server was fenced before the write");
            });
  }

  /**
   * Returns the barrier for a read that has just applied an age limit. It fails with {@code
   * UNAVAILABLE} if the time of that read turns out to be behind.
   */
  static CompletableFuture<Void> verifyRead(HostContext host) {
    long readOffsetMicros = measureOffsetMicros(host);
    return host.log()
        .awaitClockBarrier()
        .thenRun(
            () -> {
              if (ClusterTimes.filterForwardStep(measureOffsetMicros(host) - readOffsetMicros)
                  > 0) {
                throw new StoreException(
                    ErrorCode.UNAVAILABLE, "the time has jumped ahead during the read");
              }
            });
  }

  /** Returns the latest reported time minus the monotonic clock. */
  private static long measureOffsetMicros(HostContext host) {
    ClusterTimes times = host.cluster().getClusterTimes();
    return times.nowMicros()
        + times.reportedLagMicros()
        - host.environment().getEventLoop().getMonotonicNanos() / 1_000;
  }
}
