package io.regionstore.master.table;

import com.google.protobuf.ByteString;
import io.regionstore.master.balance.Balancer;
import io.regionstore.master.membership.Placement;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.recovery.Reconciler;
import io.regionstore.master.store.GrowthLimiter;
import io.regionstore.master.store.MetadataRegion;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.CompactTableRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.GrowthRestrictions;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MoveRegionRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SplitAtKeyRequest;
import io.regionstore.protocol.SplitRegionRequest;
import io.regionstore.protocol.TableRequest;
import io.regionstore.runtime.EffectTracker;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Splits, moves, flushes and compacts on request. Each call reads the metadata, asks the owners,
 * and starts again if an owner has changed or died.
 */
public final class RegionAdmin {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration SPLIT_TIMEOUT = Duration.ofSeconds(30);

  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final Reconciler reconciler;
  private final Balancer balancer;
  private final GrowthLimiter growthLimiter;

  /** Throws if the disks are too full for a split, merge or move. */
  private final Runnable spaceCheck;

  public RegionAdmin(
      MasterTerm term,
      MetadataStore store,
      ServerMonitor monitor,
      Reconciler reconciler,
      Balancer balancer,
      GrowthLimiter growthLimiter,
      Runnable spaceCheck) {
    this.term = term;
    this.store = store;
    this.state = store.getState();
    this.monitor = monitor;
    this.reconciler = reconciler;
    this.balancer = balancer;
    this.growthLimiter = growthLimiter;
    this.spaceCheck = spaceCheck;
  }

  /** Completes once every region of the table serves. */
  CompletableFuture<Void> awaitTableServing(long tableId) {
    return term.retryFor(
        RETRY_TIMEOUT, () -> readRegions(tableId).thenCompose(reconciler::openRegions));
  }

  /**
   * Completes once the table's records name files with every write that was acknowledged before
   * this call.
   */
  public CompletableFuture<Void> flushRegions(long tableId) {
    return maintainRegions(tableId, KeyRange.ALL, /* isCompaction= */ false);
  }

  public CompletableFuture<Empty> splitRegion(SplitRegionRequest request) {
    SchemaRules.checkSplitKey(request.getKey());
    return store
        .read(() -> admitSplit(request))
        .thenCompose(
            tableId ->
                runToCompletion(
                    effects ->
                        store
                            .read(() -> getRegionByKey(tableId, request.getKey()))
                            .thenCompose(
                                record ->
                                    effects.trackStep(splitAtKey(record, request.getKey())))));
  }

  public CompletableFuture<Empty> moveRegion(MoveRegionRequest request) {
    return store
        .read(() -> getRegion(request.getRegionId()))
        .thenCompose(
            record ->
                runToCompletion(effects -> attemptMove(record, request.getServerName(), effects)));
  }

  public CompletableFuture<Empty> flushTable(TableRequest request) {
    return maintainTable(
        request.getTableName(), request.getTableId(), KeyRange.ALL, /* isCompaction= */ false);
  }

  public CompletableFuture<Empty> compactTable(CompactTableRequest request) {
    var range = new KeyRange(request.getStartKey(), request.getEndKey());
    return maintainTable(
        request.getTableName(), request.getTableId(), range, /* isCompaction= */ true);
  }

  private CompletableFuture<Empty> maintainTable(
      String tableName, long expectedTableId, KeyRange range, boolean isCompaction) {
    return store
        .read(() -> getTableId(tableName, expectedTableId))
        .thenCompose(
            tableId ->
                EffectTracker.reportFailureAsUnknown(maintainRegions(tableId, range, isCompaction)))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  /**
   * Repeats {@code attempt} after transient failures, and then waits for the cluster map. On full
   * disks it throws before any attempt, so that the caller learns the cause and that nothing has
   * changed.
   */
  CompletableFuture<Empty> runToCompletion(
      Function<EffectTracker, CompletableFuture<Void>> attempt) {
    spaceCheck.run();
    return EffectTracker.runRequest(
            effects ->
                term.retryFor(RETRY_TIMEOUT, () -> attempt.apply(effects))
                    .thenCompose(_ -> monitor.awaitLocationsPropagated()))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  /** Returns the table's id. Throws {@code UNAVAILABLE} if a new boundary is restricted. */
  private long admitSplit(SplitRegionRequest request) {
    long tableId = getTableId(request.getTableName(), request.getTableId());
    GrowthRestriction restriction = growthLimiter.getRestriction();
    if (restriction != GrowthRestriction.NO_RESTRICTION
        && !getRegionByKey(tableId, request.getKey()).getStartKey().equals(request.getKey())) {
      throw GrowthRestrictions.createError(restriction);
    }
    return tableId;
  }

  private CompletableFuture<Void> splitAtKey(RegionRecord record, ByteString key) {
    SplitAtKeyRequest request =
        SplitAtKeyRequest.newBuilder().setTableId(record.getTableId()).setKey(key).build();
    return (record.getStartKey().equals(key)
            ? reconciler.openRegions(List.of(record))
            : Futures.completedVoid())
        .thenCompose(
            _ ->
                monitor.callServer(
                    record.getOwnerId(), ClusterMethods.SPLIT_AT_KEY, request, SPLIT_TIMEOUT))
        .thenAccept(response -> {});
  }

  private CompletableFuture<Void> attemptMove(
      RegionRecord requested, String serverName, EffectTracker effects) {
    return Futures.invoke(
            () -> {
              RegionRecord record = getRegion(requested.getRegionId());
              return effects.trackStep(
                  balancer.moveManually(record, selectTargetId(record, serverName)));
            })
        // By key, because the region may split as soon as its new owner serves it.
        .thenCompose(
            _ -> store.read(() -> getRegionByKey(requested.getTableId(), requested.getStartKey())))
        .thenCompose(record -> reconciler.openRegions(List.of(record)));
  }

  private CompletableFuture<Void> maintainRegions(
      long tableId, KeyRange range, boolean isCompaction) {
    return new TableMaintenance(term, store, monitor, growthLimiter, tableId, isCompaction)
        .maintainRange(range);
  }

  private CompletableFuture<List<RegionRecord>> readRegions(long tableId) {
    return store.read(() -> List.copyOf(state.getTableRegions(tableId)));
  }

  private long getTableId(String tableName, long expectedTableId) {
    return TableIds.getRequestedTable(state, tableName, expectedTableId).getSchema().getTableId();
  }

  RegionRecord getRegion(long regionId) {
    if (regionId == MetadataRegion.REGION_ID) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT, "the metadata region cannot be split, merged or moved");
    }
    RegionRecord record = state.findRegion(regionId);
    if (record == null) {
      throw new StoreException(
          ErrorCode.NOT_FOUND,
          "region " + regionId + " does not exist; it may have split or merged");
    }
    return record;
  }

  private RegionRecord getRegionByKey(long tableId, ByteString key) {
    RegionRecord record = state.findRegionByKey(tableId, key);
    if (record == null) {
      throw MetadataState.createDroppedTableError(tableId);
    }
    return record;
  }

  /** Returns the shard of {@code serverName} that owns {@code record}, or else its emptiest. */
  private long selectTargetId(RegionRecord record, String serverName) {
    Map<Integer, Long> newestIdsByShardIndex =
        state.getServers().stream()
            .filter(server -> server.getName().equals(serverName))
            .collect(
                Collectors.toMap(
                    ServerRecord::getShardIndex, ServerRecord::getServerId, Math::max));
    if (newestIdsByShardIndex.isEmpty()) {
      throw new StoreException(
          ErrorCode.NOT_FOUND,
          "no live region server is named '%s'; live servers include %s"
              .formatted(
                  serverName,
                  state.getServers().stream()
                      .map(ServerRecord::getName)
                      .distinct()
                      .limit(10)
                      .toList()));
    }
    List<ServerSession> shards =
        monitor.listAssignableServers().stream()
            .filter(server -> newestIdsByShardIndex.containsValue(server.getId()))
            .toList();
    if (shards.isEmpty()) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "region server '" + serverName + "' is joining, draining or unresponsive");
    }
    return shards.stream().anyMatch(shard -> shard.getId() == record.getOwnerId())
        ? record.getOwnerId()
        : new Placement(state, shards).chooseServerId();
  }
}
