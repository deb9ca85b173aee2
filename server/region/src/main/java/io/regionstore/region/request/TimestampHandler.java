package io.regionstore.region.request;

import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.TimestampState;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.TimestampSource;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.row.Bytes;
import java.util.concurrent.CompletableFuture;

/** Serves a write without rows, which asks for the timestamp that a put would get. */
public final class TimestampHandler {
  private final HostContext host;
  private final RequestRouter router;

  public TimestampHandler(HostContext host, RequestRouter router) {
    this.host = host;
    this.router = router;
  }

  public CompletableFuture<WriteResponse> assignTimestamp(WriteRequest request) {
    request.releaseEntries();
    return ClockCheck.runWrite(
        host,
        rejection -> WriteResponse.newBuilder().addRejections(rejection).build(),
        () -> CompletableFuture.completedFuture(createResponse(request)));
  }

  private WriteResponse createResponse(WriteRequest request) {
    RequestRouter.Routes routes = router.getRoutes(request.tableId(), request.schemaVersion());
    WriteResponse.Builder response = WriteResponse.newBuilder();
    TimestampState.Builder state = TimestampState.newBuilder();
    for (Region region : host.regions().getRanges(request.tableId()).getValues()) {
      KeyRange range = region.getRange();
      if (routes.findServingRegion(range.start().toByteArray(), /* isReverse= */ false) != null) {
        state.addServedRangesBuilder().setStartKey(range.start()).setEndKey(range.end());
      }
    }
    if (state.getServedRangesCount() == 0) {
      return response
          .addRejections(routes.createRejection(Bytes.EMPTY, /* isReverse= */ false))
          .build();
    }
    try {
      TableSchema schema = routes.getSchema();
      state.setClockMicros(
          TimestampSource.selectClockMicros(schema, host.cluster().getClusterTimes()));
      state.setAssignedTimestampMicros(host.timestamps().assignTimestampMicros(schema));
      response.setTimestampState(state);
    } catch (StoreException failure) {
      response.addRejections(Rejections.createFromFailure(failure));
    }
    return response.build();
  }
}
