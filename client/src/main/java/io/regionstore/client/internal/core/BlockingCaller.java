package io.regionstore.client.internal.core;

import io.regionstore.client.OutcomeUnknownException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts an asynchronous operation and waits for it, on any thread but the event loop. */
public final class BlockingCaller {
  private final EventLoop loop;

  public BlockingCaller(EventLoop loop) {
    this.loop = loop;
  }

  /** Waits for an operation that changes nothing. An interrupt is a rejection. */
  public <T extends @Nullable Object> T awaitRead(Supplier<CompletableFuture<T>> operation) {
    return await(operation, RequestRefusedException::new);
  }

  /** Waits for an operation that has an effect. An interrupt leaves its outcome unknown. */
  public <T extends @Nullable Object> T awaitWrite(Supplier<CompletableFuture<T>> operation) {
    return await(operation, message -> new OutcomeUnknownException(message, null));
  }

  public void checkMayBlock() {
    if (loop.isCurrentThread()) {
      throw new IllegalStateException(
          "a blocking call on the event loop thread '%s' would deadlock; use the asynchronous API or another thread"
              .formatted(Thread.currentThread().getName()));
    }
  }

  private <T extends @Nullable Object> T await(
      Supplier<CompletableFuture<T>> operation,
      Function<String, RegionStoreException> createInterruptFailure) {
    checkMayBlock();
    CompletableFuture<T> result = operation.get();
    while (true) {
      try {
        return result.get();
      } catch (InterruptedException interrupt) {
        Thread.currentThread().interrupt();
        // Ends the retries. An outcome that has arrived first stands, since nothing reports it
        // again.
        result.completeExceptionally(
            createInterruptFailure.apply("the thread was interrupted while it waited"));
      } catch (ExecutionException failure) {
        if (failure.getCause() instanceof RegionStoreException cause) {
          throw cause.copyWithMessage(String.valueOf(cause.getMessage()));
        }
        throw failure.getCause() instanceof RuntimeException defect
            ? defect
            : new IllegalStateException(failure);
      }
    }
  }
}
