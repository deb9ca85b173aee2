package io.regionstore.fileservice;

import io.regionstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Starts asynchronous tasks in order, and runs a bounded number of them at a time. */
final class TaskLimiter {
  private final int maxRunningCount;
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
  private int runningCount;
  private boolean isStartingTasks;

  TaskLimiter(int maxRunningCount) {
    this.maxRunningCount = maxRunningCount;
  }

  /** Applies {@code task} to all {@code items}, and fails at the end if any of the tasks failed. */
  static <T, R> CompletableFuture<List<R>> mapAll(
      Collection<T> items, int maxRunningCount, Function<T, CompletableFuture<R>> task) {
    var limiter = new TaskLimiter(maxRunningCount);
    return Futures.collectAll(
        items.stream().map(item -> limiter.submit(() -> task.apply(item))).toList());
  }

  int getWaitingCount() {
    return waitingTasks.size();
  }

  <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> task) {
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
      waitingTasks.remove().run();
    }
    isStartingTasks = false;
  }
}
