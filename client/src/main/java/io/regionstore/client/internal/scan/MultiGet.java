package io.regionstore.client.internal.scan;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.Row;
import io.regionstore.client.Selection;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.RequestGrouper;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a list of keys, with one request per server. It fails as soon as one row does. */
public final class MultiGet {
  /** Receives the row of the key at {@code index}, which was read under {@code schema}. */
  public interface RowConsumer {
    void acceptRow(int index, Optional<Row> row, Schema schema);
  }

  final class RowRead extends Operation {
    private final int index;

    RowRead(byte[] key, int index, CallerScope scope) {
      super(key, /* isReverse= */ false, scope);
      this.index = index;
      this.attemptSchema = boundSchema;
    }

    @Override
    public boolean isBoundToTable() {
      return boundSchema != null;
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    public void sendAttempt(Schema schema, Address owner) {
      schema.checkFamilies(selection);
      int sizeBytes = key.length + ESTIMATED_ROW_BYTES;
      if (keyCount > 1
          || !tableReader.getCoalescer.tryAdd(schema, owner, selection, this, sizeBytes)) {
        getGrouper().add(schema, owner, this, sizeBytes);
      }
    }

    @Override
    public void reportFailure(RegionStoreException failure) {
      result.completeExceptionally(failure);
    }

    private Selection getSelection() {
      return selection;
    }

    private void acceptRow(Optional<Row> row, Schema schema) {
      router.finish(this);
      consumer.acceptRow(index, row, schema);
      finishedCount++;
      completeIfFinished();
    }
  }

  /** Bounds the keys of a request, as if it carried the rows too. */
  private static final int ESTIMATED_ROW_BYTES = 512;

  private final TableRouter router;
  private final TableReader tableReader;
  private final Selection selection;
  private final int keyCount;
  private final @Nullable Schema boundSchema;
  private final RowConsumer consumer;
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private @Nullable RequestGrouper<RowRead> grouper;
  private int finishedCount;

  private MultiGet(
      TableReader tableReader,
      Selection selection,
      int keyCount,
      @Nullable Schema boundSchema,
      RowConsumer consumer) {
    this.router = tableReader.router;
    this.tableReader = tableReader;
    this.selection = selection;
    this.keyCount = keyCount;
    this.boundSchema = boundSchema;
    this.consumer = consumer;
  }

  public static CompletableFuture<List<Optional<Row>>> start(
      TableReader tableReader, List<byte[]> keys, Selection selection, CallerScope scope) {
    List<Optional<Row>> rows = new ArrayList<>(Collections.nCopies(keys.size(), Optional.empty()));
    return streamRows(
            tableReader, keys, selection, scope, null, (index, row, schema) -> rows.set(index, row))
        .thenApply(unused -> Collections.unmodifiableList(rows));
  }

  /** With a {@code boundSchema}, it fails instead of reading a new table of the same name. */
  public static CompletableFuture<Void> streamRows(
      TableReader tableReader,
      List<byte[]> keys,
      Selection selection,
      CallerScope scope,
      @Nullable Schema boundSchema,
      RowConsumer consumer) {
    var multiGet = new MultiGet(tableReader, selection, keys.size(), boundSchema, consumer);
    for (int index = 0; index < keys.size(); index++) {
      tableReader.router.start(multiGet.new RowRead(keys.get(index), index, scope));
    }
    multiGet.completeIfFinished();
    return multiGet.result;
  }

  /** Returns a sender of reads that have the same selection, and may belong to several calls. */
  static RequestGrouper.RequestSender<RowRead> createSender(TableRouter router) {
    return (schema, server, reads, sizeBytes) ->
        router.calls.sendCall(
            server,
            DataMethods.GET,
            reads,
            sizeBytes,
            liveReads -> encodeRequest(schema, liveReads),
            (call, response) -> handleResponse(router, schema, call, response));
  }

  private RequestGrouper<RowRead> getGrouper() {
    if (grouper == null) {
      grouper = new RequestGrouper<>(router, createSender(router));
    }
    return grouper;
  }

  private static GetRequest encodeRequest(Schema schema, List<RowRead> reads) {
    GetRequest.Builder request =
        GetRequest.newBuilder()
            .setTableId(schema.getTableId())
            .setSchemaVersion(schema.getVersion())
            .setSelection(schema.encodeSelection(reads.get(0).getSelection()));
    reads.forEach(read -> request.addKeys(UnsafeByteOperations.unsafeWrap(read.key)));
    return request.build();
  }

  private static void handleResponse(
      TableRouter router, Schema schema, Call<RowRead> call, GetResponse response) {
    response
        .getRejectionsList()
        .forEach(rejection -> router.retryPolicy.handleRejection(call, rejection));
    Set<Integer> presentRowIndexes = Set.copyOf(response.getPresentRowIndexesList());
    for (int index = 0; index < response.getRowsCount(); index++) {
      RowRead read = call.operations.get(index);
      ByteString cells = response.getRows(index);
      if (call.tryRelease(read)) {
        boolean isPresent = !cells.isEmpty() || presentRowIndexes.contains(index);
        read.acceptRow(
            isPresent ? Optional.of(schema.decodeRow(read.key, cells)) : Optional.empty(), schema);
      }
    }
    call.releaseRemaining().forEach(router::route);
  }

  private void completeIfFinished() {
    if (finishedCount == keyCount) {
      Futures.forward(Futures.completedVoid(), result);
    }
  }
}
