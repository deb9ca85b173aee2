package io.regionstore.regionserver;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.ClusterMap;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A region server process's copy of the cluster map, which its shards share. It only moves forward,
 * so a table that leaves it has been dropped. Updates come from the event loop of shard 0, and this
 * object's lock guards every field.
 */
final class MapReplica {
  /**
   * The schemas at one version.
   *
   * @param mapVersion 0 if the map does not come from the newest master
   */
  record Schemas(long mapVersion, Map<Long, TableSchema> schemasById) {}

  /** Later moves of a region do not reach {@link #recentMoves}, so its entries must not last. */
  private static final Duration MOVE_RETENTION = Duration.ofSeconds(2);

  private final Environment environment;
  private ClusterMap map = new ClusterMap();
  private Map<Long, TableSchema> schemasById = Map.of();
  private boolean hasLocations;

  /** Lets a process without locations redirect clients until the lookup servers know of a move. */
  private ClusterMap recentMoves = new ClusterMap();

  private long recentMovesStartNanos;

  private CompletableFuture<Void> snapshotLoad = Futures.completedVoid();
  private long newestTerm;
  private long mapTerm;

  /** The term of the initial schemas. Until {@link #mapTerm} is set, the map has their version. */
  private long initialSchemasTerm;

  MapReplica(Environment environment) {
    this.environment = environment;
    recentMovesStartNanos = environment.getEventLoop().getMonotonicNanos();
  }

  /**
   * Applies a heartbeat, or throws {@code FENCED} if its master has been succeeded. The future
   * completes when the map has the update, or will not take it.
   */
  synchronized CompletableFuture<Void> applyHeartbeat(HeartbeatRequest heartbeat) {
    if (heartbeat.getMasterTerm() < newestTerm) {
      throw new StoreException(
          ErrorCode.FENCED,
          "masterTerm=%d is older than term %d".formatted(heartbeat.getMasterTerm(), newestTerm));
    }
    newestTerm = heartbeat.getMasterTerm();
    if (!snapshotLoad.isDone()) {
      return heartbeat.hasMapUpdate() ? snapshotLoad : Futures.completedVoid();
    }
    ClusterMapUpdate update = heartbeat.getMapUpdate();
    if (!heartbeat.hasMapUpdate() || !isApplicable(update)) {
      applyInitialSchemas(
          ClusterMapUpdate.newBuilder()
              .addAllSchemas(heartbeat.getInitialSchemasList())
              .setVersion(heartbeat.getInitialSchemasMapVersion()));
    } else if (update.getIsSnapshot()) {
      applyInitialSchemas(
          ClusterMapUpdate.newBuilder()
              .addAllSchemas(update.getSchemasList())
              .addAllDroppedTableIds(update.getDroppedTableIdsList())
              .setVersion(update.getVersion()));
      snapshotLoad = loadSnapshot(update, newestTerm);
      return snapshotLoad;
    } else {
      applyUpdate(update);
      mapTerm = newestTerm;
    }
    return Futures.completedVoid();
  }

  /** Returns the present schemas, with the version that they have in {@code masterTerm}. */
  synchronized Schemas getSchemas(long masterTerm) {
    return new Schemas(mapTerm == masterTerm ? map.getVersion() : 0, schemasById);
  }

  synchronized long getDigest() {
    return map.getDigest();
  }

  synchronized boolean hasLocations() {
    return hasLocations;
  }

  synchronized ClusterInfo getClusterInfo() {
    return map.getClusterInfo();
  }

  /** Responds to {@code request}, unless the map lacks its table or has no locations. */
  synchronized Optional<LocateResponse> locate(LocateRequest request, long uptimeMicros) {
    return hasLocations ? map.locate(request, uptimeMicros) : Optional.empty();
  }

  synchronized @Nullable RegionLocation findLocation(
      long tableId, ByteString key, boolean isReverse) {
    if (hasLocations) {
      return map.findLocation(tableId, key, isReverse);
    }
    RegionLocation location = getRecentMoves().findLocation(tableId, key, isReverse);
    if (location == null) {
      return null;
    }
    boolean isEndOfRange = isReverse && key.equals(location.getEndKey());
    boolean isInRange = KeyRange.of(location).contains(key) && !(isReverse && key.isEmpty());
    return isEndOfRange || isInRange ? location : null;
  }

  synchronized void recordMove(RegionLocation location) {
    if (!hasLocations) {
      getRecentMoves().applyUpdate(ClusterMapUpdate.newBuilder().addLocations(location).build());
    }
  }

  private ClusterMap getRecentMoves() {
    long nowNanos = environment.getEventLoop().getMonotonicNanos();
    if (nowNanos - recentMovesStartNanos > MOVE_RETENTION.toNanos()) {
      recentMoves = new ClusterMap();
      recentMovesStartNanos = nowNanos;
    }
    return recentMoves;
  }

  /** Lets a server without a map open regions, which needs no location. */
  private void applyInitialSchemas(ClusterMapUpdate.Builder schemas) {
    if (mapTerm == 0 && map.getDigest() == 0) {
      applyUpdate(schemas.build());
      initialSchemasTerm = newestTerm;
    }
  }

  private void applyUpdate(ClusterMapUpdate update) {
    map.applyUpdate(update);
    if (update.getSchemasCount() + update.getDroppedTableIdsCount() > 0) {
      copySchemas();
    }
  }

  private void copySchemas() {
    schemasById =
        map.listSchemas().stream()
            .collect(Collectors.toUnmodifiableMap(TableSchema::getTableId, schema -> schema));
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
        .thenAccept(newMap -> replaceMap(newMap, term, !snapshot.getOmitsLocations()));
  }

  private synchronized void replaceMap(ClusterMap newMap, long term, boolean includesLocations) {
    map = newMap;
    mapTerm = term;
    hasLocations = includesLocations;
    copySchemas();
  }

  private boolean isApplicable(ClusterMapUpdate update) {
    if (hasLocations && update.getOmitsLocations()) {
      return false;
    }
    boolean addsLocations = !hasLocations && !update.getOmitsLocations();
    if (!update.getIsSnapshot()) {
      return !addsLocations
          && (update.getBaseDigest() != 0
              ? mapTerm < newestTerm && update.getBaseDigest() == map.getDigest()
              : mapTerm == newestTerm && update.getBaseVersion() == map.getVersion());
    }
    // A snapshot on a closed connection can arrive after later heartbeats, and lack their tables.
    return mapTerm == newestTerm
        ? update.getVersion() >= map.getVersion() + (addsLocations ? 0 : 1)
        : initialSchemasTerm < newestTerm || update.getVersion() >= map.getVersion();
  }
}
