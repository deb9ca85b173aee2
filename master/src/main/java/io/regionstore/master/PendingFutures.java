package io.regionstore.master;

import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Futures that can be failed together before their sources complete. */
final class PendingFutures {
  private final Map<Long, CompletableFuture<?>> futuresBySequence = new LinkedHashMap<>();
  private long lastSequence;

  /** Returns a future that mirrors {@code source}, unless {@link #failAll} comes first. */
  <T> CompletableFuture<T> track(CompletableFuture<T> source) {
    long sequence = ++lastSequence;
    var mirror = new CompletableFuture<T>();
    futuresBySequence.put(sequence, mirror);
    Futures.forward(source.whenComplete((_, _) -> futuresBySequence.remove(sequence)), mirror);
    return mirror;
  }

  void failAll(StoreException error) {
    List<CompletableFuture<?>> futures = List.copyOf(futuresBySequence.values());
    futuresBySequence.clear();
    futures.forEach(future -> future.completeExceptionally(error));
  }
}
