package io.regionstore.regionserver;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.ClusterView;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.LifetimeExtension;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.MemtableUsage;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.ShardHeartbeat;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.BootClockReading;
import io.regionstore.runtime.Environment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One shard's view of the cluster. Its schemas and times change only with a heartbeat on the
 * shard's event loop, so never within a task. Locations are hints, and come from the process's
 * {@link MapReplica}.
 */
final class ClusterReplica implements ClusterView {
  private final MapReplica map;
  private final ClockReplica clock;
  private MapReplica.Schemas schemas = new MapReplica.Schemas(0, Map.of());

  /** The schemas that have been used, with the clock's lifetime extensions. */
  private final Map<Long, TableSchema> extendedSchemasById = new HashMap<>();

  private long schemasTerm;
  private MemtableUsage memtableUsage = MemtableUsage.getDefaultInstance();
  private GrowthRestriction growthRestriction = GrowthRestriction.NO_RESTRICTION;

  ClusterReplica(Environment environment, MapReplica map) {
    this.map = map;
    clock =
        new ClockReplica(
            environment::getWallClockMicros, environment.getEventLoop()::getMonotonicNanos);
  }

  /** Takes the times of {@code heartbeat}, and the process's present schemas. */
  void applyHeartbeat(HeartbeatRequest heartbeat, ShardHeartbeat shard) {
    memtableUsage =
        heartbeat.getMemtableUsage().toBuilder().setOwnBytes(shard.getMemtableBytes()).build();
    growthRestriction = heartbeat.getGrowthRestriction();
    // A shard that has schemas serves requests, so it takes them only with the cluster time.
    if (shard.getIsJoined() && heartbeat.getClusterTimeMicros() != 0) {
      List<LifetimeExtension> previousExtensions = clock.getLifetimeExtensions();
      MapReplica.Schemas previousSchemas = schemas;
      clock.applyHeartbeat(heartbeat);
      schemas = map.getSchemas(heartbeat.getMasterTerm());
      if (!extendedSchemasById.isEmpty()
          && !(schemas.schemasById().equals(previousSchemas.schemasById())
              && clock.getLifetimeExtensions().equals(previousExtensions))) {
        extendedSchemasById.clear();
      }
      schemasTerm = heartbeat.getMasterTerm();
    }
  }

  /**
   * Returns the version of the map with this shard's schemas, or 0 if it is not of {@code
   * masterTerm}.
   */
  long getMapVersion(long masterTerm) {
    return schemasTerm == masterTerm ? schemas.mapVersion() : 0;
  }

  void recordPeerClock(
      String serverName, long wallClockMicros, BootClockReading bootClock, long sendNanos) {
    clock.recordPeerClock(serverName, wallClockMicros, bootClock, sendNanos);
  }

  boolean hasMap() {
    return schemas.mapVersion() > 0;
  }

  ClusterInfo getClusterInfo() {
    return map.getClusterInfo();
  }

  Optional<LocateResponse> locate(LocateRequest request) {
    return map.locate(request, getUptimeMicros());
  }

  @Override
  public @Nullable TableSchema findSchema(long tableId) {
    TableSchema schema = schemas.schemasById().get(tableId);
    return schema == null || clock.getLifetimeExtensions().isEmpty()
        ? schema
        : extendedSchemasById.computeIfAbsent(
            tableId,
            _ ->
                schema.toBuilder().addAllLifetimeExtensions(clock.getLifetimeExtensions()).build());
  }

  @Override
  public @Nullable RegionLocation findLocation(long tableId, ByteString key, boolean isReverse) {
    return map.findLocation(tableId, key, isReverse);
  }

  @Override
  public void recordMove(RegionLocation location) {
    map.recordMove(location);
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
  public boolean isAwaitingClockVote() {
    return clock.isAwaitingVote();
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
}
