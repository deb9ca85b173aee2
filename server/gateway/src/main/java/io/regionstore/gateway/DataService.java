package io.regionstore.gateway;

import static io.regionstore.runtime.StoreException.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.CheckAndMutateRowRequest;
import com.google.bigtable.v2.CheckAndMutateRowResponse;
import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.bigtable.v2.ExecuteQueryResponse;
import com.google.bigtable.v2.GenerateInitialChangeStreamPartitionsRequest;
import com.google.bigtable.v2.GenerateInitialChangeStreamPartitionsResponse;
import com.google.bigtable.v2.MutateRowRequest;
import com.google.bigtable.v2.MutateRowResponse;
import com.google.bigtable.v2.MutateRowsRequest;
import com.google.bigtable.v2.MutateRowsResponse;
import com.google.bigtable.v2.PingAndWarmRequest;
import com.google.bigtable.v2.PingAndWarmResponse;
import com.google.bigtable.v2.PrepareQueryRequest;
import com.google.bigtable.v2.PrepareQueryResponse;
import com.google.bigtable.v2.ProtoSchema;
import com.google.bigtable.v2.ReadChangeStreamRequest;
import com.google.bigtable.v2.ReadChangeStreamResponse;
import com.google.bigtable.v2.ReadModifyWriteRowRequest;
import com.google.bigtable.v2.ReadModifyWriteRowResponse;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.ResultSetMetadata;
import com.google.bigtable.v2.SampleRowKeysRequest;
import com.google.bigtable.v2.SampleRowKeysResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import io.grpc.Context;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.Condition;
import io.regionstore.client.GatewayClient;
import io.regionstore.client.QueryReader;
import io.regionstore.client.RowMutation;
import io.regionstore.protocol.KeyRange;
import io.regionstore.runtime.Futures;
import java.util.concurrent.CompletableFuture;

/** The service {@code google.bigtable.v2.Bigtable}. Inherited methods return UNIMPLEMENTED. */
final class DataService extends BigtableGrpc.BigtableImplBase {
  /** A prepared query expires only with its table. This is the start of 2100. */
  private static final Timestamp PLAN_EXPIRY =
      Timestamp.newBuilder().setSeconds(4_102_444_800L).build();

  private final SqlPlanCache plans;
  private final GatewayClient client;
  private final ReadResources readResources;

  DataService(GatewayClient client, ReadResources readResources, SqlPlanCache plans) {
    this.plans = plans;
    this.client = client;
    this.readResources = readResources;
  }

  @Override
  public void readRows(ReadRowsRequest request, StreamObserver<ReadRowsResponse> observer) {
    try {
      AsyncTable table = getTable(request.getTableName());
      var plan = new ReadPlan(client.createRowSetReader(table), request);
      new ReadRowsCall(
              plan, readResources, request, (ServerCallStreamObserver<ReadRowsResponse>) observer)
          .start();
    } catch (RuntimeException failure) {
      Calls.sendFailure(observer, failure);
    }
  }

  @Override
  public void prepareQuery(
      PrepareQueryRequest request, StreamObserver<PrepareQueryResponse> observer) {
    Calls.sendResponse(
        observer,
        () ->
            compileQuery(request.getInstanceName(), request.getQueryBytes())
                .thenComposeAsync(
                    plan -> preparePlan(plan, request.getQueryBytes()),
                    Context.current().fixedContextExecutor(Runnable::run)));
  }

  private CompletableFuture<PrepareQueryResponse> preparePlan(SqlPlan plan, ByteString text) {
    QueryReader reader = createQueryReader(plan, /* tableId= */ 0);
    return SqlResultReader.checkTable(plan, reader)
        .thenApply(
            _ ->
                PrepareQueryResponse.newBuilder()
                    .setMetadata(
                        ResultSetMetadata.newBuilder()
                            .setProtoSchema(ProtoSchema.newBuilder().addAllColumns(plan.columns())))
                    .setPreparedQuery(
                        new PreparedQuery(reader.getLatestTableId(), text).encodeQuery())
                    .setValidUntil(PLAN_EXPIRY)
                    .build());
  }

  @Override
  public void executeQuery(
      ExecuteQueryRequest request, StreamObserver<ExecuteQueryResponse> observer) {
    new ExecuteQueryCall(readResources, (ServerCallStreamObserver<ExecuteQueryResponse>) observer)
        .start(Futures.invoke(() -> createResultReader(request)));
  }

  private CompletableFuture<SqlResultReader> createResultReader(ExecuteQueryRequest request) {
    PreparedQuery query = PreparedQuery.decodeQuery(getPreparedQuery(request));
    return compileQuery(request.getInstanceName(), query.text())
        .thenApplyAsync(
            plan ->
                new SqlResultReader(
                    plan,
                    createQueryReader(plan, query.tableId()),
                    query.tableId(),
                    plan.bindScan(request.getParamsMap()),
                    request.getResumeToken()),
            Context.current().fixedContextExecutor(Runnable::run));
  }

  @SuppressWarnings("deprecation") // Earlier releases of Google's clients set the field query.
  private static ByteString getPreparedQuery(ExecuteQueryRequest request) {
    Statuses.checkSupported(request.getQuery().isEmpty(), "ExecuteQuery without PrepareQuery");
    return request.getPreparedQuery();
  }

  private QueryReader createQueryReader(SqlPlan plan, long tableId) {
    return client.createQueryReader(
        getTableByName(plan.tableName()), tableId, plan.outputFamilies());
  }

  private CompletableFuture<SqlPlan> compileQuery(String instanceName, ByteString query) {
    ResourceNames.checkInstanceName(instanceName);
    return plans.getOrCompile(query);
  }

  @Override
  public void mutateRow(MutateRowRequest request, StreamObserver<MutateRowResponse> observer) {
    Calls.sendResponse(
        observer,
        () -> {
          RowMutation mutation =
              DataMessages.decodeMutations(request.getRowKey(), request.getMutationsList());
          return Calls.cancelWithCall(getTable(request.getTableName()).mutate(mutation))
              .thenApply(_ -> MutateRowResponse.getDefaultInstance());
        });
  }

  @Override
  public void mutateRows(MutateRowsRequest request, StreamObserver<MutateRowsResponse> observer) {
    Calls.sendResponses(
        observer,
        () -> MutateRowsCall.applyEntries(client, getTable(request.getTableName()), request));
  }

  @Override
  public void checkAndMutateRow(
      CheckAndMutateRowRequest request, StreamObserver<CheckAndMutateRowResponse> observer) {
    Calls.sendResponse(
        observer,
        () -> {
          checkArgument(
              request.getTrueMutationsCount() + request.getFalseMutationsCount() > 0,
              "true_mutations and false_mutations are both empty");
          CompletableFuture<Boolean> write =
              getTable(request.getTableName())
                  .checkAndMutate(
                      request.hasPredicateFilter()
                          ? Condition.filterMatches(
                              FilterMessages.decodeFilter(request.getPredicateFilter()))
                          : Condition.rowExists(),
                      DataMessages.decodeMutations(
                          request.getRowKey(), request.getTrueMutationsList()),
                      DataMessages.decodeMutations(
                          request.getRowKey(), request.getFalseMutationsList()));
          return Calls.cancelWithCall(write)
              .thenApply(
                  isMatched ->
                      CheckAndMutateRowResponse.newBuilder()
                          .setPredicateMatched(isMatched)
                          .build());
        });
  }

  @Override
  public void readModifyWriteRow(
      ReadModifyWriteRowRequest request, StreamObserver<ReadModifyWriteRowResponse> observer) {
    Calls.sendResponse(
        observer,
        () ->
            Calls.cancelWithCall(
                    getTable(request.getTableName()).update(DataMessages.decodeUpdate(request)))
                .thenApply(DataMessages::encodeUpdatedRow));
  }

  @Override
  public void sampleRowKeys(
      SampleRowKeysRequest request, StreamObserver<SampleRowKeysResponse> observer) {
    Calls.sendResponses(
        observer,
        () -> {
          Statuses.checkSupported(
              request.getUnknownFields().asMap().isEmpty(), "row_range, or an unknown field,");
          return Calls.callAdmin(
                  client,
                  admin -> admin.listRegions(ResourceNames.parseTableName(request.getTableName())))
              .thenApply(DataMessages::encodeSamples);
        });
  }

  @Override
  public void generateInitialChangeStreamPartitions(
      GenerateInitialChangeStreamPartitionsRequest request,
      StreamObserver<GenerateInitialChangeStreamPartitionsResponse> observer) {
    Calls.sendResponses(
        observer,
        () ->
            Calls.callAdmin(
                    client,
                    admin ->
                        admin.listRegions(ResourceNames.parseTableName(request.getTableName())))
                .thenApply(
                    regions ->
                        regions.stream()
                            .map(region -> KeyRange.copyOf(region.startKey(), region.endKey()))
                            .map(
                                range ->
                                    GenerateInitialChangeStreamPartitionsResponse.newBuilder()
                                        .setPartition(ChangeStreamMessages.encodePartition(range))
                                        .build())
                            .toList()));
  }

  @Override
  public void readChangeStream(
      ReadChangeStreamRequest request, StreamObserver<ReadChangeStreamResponse> observer) {
    try {
      ReadChangeStreamCall.startCall(
          client,
          getTable(request.getTableName()),
          readResources,
          request,
          (ServerCallStreamObserver<ReadChangeStreamResponse>) observer);
    } catch (RuntimeException failure) {
      Calls.sendFailure(observer, failure);
    }
  }

  @Override
  public void pingAndWarm(
      PingAndWarmRequest request, StreamObserver<PingAndWarmResponse> observer) {
    Calls.sendResponse(observer, () -> completedFuture(PingAndWarmResponse.getDefaultInstance()));
  }

  /** Returns a view with the deadline of the current gRPC call. */
  private AsyncTable getTable(String resourceName) {
    return getTableByName(ResourceNames.parseTableName(resourceName));
  }

  private AsyncTable getTableByName(String tableName) {
    AsyncTable table =
        client.getDelegatedTable(
            tableName,
            CallerInterceptor.getCurrentCaller(),
            new WriteShedder(readResources.memory()));
    return Calls.applyDeadline(table, AsyncTable::withDeadlineAfter);
  }
}
