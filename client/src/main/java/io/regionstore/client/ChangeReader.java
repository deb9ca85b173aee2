package io.regionstore.client;

import java.util.concurrent.CompletableFuture;

/**
 * Follows a change stream in bounded memory. It needs no closing, and servers keep no state for it.
 */
public interface ChangeReader {
  /**
   * Returns the next batch. An idle stream returns empty ones, tens of milliseconds apart. Only one
   * read may be outstanding. After one has failed or been cancelled, all further ones fail: resume
   * with a new reader from the last token. A future that the caller completes normally, as {@code
   * completeOnTimeout} does, consumes no batch.
   */
  CompletableFuture<ChangeBatch> readNextBatch();
}
