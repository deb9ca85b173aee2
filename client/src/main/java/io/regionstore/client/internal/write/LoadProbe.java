package io.regionstore.client.internal.write;

import com.google.protobuf.ByteString;
import io.regionstore.client.LoadFile;
import io.regionstore.client.OperatorClient.LoadStatus;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.protocol.LoadRequest;
import io.regionstore.protocol.LoadResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.rpc.Address;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out what one region has recorded of a load, by the check of a file without rows. */
public final class LoadProbe extends Operation {
  private final CompletableFuture<LoadStatus> result = new CompletableFuture<>();
  private final TableRouter router;
  private final LoadRequest request;

  private LoadProbe(TableRouter router, byte[] key, LoadRequest request, CallerScope scope) {
    super(key, /* isReverse= */ false, scope);
    this.router = router;
    this.request = request;
  }

  public static CompletableFuture<LoadStatus> start(
      TableRouter router, LoadFile emptyFile, CallerScope scope) {
    LoadFileContent file = emptyFile.getContent();
    LoadRequest request =
        LoadRequest.newBuilder()
            .setFile(ByteString.copyFrom(file.getBytes()))
            .setCreationTimeMicros(emptyFile.getCreationTimeMicros())
            .setRowChecksum(emptyFile.getRowChecksum())
            .setOperationTimeNanos(Long.MIN_VALUE)
            .setMode(LoadRequest.Mode.CHECK)
            .build();
    var probe = new LoadProbe(router, file.getRange().start().toByteArray(), request, scope);
    router.start(probe);
    return probe.result;
  }

  @Override
  public boolean isWrite() {
    return false;
  }

  @Override
  public void sendAttempt(Schema schema, Address owner) {
    router.calls.sendCall(
        owner,
        DataMethods.LOAD,
        List.of(this),
        request.getSerializedSize(),
        unused ->
            request.toBuilder()
                .setTableId(schema.getTableId())
                .setSchemaVersion(schema.getVersion())
                .build(),
        this::handleResponse);
  }

  @Override
  public void reportFailure(RegionStoreException failure) {
    result.completeExceptionally(failure);
  }

  /** A server of 0.4.0 reports a repetition as a success, and rejects any other check as stale. */
  private void handleResponse(Call<LoadProbe> call, LoadResponse response) {
    if (response.hasRejection()
        && response.getRejection().getReason() != Rejection.Reason.STALE_OPERATION_ID) {
      router.retryPolicy.handleRejection(call, response.getRejection());
    } else if (call.tryRelease(this)) {
      router.finish(this);
      result.complete(
          new LoadStatus(
              !response.hasRejection() && (response.getIsSkipped() || !response.getIsCheck()),
              response.getIsCheck(),
              response.getResumeKey(),
              response.getLegacyRangesList()));
    }
  }
}
