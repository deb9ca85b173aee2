package io.regionstore.master;

import io.regionstore.runtime.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs the asynchronous tasks of each key one after another. */
final class KeyedSequencer {
  private final Map<String, CompletableFuture<?>> lastTasksByKey = new HashMap<>();

  <T> CompletableFuture<T> submitTask(String key, Supplier<CompletableFuture<T>> task) {
    CompletableFuture<T> result =
        Futures.awaitEnd(lastTasksByKey.getOrDefault(key, Futures.completedVoid()))
            .thenCompose(_ -> task.get());
    lastTasksByKey.put(key, result);
    return result.whenComplete((_, _) -> lastTasksByKey.remove(key, result));
  }
}
