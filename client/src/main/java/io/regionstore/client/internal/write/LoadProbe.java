package io.regionstore.client.internal.write;

import com.google.protobuf.ByteString;
import io.regionstore.client.OperatorClient.LoadStatus;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.Call;
import io.regionstore.client.internal.routing.Operation;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.protocol.LoadRequest;
import io.regionstore.protocol.LoadResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.rpc.Address;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out whether a load has been applied to one key, by the check of a file without rows. */
public final class LoadProbe extends Operation {
  private final CompletableFuture<LoadStatus> result = new CompletableFuture<>();
  private final TableRouter router;
  private final ByteString probedKey;
  private final LoadRequest request;

  private LoadProbe(TableRouter router, byte[] key, LoadRequest request, CallerScope scope) {
    super(key, /* isReverse= */ false, scope);
    this.router = router;
    this.probedKey = ByteString.copyFrom(key);
    this.request = request;
  }

  public static CompletableFuture<LoadStatus> start(
      TableRouter router, long loadId, long creationTimeMicros, byte[] key, CallerScope scope) {
    KeyRange range = KeyRange.copyOf(key, Arrays.copyOf(key, key.length + 1));
    LoadFileContent file = LoadFileContent.encode(loadId, range, List.of(), new byte[0], 0, 0);
    LoadRequest request =
        LoadRequest.newBuilder()
            .setFile(ByteString.copyFrom(file.getBytes()))
            .setCreationTimeMicros(creationTimeMicros)
            .setOperationTimeNanos(Long.MIN_VALUE)
            .setMode(LoadRequest.Mode.CHECK)
            .build();
    var probe = new LoadProbe(router, key, request, scope);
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
      if (!response.hasRejection() && (response.getIsSkipped() || !response.getIsCheck())) {
        result.complete(LoadStatus.APPLIED);
      } else if (response.getLegacyStartKeysList().contains(probedKey)) {
        result.complete(LoadStatus.AT_START_OF_LEGACY_LOAD);
      } else if (response.getLegacyStartKeysCount() > 0) {
        result.complete(LoadStatus.INSIDE_LEGACY_LOAD);
      } else {
        result.complete(LoadStatus.NOT_APPLIED);
      }
    }
  }
}
