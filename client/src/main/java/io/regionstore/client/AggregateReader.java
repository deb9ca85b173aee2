package io.regionstore.client;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Streams the groups of an aggregate in bounded memory. It needs no closing. */
public interface AggregateReader {
  /**
   * Returns the next groups, or none after the last. Only one read may be outstanding. After one
   * has failed or been cancelled, all further ones fail. A future that the caller completes
   * normally, as {@code completeOnTimeout} does, consumes no group.
   */
  CompletableFuture<List<AggregateGroup>> readNextGroups();
}
