package io.regionstore.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Starts asynchronous tasks in order, and runs a bounded number of them at a time. */
public final class TaskLimiter {
  private final int maxRunningCount;
  private final Executor executor;
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
  private int runningCount;
  private boolean isStartingTasks;

  /** Starts a task within the call that submits it, or that ends an earlier one. */
  public TaskLimiter(int maxRunningCount) {
    this(maxRunningCount, Runnable::run);
  }

  /** Starts each task through {@code executor}, which runs it on the limiter's thread. */
  public TaskLimiter(int maxRunningCount, Executor executor) {
    this.executor = executor;
    this.maxRunningCount = maxRunningCount;
  }

  public int getWaitingCount() {
    return waitingTasks.size();
  }

  public <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> task) {
    var result = new CompletableFuture<T>();
    waitingTasks.add(
        () ->
            Futures.forward(
                Futures.invoke(task)
                    .whenComplete(
                        (value, failure) -> {
                          runningCount--;
                          startTasks();
                        }),
                result));
    startTasks();
    return result;
  }

  private void startTasks() {
    if (isStartingTasks) {
      return;
    }
    isStartingTasks = true;
    while (runningCount < maxRunningCount && !waitingTasks.isEmpty()) {
      runningCount++;
      executor.execute(waitingTasks.remove());
    }
    isStartingTasks = false;
  }
}
