package io.regionstore.region.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.Rejection;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Rejections;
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
      Rejections.createOverloaded(
          "a file server's clock has jumped ahead of cluster time, and the master has yet to vote on that");

  private ClockCheck() {}

  /** Runs {@code write} after the readings, because its timestamp and position are irreversible. */
  static <T> CompletableFuture<T> runWrite(
      HostContext host,
      Function<Rejection, T> createRejection,
      Supplier<CompletableFuture<T>> write) {
    return host.log()
        .awaitClockBarrier()
        .exceptionally(
            _ -> {
              throw new StoreException(
                  ErrorCode.UNAVAILABLE, "the server was fenced before the write");
            })
        .thenCompose(
            _ ->
                host.cluster().isAwaitingClockVote()
                    ? completedFuture(createRejection.apply(AWAITING_VOTE))
                    : write.get());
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
