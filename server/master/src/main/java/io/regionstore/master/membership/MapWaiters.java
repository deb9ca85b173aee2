package io.regionstore.master.membership;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/** The callers that wait until a condition holds for a version of the cluster map. */
final class MapWaiters {
  private record Waiter(long mapVersion, CompletableFuture<Void> result) {}

  private final LongPredicate condition;
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  /** If {@code condition} holds for a map version, it must hold for all lower ones. */
  MapWaiters(LongPredicate condition) {
    this.condition = condition;
  }

  /**
   * {@code mapVersion} must not fall between calls. The caller may fail the future on a timeout.
   */
  CompletableFuture<Void> addWaiter(long mapVersion) {
    var waiter = new Waiter(mapVersion, new CompletableFuture<>());
    waiters.add(waiter);
    completeWaiters();
    return waiter.result;
  }

  void completeWaiters() {
    while (!waiters.isEmpty()
        && (waiters.getFirst().result.isDone() || condition.test(waiters.getFirst().mapVersion))) {
      waiters.removeFirst().result.complete(null);
    }
  }
}
