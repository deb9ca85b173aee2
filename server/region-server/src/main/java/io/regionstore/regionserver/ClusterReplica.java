package io.regionstore.regionserver;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.ClusterMap;
import io.regionstore.metadata.ClusterView;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.MemtableUsage;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A region server's copy of the cluster map and the cluster time, which heartbeats keep current. It
 * only moves forward, so a table that leaves it has been dropped.
 */
final class ClusterReplica implements ClusterView {
  private final Environment environment;
  private final ClockReplica clock;
  private ClusterMap map = new ClusterMap();
  private CompletableFuture<Void> snapshotLoad = Futures.completedVoid();
  private long newestTerm;
  private long mapTerm;
  private MemtableUsage memtableUsage = MemtableUsage.getDefaultInstance();
  private GrowthRestriction growthRestriction = GrowthRestriction.NO_RESTRICTION;

  /** The term of the initial schemas. Until {@link #mapTerm} is set, the map has their version. */
  private long initialSchemasTerm;

  ClusterReplica(Environment environment) {
    this.environment = environment;
    clock = new ClockReplica(environment.getEventLoop()::getMonotonicNanos);
  }

  /**
   * Applies a heartbeat, or throws {@code FENCED} if its master has been succeeded. The future
   * completes when the map has the update, or will not take it.
   */
  CompletableFuture<Void> applyHeartbeat(HeartbeatRequest heartbeat) {
    if (heartbeat.getMasterTerm() < newestTerm) {
      throw new StoreException(
          ErrorCode.FENCED,
          "masterTerm=%d is older than term %d".formatted(heartbeat.getMasterTerm(), newestTerm));
    }
    newestTerm = heartbeat.getMasterTerm();
    clock.applyHeartbeat(heartbeat);
    memtableUsage = heartbeat.getMemtableUsage();
    growthRestriction = heartbeat.getGrowthRestriction();
    if (!snapshotLoad.isDone()) {
      return heartbeat.hasMapUpdate() ? snapshotLoad : Futures.completedVoid();
    }
    if (heartbeat.hasMapUpdate() && isApplicable(heartbeat.getMapUpdate())) {
      if (heartbeat.getMapUpdate().getIsSnapshot()) {
        ClusterMapUpdate snapshot = heartbeat.getMapUpdate();
        applyInitialSchemas(
            ClusterMapUpdate.newBuilder()
                .addAllSchemas(snapshot.getSchemasList())
                .addAllDroppedTableIds(snapshot.getDroppedTableIdsList())
                .setVersion(snapshot.getVersion()));
        snapshotLoad = loadSnapshot(snapshot, newestTerm);
        return snapshotLoad;
      }
      map.applyUpdate(heartbeat.getMapUpdate());
      mapTerm = newestTerm;
    } else {
      applyInitialSchemas(
          ClusterMapUpdate.newBuilder()
              .addAllSchemas(heartbeat.getInitialSchemasList())
              .setVersion(heartbeat.getInitialSchemasMapVersion()));
    }
    return Futures.completedVoid();
  }

  /** Lets a server without a map open regions, which needs no location. */
  private void applyInitialSchemas(ClusterMapUpdate.Builder schemas) {
    if (mapTerm == 0 && map.getDigest() == 0) {
      map.applyUpdate(schemas.build());
      initialSchemasTerm = newestTerm;
    }
  }

  /** Builds the new map on a background thread, while requests use the present one. */
  private CompletableFuture<Void> loadSnapshot(ClusterMapUpdate snapshot, long term) {
    return Futures.computeInBackground(
            environment,
            () -> {
              var newMap = new ClusterMap();
              newMap.applyUpdate(snapshot);
              return newMap;
            })
        .thenAccept(
            newMap -> {
              map = newMap;
              mapTerm = term;
            });
  }

  private boolean isApplicable(ClusterMapUpdate update) {
    if (update.getBaseDigest() != 0) {
      return mapTerm < newestTerm && update.getBaseDigest() == map.getDigest();
    }
    if (!update.getIsSnapshot()) {
      return mapTerm == newestTerm && update.getBaseVersion() == map.getVersion();
    }
    // A snapshot on a closed connection can arrive after later heartbeats, and lack their tables.
    return mapTerm == newestTerm
        ? update.getVersion() > map.getVersion()
        : initialSchemasTerm < newestTerm || update.getVersion() >= map.getVersion();
  }

  /** Returns the map's version, or 0 if it does not come from the newest master. */
  long getMapVersion() {
    return mapTerm == newestTerm ? map.getVersion() : 0;
  }

  long getMapDigest() {
    return map.getDigest();
  }

  ClusterInfo getClusterInfo() {
    return map.getClusterInfo();
  }

  Optional<LocateResponse> locate(LocateRequest request) {
    return map.locate(request, getUptimeMicros());
  }

  @Override
  public @Nullable TableSchema findSchema(long tableId) {
    return map.findSchema(tableId);
  }

  @Override
  public @Nullable RegionLocation findLocation(long tableId, ByteString key, boolean isReverse) {
    return map.findLocation(tableId, key, isReverse);
  }

  @Override
  public long getClusterTimeMicros() {
    return clock.getTimeMicros();
  }

  @Override
  public ClusterTimes getClusterTimes() {
    return clock.getTimes();
  }

  @Override
  public long getUptimeMicros() {
    return clock.getUptimeMicros();
  }

  @Override
  public GrowthRestriction getGrowthRestriction() {
    return growthRestriction;
  }

  @Override
  public MemtableUsage getMemtableUsage() {
    return memtableUsage;
  }

  @Override
  public long getMaxTimeLagMicros() {
    return clock.getMaxLagMicros();
  }
}
