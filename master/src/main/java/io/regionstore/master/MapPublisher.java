package io.regionstore.master;

import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.region.ClusterMap;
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
  private final Deque<ClusterMapUpdate> history = new ArrayDeque<>();
  private int historyWeight;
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
  }

  ClusterMap getMap() {
    return map;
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

  boolean needsSnapshot(long baseVersion) {
    return history.isEmpty() || baseVersion < history.getFirst().getBaseVersion();
  }

  /** Returns the update that brings a copy at {@code baseVersion}, which is behind, up to date. */
  ClusterMapUpdate createUpdate(long baseVersion) {
    if (needsSnapshot(baseVersion)) {
      if (cachedSnapshot.getVersion() != map.getVersion()) {
        cachedSnapshot = map.createSnapshot();
      }
      return cachedSnapshot;
    }
    ClusterMapUpdate.Builder merged = ClusterMapUpdate.newBuilder();
    history.reversed().stream()
        .limit(map.getVersion() - baseVersion)
        .toList()
        .reversed()
        .forEach(merged::mergeFrom);
    if (merged.hasClusterInfo()) {
      merged.setClusterInfo(map.getClusterInfo()); // mergeFrom concatenates the address lists.
    }
    return merged.setBaseVersion(baseVersion).build();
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
    history.addLast(update);
    historyWeight += getWeight(update);
    while (historyWeight > MAX_HISTORY_WEIGHT) {
      historyWeight -= getWeight(history.removeFirst());
    }
  }

  private ClusterInfo createClusterInfo(Stream<ServerRecord> servers) {
    return ClusterInfo.newBuilder()
        .setMasterAddress(masterAddress.toString())
        .addAllRegionServerAddresses(
            servers.map(ServerRecord::getAddress).distinct().limit(MAX_ADVERTISED_SERVERS).toList())
        .build();
  }

  private static int getWeight(ClusterMapUpdate update) {
    return 10 + update.getLocationsCount();
  }
}
