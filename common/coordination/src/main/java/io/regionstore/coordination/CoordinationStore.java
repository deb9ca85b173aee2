package io.regionstore.coordination;

import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A linearizable tree of small records.
 *
 * <p>While the store is unreachable, a call fails within a bounded time with {@code UNAVAILABLE} or
 * {@code OUTCOME_UNKNOWN}. There are no sessions or watches: no decision depends on either.
 */
public interface CoordinationStore {
  /** The version that {@link #delete} accepts in place of the record's own. */
  int ANY_VERSION = -1;

  /** Returns the record at {@code path}, as of a moment after this call began. */
  CompletableFuture<Optional<VersionedRecord>> read(String path);

  /** As {@link #read} of each of {@code paths}, which are up to about 1,000 small records. */
  default CompletableFuture<List<Optional<VersionedRecord>>> readAll(List<String> paths) {
    return Futures.collectAll(paths.stream().map(this::read).toList());
  }

  /** Creates a record at version 0, and missing parents. Returns false if it exists. */
  CompletableFuture<Boolean> create(String path, byte[] value);

  /** Raises the version by 1. Returns false if the record is absent or at another version. */
  CompletableFuture<Boolean> compareAndSet(String path, int expectedVersion, byte[] value);

  /** Returns false if the record is absent or at another version. */
  CompletableFuture<Boolean> delete(String path, int expectedVersion);

  /** Returns the sorted names below {@code path}, as of a moment after this call began. */
  CompletableFuture<List<String>> listChildren(String path);

  /** A record's content at one version. */
  record VersionedRecord(byte[] value, int version) {}
}
