package io.regionstore.runtime;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Futures that can be failed together before their sources complete. */
public final class PendingFutures {
  private final Map<Long, CompletableFuture<?>> futuresBySequence = new LinkedHashMap<>();
  private long lastSequence;

  /** Returns a future that mirrors {@code source}, unless {@link #failAll} comes first. */
  public <T> CompletableFuture<T> track(CompletableFuture<T> source) {
    long sequence = ++lastSequence;
    var mirror = new CompletableFuture<T>();
    futuresBySequence.put(sequence, mirror);
    Futures.forward(
        source.whenComplete((value, failure) -> futuresBySequence.remove(sequence)), mirror);
    return mirror;
  }

  public void failAll(StoreException error) {
    List<CompletableFuture<?>> futures = List.copyOf(futuresBySequence.values());
    futuresBySequence.clear();
    futures.forEach(future -> future.completeExceptionally(error));
  }
}
