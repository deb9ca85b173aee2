package io.regionstore.fileservice;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.CompletableFuture;

/**
 * Every replica of a file is fenced, but the file cannot be sealed, because two disks are lost. The
 * return of one of them ends that.
 */
public final class UnknownLengthException extends StoreException {
  public UnknownLengthException(String message) {
    super(ErrorCode.UNAVAILABLE, message);
  }

  /** Returns {@code fence} without this failure, for a caller that only needs to stop a writer. */
  public static CompletableFuture<Void> ignoreFailure(CompletableFuture<?> fence) {
    return fence
        .thenRun(() -> {})
        .exceptionallyCompose(
            failure ->
                Futures.unwrap(failure) instanceof UnknownLengthException
                    ? Futures.completedVoid()
                    : CompletableFuture.failedFuture(failure));
  }
}
