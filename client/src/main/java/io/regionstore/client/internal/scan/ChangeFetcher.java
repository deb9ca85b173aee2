package io.regionstore.client.internal.scan;

import io.regionstore.client.ChangeStreamPage;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.RequestGrouper;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.ChangeQuery;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.ReadChangesRequest;
import io.regionstore.protocol.ReadChangesResponse;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Reads single pages of a table's change stream. Those of one turn of the event loop that are
 * expected to be small share one request per server. Confined to the event loop.
 */
public final class ChangeFetcher {
  private static final int MAX_REQUEST_BYTES = 64 << 10;

  /** With the request's limit, this keeps the number of queries within that of a server. */
  private static final int QUERY_OVERHEAD_BYTES = 32;

  final TableRouter router;
  private final RequestGrouper<PageRead> grouper;

  public ChangeFetcher(TableRouter router) {
    this.router = router;
    grouper = new RequestGrouper<>(router, this::sendRequest, MAX_REQUEST_BYTES);
  }

  /**
   * Reads one page from the region of the cursor's start key.
   *
   * @param isSmall whether the query is a seek, or its cursor was caught up a moment ago
   * @param schemaCheck throws {@link InvalidRequestException} if the cursor is not valid for a
   *     schema, which has a stream
   */
  public CompletableFuture<ChangeStreamPage> readPage(
      ChangeQuery query, boolean isSmall, Consumer<Schema> schemaCheck, CallerScope scope) {
    return readPage(query, isSmall, /* isLinkSlow= */ false, schemaCheck, scope);
  }

  /** With {@code isLinkSlow}, no lookups compete with the page until its attempt has failed. */
  public CompletableFuture<ChangeStreamPage> readPage(
      ChangeQuery query,
      boolean isSmall,
      boolean isLinkSlow,
      Consumer<Schema> schemaCheck,
      CallerScope scope) {
    var read = new PageRead(query, isSmall, isLinkSlow, schemaCheck, scope);
    router.start(read);
    return read.result;
  }

  private void sendRequest(Schema schema, Address server, List<PageRead> reads, int sizeBytes) {
    router.calls.sendCall(
        server,
        DataMethods.READ_CHANGES,
        reads,
        sizeBytes,
        liveReads -> {
          ReadChangesRequest.Builder request =
              ReadChangesRequest.newBuilder()
                  .setTableId(schema.getTableId())
                  .setSchemaVersion(schema.getVersion());
          liveReads.forEach(read -> request.addQueries(read.query));
          return request.build();
        },
        (call, response) -> handleResponse(call, response, schema));
  }

  private void handleResponse(Call<PageRead> call, ReadChangesResponse response, Schema schema) {
    response
        .getRejectionsList()
        .forEach(rejection -> router.retryPolicy.handleRejection(call, rejection));
    for (int index = 0; index < response.getResultsCount(); index++) {
      PageRead read = call.operations.get(index);
      if (call.tryRelease(read)) {
        router.finish(read);
        read.result.complete(
            new ChangeStreamPage(
                read.query.getCursor(),
                response.getResults(index),
                schema,
                /* wasAlone= */ call.operations.size() == 1));
      }
    }
  }

  private final class PageRead extends Operation {
    final CompletableFuture<ChangeStreamPage> result = new CompletableFuture<>();
    final ChangeQuery query;
    private final boolean isSmall;
    private final boolean isLinkSlow;
    private final Consumer<Schema> schemaCheck;

    PageRead(
        ChangeQuery query,
        boolean isSmall,
        boolean isLinkSlow,
        Consumer<Schema> schemaCheck,
        CallerScope scope) {
      super(query.getCursor().getStartKey().toByteArray(), /* isReverse= */ false, scope);
      this.query = query;
      this.isSmall = isSmall;
      this.isLinkSlow = isLinkSlow;
      this.schemaCheck = schemaCheck;
    }

    @Override
    public boolean isWrite() {
      return false;
    }

    @Override
    public boolean expectsSlowResponse() {
      return isLinkSlow && retryCause == null;
    }

    @Override
    public void sendAttempt(Schema schema, Address owner) {
      schema.requireChangeStreamId();
      schemaCheck.accept(schema);
      int sizeBytes = QUERY_OVERHEAD_BYTES + query.getSerializedSize();
      if (isSmall) {
        grouper.add(schema, owner, this, sizeBytes);
      } else {
        sendRequest(schema, owner, List.of(this), sizeBytes);
      }
    }

    @Override
    public boolean outlastsRateLimit() {
      return true;
    }

    @Override
    public void reportFailure(RegionStoreException failure) {
      // The size of a page is fixed, so the debt of the previous one can outlast the timeout.
      if (router.retryPolicy.hasTimedOutAtRateLimit(this)) {
        Futures.forward(readPage(query, isSmall, schemaCheck, scope), result);
      } else {
        result.completeExceptionally(failure);
      }
    }
  }
}
