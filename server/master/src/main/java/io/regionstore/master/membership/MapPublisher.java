package io.regionstore.master.membership;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.RowChange;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.metadata.ClusterMap;
import io.regionstore.metadata.LocationBlocks;
import io.regionstore.protocol.ClusterInfo;
import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.DerivedValue;
import io.regionstore.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The cluster map of the durable metadata, and its recent changes as updates for region servers.
 */
public final class MapPublisher {
  /**
   * The retained updates may outweigh a snapshot by this many locations. A server that is further
   * behind gets a snapshot.
   */
  private static final int HISTORY_WEIGHT_MARGIN = 50_000;

  /** The retained updates may have this many bytes more than half of the packed snapshot. */
  private static final long HISTORY_MARGIN_BYTES = 8 << 20;

  private static final int MAX_ADVERTISED_SERVERS = 64;

  private final ProcessContext context;
  private final MetadataState state;
  private final ClusterMap map = new ClusterMap();
  private final Supplier<Set<Address>> advertisedAddresses =
      new DerivedValue<>(
          map::getClusterInfo,
          info ->
              info.getRegionServerAddressesList().stream()
                  .map(Address::parse)
                  .collect(Collectors.toSet()));
  private final Deque<RetainedUpdate> history = new ArrayDeque<>();

  private int historyWeight;
  private long historyBytes;
  private long lastSchemaChangeVersion;
  private boolean isPackingSnapshot;

  /** The history holds every update that follows it. */
  private ClusterMapUpdate packedSnapshot;

  /**
   * Publishes {@code state}, all of which is durable. This takes time in proportion to the region
   * count, and may run on any thread that owns {@code state}.
   */
  public MapPublisher(ProcessContext context, MetadataState state) {
    this.context = context;
    this.state = state;
    ClusterMapUpdate.Builder snapshot =
        ClusterMapUpdate.newBuilder().setIsSnapshot(true).setVersion(1);
    state.getRows().forEach(row -> addChange(snapshot, RowChange.ABSENT, row));
    map.applyUpdate(
        snapshot.setClusterInfo(createClusterInfo(state.getServers().stream())).build());
    packedSnapshot = LocationBlocks.packLocations(map.createSnapshot());
  }

  public MetadataState getState() {
    return state;
  }

  public ClusterMap getMap() {
    return map;
  }

  /**
   * Returns the version that last added, changed or dropped a table, or 0 if none has in this term.
   */
  long getLastSchemaChangeVersion() {
    return lastSchemaChangeVersion;
  }

  /** Publishes durable changes, unless they leave the map as it is. */
  public void publishChanges(List<RowChange> changes) {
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

  boolean isAdvertised(Address address) {
    return advertisedAddresses.get().contains(address);
  }

  /**
   * Returns the update that brings a copy with {@code mapVersion} and {@code mapDigest} up to date.
   */
  ClusterMapUpdate createUpdate(long mapVersion, long mapDigest) {
    ClusterMapUpdate.Builder update = ClusterMapUpdate.newBuilder();
    long baseVersion = mapVersion;
    long inheritedVersion = baseVersion == 0 ? findVersion(mapDigest) : 0;
    if (inheritedVersion > 0) {
      // The server has that version's content from an earlier term.
      update.setBaseDigest(mapDigest);
      baseVersion = inheritedVersion;
    } else if (!isInHistory(baseVersion)) {
      update.mergeFrom(packedSnapshot);
      baseVersion = packedSnapshot.getVersion();
    }
    history.reversed().stream()
        .limit(map.getVersion() - baseVersion)
        .toList()
        .reversed()
        .forEach(retained -> update.mergeFrom(retained.update()));
    if (update.hasClusterInfo() || mapVersion == 0) {
      update.setClusterInfo(map.getClusterInfo()); // mergeFrom concatenates the address lists.
    }
    return update.setBaseVersion(baseVersion).setVersion(map.getVersion()).build();
  }

  /** Returns the newest version in the history that had {@code digest}, or 0. */
  private long findVersion(long digest) {
    if (digest == 0) {
      return 0;
    }
    return digest == map.getDigest()
        ? map.getVersion()
        : history.reversed().stream()
            .filter(retained -> retained.baseDigest() == digest)
            .mapToLong(retained -> retained.update().getBaseVersion())
            .findFirst()
            .orElse(0);
  }

  /** Returns whether every update after {@code version} is retained. */
  private boolean isInHistory(long version) {
    return version >= map.getVersion() - history.size();
  }

  public static RegionLocation createLocation(RegionRecord record, String address) {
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
        && !state.isTableDropped(newRow.getRegion().getTableId())
        && newRow.getRegion().getEpoch() != oldRow.getRegion().getEpoch()) {
      ServerRecord owner = state.findServer(newRow.getRegion().getOwnerId());
      update.addLocations(
          owner == null
              ? createLocation(newRow.getRegion(), "")
              : createLocation(newRow.getRegion(), owner.getAddress()).toBuilder()
                  .setShardIndex(owner.getShardIndex())
                  .build());
    }
  }

  private void publishUpdate(ClusterMapUpdate.Builder builder) {
    ClusterMapUpdate update =
        builder.setBaseVersion(map.getVersion()).setVersion(map.getVersion() + 1).build();
    long baseDigest = map.getDigest();
    map.applyUpdate(update);
    if (update.getSchemasCount() + update.getDroppedTableIdsCount() > 0) {
      lastSchemaChangeVersion = update.getVersion();
    }
    history.addLast(
        new RetainedUpdate(
            LocationBlocks.packLocations(update), baseDigest, 10 + update.getLocationsCount()));
    historyWeight += history.getLast().weight();
    historyBytes += history.getLast().update().getSerializedSize();
    if ((historyWeight > getMaxHistoryWeight() || historyBytes > getMaxHistoryBytes())
        && !isPackingSnapshot) {
      isPackingSnapshot = true;
      ClusterMapUpdate snapshot = map.createSnapshot();
      Futures.logFailure(
          Futures.computeInBackground(
                  context.environment(), () -> LocationBlocks.packLocations(snapshot))
              .whenComplete((_, _) -> isPackingSnapshot = false)
              .thenAccept(this::replaceSnapshot),
          "packing the cluster map");
    }
  }

  private int getMaxHistoryWeight() {
    return state.getRegionCount() + HISTORY_WEIGHT_MARGIN;
  }

  private long getMaxHistoryBytes() {
    return packedSnapshot.getSerializedSize() / 2 + HISTORY_MARGIN_BYTES;
  }

  private void replaceSnapshot(ClusterMapUpdate snapshot) {
    packedSnapshot = snapshot;
    while ((historyWeight > getMaxHistoryWeight() / 2 || historyBytes > getMaxHistoryBytes() / 2)
        && history.getFirst().update().getVersion() <= snapshot.getVersion()) {
      RetainedUpdate removed = history.removeFirst();
      historyWeight -= removed.weight();
      historyBytes -= removed.update().getSerializedSize();
    }
  }

  private ClusterInfo createClusterInfo(Stream<ServerRecord> servers) {
    return ClusterInfo.newBuilder()
        .setMasterAddress(context.address().toString())
        .addAllRegionServerAddresses(
            servers.map(ServerRecord::getAddress).distinct().limit(MAX_ADVERTISED_SERVERS).toList())
        .build();
  }

  private record RetainedUpdate(ClusterMapUpdate update, long baseDigest, int weight) {}
}
