package io.regionstore.fileservice.client;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the replicas that receive a writer's barriers. A barrier needs two responses, so frequent
 * barriers go to the two replicas that responded first last time, and to the third only after a
 * delay. Owned by the event loop.
 */
final class BarrierSender {
  private static final Duration HEDGE_DELAY = Duration.ofMillis(3);

  /** All replicas are called this often, which finds a failed or a faster one. */
  private static final Duration BROADCAST_INTERVAL = Duration.ofMillis(100);

  private final EventLoop loop;
  private final Function<ReplicaStream, CompletableFuture<?>> barrierCall;
  private @Nullable ReplicaStream slowestReplica;
  private long nextBroadcastNanos;

  BarrierSender(EventLoop loop, Function<ReplicaStream, CompletableFuture<?>> barrierCall) {
    this.loop = loop;
    this.barrierCall = barrierCall;
    this.nextBroadcastNanos = loop.getMonotonicNanos();
  }

  /** Completes once two of {@code replicas} have responded to a call that is made from now on. */
  CompletableFuture<Void> sendBarrier(List<ReplicaStream> replicas, String description) {
    long nowNanos = loop.getMonotonicNanos();
    if (nowNanos - nextBroadcastNanos >= 0 || replicas.size() <= FileRecords.WRITE_QUORUM) {
      nextBroadcastNanos = nowNanos + BROADCAST_INTERVAL.toNanos();
      slowestReplica = null;
    }
    var hedge = new CompletableFuture<Void>();
    EventLoop.ScheduledTask hedgeTimer = loop.schedule(HEDGE_DELAY, () -> hedge.complete(null));
    var calls = new ArrayList<CompletableFuture<?>>();
    for (ReplicaStream replica : replicas) {
      calls.add(
          replica.equals(slowestReplica)
              ? hedge.thenCompose(_ -> barrierCall.apply(replica))
              : barrierCall.apply(replica));
    }
    return Quorum.awaitQuorum(calls, FileRecords.WRITE_QUORUM, description)
        .whenComplete(
            (_, _) -> {
              hedgeTimer.cancel();
              for (int index = 0; index < calls.size(); index++) {
                if (!calls.get(index).isDone()) {
                  slowestReplica = replicas.get(index);
                }
              }
            });
  }
}
