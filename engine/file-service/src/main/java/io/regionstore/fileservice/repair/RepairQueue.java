package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Runs repair tasks, whose waiting list can be replaced at any time. Each {@link Category} has its
 * own limit, so slow tasks of one never delay those of another, except that {@code REDUNDANT_COPY}
 * yields to {@code SINGLE_COPY}. Owned by the event loop.
 */
final class RepairQueue {
  /** The mean number of copies that a server receives at once, which keeps its throttle busy. */
  static final int COPIES_PER_SERVER = 3;

  private static final int MIN_RUNNING_LIMIT = 8;

  /** Allows one conversion for five servers. */
  private static final int COPIES_PER_CONVERSION = 5 * COPIES_PER_SERVER;

  enum Category {
    /** Copies a file that has one intact replica. */
    SINGLE_COPY,
    /** Tries to assemble a file from damaged replicas or failed disks, which may never succeed. */
    NO_INTACT_COPY,
    /** Copies or moves a file that has several intact replicas. */
    REDUNDANT_COPY,
    SEAL,
    REMOVAL,
    /** Compares the replicas of a file after one has failed the checksums in its content. */
    VERIFICATION,
    /** Replaces the replicas of a file with shards. None starts while a file is being copied. */
    CONVERSION
  }

  /** Tasks with equal {@code key}s never run concurrently. */
  record Task(Object key, Category category, Supplier<CompletableFuture<?>> action) {}

  private final EventLoop loop;
  private final Map<Category, Queue<Task>> waitingTasks = new EnumMap<>(Category.class);
  private final Map<Object, Category> runningCategoriesByKey = new HashMap<>();
  private final Map<Object, Integer> failureCountsByKey = new HashMap<>();
  private int copyLimit = MIN_RUNNING_LIMIT;

  RepairQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** Makes the number of concurrent copies follow {@code serverCount}. */
  void setServerCount(int serverCount) {
    copyLimit =
        Math.clamp(
            (long) COPIES_PER_SERVER * serverCount,
            MIN_RUNNING_LIMIT,
            FileMethods.MAX_CONCURRENT_COPIES);
  }

  boolean isCopying() {
    return runningCategoriesByKey.values().stream().anyMatch(RepairQueue::isCopy);
  }

  private static boolean isCopy(Category category) {
    return category == Category.SINGLE_COPY || category == Category.REDUNDANT_COPY;
  }

  /**
   * Replaces all waiting tasks. Those that have failed least often come first, so that failing ones
   * cannot starve the others. A failed task is retried only if a later call names it again.
   */
  void replaceTasks(List<Task> tasks) {
    failureCountsByKey
        .keySet()
        .retainAll(tasks.stream().map(Task::key).collect(Collectors.toSet()));
    waitingTasks.clear();
    tasks.stream()
        .sorted(Comparator.comparingInt(task -> failureCountsByKey.getOrDefault(task.key(), 0)))
        .forEach(task -> getWaitingTasks(task.category()).add(task));
    startTasks();
  }

  private Queue<Task> getWaitingTasks(Category category) {
    return waitingTasks.computeIfAbsent(category, _ -> new ArrayDeque<>());
  }

  private void startTasks() {
    for (Category category : Category.values()) {
      Queue<Task> tasks = getWaitingTasks(category);
      while (!tasks.isEmpty() && canStartTask(category)) {
        Task task = tasks.remove();
        if (runningCategoriesByKey.putIfAbsent(task.key(), category) == null) {
          loop.execute(() -> runTask(task));
        }
      }
    }
  }

  private boolean canStartTask(Category category) {
    if (category == Category.CONVERSION) {
      return !isCopying()
          && Collections.frequency(runningCategoriesByKey.values(), category)
              < Math.ceilDiv(copyLimit, COPIES_PER_CONVERSION);
    }
    if (category == Category.REDUNDANT_COPY
        && runningCategoriesByKey.containsValue(Category.SINGLE_COPY)) {
      return false;
    }
    return Collections.frequency(runningCategoriesByKey.values(), category)
        < (isCopy(category) ? copyLimit : MIN_RUNNING_LIMIT);
  }

  private void runTask(Task task) {
    CompletableFuture<?> result = Futures.completedVoid().thenCompose(_ -> task.action().get());
    Futures.logFailure(result, "a repair step");
    Futures.handleOutcome(
        result,
        (_, failure) -> {
          runningCategoriesByKey.remove(task.key());
          if (failure != null) {
            failureCountsByKey.merge(task.key(), 1, Integer::sum);
          }
          startTasks();
        });
  }
}
