package io.regionstore.metadata;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.TableSchema;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The schemas of all tables and the locations of their regions. */
public final class ClusterMap {
  private static final int MAX_LOCATIONS_PER_RESPONSE = 256;

  private final Map<Long, TableSchema> schemasById = new HashMap<>();
  private final Map<String, TableSchema> schemasByName = new HashMap<>();
  private final Map<Long, NavigableMap<ByteString, RegionLocation>> locationsByTableId =
      new HashMap<>();

  private ClusterInfo clusterInfo = ClusterInfo.getDefaultInstance();
  private long version;

  /** The exclusive or of the hashes of all schemas and locations. */
  private long digest;

  /**
   * Applies {@code update}. It follows this map's version, or is a snapshot and this map is empty.
   */
  public void applyUpdate(ClusterMapUpdate update) {
    update.getSchemasList().forEach(this::putSchema);
    update
        .getLocationBlocksList()
        .forEach(block -> LocationBlocks.unpackLocations(block).forEach(this::putLocation));
    update.getLocationsList().forEach(this::putLocation);
    update.getDroppedTableIdsList().forEach(this::removeTable);
    if (update.hasClusterInfo()) {
      clusterInfo = update.getClusterInfo();
    }
    version = update.getVersion();
  }

  /** Returns the update that turns an empty map into a copy of this one. */
  public ClusterMapUpdate createSnapshot() {
    ClusterMapUpdate.Builder snapshot = createSchemaSnapshot().toBuilder();
    locationsByTableId.values().forEach(locations -> snapshot.addAllLocations(locations.values()));
    return snapshot.build();
  }

  /** As {@link #createSnapshot}, without the locations. */
  public ClusterMapUpdate createSchemaSnapshot() {
    return ClusterMapUpdate.newBuilder()
        .setIsSnapshot(true)
        .setVersion(version)
        .setClusterInfo(clusterInfo)
        .addAllSchemas(schemasById.values())
        .build();
  }

  public long getVersion() {
    return version;
  }

  /** Returns a value that two maps share only if their schemas and locations are equal. */
  public long getDigest() {
    return digest;
  }

  public ClusterInfo getClusterInfo() {
    return clusterInfo;
  }

  public List<TableSchema> listSchemas() {
    return List.copyOf(schemasById.values());
  }

  public @Nullable TableSchema findSchema(long tableId) {
    return schemasById.get(tableId);
  }

  /** See {@link ClusterView#findLocation}. */
  public @Nullable RegionLocation findLocation(long tableId, ByteString key, boolean isReverse) {
    Iterator<RegionLocation> locations = iterateLocations(tableId, key, isReverse);
    return locations.hasNext() ? locations.next() : null;
  }

  /** Responds to {@code request}, unless this map lacks its table. */
  public Optional<LocateResponse> locate(LocateRequest request, long uptimeMicros) {
    TableSchema schema = schemasByName.get(request.getTableName());
    if (schema == null) {
      return Optional.empty();
    }
    LocateResponse.Builder response =
        LocateResponse.newBuilder().setSchema(schema).setUptimeMicros(uptimeMicros);
    int maxCount = Math.clamp(request.getMaxLocationCount(), 1, MAX_LOCATIONS_PER_RESPONSE);
    Iterator<RegionLocation> locations =
        iterateLocations(schema.getTableId(), request.getKey(), request.getIsReverse());
    while (locations.hasNext() && response.getLocationsCount() < maxCount) {
      response.addLocations(locations.next());
    }
    return Optional.of(response.build());
  }

  private Iterator<RegionLocation> iterateLocations(
      long tableId, ByteString key, boolean isReverse) {
    NavigableMap<ByteString, RegionLocation> locations = locationsByTableId.get(tableId);
    if (locations == null) {
      return Collections.emptyIterator();
    }
    if (isReverse) {
      return (key.isEmpty() ? locations : locations.headMap(key, false))
          .descendingMap()
          .values()
          .iterator();
    }
    return locations
        .tailMap(Objects.requireNonNullElse(locations.floorKey(key), key))
        .values()
        .iterator();
  }

  private void putSchema(TableSchema schema) {
    digest ^= hashSchema(schema) ^ hashSchema(schemasById.put(schema.getTableId(), schema));
    // A table that was dropped and created again keeps its name under the higher id.
    schemasByName.merge(
        schema.getName(),
        schema,
        (known, added) -> added.getTableId() < known.getTableId() ? known : added);
  }

  private void putLocation(RegionLocation location) {
    NavigableMap<ByteString, RegionLocation> locations =
        locationsByTableId.computeIfAbsent(
            location.getTableId(), _ -> new TreeMap<>(KeyRange.KEY_ORDER));
    // A lower daughter replaces its parent here, and a merged region its lower parent.
    RegionLocation replaced = locations.put(location.getStartKey(), location);
    digest ^= hashLocation(location) ^ hashLocation(replaced);
    if (replaced != null && replaced.getEndKey().equals(location.getEndKey())) {
      return;
    }
    for (ByteString nextKey;
        (nextKey = locations.higherKey(location.getStartKey())) != null
            && KeyRange.of(location).contains(nextKey); ) {
      RegionLocation upperParent = locations.remove(nextKey);
      digest ^= hashLocation(upperParent);
    }
  }

  private void removeTable(long tableId) {
    TableSchema schema = schemasById.remove(tableId);
    if (schema != null) {
      schemasByName.remove(schema.getName(), schema);
    }
    digest ^= hashSchema(schema);
    NavigableMap<ByteString, RegionLocation> locations = locationsByTableId.remove(tableId);
    if (locations != null) {
      locations.values().forEach(location -> digest ^= hashLocation(location));
    }
  }

  private static long hashSchema(@Nullable TableSchema schema) {
    return schema == null ? 0 : hashPair(~schema.getTableId(), schema.getVersion());
  }

  /** Every change of a region's range or owner raises its epoch. */
  private static long hashLocation(@Nullable RegionLocation location) {
    return location == null ? 0 : hashPair(location.getRegionId(), location.getEpoch());
  }

  /** The first output of a {@link SplittableRandom} is a full 64-bit mix of its seed. */
  private static long hashPair(long id, long revision) {
    return new SplittableRandom(new SplittableRandom(id).nextLong() + revision).nextLong();
  }
}
