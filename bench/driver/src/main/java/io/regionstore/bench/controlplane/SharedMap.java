package io.regionstore.bench.controlplane;

import io.regionstore.metadata.ClusterMap;
import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/** The one copy of the locations that all light servers share, for its digest. Thread-safe. */
final class SharedMap {
  private ClusterMap map = new ClusterMap();
  private long mapTerm;
  private volatile long digest;
  private CompletableFuture<Void> lastUpdate = Futures.completedVoid();

  /** Applies {@code update} on another thread, unless another server has received a later one. */
  synchronized CompletableFuture<Void> applyUpdate(long term, ClusterMapUpdate update) {
    lastUpdate =
        lastUpdate.thenRunAsync(
            () -> {
              if (term > mapTerm || (term == mapTerm && update.getVersion() > map.getVersion())) {
                map = update.getIsSnapshot() ? new ClusterMap() : map;
                map.applyUpdate(update);
                mapTerm = term;
                digest = map.getDigest();
              }
            });
    return lastUpdate;
  }

  long getDigest() {
    return digest;
  }
}
