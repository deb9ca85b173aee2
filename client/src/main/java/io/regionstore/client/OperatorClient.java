package io.regionstore.client;

import io.regionstore.client.internal.write.BufferedBulkWriter;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.rpc.RpcMethod;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * What the command line and the connectors need of a client beyond {@link RegionStoreClient}. It is
 * no API for applications, and may change in any release.
 */
public interface OperatorClient extends RegionStoreClient {
  /** {@code client} must come from a factory method of {@link RegionStoreClient}. */
  static OperatorClient fromClient(RegionStoreClient client) {
    return (OperatorClient) client;
  }

  /** Ends the retries of the rows in {@code writer}, and completes once each has an outcome. */
  static CompletableFuture<Void> cancelAndFlush(BulkWriter writer) {
    return ((BufferedBulkWriter) writer).cancelAndFlush();
  }

  /** Calls a read-only {@code method} of any master or region server, with retries, and blocks. */
  <Q, R> R readFromAnyServer(RpcMethod<Q, R> method, Q request);

  /** As {@link #readFromAnyServer}, for an idempotent change. */
  <Q, R> R writeToAnyServer(RpcMethod<Q, R> method, Q request);

  /**
   * Returns the timestamp that a put to the table would get now, and blocks. It needs the right
   * {@code write}. A server of 0.4.0 or earlier returns none.
   */
  OptionalLong assignTimestampMicros(String tableName);

  /** Returns the id of the table that has the name now, and blocks. */
  long lookUpTableId(String tableName);

  /**
   * As {@link Table#scan}, but fails with {@code NOT_FOUND} unless the table has {@code tableId}.
   */
  Iterator<Row> scanTable(String tableName, long tableId, Scan scan);

  /** Returns a view whose operations fail with {@code NOT_FOUND} unless it has {@code tableId}. */
  Table getBoundTable(String tableName, long tableId);

  /**
   * As {@link Table#newBulkWriter(long, Consumer)}. A row fails if {@code cancellation}, which the
   * event loop evaluates, is true just before one of its attempts.
   */
  BulkWriter createBulkWriter(
      String tableName,
      BooleanSupplier cancellation,
      long maxBufferedBytes,
      Consumer<RowFailure> failureListener);

  /** The result of {@link #probeLoad}. */
  enum LoadStatus {
    APPLIED,
    NOT_APPLIED,
    /** As {@link #NOT_APPLIED}, but a load of release 0.4.0 with another id starts at the key. */
    AT_START_OF_LEGACY_LOAD,
    /** As {@link #NOT_APPLIED}, but such a load has covered the key and lower ones. */
    INSIDE_LEGACY_LOAD
  }

  /** Returns whether a file of the load {@code loadId} has covered {@code key}, and blocks. */
  LoadStatus probeLoad(String tableName, long loadId, long creationTimeMicros, byte[] key);

  /** Calls an idempotent {@code method} of the active master, with retries. */
  <Q, R> CompletableFuture<R> callMaster(RpcMethod<Q, R> method, Q request, boolean isWrite);

  /**
   * Reads one page of the change stream that feeds {@code source}'s replica. Called on the event
   * loop. {@code isSmall} tells that the cursor was caught up a moment ago, and {@code isLinkSlow}
   * that a response may take seconds.
   */
  CompletableFuture<ChangeStreamPage> readSourcePage(
      ReplicaSource source, ChangeCursor cursor, boolean isSmall, boolean isLinkSlow);

  /** The result of {@link #alterTableWithUndo}. */
  record Alteration(TableDefinition table, List<SnapshotInfo> undoSnapshots) {}

  /** Alters a table, and finds the undo snapshot that this call has taken, if any. Blocks. */
  Alteration alterTableWithUndo(String tableName, List<TableChange> changes);
}
