package io.regionstore.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.GetRequest;
import io.regionstore.protocol.GetResponse;
import io.regionstore.rpc.Address;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Reads a list of keys, with one request per server. It fails as soon as one row does. */
final class MultiGet {
  final class RowRead extends Operation {
    private final int index;

    RowRead(byte[] key, int index, CallerScope scope) {
      super(key, /* isReverse= */ false, scope);
      this.index = index;
    }

    @Override
    boolean isWrite() {
      return false;
    }

    @Override
    void sendAttempt(Schema schema, Address owner) {
      schema.checkFamilies(selection);
      int sizeBytes = key.length + ESTIMATED_ROW_BYTES;
      if (rows.size() > 1
          || !router.getCoalescer.tryAdd(schema, owner, selection, this, sizeBytes)) {
        getGrouper().add(schema, owner, this, sizeBytes);
      }
    }

    @Override
    void reportFailure(RegionStoreException failure) {
      result.completeExceptionally(failure);
    }

    private Selection getSelection() {
      return selection;
    }

    private void acceptRow(Optional<Row> row) {
      router.finish(this);
      rows.set(index, row);
      finishedCount++;
      completeIfFinished();
    }
  }

  /** Bounds the keys of a request, as if it carried the rows too. */
  private static final int ESTIMATED_ROW_BYTES = 512;

  private final TableRouter router;
  private final Selection selection;
  private final List<Optional<Row>> rows;
  private final CompletableFuture<List<Optional<Row>>> result = new CompletableFuture<>();
  private @Nullable RequestGrouper<RowRead> grouper;
  private int finishedCount;

  private MultiGet(TableRouter router, Selection selection, int keyCount) {
    this.router = router;
    this.selection = selection;
    this.rows = new ArrayList<>(Collections.nCopies(keyCount, Optional.empty()));
  }

  static CompletableFuture<List<Optional<Row>>> start(
      TableRouter router, List<byte[]> keys, Selection selection, CallerScope scope) {
    var multiGet = new MultiGet(router, selection, keys.size());
    for (int index = 0; index < keys.size(); index++) {
      router.start(multiGet.new RowRead(keys.get(index), index, scope));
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
      grouper = new RequestGrouper<>(router.context.loop, createSender(router));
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
            isPresent ? Optional.of(schema.decodeRow(read.key, cells)) : Optional.empty());
      }
    }
    call.releaseRemaining().forEach(router::route);
  }

  private void completeIfFinished() {
    if (finishedCount == rows.size()) {
      result.complete(Collections.unmodifiableList(rows));
    }
  }
}
