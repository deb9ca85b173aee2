package io.regionstore.compare;

import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BatchableStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.data.ByteUtils;
import io.regionstore.workload.Row;
import io.regionstore.workload.TableConnection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The fleet's operations as token-aware prepared statements on a shared session. */
final class CassandraConnection implements TableConnection {
  /** The vehicles that an unbounded scan covers, which is the audit's largest range. */
  private static final int MAX_AUDIT_VEHICLE_COUNT = 128;

  /** A key of the fleet's table. */
  private record Key(long vehicle, long time) {
    static Key decodeKey(byte[] key) {
      ByteBuffer buffer = ByteBuffer.wrap(key);
      return new Key(buffer.getLong(), buffer.getLong());
    }

    byte[] encodeKey() {
      return ByteBuffer.allocate(2 * Long.BYTES).putLong(vehicle).putLong(time).array();
    }
  }

  private record RangeScan(Key start, Key end, boolean isReverse, int limit) {}

  private final CqlSession session;
  private final int maxRowsPerRequest;
  private final PreparedStatement insertStatement;
  private final PreparedStatement newestRowsStatement;
  private final PreparedStatement ascendingRangeStatement;
  private final PreparedStatement descendingRangeStatement;

  CassandraConnection(CqlSession session, String tableName, int maxRowsPerRequest) {
    this.session = session;
    this.maxRowsPerRequest = maxRowsPerRequest;
    insertStatement =
        session.prepare("INSERT INTO " + tableName + " (vehicle, time, value) VALUES (?, ?, ?)");
    String query = "SELECT time, value FROM " + tableName + " WHERE vehicle = ?";
    newestRowsStatement = session.prepare(query + " LIMIT ?");
    String rangeQuery = query + " AND time >= ? AND time < ? ORDER BY time ";
    ascendingRangeStatement = session.prepare(rangeQuery + "ASC LIMIT ?");
    descendingRangeStatement = session.prepare(rangeQuery + "DESC LIMIT ?");
  }

  @Override
  public CompletableFuture<?> putRows(List<Row> rows) {
    List<CompletableFuture<?>> requests = new ArrayList<>();
    for (int start = 0; start < rows.size(); start += maxRowsPerRequest) {
      List<BatchableStatement<?>> inserts = new ArrayList<>();
      for (Row row : rows.subList(start, Math.min(rows.size(), start + maxRowsPerRequest))) {
        Key key = Key.decodeKey(row.key());
        inserts.add(
            insertStatement.bind(key.vehicle(), key.time(), ByteBuffer.wrap(row.values().get(0))));
      }
      Statement<?> statement =
          inserts.size() == 1
              ? inserts.get(0)
              : BatchStatement.newInstance(BatchType.UNLOGGED, inserts);
      requests.add(session.executeAsync(statement).toCompletableFuture());
    }
    return CompletableFuture.allOf(requests.toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public CompletableFuture<List<Row>> scanNewestRows(byte[] prefix, int limit) {
    long vehicle = ByteBuffer.wrap(prefix).getLong();
    return queryRows(vehicle, newestRowsStatement.bind(vehicle, limit));
  }

  /** Only the untimed audit scans key ranges. Partitions are hashed, so each takes one query. */
  @Override
  public CompletableFuture<List<Row>> scanRows(
      byte[] startKey, byte[] endKey, boolean isReverse, int limit) {
    Key start = startKey.length == 0 ? new Key(0, 0) : Key.decodeKey(startKey);
    Key end =
        endKey.length == 0
            ? new Key(start.vehicle() + MAX_AUDIT_VEHICLE_COUNT, 0)
            : Key.decodeKey(endKey);
    return continueScan(
        new RangeScan(start, end, isReverse, limit),
        (isReverse ? end : start).vehicle(),
        new ArrayList<>());
  }

  /** Appends the rows of {@code vehicle} and of the following vehicles to {@code rows}. */
  private CompletableFuture<List<Row>> continueScan(RangeScan scan, long vehicle, List<Row> rows) {
    if (rows.size() == scan.limit()
        || vehicle < scan.start().vehicle()
        || vehicle > scan.end().vehicle()) {
      return CompletableFuture.completedFuture(rows);
    }
    long startTime = vehicle == scan.start().vehicle() ? scan.start().time() : 0;
    long endTime = vehicle == scan.end().vehicle() ? scan.end().time() : Long.MAX_VALUE;
    PreparedStatement query = scan.isReverse() ? descendingRangeStatement : ascendingRangeStatement;
    return queryRows(vehicle, query.bind(vehicle, startTime, endTime, scan.limit() - rows.size()))
        .thenCompose(
            vehicleRows -> {
              rows.addAll(vehicleRows);
              return continueScan(scan, scan.isReverse() ? vehicle - 1 : vehicle + 1, rows);
            });
  }

  private CompletableFuture<List<Row>> queryRows(long vehicle, Statement<?> statement) {
    return session
        .executeAsync(statement)
        .thenApply(resultSet -> decodeRows(vehicle, resultSet))
        .toCompletableFuture();
  }

  /** Decodes the only page: every limit is below the client's page size of 5,000 rows. */
  private static List<Row> decodeRows(long vehicle, AsyncResultSet resultSet) {
    List<Row> rows = new ArrayList<>(resultSet.remaining());
    for (var resultRow : resultSet.currentPage()) {
      byte[] value = ByteUtils.getArray(Objects.requireNonNull(resultRow.getBytesUnsafe(1)));
      rows.add(new Row(new Key(vehicle, resultRow.getLong(0)).encodeKey(), List.of(value)));
    }
    return rows;
  }

  @Override
  public CompletableFuture<?> deleteRows(List<byte[]> keys) {
    throw createOperationError("deleteRows");
  }

  @Override
  public CompletableFuture<List<Row>> getRow(byte[] key) {
    throw createOperationError("getRow");
  }

  @Override
  public CompletableFuture<Long> incrementCounter(byte[] key) {
    throw createOperationError("incrementCounter");
  }

  @Override
  public CompletableFuture<Boolean> compareAndPut(Row row, byte[] expectedValue) {
    throw createOperationError("compareAndPut");
  }

  /** The driver owns the session. */
  @Override
  public void close() {}

  private static UnsupportedOperationException createOperationError(String methodName) {
    return new UnsupportedOperationException(
        methodName + " is not part of the fleet workload with --no-splits");
  }
}
