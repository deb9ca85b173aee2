package io.regionstore.client.internal.write;

import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.client.LoadFile;
import io.regionstore.client.internal.core.CallerScope;
import io.regionstore.client.internal.core.Schema;
import io.regionstore.client.internal.routing.TableRouter;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadFileContent;
import io.regionstore.protocol.LoadRequest;
import io.regionstore.rpc.Address;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Loads one file. The first operation carries all of it, so that a server has validated every row
 * before any region changes. The later ones carry only their own keys.
 */
public final class FileLoad extends RangeWrite {
  private final LoadFileContent file;
  private final long creationTimeMicros;
  private final List<KeyRange> skippedRanges = new ArrayList<>();

  private FileLoad(TableRouter router, LoadFile file, CallerScope scope) {
    super(router, scope, "the file is partly loaded");
    this.file = file.getContent();
    this.creationTimeMicros = file.getCreationTimeMicros();
  }

  /** Returns the ranges that an earlier call had loaded. */
  public static CompletableFuture<List<KeyRange>> start(
      TableRouter router, LoadFile file, CallerScope scope) {
    var load = new FileLoad(router, file, scope);
    return load.writeRange(file.getContent().getRange())
        .thenApply(unused -> List.copyOf(load.skippedRanges));
  }

  @Override
  boolean isLoad() {
    return true;
  }

  @Override
  boolean mayDivide(KeyRange range) {
    return !range.equals(file.getRange());
  }

  @Override
  void sendRequest(RegionOperation operation, Schema schema, Address owner) {
    LoadRequest request =
        LoadRequest.newBuilder()
            .setTableId(schema.getTableId())
            .setSchemaVersion(schema.getVersion())
            .setFile(UnsafeByteOperations.unsafeWrap(file.narrowTo(operation.range).getBytes()))
            .setCreationTimeMicros(creationTimeMicros)
            .setOperationTimeNanos(
                operation.getOrGenerateId(router.context.operationIds).timeNanos())
            .build();
    router.calls.sendCall(
        owner,
        DataMethods.LOAD,
        List.of(operation),
        request.getSerializedSize(),
        unused -> request,
        (call, response) -> {
          if (response.getIsSkipped()) {
            skippedRanges.add(
                new KeyRange(
                    operation.range.start(),
                    response.getResumeKey().isEmpty()
                        ? operation.range.end()
                        : response.getResumeKey()));
          }
          operation.handleResponse(
              call,
              response.hasRejection() ? response.getRejection() : null,
              response.getResumeKey(),
              response.getUptimeMicros());
        });
  }
}
