package io.regionstore.master;

import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.ClusterMap;
import io.regionstore.region.LocationBlocks;
import io.regionstore.rpc.Address;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The cluster map of the durable metadata, and its recent changes as updates for region servers.
 */
final class MapPublisher {
  /** Bounds the locations in retained updates. A server that is further behind gets a snapshot. */
  private static final int MAX_HISTORY_WEIGHT = 50_000;

  private static final int MAX_ADVERTISED_SERVERS = 64;

  private final MetadataState state;
  private final Address masterAddress;
  private final ClusterMap map = new ClusterMap();
  private final Deque<RetainedUpdate> history = new ArrayDeque<>();
  private final long initialDigest;
  private int historyWeight;
  private long lastSchemaChangeVersion;
  private ClusterMapUpdate cachedSnapshot = ClusterMapUpdate.getDefaultInstance();

  /** Publishes {@code state}, all of which is durable. */
  MapPublisher(MetadataState state, Address masterAddress) {
    this.state = state;
    this.masterAddress = masterAddress;
    ClusterMapUpdate.Builder snapshot =
        ClusterMapUpdate.newBuilder().setIsSnapshot(true).setVersion(1);
    state.getRows().forEach(row -> addChange(snapshot, RowChange.ABSENT, row));
    map.applyUpdate(
        snapshot.setClusterInfo(createClusterInfo(state.getServers().stream())).build());
    initialDigest = map.getDigest();
  }

  ClusterMap getMap() {
    return map;
  }

  /** Returns the version that last added or changed a table, or 0 if none has in this term. */
  long getLastSchemaChangeVersion() {
    return lastSchemaChangeVersion;
  }

  /** Publishes durable changes, unless they leave the map as it is. */
  void publishChanges(List<RowChange> changes) {
    ClusterMapUpdate.Builder update = ClusterMapUpdate.newBuilder();
    changes.forEach(change -> addChange(update, change.oldRow(), change.newRow()));
    if (update.getLocationsCount() + update.getSchemasCount() + update.getDroppedTableIdsCount()
        > 0) {
      publishUpdate(update);
    }
  }

  /** Publishes the servers at which clients may look up locations. */
  void publishServers(Stream<ServerRecord> servers) {
    ClusterInfo clusterInfo = createClusterInfo(servers);
    if (!clusterInfo.equals(map.getClusterInfo())) {
      publishUpdate(ClusterMapUpdate.newBuilder().setClusterInfo(clusterInfo));
    }
  }

  /** Returns the update that brings the copy of {@code server}, which is behind, up to date. */
  ClusterMapUpdate createUpdate(ServerSession server) {
    ClusterMapUpdate.Builder update = ClusterMapUpdate.newBuilder();
    long baseVersion = server.mapVersion;
    if (baseVersion == 0
        && initialDigest != 0
        && server.mapDigest == initialDigest
        && isInHistory(1)) {
      // The server has this term's first version from the previous master.
      update.setBaseDigest(initialDigest);
      baseVersion = 1;
    } else if (!isInHistory(baseVersion)) {
      if (!isInHistory(cachedSnapshot.getVersion())) {
        cachedSnapshot = LocationBlocks.packLocations(map.createSnapshot());
      }
      update.mergeFrom(cachedSnapshot);
      baseVersion = cachedSnapshot.getVersion();
    }
    history.reversed().stream()
        .limit(map.getVersion() - baseVersion)
        .toList()
        .reversed()
        .forEach(retained -> update.mergeFrom(retained.update()));
    if (update.hasClusterInfo() || server.mapVersion == 0) {
      update.setClusterInfo(map.getClusterInfo()); // mergeFrom concatenates the address lists.
    }
    return update.setBaseVersion(baseVersion).setVersion(map.getVersion()).build();
  }

  /** Returns whether every update after {@code version} is retained. */
  private boolean isInHistory(long version) {
    return version >= map.getVersion() - history.size();
  }

  static RegionLocation createLocation(RegionRecord record, String address) {
    return RegionLocation.newBuilder()
        .setTableId(record.getTableId())
        .setRegionId(record.getRegionId())
        .setStartKey(record.getStartKey())
        .setEndKey(record.getEndKey())
        .setEpoch(record.getEpoch())
        .setAddress(address)
        .build();
  }

  private void addChange(ClusterMapUpdate.Builder update, MetadataRow oldRow, MetadataRow newRow) {
    if (newRow.hasTable()) {
      update.addSchemas(newRow.getTable().getSchema());
    } else if (oldRow.hasTable()) {
      update.addDroppedTableIds(oldRow.getTable().getSchema().getTableId());
    } else if (newRow.hasRegion()
        && newRow.getRegion().getEpoch() != oldRow.getRegion().getEpoch()) {
      ServerRecord owner = state.findServer(newRow.getRegion().getOwnerId());
      update.addLocations(
          createLocation(newRow.getRegion(), owner == null ? "" : owner.getAddress()));
    }
  }

  private void publishUpdate(ClusterMapUpdate.Builder builder) {
    ClusterMapUpdate update =
        builder.setBaseVersion(map.getVersion()).setVersion(map.getVersion() + 1).build();
    map.applyUpdate(update);
    if (update.getSchemasCount() > 0) {
      lastSchemaChangeVersion = update.getVersion();
    }
    history.addLast(
        new RetainedUpdate(LocationBlocks.packLocations(update), 10 + update.getLocationsCount()));
    historyWeight += history.getLast().weight();
    while (historyWeight > MAX_HISTORY_WEIGHT) {
      historyWeight -= history.removeFirst().weight();
    }
  }

  private ClusterInfo createClusterInfo(Stream<ServerRecord> servers) {
    return ClusterInfo.newBuilder()
        .setMasterAddress(masterAddress.toString())
        .addAllRegionServerAddresses(
            servers.map(ServerRecord::getAddress).distinct().limit(MAX_ADVERTISED_SERVERS).toList())
        .build();
  }

  private record RetainedUpdate(ClusterMapUpdate update, int weight) {}
}
