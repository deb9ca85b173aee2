package io.regionstore.client.internal.scan;

import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a fetched page of a reader until it has completed a caller's future, so that a future that
 * its caller has completed, cancelled or timed out consumes none. Its state is confined to the
 * event loop.
 */
public final class PageBuffer<P> {
  private final ClientContext context;
  private final Supplier<CompletableFuture<P>> fetcher;
  private final boolean prefetches;
  private final boolean endsAtFailure;
  private @Nullable CompletableFuture<P> nextPage;
  private CompletableFuture<?> latestResult = Futures.completedVoid();

  public PageBuffer(
      ClientContext context, Supplier<CompletableFuture<P>> fetcher, boolean prefetches) {
    this(context, fetcher, prefetches, /* endsAtFailure= */ false);
  }

  private PageBuffer(
      ClientContext context,
      Supplier<CompletableFuture<P>> fetcher,
      boolean prefetches,
      boolean endsAtFailure) {
    this.endsAtFailure = endsAtFailure;
    this.context = context;
    this.fetcher = fetcher;
    this.prefetches = prefetches;
  }

  /**
   * Returns a buffer for a {@code fetcher} that cannot repeat a failed fetch. After a read has
   * failed or been cancelled, all further ones fail.
   */
  static <P> PageBuffer<P> createWithoutRetries(
      ClientContext context, Supplier<CompletableFuture<P>> fetcher) {
    return new PageBuffer<>(context, fetcher, /* prefetches= */ false, /* endsAtFailure= */ true);
  }

  /** Returns whether no further page will be delivered, because a read has failed. */
  boolean hasEnded() {
    return endsAtFailure && latestResult.isCompletedExceptionally();
  }

  /** Thread-safe. */
  public CompletableFuture<P> takePage() {
    var result = new CompletableFuture<P>();
    Futures.handleOutcome(
        context.submit(0, () -> deliverPage(result)), page -> {}, result::completeExceptionally);
    return result;
  }

  @SuppressWarnings("ReferenceEquality") // A future identifies its read.
  private CompletableFuture<P> deliverPage(CompletableFuture<P> result) {
    if (!latestResult.isDone()) {
      throw new InvalidRequestException("the previous read has not completed");
    }
    if (hasEnded()) {
      throw new InvalidRequestException("the previous read has failed or was cancelled");
    }
    latestResult = result;
    // A prefetch may have failed in an outage that has ended.
    if (nextPage == null || (!endsAtFailure && nextPage.isCompletedExceptionally())) {
      nextPage = Futures.invoke(fetcher);
    }
    return nextPage.whenComplete(
        (page, failure) -> {
          if (failure == null && result.complete(page)) {
            // A completed result would retain its page until the next read.
            latestResult = latestResult == result ? Futures.completedVoid() : latestResult;
            nextPage = prefetches ? fetcher.get() : null;
          }
        });
  }
}
