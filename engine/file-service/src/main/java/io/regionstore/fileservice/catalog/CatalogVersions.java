package io.regionstore.fileservice.catalog;

import io.regionstore.coordination.CoordinationStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One counter per file server, its <b>catalog version</b>. A client increments it after a write to
 * the coordination store on which file contents will depend, and sends it to the server, which
 * syncs it. A lower counter then proves a rollback, even if the server never reached the
 * coordinators. Only the counters of serving servers are incremented, so older coordinators cannot
 * overtake a server that waits.
 *
 * <p>The counter is 0 without a record, and otherwise the record's version plus 1. It wraps to 0
 * before that version overflows.
 */
public final class CatalogVersions {
  private static final String PATH = "/file-service/catalog-versions";
  private static final int MAX_VERSION = Integer.MAX_VALUE;
  private static final byte[] EMPTY_VALUE = {};

  private final CoordinationStore store;

  CatalogVersions(CoordinationStore store) {
    this.store = store;
  }

  /** Compares modulo 2^31. A {@code storedVersion} of 0 stands for a disk that has stored none. */
  public static boolean isOlder(int version, int storedVersion) {
    return storedVersion != 0 && ((version - storedVersion) & MAX_VERSION) > MAX_VERSION / 2;
  }

  /** Orders two versions that one disk has stored, with 0 first. */
  public static int compareStoredVersions(int first, int second) {
    if (first == second) {
      return 0;
    }
    return first == 0 || isOlder(first, second) ? -1 : 1;
  }

  /** Returns the counter of each of {@code serverNames}, in one request. */
  public CompletableFuture<List<Integer>> readVersions(List<String> serverNames) {
    return store
        .readAll(serverNames.stream().map(CatalogVersions::getPath).toList())
        .thenApply(
            records ->
                records.stream()
                    .map(stored -> stored.map(it -> it.version() + 1).orElse(0))
                    .toList());
  }

  /**
   * Returns the successor of {@code readVersion} once the counter has had that value. A conflict
   * needs no retry: it shows that another client has incremented the counter since the read.
   */
  public CompletableFuture<Integer> incrementVersion(String serverName, int readVersion) {
    String path = getPath(serverName);
    CompletableFuture<Boolean> write =
        switch (readVersion) {
          case 0 -> store.create(path, EMPTY_VALUE);
          case MAX_VERSION -> store.delete(path, readVersion - 1);
          default -> store.compareAndSet(path, readVersion - 1, EMPTY_VALUE);
        };
    return write.thenApply(_ -> (readVersion + 1) & MAX_VERSION);
  }

  private static String getPath(String serverName) {
    return PATH + "/" + serverName;
  }
}
