package io.regionstore.fileservice.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.buffer.ByteBuf;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.AppendRequest;
import io.regionstore.fileservice.DiskBoundCalls;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileMethods.WriterMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.ReplicaProgress;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.disk.BadSectors;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.disk.Extent;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.disk.SpaceClass;
import io.regionstore.fileservice.erasure.ShardIds;
import io.regionstore.fileservice.wire.BarrierResponse;
import io.regionstore.fileservice.wire.BuildRequest;
import io.regionstore.fileservice.wire.BuildResponse;
import io.regionstore.fileservice.wire.CatalogVersionRequest;
import io.regionstore.fileservice.wire.CopyRequest;
import io.regionstore.fileservice.wire.CreateRequest;
import io.regionstore.fileservice.wire.FenceResponse;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.InventoryRequest;
import io.regionstore.fileservice.wire.InventoryResponse;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.fileservice.wire.VerifyRequest;
import io.regionstore.fileservice.wire.VerifyResponse;
import io.regionstore.fileservice.wire.WriterRequest;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.BootClockReading;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.TaskLimiter;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The calls of one incarnation of a file server.
 *
 * <p>Only a create that names this incarnation makes a replica writable, and nothing makes it
 * writable again. So neither a restart nor a deletion forgets a fence, although none is stored.
 *
 * <p>While the disk has failed, no call reports or confirms what it holds. Reads are still
 * attempted, because their pages are verified and may be the last copy. Barriers need no disk.
 */
final class ReplicaService {
  private static final int INVENTORY_PAGE_SIZE = 1000;

  /**
   * Half of it holds the windows of eight store files, which their writers send without waiting.
   */
  private static final long MIN_QUEUE_LIMIT_BYTES = 64 << 20;

  private final ProcessContext context;
  private final Registration registration;
  private final ReplicaStore store;
  private final DiskMonitor diskMonitor;
  private final ContentVerifier verifier;
  private final BatchingMode batchingMode;
  private final ReplicaCopier copier;
  private final Runnable segmentCreationListener;
  private final BooleanSupplier hasValidCertificate;
  private final Tombstones tombstones;
  private final TaskLimiter inventoryLoads = new TaskLimiter(1);
  private final boolean isDecommissioning;
  private final Supplier<Long> maxQueuedBytes;
  private long queuedBytes;
  private boolean isStopped;

  ReplicaService(
      ProcessContext context,
      Catalog catalog,
      Registration registration,
      ReplicaStore store,
      DiskMonitor diskMonitor,
      ContentVerifier verifier,
      BatchingMode batchingMode,
      Runnable segmentCreationListener,
      BooleanSupplier hasValidCertificate) {
    this.hasValidCertificate = hasValidCertificate;
    this.context = context;
    this.registration = registration;
    this.store = store;
    this.diskMonitor = diskMonitor;
    this.verifier = verifier;
    this.batchingMode = batchingMode;
    this.segmentCreationListener = segmentCreationListener;
    this.tombstones = new Tombstones(context.environment().getEventLoop());
    this.copier = new ReplicaCopier(context, catalog, store, verifier);
    this.isDecommissioning = context.settings().get(FileServiceSettings.DECOMMISSION);
    this.maxQueuedBytes = context.settings().watchValue(FileServiceSettings.MAX_QUEUED_SIZE);
  }

  void start() {
    for (WriterMethods methods :
        List.of(FileMethods.LOG_SEGMENT_WRITER, FileMethods.STORE_FILE_WRITER)) {
      serveCommand(methods.create(), this::createReplica);
      serveCommand(methods.append(), this::append);
      serve(methods.barrier(), this::confirmNotFenced);
      serveCommand(methods.finish(), this::finishReplica);
    }
    serve(FileMethods.FORWARD_APPEND, this::appendAndForward);
    serve(FileMethods.PROBE, request -> completedFuture(createStatus()));
    serve(FileMethods.FENCE, this::fenceReplica);
    serve(FileMethods.LIST_REPLICAS, this::listReplicas);
    serve(FileMethods.FIND_REPLICAS, this::findReplicas);
    serve(FileMethods.READ_SMALL, request -> read(Priority.SMALL_READ, request));
    serve(FileMethods.READ_BULK, request -> read(Priority.BULK_READ, request));
    serve(FileMethods.READ_FOR_REPLAY, request -> read(Priority.REPLAY_READ, request));
    serve(FileMethods.READ_FOR_REPAIR, copier::readForRepair);
    serveCommand(FileMethods.COPY, this::copyReplica);
    serve(FileMethods.BUILD, this::buildShard);
    serve(FileMethods.VERIFY_CONTENT, this::verifyContent);
    serveCommand(FileMethods.MARK_DAMAGED, this::markDamaged);
    serveCommand(FileMethods.STORE_CATALOG_VERSION, this::storeCatalogVersion);
    serveCommand(
        FileMethods.DELETE,
        request -> Futures.completedVoid().thenRun(() -> deleteReplica(request.getFileId())));
    serveCommand(
        FileMethods.DELETE_IF_UNLISTED,
        request ->
            copier.deleteIfUnlisted(request.getFileId(), () -> deleteReplica(request.getFileId())));
  }

  /** Rejects all later calls. */
  void stop() {
    isStopped = true;
  }

  private CompletableFuture<Void> createReplica(CreateRequest request) {
    checkDisk();
    long fileId = request.getFileId();
    checkIncarnation(request.getIncarnation());
    // A client of release 0.4.0 takes a joining server for a full one, which gets log segments.
    Optional<String> joinWait = registration.getJoinState().findWaitReason();
    if (joinWait.isPresent()) {
      throw new StoreException(ErrorCode.UNAVAILABLE, joinWait.get());
    }
    tombstones.checkCreatable(fileId, request.getDiskEpoch());
    if (fileId <= 0 || store.findReplica(fileId) != null) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "fileId=%d is in use or is not positive".formatted(fileId));
    }
    SpaceClass spaceClass = getSpaceClass(request);
    // An empty log segment takes no space, and read barriers need one on a full disk too.
    if (!request.getIsLogSegment()) {
      store.getSpace().claimSpace(spaceClass, Page.BYTES);
    }
    CompletableFuture<Void> creation =
        store.createForWriter(fileId, spaceClass, request.getExpectedLength());
    store.getReplica(fileId).setSpaceClass(spaceClass);
    if (request.getForwardingPeersCount() > 0) {
      store
          .getReplica(fileId)
          .setForwarder(new AppendForwarder(context.transport(), request.getForwardingPeersList()));
    }
    if (request.getIsLogSegment()) {
      segmentCreationListener.run();
    }
    return creation;
  }

  private SpaceClass getSpaceClass(CreateRequest request) {
    if (request.getIsLogSegment()) {
      return request.getIsMetadata() ? SpaceClass.METADATA_LOG : SpaceClass.REGION_LOG;
    }
    return request.getIsSpill()
        ? SpaceClass.classifySpill(
            request.getIsMetadata(),
            request.getExpectedLength(),
            store.getSpace().getLogSpace().reservedBytes())
        : SpaceClass.STORE_FILE;
  }

  private CompletableFuture<Void> append(AppendRequest request) {
    Replica replica = getWriterReplica(request.fileId(), request.incarnation());
    replica.checkWritable();
    checkDisk();
    int length = request.bytes().readableBytes();
    // Store files get half of the queue, so that they cannot cause the rejection of a log's append.
    long limitBytes = Math.max(maxQueuedBytes.get(), MIN_QUEUE_LIMIT_BYTES);
    if (queuedBytes > (replica.isLogSegment() ? limitBytes : limitBytes / 2)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE, "the disk is overloaded: queuedBytes=" + queuedBytes);
    }
    store.getSpace().claimSpace(replica.getSpaceClass(), length);
    ByteBuf bytes = request.retainBytes();
    queuedBytes += length;
    return Futures.invoke(() -> replica.append(request.offset(), bytes.nioBuffer()))
        .whenComplete(
            (_, _) -> {
              queuedBytes -= length;
              bytes.release();
            });
  }

  private CompletableFuture<ReplicaProgress> appendAndForward(AppendRequest request) {
    AppendForwarder forwarder =
        getWriterReplica(request.fileId(), request.incarnation()).getForwarder();
    batchingMode.recordForwardedAppend(request.fileId());
    return forwarder.forwardAppend(request, append(request));
  }

  private CompletableFuture<BarrierResponse> confirmNotFenced(WriterRequest request) {
    getWriterReplica(request.getFileId(), request.getIncarnation()).checkWritable();
    BootClockReading bootClock = context.environment().readBootClock();
    return completedFuture(
        BarrierResponse.newBuilder()
            .setBootId(bootClock.bootId())
            .setBootClockMicros(bootClock.timeMicros())
            .setSuspendMicros(bootClock.suspendMicros())
            .setSlewMicros(bootClock.slewMicros())
            .setIsSlewKnown(bootClock.isSlewKnown())
            .setWallClockMicros(context.environment().getWallClockMicros())
            .build());
  }

  private CompletableFuture<Void> finishReplica(WriterRequest request) {
    return getWriterReplica(request.getFileId(), request.getIncarnation()).finish();
  }

  private CompletableFuture<FenceResponse> fenceReplica(FileRequest request) {
    Replica replica = fenceFile(request.getFileId());
    checkDisk();
    return (replica == null ? completedFuture(Extent.EMPTY) : replica.loadExtent(Priority.URGENT))
        .thenApply(extent -> summarizeReplica(request.getFileId(), extent))
        .exceptionallyCompose(failure -> summarizeUnreadableReplica(request.getFileId(), failure))
        .thenApply(
            summary ->
                FenceResponse.newBuilder().setStatus(createStatus()).setReplica(summary).build());
  }

  /** A failed fence would make the seal wait for a bad sector, as for an absent server. */
  private static CompletableFuture<ReplicaSummary> summarizeUnreadableReplica(
      long fileId, Throwable failure) {
    return Futures.unwrap(failure).getCause() instanceof BadSectors.UnreadablePageException
        ? completedFuture(
            summarizeReplica(fileId, Extent.EMPTY.withDamage()).toBuilder()
                .setIsLengthUnknown(true)
                .build())
        : CompletableFuture.failedFuture(failure);
  }

  private CompletableFuture<Void> storeCatalogVersion(CatalogVersionRequest request) {
    checkDisk();
    if (!request.getIsJoinEvidence()) {
      registration.getRestartCheckEvidence().recordCatalogVersion();
    }
    return registration.storeCatalogVersion(request.getCatalogVersion());
  }

  private CompletableFuture<BuildResponse> buildShard(BuildRequest request) {
    checkDisk();
    return copier.buildShard(request);
  }

  private CompletableFuture<VerifyResponse> verifyContent(VerifyRequest request) {
    checkDisk();
    Replica replica = store.getReplica(request.getFileId());
    return (request.hasShardChecksum()
            ? verifier.verifyShard(replica, request.getLength(), request.getShardChecksum())
            : verifier.verifyReplica(replica, request.getLength()))
        .thenApply(isValid -> VerifyResponse.newBuilder().setIsValid(isValid).build());
  }

  /** The replica stays readable for clients until repair has replaced it. */
  private CompletableFuture<Void> markDamaged(FileRequest request) {
    Replica replica = store.getReplica(request.getFileId());
    return replica.loadExtent(Priority.BULK_READ).thenRun(replica::markContentInvalid);
  }

  private CompletableFuture<Void> copyReplica(CopyRequest request) {
    if (!request.getServerName().equals(context.name())) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "this is file server %s, not %s".formatted(context.name(), request.getServerName()));
    }
    fenceFile(request.getFileId());
    checkDisk();
    return copier.copyReplica(request);
  }

  private CompletableFuture<byte[]> read(Priority priority, RangeRequest request) {
    return store.getReplica(request.fileId()).read(priority, request.offset(), request.length());
  }

  private CompletableFuture<InventoryResponse> listReplicas(InventoryRequest request) {
    checkDisk();
    List<CompletableFuture<ReplicaSummary>> summaries =
        store.listReplicasAfter(request.getAfterFileId(), INVENTORY_PAGE_SIZE).stream()
            .map(replica -> inventoryLoads.submit(() -> loadSummary(replica)))
            .toList();
    return Futures.collectAll(summaries)
        .thenApply(replicas -> InventoryResponse.newBuilder().addAllReplicas(replicas).build());
  }

  private CompletableFuture<InventoryResponse> findReplicas(FileRequest request) {
    checkDisk();
    return Futures.collectAll(
            ShardIds.listReplicaIds(request.getFileId()).stream()
                .flatMap(id -> Stream.ofNullable(store.findReplica(id)))
                .map(ReplicaService::loadSummary)
                .toList())
        .thenApply(replicas -> InventoryResponse.newBuilder().addAllReplicas(replicas).build());
  }

  private static CompletableFuture<ReplicaSummary> loadSummary(Replica replica) {
    return replica
        .loadExtent(Priority.BULK_READ)
        .exceptionally(_ -> Extent.EMPTY.withDamage())
        .thenApply(
            extent ->
                summarizeReplica(replica.getFileId(), extent).toBuilder()
                    .setHasFailedVerification(replica.hasFailedVerification(extent.length()))
                    .build());
  }

  private void deleteReplica(long fileId) {
    fenceFile(fileId);
    store.deleteReplica(fileId);
  }

  /** Fences {@code fileId}, even if it is unknown, and returns its replica. */
  private @Nullable Replica fenceFile(long fileId) {
    tombstones.addFile(fileId, registration.getPublishedRecord().getDiskEpoch());
    Replica replica = store.findReplica(fileId);
    if (replica != null) {
      replica.fence();
    }
    return replica;
  }

  private Replica getWriterReplica(long fileId, long incarnation) {
    checkIncarnation(incarnation);
    if (store.findReplica(fileId) == null) {
      tombstones.checkNotFenced(fileId);
    }
    return store.getReplica(fileId);
  }

  private void checkIncarnation(long incarnation) {
    long ownIncarnation = registration.getPublishedRecord().getIncarnation();
    if (incarnation != ownIncarnation) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the file server has restarted: incarnation=%d, not %d"
              .formatted(ownIncarnation, incarnation));
    }
  }

  private void checkDisk() {
    Optional<String> diskFailure = diskMonitor.findFailureReason();
    if (diskFailure.isPresent()) {
      throw new StoreException(ErrorCode.UNAVAILABLE, diskFailure.get());
    }
  }

  private ServerStatus createStatus() {
    Optional<String> diskFailure = diskMonitor.findFailureReason();
    boolean isJoining = registration.getJoinState().isJoining();
    boolean acceptsReplicas = !isDecommissioning && !isJoining && diskFailure.isEmpty();
    ServerRecord published = registration.getPublishedRecord();
    return ServerStatus.newBuilder()
        .setServerName(context.name())
        .setFailureDomain(published.getFailureDomain())
        .setIncarnation(published.getIncarnation())
        .setFirstCurrentIncarnation(published.getFirstCurrentIncarnation())
        .addAllEarlierCurrentIncarnations(published.getEarlierCurrentIncarnationsList())
        .setDiskId(published.getDiskId())
        .setMountId(published.getMountId())
        .setDiskEpoch(published.getDiskEpoch())
        .setCatalogVersion(registration.getCatalogVersion())
        .setAwaitsCatalogVersion(!registration.getRestartCheckEvidence().isPresent())
        .setIsJoining(isJoining)
        .setAcceptsLogSegments(acceptsReplicas && store.getSpace().acceptsLogSegments())
        .setAcceptsStoreFiles(
            acceptsReplicas && store.getSpace().acceptsWrites(SpaceClass.STORE_FILE))
        .setAcceptsSpillFiles(
            acceptsReplicas && store.getSpace().acceptsWrites(SpaceClass.SPILL_FILE))
        .setAcceptsSmallSpillFiles(
            acceptsReplicas && store.getSpace().acceptsWrites(SpaceClass.SMALL_SPILL_FILE))
        .setAcceptsMetadataSpillFiles(
            acceptsReplicas && store.getSpace().acceptsWrites(SpaceClass.METADATA_SPILL_FILE))
        .setIsSpaceLow(store.getSpace().isNearlyFull())
        .setHasInvalidCertificate(!hasValidCertificate.getAsBoolean())
        .setSupportsSourceLayout(true)
        .setSupportsContentVerification(true)
        .setIsDecommissioning(isDecommissioning)
        .setDiskFailure(diskFailure.orElse(""))
        .setIsDiskSlow(diskMonitor.isSlow())
        .setFreeLogBytes(store.getSpace().getLogSpace().freeBytes())
        .setHeldLogBytes(store.getSpace().getLogSpace().heldBytes())
        .setReservedBytes(store.getSpace().getLogSpace().reservedBytes())
        .setReplicaCount(store.getReplicaCount())
        .setFreeBytes(store.getSpace().getFreeDataBytes())
        .build();
  }

  private static ReplicaSummary summarizeReplica(long fileId, Extent extent) {
    return ReplicaSummary.newBuilder()
        .setFileId(fileId)
        .setLength(extent.length())
        .setIsDamaged(extent.isDamaged())
        .build();
  }

  private <Q> void serveCommand(
      RpcMethod<Q, NoContent> method, Function<Q, CompletableFuture<Void>> handler) {
    serve(method, request -> handler.apply(request).thenApply(_ -> NoContent.getDefaultInstance()));
  }

  private <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    DiskBoundCalls.serveMethod(
        context.transport(),
        registration.getPublishedRecord().getMountId(),
        method,
        request -> {
          registration.getRestartCheckEvidence().recordContact();
          Optional<String> rejection =
              isStopped
                  ? Optional.of("the file server has stopped")
                  : registration.findRollbackReason();
          return rejection.isPresent()
              ? Futures.fail(ErrorCode.UNAVAILABLE, rejection.get())
              : Futures.invoke(() -> handler.apply(request));
        });
  }
}
