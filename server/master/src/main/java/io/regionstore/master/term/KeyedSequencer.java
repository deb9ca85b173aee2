package io.regionstore.master.term;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.rpc.CurrentCaller;
import io.regionstore.runtime.Futures;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Runs the asynchronous tasks of each key one after another. A request that expires while it waits
 * is not started.
 */
public final class KeyedSequencer {
  private final Map<String, CompletableFuture<?>> lastTasksByKey = new HashMap<>();
  private final MasterTerm term;

  public KeyedSequencer(MasterTerm term) {
    this.term = term;
  }

  public <T> CompletableFuture<T> submitTask(String key, Supplier<CompletableFuture<T>> task) {
    CurrentCaller caller = CurrentCaller.getCaller();
    CompletableFuture<T> result =
        Futures.awaitEnd(lastTasksByKey.getOrDefault(key, Futures.completedVoid()))
            .thenCompose(
                _ ->
                    caller.isExpired(term.getNowNanos())
                        ? failedFuture(CurrentCaller.createExpiryError())
                        : task.get());
    lastTasksByKey.put(key, result);
    return result.whenComplete((_, _) -> lastTasksByKey.remove(key, result));
  }
}
