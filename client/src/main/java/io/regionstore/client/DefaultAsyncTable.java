package io.regionstore.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.protocol.KeyRange;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** Takes snapshots of the arguments on the caller's thread, and starts operations on the loop. */
final class DefaultAsyncTable implements AsyncTable {
  private final ClientContext context;
  private final BlockingCaller caller;
  private final TableRouter router;
  private final TableWriter writer;
  private final CallerScope tableScope;

  DefaultAsyncTable(String name, ClientContext context, BlockingCaller caller) {
    this.context = context;
    this.caller = caller;
    this.router = new TableRouter(name, context);
    this.writer = new TableWriter(router);
    this.tableScope = CallerScope.UNLIMITED;
  }

  private DefaultAsyncTable(DefaultAsyncTable table, CallerScope tableScope) {
    this.context = table.context;
    this.caller = table.caller;
    this.router = table.router;
    this.writer = table.writer;
    this.tableScope = tableScope;
  }

  @Override
  public AsyncTable withDeadlineAfter(Duration timeout) {
    long timeoutNanos =
        Math.min(Long.MAX_VALUE / 2, Math.max(0, TimeUnit.NANOSECONDS.convert(timeout)));
    return new DefaultAsyncTable(
        this, tableScope.withDeadline(context.loop.getMonotonicNanos() + timeoutNanos));
  }

  @Override
  public String getName() {
    return router.tableName;
  }

  @Override
  public CompletableFuture<Void> mutate(RowMutation mutation) {
    MutationSnapshot snapshot = mutation.takeSnapshot();
    return submitWrite(snapshot.estimateHeapBytes(), scope -> startWrite(snapshot, scope));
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
    var result = new CompletableFuture<BatchResult>();
    Futures.forward(
        context
            .submit(
                sizeBytes,
                () -> startBatch(snapshots, tableScope.withCancellation(result::isCancelled)))
            .exceptionallyCompose(
                failure ->
                    failure instanceof RequestRefusedException rejection
                        ? completedFuture(BatchWrite.rejectAll(snapshots, rejection))
                        : failedFuture(failure)),
        result);
    return result;
  }

  @Override
  public CompletableFuture<Void> deleteRange(byte[] startKey, byte[] endKey) {
    return Futures.invoke(
        () -> {
          KeyRange range = Arguments.copyRange(startKey, endKey);
          return submitWrite(
              ClientContext.OPERATION_OVERHEAD_BYTES,
              scope -> RangeDeletion.start(router, range, scope));
        });
  }

  @Override
  public BulkWriter newBulkWriter() {
    return new BufferedBulkWriter(
        context, writer, caller, BulkWriter.DEFAULT_MAX_BUFFERED_BYTES, null);
  }

  @Override
  public BulkWriter newBulkWriter(long maxBufferedBytes, Consumer<RowFailure> failureListener) {
    return new BufferedBulkWriter(context, writer, caller, maxBufferedBytes, failureListener);
  }

  @Override
  public CompletableFuture<List<Optional<Row>>> getAll(List<byte[]> keys, Selection selection) {
    return Futures.invoke(
        () -> {
          List<byte[]> copies = keys.stream().map(Arguments::copyKey).toList();
          return context.submit(
              (long) copies.size() * ClientContext.OPERATION_OVERHEAD_BYTES,
              () -> MultiGet.start(router, copies, selection, tableScope));
        });
  }

  @Override
  public CompletableFuture<Boolean> checkAndMutate(
      Condition condition, RowMutation ifTrue, RowMutation ifFalse) {
    MutationSnapshot trueSnapshot = ifTrue.takeSnapshot();
    MutationSnapshot falseSnapshot = ifFalse.takeSnapshot();
    return submitWrite(
        trueSnapshot.estimateHeapBytes() + falseSnapshot.estimateHeapBytes(),
        scope ->
            UpdateOperation.startCheckAndMutate(
                router, condition, trueSnapshot, falseSnapshot, scope));
  }

  @Override
  public CompletableFuture<Row> update(RowUpdate update) {
    return submitWrite(
        update.getPayloadBytes(),
        scope -> UpdateOperation.startReadModifyWrite(router, update, scope));
  }

  @Override
  public AsyncScanner newScanner(Scan scan) {
    return new PrefetchingScanner(context, new ScanCursor(router, scan, tableScope));
  }

  @Override
  public PageReader newPageReader(Scan scan) {
    var cursor = new ScanCursor(router, scan, tableScope);
    return () -> context.submit(0, cursor::readPage);
  }

  @Override
  public CompletableFuture<List<Row>> scanToList(Scan scan) {
    var rows = new ArrayList<Row>();
    return consumePages(scan, rows::addAll).thenApply(unused -> rows);
  }

  @Override
  public CompletableFuture<List<List<Row>>> scanAll(List<Scan> scans) {
    return submitScans(scans, copies -> MultiScan.readAllRows(router, copies, tableScope));
  }

  @Override
  public CompletableFuture<List<ScanPage>> readFirstPages(List<Scan> scans, int maxPageBytes) {
    return submitScans(
        scans, copies -> MultiScan.readFirstPages(router, copies, maxPageBytes, tableScope));
  }

  @Override
  public CompletableFuture<Long> countRows(Scan scan) {
    var rowCount = new AtomicLong();
    return consumePages(
            scan.withSelection(scan.selection.withKeysOnly()),
            page -> rowCount.addAndGet(page.size()))
        .thenApply(unused -> rowCount.get());
  }

  private <T> CompletableFuture<T> submitScans(
      List<Scan> scans, Function<List<Scan>, CompletableFuture<T>> action) {
    List<Scan> copies = List.copyOf(scans);
    return context.submit(
        (long) copies.size() * ClientContext.OPERATION_OVERHEAD_BYTES, () -> action.apply(copies));
  }

  /** Submits {@code action}, whose argument tells whether the returned future is cancelled. */
  private <T> CompletableFuture<T> submitWrite(
      long payloadBytes, Function<CallerScope, CompletableFuture<T>> action) {
    var result = new CompletableFuture<T>();
    Futures.forward(
        context.submit(
            payloadBytes, () -> action.apply(tableScope.withCancellation(result::isCancelled))),
        result);
    return result;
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

  private CompletableFuture<Void> consumePages(Scan scan, Consumer<List<Row>> consumer) {
    var cursor = new ScanCursor(router, scan, tableScope);
    return context.submit(
        0,
        () ->
            cursor.readPagesWhile(
                page -> {
                  consumer.accept(page);
                  return true;
                }));
  }
}
