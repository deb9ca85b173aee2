package io.regionstore.workload;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The administrative calls that a benchmark needs from a store. Thread-safe. Calls block unless
 * they return a future, and throw unchecked exceptions.
 */
public interface StoreDriver {
  /**
   * The definition of a benchmark table, which keeps one version per column for {@link #MAX_AGE}.
   *
   * @param seriesPrefixLength the number of leading key bytes that name a series which is read
   *     newest first, or 0
   */
  record TableLayout(String name, List<byte[]> splitKeys, int seriesPrefixLength) {
    public static final Duration MAX_AGE = Duration.ofDays(100);
  }

  /** The region that serves {@code [startKey, endKey)}. An empty key is unbounded. */
  record Region(
      String id,
      byte[] startKey,
      byte[] endKey,
      long sizeBytes,
      int fileCount,
      int referenceCount) {}

  /**
   * Creates an empty table. Replaces a table of the same name that an earlier benchmark created,
   * and throws if any other table has that name.
   */
  void createTable(TableLayout layout);

  /** As {@link #createTable}, but keeps a benchmark table, which other generators may be using. */
  default void createTableIfAbsent(TableLayout layout) {
    throw new StoreException(ErrorCode.INVALID_ARGUMENT, "this store does not support --partition");
  }

  void dropTable(String tableName);

  void flushTable(String tableName);

  void setMaxRegionSize(String tableName, long maxRegionSizeBytes);

  /** Returns the table's regions in key order. */
  List<Region> listRegions(String tableName);

  CompletableFuture<?> splitRegion(String tableName, Region region, byte[] splitKey);

  /** Returns the number of files that await deletion, if the store reports it. */
  OptionalInt getGarbageFileCount();

  /**
   * Enables the table's change stream, and passes the key of each later change to {@code consumer}
   * until the result is run. Unless {@code replicaSeeds} is empty, the changes are those of a new
   * replica in that cluster.
   */
  default Runnable followChanges(String tableName, String replicaSeeds, Consumer<byte[]> consumer) {
    throw new StoreException(ErrorCode.INVALID_ARGUMENT, "this store has no change streams");
  }

  /** Opens a client with its own sockets and location cache. */
  TableConnection openConnection(String tableName);
}
