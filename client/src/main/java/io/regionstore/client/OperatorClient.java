package io.regionstore.client;

import com.google.protobuf.ByteString;
import io.regionstore.client.internal.write.BufferedBulkWriter;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.LoadedRange;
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

  /** Ends the retries of the rows in {@code writer}, and completes once none can apply any more. */
  static CompletableFuture<Void> cancelAndFlush(BulkWriter writer) {
    return ((BufferedBulkWriter) writer).cancelAndFlush();
  }

  /** Calls a read-only {@code method} of any master or region server, with retries, and blocks. */
  <Q, R> R readFromAnyServer(RpcMethod<Q, R> method, Q request);

  /** As {@link #readFromAnyServer}, for an idempotent change. */
  <Q, R> R writeToAnyServer(RpcMethod<Q, R> method, Q request);

  /**
   * Returns a timestamp that follows earlier puts and precedes later ones in every region of the
   * table, and blocks. It needs the right {@code write}, and is refused while the table's assigned
   * timestamps are ahead of cluster time. Servers of 0.4.0 or earlier are skipped, so the result is
   * empty if there is no other.
   */
  OptionalLong assignTimestampMicros(String tableName);

  /** As {@link #assignTimestampMicros}, without blocking. */
  CompletableFuture<OptionalLong> startTimestampAssignment(String tableName);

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

  /**
   * The result of {@link #probeLoad}.
   *
   * @param isApplied whether the file's load has covered its start key
   * @param isChecked false if the server is of release 0.4.0, which reports only {@code isApplied}
   * @param resumeKey the first key that the probe has not checked, or empty if there is none
   * @param legacyRanges those of the region that release 0.4.0 may have loaded
   */
  record LoadStatus(
      boolean isApplied, boolean isChecked, ByteString resumeKey, List<LoadedRange> legacyRanges) {}

  /**
   * Checks {@code emptyFile} in the region of its start key, and blocks. It fails as a load with
   * that id and range would.
   */
  LoadStatus probeLoad(String tableName, LoadFile emptyFile);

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
