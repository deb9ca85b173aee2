package io.regionstore.bench;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;
import static io.regionstore.bench.RegionStoreDriver.FAMILY;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.bigtable.v2.Mutation;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadModifyWriteRule;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.RowFilter;
import com.google.bigtable.v2.RowRange;
import com.google.bigtable.v2.RowSet;
import com.google.bigtable.v2.ValueRange;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.StatusProto;
import io.grpc.stub.StreamObserver;
import io.regionstore.protocol.KeyRange;
import io.regionstore.rpc.Address;
import io.regionstore.workload.Row;
import io.regionstore.workload.ScenarioDriver.FilteringConnection;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Translates the operations of a benchmark to Bigtable calls on one plaintext gRPC connection. */
final class GatewayConnection implements FilteringConnection {
  private static final RowFilter NEWEST_VERSION =
      RowFilter.newBuilder().setCellsPerColumnLimitFilter(1).build();

  private final ManagedChannel channel;
  private final String resourceName;
  private final Duration operationTimeout;

  GatewayConnection(Address gateway, String tableName, Duration operationTimeout) {
    this.operationTimeout = operationTimeout;
    resourceName = "projects/bench/instances/bench/tables/" + tableName;
    channel =
        NettyChannelBuilder.forAddress(new InetSocketAddress(gateway.host(), gateway.port()))
            .usePlaintext()
            .directExecutor()
            .disableRetry()
            .build();
  }

  @Override
  public CompletableFuture<?> putRows(List<Row> rows) {
    var request = MutateRowsRequest.newBuilder();
    for (Row row : rows) {
      request.addEntries(
          MutateRowsRequest.Entry.newBuilder()
              .setRowKey(unsafeWrap(row.key()))
              .addAllMutations(createMutations(row)));
    }
    return mutateRows(request);
  }

  @Override
  public CompletableFuture<?> deleteRows(List<byte[]> keys) {
    var request = MutateRowsRequest.newBuilder();
    for (byte[] key : keys) {
      request
          .addEntriesBuilder()
          .setRowKey(unsafeWrap(key))
          .addMutationsBuilder()
          .setDeleteFromRow(Mutation.DeleteFromRow.getDefaultInstance());
    }
    return mutateRows(request);
  }

  @Override
  public CompletableFuture<List<Row>> getRow(byte[] key) {
    return readRows(createRead(RowSet.newBuilder().addRowKeys(unsafeWrap(key))));
  }

  @Override
  public CompletableFuture<List<Row>> scanRows(
      byte[] startKey, byte[] endKey, boolean isReverse, int limit) {
    return readRows(createScan(startKey, endKey).setReversed(isReverse).setRowsLimit(limit));
  }

  @Override
  public CompletableFuture<List<Row>> scanNewestRows(byte[] prefix, int limit) {
    return scanRows(prefix, KeyRange.computePrefixEnd(prefix), /* isReverse= */ true, limit);
  }

  @Override
  public CompletableFuture<List<Row>> scanMatchingRows(
      byte[] startKey, byte[] endKey, String regex) {
    RowFilter.Chain.Builder chain = RowFilter.Chain.newBuilder().addFilters(NEWEST_VERSION);
    chain.addFiltersBuilder().setValueRegexFilter(ByteString.copyFromUtf8(regex));
    return readRows(createScan(startKey, endKey).setFilter(RowFilter.newBuilder().setChain(chain)));
  }

  @Override
  public CompletableFuture<Long> incrementCounter(byte[] key) {
    var request =
        ReadModifyWriteRowRequest.newBuilder()
            .setTableName(resourceName)
            .setRowKey(unsafeWrap(key))
            .addRules(ReadModifyWriteRule.newBuilder().setFamilyName(FAMILY).setIncrementAmount(1));
    return collectResponses(createStub()::readModifyWriteRow, request.build())
        .thenApply(responses -> responses.getFirst().getRow().getFamilies(0).getColumns(0))
        .thenApply(column -> column.getCells(0).getValue().asReadOnlyByteBuffer().getLong());
  }

  @Override
  public CompletableFuture<Boolean> compareAndPut(Row row, byte[] expectedValue) {
    RowFilter.Chain.Builder chain = RowFilter.Chain.newBuilder();
    chain.addFiltersBuilder().setCellsPerRowLimitFilter(1);
    chain
        .addFiltersBuilder()
        .setValueRangeFilter(
            ValueRange.newBuilder()
                .setStartValueClosed(unsafeWrap(expectedValue))
                .setEndValueClosed(unsafeWrap(expectedValue)));
    var request =
        CheckAndMutateRowRequest.newBuilder()
            .setTableName(resourceName)
            .setRowKey(unsafeWrap(row.key()))
            .setPredicateFilter(RowFilter.newBuilder().setChain(chain))
            .addAllTrueMutations(createMutations(row));
    return collectResponses(createStub()::checkAndMutateRow, request.build())
        .thenApply(responses -> responses.getFirst().getPredicateMatched());
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  private BigtableGrpc.BigtableStub createStub() {
    return BigtableGrpc.newStub(channel).withDeadlineAfter(operationTimeout);
  }

  private CompletableFuture<?> mutateRows(MutateRowsRequest.Builder request) {
    int entryCount = request.getEntriesCount();
    return collectResponses(createStub()::mutateRows, request.setTableName(resourceName).build())
        .thenAccept(responses -> checkEntries(responses, entryCount));
  }

  private static void checkEntries(List<MutateRowsResponse> responses, int expectedCount) {
    int entryCount = 0;
    for (MutateRowsResponse response : responses) {
      for (MutateRowsResponse.Entry entry : response.getEntriesList()) {
        if (entry.getStatus().getCode() != Status.Code.OK.value()) {
          throw StatusProto.toStatusRuntimeException(entry.getStatus());
        }
        entryCount++;
      }
    }
    if (entryCount != expectedCount) {
      throw new IllegalStateException(
          "MutateRows returned %d entries, expected %d".formatted(entryCount, expectedCount));
    }
  }

  private static List<Mutation> createMutations(Row row) {
    var mutations = new ArrayList<Mutation>(row.values().size());
    for (byte[] value : row.values()) {
      var cell =
          Mutation.SetCell.newBuilder()
              .setFamilyName(FAMILY)
              .setColumnQualifier(unsafeWrap(Row.encodeQualifier(mutations.size())))
              .setTimestampMicros(-1) // The server assigns it, as for the Java client.
              .setValue(unsafeWrap(value));
      mutations.add(Mutation.newBuilder().setSetCell(cell).build());
    }
    return mutations;
  }

  private ReadRowsRequest.Builder createScan(byte[] startKey, byte[] endKey) {
    return createRead(
        RowSet.newBuilder()
            .addRowRanges(
                RowRange.newBuilder()
                    .setStartKeyClosed(unsafeWrap(startKey))
                    .setEndKeyOpen(unsafeWrap(endKey))));
  }

  private ReadRowsRequest.Builder createRead(RowSet.Builder rows) {
    return ReadRowsRequest.newBuilder()
        .setTableName(resourceName)
        .setRows(rows)
        .setFilter(NEWEST_VERSION);
  }

  private CompletableFuture<List<Row>> readRows(ReadRowsRequest.Builder request) {
    return collectResponses(createStub()::readRows, request.build())
        .thenApply(GatewayConnection::decodeRows);
  }

  /** The gateway never resets a row. */
  private static List<Row> decodeRows(List<ReadRowsResponse> responses) {
    var rows = new ArrayList<Row>();
    ByteString value = ByteString.EMPTY;
    for (ReadRowsResponse response : responses) {
      for (ReadRowsResponse.CellChunk chunk : response.getChunksList()) {
        if (!chunk.getRowKey().isEmpty()) {
          rows.add(new Row(chunk.getRowKey().toByteArray(), new ArrayList<>(1)));
        }
        value = value.concat(chunk.getValue());
        if (chunk.getValueSize() == 0) {
          rows.getLast().values().add(value.toByteArray());
          value = ByteString.EMPTY;
        }
      }
    }
    return rows;
  }

  private static <Q, R> CompletableFuture<List<R>> collectResponses(
      BiConsumer<Q, StreamObserver<R>> method, Q request) {
    var result = new CompletableFuture<List<R>>();
    var responses = new ArrayList<R>();
    method.accept(
        request,
        new StreamObserver<>() {
          @Override
          public void onNext(R response) {
            responses.add(response);
          }

          @Override
          public void onError(Throwable failure) {
            result.completeExceptionally(failure);
          }

          @Override
          public void onCompleted() {
            result.complete(responses);
          }
        });
    return result;
  }
}
