package io.regionstore.region.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.UpdateRequest;
import io.regionstore.protocol.UpdateResponse;
import io.regionstore.region.core.HostContext;
import io.regionstore.region.core.OverloadCause;
import io.regionstore.region.core.Region;
import io.regionstore.region.core.Rejections;
import io.regionstore.region.core.RequestTrace;
import io.regionstore.region.core.RowLock;
import io.regionstore.region.core.WriteAdmission;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.RowChangedException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Serves conditional and read-modify-write operations.
 *
 * <p>The read and the write happen in one task of the event loop, and the read sees entries that
 * are not durable yet, so updates of one hot row share group commits. Every update logs its result,
 * even one whose condition fails: that entry is its read barrier, and stops a delayed copy of the
 * request.
 */
public final class UpdateHandler {
  /** Bounds the results that wait for the log. Those of duplicates add nothing to its backlog. */
  private static final long MAX_HELD_BYTES = 16 << 20;

  /** Bounds the requests in progress, which wait for {@link ClockCheck} outside the scheduler. */
  private static final long MAX_PENDING_BYTES = 128 << 20;

  private final HostContext host;
  private final long maxHeldBytes;
  private final RequestRouter router;
  private final RequestRunner runner;
  private final WriteAdmission admission;
  private final RowApplier applier;
  private final RequestPresorter presorter;
  private long heldBytes;
  private long pendingBytes;

  public UpdateHandler(
      HostContext host,
      RequestRouter router,
      RequestRunner runner,
      WriteAdmission admission,
      RowApplier applier,
      RequestPresorter presorter) {
    this.host = host;
    this.maxHeldBytes = host.getShardLimitBytes(MAX_HELD_BYTES);
    this.router = router;
    this.runner = runner;
    this.admission = admission;
    this.applier = applier;
    this.presorter = presorter;
  }

  public CompletableFuture<UpdateResponse> update(UpdateRequest request) {
    if (pendingBytes > MAX_PENDING_BYTES) {
      return completedFuture(
          createRejection(Rejections.createOverloaded(OverloadCause.PENDING_WRITES)));
    }
    return admission.runWithinPayloadBudget(
        request.getSerializedSize(), this::createRejection, () -> startUpdate(request));
  }

  private UpdateResponse createRejection(Rejection rejection) {
    return createResponse().setRejection(rejection).build();
  }

  private CompletableFuture<UpdateResponse> startUpdate(UpdateRequest request) {
    RequestTrace trace =
        host.statistics()
            .startTrace(SlowRequest.Kind.UPDATE, request.getTableId(), request.getKey());
    int sizeBytes = request.getSerializedSize();
    CompletableFuture<UpdateResponse> response =
        ClockCheck.runWrite(
            host,
            this::createRejection,
            () ->
                presorter.sortUpdate(request).thenCompose(sorted -> scheduleUpdate(sorted, trace)));
    pendingBytes += sizeBytes;
    return response.whenComplete((_, _) -> pendingBytes -= sizeBytes);
  }

  private CompletableFuture<UpdateResponse> scheduleUpdate(
      UpdateRequest request, RequestTrace trace) {
    byte[] key = request.getKey().toByteArray();
    var lock = new RowLock(request.getKey(), host.environment().getEventLoop());
    return runner
        .runScheduled(
            trace,
            request.getSerializedSize() >= DataMethods.LARGE_WRITE_BYTES,
            request::getSerializedSize,
            this::createRejection,
            context -> {
              CompletableFuture<UpdateResponse> response =
                  attemptUpdate(request, trace, key, lock, context);
              if (response != null) {
                lock.releaseLock(); // Later requests need not wait for the log.
              }
              return response;
            })
        .whenComplete((_, _) -> lock.releaseLock());
  }

  private UpdateResponse.Builder createResponse() {
    return UpdateResponse.newBuilder().setUptimeMicros(host.cluster().getUptimeMicros());
  }

  /** Returns null if the attempt is to be repeated. */
  private @Nullable CompletableFuture<UpdateResponse> attemptUpdate(
      UpdateRequest request, RequestTrace trace, byte[] key, RowLock lock, ReadContext context) {
    // The scheduler checks only the first step, which may have been held for an opening region.
    // An admitted update continues, because its evaluation may be slower than any timeout.
    if (!lock.isAdmitted()
        && trace.getCaller().isExpired(host.environment().getEventLoop().getMonotonicNanos())) {
      return completedFuture(createRejection(Rejections.createOverloaded(OverloadCause.DEADLINE)));
    }
    UpdateResponse.Builder response = createResponse();
    RequestRouter.Routes routes =
        router.getReadRoutes(request.getTableId(), request.getSchemaVersion());
    Region region = routes.findServingRegion(key, false);
    if (region == null) {
      response.setRejection(routes.createRejection(key, false));
      return router.rejectOrHoldRequest(trace, response.build(), List.of(response.getRejection()));
    }
    Rejection rejection =
        heldBytes > maxHeldBytes
            ? Rejections.createOverloaded("too many results are waiting for the log")
            : admission.checkHost();
    if (rejection == null) {
      rejection =
          admission.checkRegion(region, request.getClientId(), request.getOperationTimeNanos());
    }
    if (rejection == null && !lock.admitAttempt(region.getRangeLocks(), context)) {
      rejection = Rejections.RANGE_LOCKED;
    }
    if (rejection != null) {
      return completedFuture(response.setRejection(rejection).build());
    }
    try {
      byte[] result =
          region
              .getStore()
              .findDeduplicationRecord(
                  key, request.getClientId(), request.getOperationTimeNanos(), context);
      if (result == null) {
        if (request.getReadModifyWrite().getRulesCount() > ReadContext.LONG_STEP_MUTATION_COUNT) {
          context.announceLongStep();
        }
        ClusterTimes times =
            Objects.requireNonNullElseGet(lock.getReadTimes(), host.cluster()::getClusterTimes);
        // A replica's writes do not raise the region's bound on explicit timestamps.
        Replicas.checkWritable(routes.getSchema());
        result = applyUpdate(request, key, region, routes.getSchema(), times, context);
      } else if (result.length == 0) {
        // The operation has been applied, and a compaction has erased its result.
        return completedFuture(
            response
                .setRejection(Rejections.createStaleOperationId(request.getOperationTimeNanos()))
                .build());
      }
      int resultBytes = result.length;
      heldBytes += resultBytes;
      return applier
          .respondWhenDurable(response.setResult(UnsafeByteOperations.unsafeWrap(result)).build())
          .whenComplete((_, _) -> heldBytes -= resultBytes);
    } catch (StoreException exception) {
      if (exception instanceof RowChangedException
          && lock.escalateLock(host.cluster().getClusterTimes())) {
        return null;
      }
      return applier.respondAsRead(
          response.setRejection(Rejections.createFromFailure(exception)).build());
    }
  }

  private byte[] applyUpdate(
      UpdateRequest request,
      byte[] key,
      Region region,
      TableSchema schema,
      ClusterTimes times,
      ReadContext context) {
    context.requireCurrentRows();
    RowUpdates.Effect effect =
        RowUpdates.evaluate(
            request,
            new UpdateReader(region, request.getKey(), schema, times, context),
            () -> host.timestamps().assignTimestampMicros(schema));
    int entryBytes = key.length + effect.result().length + effect.mutations().length + 32;
    applier.admitEntry(entryBytes, context);
    var encoded = new ByteWriter(entryBytes);
    RowEntryCursor.writeEntry(
        encoded,
        key,
        request.getClientId(),
        request.getOperationTimeNanos(),
        effect.result(),
        ByteBuffer.wrap(effect.mutations()));
    var entry = new RowEntryCursor();
    entry.reset(encoded.getArray(), 0, encoded.getLength());
    entry.advance();
    applier.beginBatch(request.getTableId());
    try {
      applier.applyEntry(region, schema, entry, context);
    } finally {
      applier.endBatch();
    }
    return effect.result();
  }
}
