package io.regionstore.client.internal.scan;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a fetched page of a scan until it has completed a caller's future, so that a future that
 * was cancelled or has timed out consumes none. Its state is confined to the event loop.
 */
public final class PageBuffer<P> {
  private final ClientContext context;
  private final Supplier<CompletableFuture<P>> fetcher;
  private final boolean prefetches;
  private @Nullable CompletableFuture<P> nextPage;
  private CompletableFuture<?> latestResult = Futures.completedVoid();

  public PageBuffer(
      ClientContext context, Supplier<CompletableFuture<P>> fetcher, boolean prefetches) {
    this.context = context;
    this.fetcher = fetcher;
    this.prefetches = prefetches;
  }

  /** Thread-safe. */
  public CompletableFuture<P> takePage() {
    var result = new CompletableFuture<P>();
    Futures.handleOutcome(
        context.submit(0, () -> deliverPage(result)), page -> {}, result::completeExceptionally);
    return result;
  }

  private CompletableFuture<P> deliverPage(CompletableFuture<P> result) {
    if (!latestResult.isDone()) {
      throw new InvalidRequestException("the previous read of the scan has not completed");
    }
    latestResult = result;
    if (nextPage == null) {
      nextPage = fetcher.get();
    }
    return nextPage.whenComplete(
        (page, failure) -> {
          if (failure != null) {
            nextPage = null;
          } else if (result.complete(page)) {
            nextPage = prefetches ? fetcher.get() : null;
          }
        });
  }
}
