package io.regionstore.workload;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The further calls that {@link ScenarioBenchmark} needs from a store. */
public interface ScenarioDriver extends StoreDriver {
  /** A client that can filter rows on the servers. */
  interface FilteringConnection extends TableConnection {
    /** Returns the rows of {@code [startKey, endKey)} whose whole value matches {@code regex}. */
    CompletableFuture<List<Row>> scanMatchingRows(byte[] startKey, byte[] endKey, String regex);
  }

  @Override
  FilteringConnection openConnection(String tableName);

  /** Opens a client whose operations fail after {@code operationTimeout}. */
  TableConnection openConnection(String tableName, Duration operationTimeout);
}
