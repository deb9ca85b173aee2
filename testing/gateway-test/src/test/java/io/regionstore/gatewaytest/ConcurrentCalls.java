package io.regionstore.gatewaytest;

import com.google.common.util.concurrent.Futures;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;

/** Runs blocking calls at the same time. */
final class ConcurrentCalls {
  private ConcurrentCalls() {}

  static <T> List<T> runConcurrently(int callCount, Callable<T> call) throws InterruptedException {
    try (var executor = Executors.newCachedThreadPool()) {
      return executor.invokeAll(Collections.nCopies(callCount, call)).stream()
          .map(Futures::getUnchecked)
          .toList();
    }
  }
}
