package io.regionstore.client.internal.write;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.LoadAttempts;
import io.regionstore.client.LoadFile;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.protocol.LoadRequest;
import io.regionstore.protocol.LoadResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.rpc.Address;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Loads one file. The first operation carries all of it, so that a server has validated every row
 * before any region changes. The later ones carry only their own keys. If the file spans regions,
 * all of them check their parts before the first applies one.
 */
public final class FileLoad extends RangeWrite {
  private final LoadFileContent file;
  private final long creationTimeMicros;
  private final long rowChecksum;
  private final LoadAttempts attempts;
  private LoadRequest.Mode mode = LoadRequest.Mode.CHECK_IF_DIVIDED;

  private FileLoad(TableRouter router, LoadFile file, LoadAttempts attempts, CallerScope scope) {
    super(router, scope, "the file is partly loaded");
    this.file = file.getContent();
    this.creationTimeMicros = file.getCreationTimeMicros();
    this.rowChecksum = file.getRowChecksum();
    this.attempts = attempts;
  }

  /** Returns the ranges that an operation outside {@code attempts} had loaded. */
  public static CompletableFuture<List<KeyRange>> start(
      TableRouter router, LoadFile file, LoadAttempts attempts, CallerScope scope) {
    var load = new FileLoad(router, file, attempts, scope);
    return load.writeRange(file.getContent().getRange())
        .thenApply(unused -> attempts.listSkippedRanges());
  }

  @Override
  boolean isLoad() {
    return true;
  }

  @Override
  boolean mayDivide(KeyRange range) {
    return mode != LoadRequest.Mode.CHECK_IF_DIVIDED;
  }

  @Override
  Optional<KeyRange> startNextPass() {
    if (mode != LoadRequest.Mode.CHECK) {
      return Optional.empty();
    }
    mode = LoadRequest.Mode.APPLY;
    return Optional.of(file.getRange());
  }

  @Override
  void sendRequest(RegionOperation operation, Schema schema, Address owner) {
    boolean isCheck = mode == LoadRequest.Mode.CHECK;
    long timeNanos = Long.MIN_VALUE;
    if (!isCheck) {
      timeNanos = operation.getOrGenerateId(router.context.operationIds).timeNanos();
      attempts.recordOperation(timeNanos);
    }
    LoadRequest request =
        LoadRequest.newBuilder()
            .setTableId(schema.getTableId())
            .setSchemaVersion(schema.getVersion())
            .setFile(UnsafeByteOperations.unsafeWrap(file.narrowTo(operation.range).getBytes()))
            .setCreationTimeMicros(creationTimeMicros)
            .setOperationTimeNanos(timeNanos)
            .setRowChecksum(rowChecksum)
            .setMode(mode)
            .build();
    router.calls.sendCall(
        owner,
        DataMethods.LOAD,
        List.of(operation),
        request.getSerializedSize(),
        unused -> request,
        (call, response) -> {
          // A server of release 0.4.0 cannot check, so its part stays unchecked.
          boolean isUnsupported =
              isCheck && response.getRejection().getReason() == Rejection.Reason.STALE_OPERATION_ID;
          operation.handleResponse(
              call,
              response.hasRejection() && !isUnsupported ? response.getRejection() : null,
              response.getResumeKey(),
              response.getUptimeMicros(),
              () -> !isCheck && recordSuccess(operation, response));
        });
  }

  /** Returns whether an attempt of {@code operation} may have changed rows. */
  private boolean recordSuccess(RegionOperation operation, LoadResponse response) {
    if (response.getIsCheck()) {
      mode = LoadRequest.Mode.CHECK;
      // An attempt with an unknown outcome may have preceded a split.
      return operation.isBoundToTable();
    }
    mode = LoadRequest.Mode.APPLY;
    if (response.getIsSkipped()) {
      ByteString resumeKey = response.getResumeKey();
      attempts.recordSkip(
          new KeyRange(
              operation.range.start(), resumeKey.isEmpty() ? operation.range.end() : resumeKey),
          response.getAppliedOperationTimeNanos());
    }
    return true;
  }
}
