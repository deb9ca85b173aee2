package io.regionstore.master.membership;

import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.protocol.HeartbeatRequest;

/**
 * Decides which heartbeats carry an update of the cluster map, and bounds the updates in flight.
 * Every process gets the schemas. Only those that are or were advertised for lookups get the
 * locations.
 */
final class MapPropagator {
  /** Bounds the map updates in flight, so that heartbeats do not queue behind them. */
  private static final int MAX_BYTES_IN_FLIGHT = 8 << 20;

  /** A server responds to no heartbeat while it receives and applies an update of this size. */
  private static final int LARGE_UPDATE_BYTES = 128 << 10;

  private final MapPublisher publisher;

  /** A process whose map is below this version gets an update without waiting for the interval. */
  private long urgentMapVersion = 1;

  private long bytesInFlight;

  MapPropagator(MapPublisher publisher) {
    this.publisher = publisher;
  }

  static boolean hasLargeUpdate(HeartbeatRequest request) {
    return request.getMapUpdate().getSerializedSize() >= LARGE_UPDATE_BYTES;
  }

  void markCurrentVersionUrgent() {
    urgentMapVersion = publisher.getMap().getVersion();
  }

  /** Makes the current version urgent for {@code process} alone, if it gets locations. */
  void markLocationsUrgent(ProcessSession process) {
    if (process.hasLocations()) {
      process.urgentMapVersion = publisher.getMap().getVersion();
    }
  }

  /** A shard that is behind its own process needs only a heartbeat without an update. */
  boolean needsUrgentHeartbeat(ProcessSession process) {
    long minMapVersion = Math.max(urgentMapVersion, process.urgentMapVersion);
    return hasCapacity(process)
        && process.shards.stream()
            .anyMatch(it -> it.isJoined() && it.getMapVersion() < minMapVersion);
  }

  /**
   * Adds an update to {@code request} if one may be sent, or else a new process's first schemas.
   */
  void attachUpdate(ProcessSession process, HeartbeatRequest.Builder request) {
    long mapVersion = process.getMapVersion();
    boolean lacksLocations = !process.hasLocations() && publisher.isAdvertised(process.address);
    boolean needsUpdate = lacksLocations || mapVersion < publisher.getMap().getVersion();
    process.hasFailedMapUpdate &= needsUpdate;
    if (hasCapacity(process) && needsUpdate) {
      request.setMapUpdate(createUpdate(process, lacksLocations));
      process.isMapUpdateInFlight = true;
      bytesInFlight += request.getMapUpdate().getSerializedSize();
    } else if (mapVersion == 0 && process.getMapDigest() == 0) {
      request
          .addAllInitialSchemas(publisher.getMap().listSchemas())
          .setInitialSchemasMapVersion(publisher.getMap().getVersion());
    }
    request.setMinLookupMapVersion(Math.max(1, publisher.getLastSchemaChangeVersion()));
  }

  /** Records that {@code request} is no longer in flight, whether it succeeded or failed. */
  void finishUpdate(ProcessSession process, HeartbeatRequest request, boolean hasFailed) {
    if (request.hasMapUpdate()) {
      process.isMapUpdateInFlight = false;
      process.hasFailedMapUpdate = hasFailed;
      bytesInFlight -= request.getMapUpdate().getSerializedSize();
    }
  }

  /** Returns whether the bytes in flight were at their bound with {@code finishedRequest}. */
  boolean wasAtBound(HeartbeatRequest finishedRequest) {
    return finishedRequest.hasMapUpdate()
        && bytesInFlight + finishedRequest.getMapUpdate().getSerializedSize()
            >= MAX_BYTES_IN_FLIGHT;
  }

  private boolean hasCapacity(ProcessSession process) {
    return !process.isMapUpdateInFlight && bytesInFlight < MAX_BYTES_IN_FLIGHT;
  }

  private ClusterMapUpdate createUpdate(ProcessSession process, boolean lacksLocations) {
    if (lacksLocations) {
      return publisher.createUpdate(/* mapVersion= */ 0, /* mapDigest= */ 0);
    }
    if (process.hasLocations()) {
      return publisher.createUpdate(process.getMapVersion(), process.getMapDigest());
    }
    return omitLocations(
        process.getMapVersion() == 0
            ? publisher.getMap().createSchemaSnapshot()
            : publisher.createUpdate(process.getMapVersion(), /* mapDigest= */ 0));
  }

  private static ClusterMapUpdate omitLocations(ClusterMapUpdate update) {
    return update.toBuilder()
        .clearLocations()
        .clearLocationBlocks()
        .setOmitsLocations(true)
        .build();
  }
}
