package io.regionstore.client.internal;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.client.AggregateGroup;
import io.regionstore.client.AggregateReader;
import io.regionstore.client.Aggregation;
import io.regionstore.client.AsyncScanner;
import io.regionstore.client.AsyncTable;
import io.regionstore.client.BatchResult;
import io.regionstore.client.BulkWriter;
import io.regionstore.client.ChangeReader;
import io.regionstore.client.ChangeStreamPage;
import io.regionstore.client.ChangeToken;
import io.regionstore.client.Condition;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.LoadAttempts;
import io.regionstore.client.LoadFile;
import io.regionstore.client.OperatorClient.LoadStatus;
import io.regionstore.client.PageReader;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.Row;
import io.regionstore.client.RowFailure;
import io.regionstore.client.RowMutation;
import io.regionstore.client.RowSetReader;
import io.regionstore.client.RowUpdate;
import io.regionstore.client.Scan;
import io.regionstore.client.ScanPage;
import io.regionstore.client.Selection;
import io.regionstore.client.WriteSheddingPolicy;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.client.internal.core.BlockingCaller;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.MutationSnapshot;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.client.internal.routing.SharedLocationCache;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.client.internal.scan.AggregateCursor;
import io.regionstore.client.internal.scan.ChangeFetcher;
import io.regionstore.client.internal.scan.ChangePoller;
import io.regionstore.client.internal.scan.DefaultQueryReader;
import io.regionstore.client.internal.scan.MultiGet;
import io.regionstore.client.internal.scan.MultiScan;
import io.regionstore.client.internal.scan.PageBuffer;
import io.regionstore.client.internal.scan.PrefetchingScanner;
import io.regionstore.client.internal.scan.ScanCollector;
import io.regionstore.client.internal.scan.ScanCursor;
import io.regionstore.client.internal.scan.TableReader;
import io.regionstore.client.internal.write.BatchWrite;
import io.regionstore.client.internal.write.BufferedBulkWriter;
import io.regionstore.client.internal.write.FileLoad;
import io.regionstore.client.internal.write.LoadProbe;
import io.regionstore.client.internal.write.RangeDeletion;
import io.regionstore.client.internal.write.TableWriter;
import io.regionstore.client.internal.write.TimestampAssignment;
import io.regionstore.client.internal.write.UpdateOperation;
import io.regionstore.protocol.ChangeCursor;
import io.regionstore.protocol.ChangeQuery;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.Replicas;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Takes snapshots of the arguments on the caller's thread, and starts operations on the loop. */
final class DefaultAsyncTable implements AsyncTable {
  private final ClientContext context;
  private final BlockingCaller caller;
  private final TableRouter router;
  private final TableReader tableReader;
  private final TableWriter writer;
  private final ChangeFetcher changeFetcher;
  private final CallerScope tableScope;

  DefaultAsyncTable(TableRouter router, BlockingCaller caller) {
    this.context = router.context;
    this.caller = caller;
    this.router = router;
    this.tableReader = new TableReader(router);
    this.writer = new TableWriter(router);
    this.changeFetcher = new ChangeFetcher(router);
    this.tableScope = CallerScope.createScope(router.identity, WriteSheddingPolicy.NEVER);
  }

  private DefaultAsyncTable(DefaultAsyncTable table, CallerScope tableScope) {
    this.context = table.context;
    this.caller = table.caller;
    this.router = table.router;
    this.tableReader = table.tableReader;
    this.writer = table.writer;
    this.changeFetcher = table.changeFetcher;
    this.tableScope = tableScope;
  }

  @Override
  public AsyncTable withDeadlineAfter(Duration timeout) {
    return new DefaultAsyncTable(
        this, tableScope.withDeadlineAfter(timeout, context.loop.getMonotonicNanos()));
  }

  AsyncTable withTableId(long tableId) {
    return new DefaultAsyncTable(this, tableScope.withTableId(tableId));
  }

  AsyncTable withSheddingPolicy(WriteSheddingPolicy sheddingPolicy) {
    return new DefaultAsyncTable(this, CallerScope.createScope(router.identity, sheddingPolicy));
  }

  @Override
  public String getName() {
    return router.tableName;
  }

  @Override
  public CompletableFuture<Void> mutate(RowMutation mutation) {
    MutationSnapshot snapshot = mutation.takeSnapshot();
    return submitOperation(snapshot.estimateHeapBytes(), scope -> startWrite(snapshot, scope));
  }

  @Override
  public CompletableFuture<BatchResult> mutateBatch(List<RowMutation> mutations) {
    var snapshots = new ArrayList<MutationSnapshot>(mutations.size());
    long sizeBytes = 0;
    for (RowMutation mutation : mutations) {
      MutationSnapshot snapshot = mutation.takeSnapshot();
      snapshots.add(snapshot);
      sizeBytes += snapshot.estimateHeapBytes();
    }
    long payloadBytes = sizeBytes;
    return tableScope.startCall(
        scope ->
            context
                .submit(payloadBytes, () -> startBatch(snapshots, scope))
                .exceptionallyCompose(
                    failure ->
                        failure instanceof RequestRefusedException rejection
                            ? completedFuture(BatchWrite.rejectAll(snapshots, rejection))
                            : failedFuture(failure)));
  }

  @Override
  public CompletableFuture<Void> deleteRange(byte[] startKey, byte[] endKey) {
    return Futures.invoke(
        () -> {
          KeyRange range = Arguments.copyRange(startKey, endKey);
          return submitOperation(
              Arguments.OPERATION_OVERHEAD_BYTES,
              scope -> RangeDeletion.start(router, range, scope));
        });
  }

  @Override
  public CompletableFuture<Void> load(LoadFile file) {
    return submitOperation(
        file.getContent().getBytes().length,
        scope ->
            FileLoad.start(router, file, new LoadAttempts(), scope)
                .thenAccept(skippedRanges -> {}));
  }

  @Override
  public CompletableFuture<List<KeyRange>> loadAndListSkipped(
      LoadFile file, LoadAttempts attempts) {
    return submitOperation(
        file.getContent().getBytes().length,
        scope -> FileLoad.start(router, file, attempts, scope));
  }

  @Override
  public BulkWriter newBulkWriter() {
    return createBulkWriter(() -> false, BulkWriter.DEFAULT_MAX_BUFFERED_BYTES, null);
  }

  @Override
  public BulkWriter newBulkWriter(long maxBufferedBytes, Consumer<RowFailure> failureListener) {
    return createBulkWriter(() -> false, maxBufferedBytes, failureListener);
  }

  BulkWriter createBulkWriter(
      BooleanSupplier cancellation,
      long maxBufferedBytes,
      @Nullable Consumer<RowFailure> failureListener) {
    CallerScope writerScope =
        CallerScope.UNLIMITED.withTableId(tableScope.tableId()).withCancellation(cancellation);
    return new BufferedBulkWriter(
        context, writer, caller, writerScope, maxBufferedBytes, failureListener);
  }

  CompletableFuture<LoadStatus> probeLoad(LoadFile emptyFile) {
    return submitOperation(
        emptyFile.getContent().getBytes().length,
        scope -> LoadProbe.start(router, emptyFile, scope));
  }

  @Override
  public CompletableFuture<List<Optional<Row>>> getAll(List<byte[]> keys, Selection selection) {
    return submitKeys(
        keys, (copies, scope) -> MultiGet.start(tableReader, copies, selection, scope));
  }

  @Override
  public CompletableFuture<Boolean> checkAndMutate(
      Condition condition, RowMutation ifTrue, RowMutation ifFalse) {
    MutationSnapshot trueSnapshot = ifTrue.takeSnapshot();
    MutationSnapshot falseSnapshot = ifFalse.takeSnapshot();
    return submitOperation(
        trueSnapshot.estimateHeapBytes() + falseSnapshot.estimateHeapBytes(),
        scope ->
            UpdateOperation.startCheckAndMutate(
                router, condition, trueSnapshot, falseSnapshot, scope));
  }

  @Override
  public CompletableFuture<Row> update(RowUpdate update) {
    return submitOperation(
        update.getPayloadBytes(),
        scope -> UpdateOperation.startReadModifyWrite(router, update, scope));
  }

  @Override
  public AsyncScanner newScanner(Scan scan) {
    return new PrefetchingScanner(context, new ScanCursor(tableReader, scan, tableScope));
  }

  @Override
  public PageReader newPageReader(Scan scan) {
    var cursor = new ScanCursor(tableReader, scan, tableScope);
    return new PageBuffer<>(context, cursor::readPage, /* prefetches= */ false)::takePage;
  }

  @Override
  public CompletableFuture<List<Row>> scanToList(Scan scan) {
    return submitOperation(0, scope -> ScanCollector.collectRows(tableReader, scan, scope));
  }

  @Override
  public CompletableFuture<List<List<Row>>> scanAll(List<Scan> scans) {
    return submitScans(scans, (copies, scope) -> MultiScan.readAllRows(tableReader, copies, scope));
  }

  @Override
  public CompletableFuture<List<ScanPage>> readFirstPages(List<Scan> scans, int maxPageBytes) {
    return submitScans(
        scans,
        (copies, scope) -> MultiScan.readFirstPages(tableReader, copies, maxPageBytes, scope));
  }

  @Override
  public CompletableFuture<List<AggregateGroup>> aggregate(Scan scan, Aggregation aggregation) {
    return submitOperation(
        0, scope -> new AggregateCursor(tableReader, scan, aggregation, scope).collectGroups());
  }

  @Override
  public AggregateReader newAggregateReader(Scan scan, Aggregation aggregation) {
    return new AggregateCursor(tableReader, scan, aggregation, tableScope);
  }

  @Override
  public CompletableFuture<ChangeToken> getOldestChangeToken(byte[] startKey, byte[] endKey) {
    return seekChangeToken(startKey, endKey, ChangeQuery.Mode.SEEK_OLDEST);
  }

  @Override
  public CompletableFuture<ChangeToken> getLatestChangeToken(byte[] startKey, byte[] endKey) {
    return seekChangeToken(startKey, endKey, ChangeQuery.Mode.SEEK_LATEST);
  }

  @Override
  public ChangeReader newChangeReader(ChangeToken token) {
    return createChangePoller(token, ChangePoller.DEFAULT_MAX_PAGE_COUNT, page -> true);
  }

  CompletableFuture<ChangeStreamPage> readSourcePage(
      long replicationId, ChangeCursor cursor, boolean isSmall, boolean isLinkSlow) {
    return changeFetcher.readPage(
        ChangeQuery.newBuilder().setCursor(cursor).build(),
        isSmall,
        isLinkSlow,
        schema -> {
          if (!Replicas.hasTarget(schema.getMessage(), replicationId)) {
            throw new InvalidRequestException(
                "the source's table '%s' no longer has this replica".formatted(router.tableName));
          }
        },
        tableScope);
  }

  ChangePoller createChangePoller(
      ChangeToken token, int maxPageCount, Predicate<ChangeStreamPage> admission) {
    return new ChangePoller(
        changeFetcher, token.content, ChangeQuery.Mode.READ, maxPageCount, admission, tableScope);
  }

  private CompletableFuture<ChangeToken> seekChangeToken(
      byte[] startKey, byte[] endKey, ChangeQuery.Mode mode) {
    return Futures.invoke(
        () -> {
          KeyRange range = Arguments.copyRange(startKey, endKey);
          return submitOperation(
              0, scope -> ChangePoller.seekToken(changeFetcher, range, mode, scope));
        });
  }

  CompletableFuture<OptionalLong> assignTimestampMicros() {
    return submitOperation(0, scope -> TimestampAssignment.start(router, scope));
  }

  SharedLocationCache getSharedLocations() {
    return router.sharedLocations;
  }

  DefaultQueryReader createQueryReader(long tableId, Collection<String> families) {
    return new DefaultQueryReader(tableReader, tableId, families, tableScope);
  }

  RowSetReader createRowSetReader() {
    return new DefaultRowSetReader(this, tableReader);
  }

  <T> CompletableFuture<T> submitKeys(
      List<byte[]> keys, BiFunction<List<byte[]>, CallerScope, CompletableFuture<T>> action) {
    return Futures.invoke(
        () -> {
          List<byte[]> copies = keys.stream().map(Arguments::copyKey).toList();
          return submitOperation(
              (long) copies.size() * Arguments.OPERATION_OVERHEAD_BYTES,
              scope -> action.apply(copies, scope));
        });
  }

  <T> CompletableFuture<T> submitScans(
      List<Scan> scans, BiFunction<List<Scan>, CallerScope, CompletableFuture<T>> action) {
    List<Scan> copies = List.copyOf(scans);
    return submitOperation(
        (long) copies.size() * Arguments.OPERATION_OVERHEAD_BYTES,
        scope -> action.apply(copies, scope));
  }

  /** Submits {@code action}, whose argument tells whether the returned future is done. */
  private <T> CompletableFuture<T> submitOperation(
      long payloadBytes, Function<CallerScope, CompletableFuture<T>> action) {
    return tableScope.startCall(scope -> context.submit(payloadBytes, () -> action.apply(scope)));
  }

  private CompletableFuture<BatchResult> startBatch(
      List<MutationSnapshot> mutations, CallerScope scope) {
    RequestRefusedException rejection = router.admission.checkWrite(mutations, scope);
    return rejection == null
        ? BatchWrite.start(writer, mutations, scope)
        : completedFuture(BatchWrite.rejectAll(mutations, rejection));
  }

  private CompletableFuture<Void> startWrite(MutationSnapshot mutation, CallerScope scope) {
    RequestRefusedException rejection = router.admission.checkWrite(List.of(mutation), scope);
    if (rejection != null) {
      return failedFuture(rejection);
    }
    var result = new CompletableFuture<Void>();
    TableWriter.OutcomeListener listener =
        (write, failure) ->
            Futures.forward(
                failure == null ? Futures.completedVoid() : failedFuture(failure), result);
    writer.createWrite(mutation, 0, listener, scope).start();
    return result;
  }
}
