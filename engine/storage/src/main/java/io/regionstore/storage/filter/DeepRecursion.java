package io.regionstore.storage.filter;

import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/**
 * Runs RE2/J, which recurses once per term of a prefix that alternatives share, and once per
 * consecutive optional term. A pattern within the limit on terms can exceed a default stack.
 */
final class DeepRecursion {
  /** Over 2 KiB for each of the 25,000 terms of a pattern. Only the used part takes memory. */
  private static final long STACK_BYTES = 64 << 20;

  private DeepRecursion() {}

  /**
   * Returns the result of {@code computation}, which must be repeatable. After a stack overflow,
   * repeats it on a thread with {@link #STACK_BYTES}, and waits for that thread.
   */
  static <T> T computeResult(Supplier<T> computation) {
    try {
      return computation.get();
    } catch (StackOverflowError _) {
      try {
        return CompletableFuture.supplyAsync(
                computation,
                Thread.ofPlatform().name("pattern").daemon().stackSize(STACK_BYTES)::start)
            .join();
      } catch (CompletionException failure) {
        throw Futures.unwrap(failure) instanceof RuntimeException cause ? cause : failure;
      }
    }
  }
}
