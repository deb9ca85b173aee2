package io.regionstore.storage;

import io.regionstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Starts tasks in order, while the bytes that the running ones work on fit a capacity. A task that
 * exceeds it runs alone. A task must not wait for another. Confined to the event loop.
 */
public final class MemoryBudget {
  private record Waiter(long sizeBytes, CompletableFuture<Void> admission) {}

  private final long capacityBytes;

  /** Bounded by the requests and jobs that the server has admitted. */
  private final Queue<Waiter> waiters = new ArrayDeque<>();

  private long usedBytes;

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Starts {@code task} once {@code sizeBytes} are free. */
  public <T> CompletableFuture<T> runTask(long sizeBytes, Supplier<CompletableFuture<T>> task) {
    var waiter = new Waiter(sizeBytes, new CompletableFuture<>());
    waiters.add(waiter);
    admitWaiters();
    return waiter
        .admission
        .thenCompose(_ -> Futures.invoke(task))
        .whenComplete(
            (_, _) -> {
              usedBytes -= sizeBytes;
              admitWaiters();
            });
  }

  private void admitWaiters() {
    while (!waiters.isEmpty()
        && (usedBytes == 0 || usedBytes + waiters.element().sizeBytes <= capacityBytes)) {
      Waiter waiter = waiters.remove();
      usedBytes += waiter.sizeBytes;
      waiter.admission.complete(null);
    }
  }
}
