package io.regionstore.master.store;

import io.regionstore.protocol.Empty;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers the servers' probes. Together they send up to 500 a second, so in a large cluster those
 * of a few milliseconds share a read barrier, which starts after all of them have arrived.
 */
public final class SharedProbe {
  private static final int SERVERS_PER_DELAY_MILLISECOND = 100;

  private final MetadataStore store;
  private @Nullable CompletableFuture<Empty> nextProbe;

  public SharedProbe(MetadataStore store) {
    this.store = store;
  }

  public CompletableFuture<Empty> probe() {
    int delayMillis = store.getState().getServers().size() / SERVERS_PER_DELAY_MILLISECOND;
    if (delayMillis == 0) {
      return store.read(Empty::getDefaultInstance);
    }
    if (nextProbe == null) {
      nextProbe =
          Futures.sleep(store.getTerm().getLoop(), Duration.ofMillis(delayMillis))
              .thenCompose(
                  _ -> {
                    nextProbe = null;
                    return store.read(Empty::getDefaultInstance);
                  });
    }
    return nextProbe;
  }
}
