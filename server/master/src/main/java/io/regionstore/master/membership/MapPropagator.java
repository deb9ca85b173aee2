package io.regionstore.master.membership;

import io.regionstore.protocol.HeartbeatRequest;

/**
 * Decides which heartbeats carry an update of the cluster map, and bounds the updates in flight.
 * {@link ServerMonitor} sends the heartbeats.
 */
final class MapPropagator {
  /** Bounds the map updates in flight, so that heartbeats do not queue behind them. */
  private static final int MAX_BYTES_IN_FLIGHT = 8 << 20;

  /** A server responds to no heartbeat while it receives and applies an update of this size. */
  private static final int LARGE_UPDATE_BYTES = 128 << 10;

  private final MapPublisher publisher;

  /** A server whose map is below this version gets an update without waiting for the interval. */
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

  boolean canSendUrgentUpdate(ServerSession session) {
    return session.mapVersion < Math.max(urgentMapVersion, session.urgentMapVersion)
        && canSendUpdate(session);
  }

  /** Adds an update to {@code request} if one may be sent, or else a new server's first schemas. */
  void attachUpdate(ServerSession session, HeartbeatRequest.Builder request) {
    if (canSendUpdate(session)) {
      request.setMapUpdate(publisher.createUpdate(session));
      session.isMapUpdateInFlight = true;
      bytesInFlight += request.getMapUpdate().getSerializedSize();
    } else if (session.mapVersion == 0 && session.mapDigest == 0) {
      request
          .addAllInitialSchemas(publisher.getMap().listSchemas())
          .setInitialSchemasMapVersion(publisher.getMap().getVersion());
    }
  }

  /** Records that {@code request} is no longer in flight, whether it succeeded or failed. */
  void finishUpdate(ServerSession session, HeartbeatRequest request) {
    if (request.hasMapUpdate()) {
      session.isMapUpdateInFlight = false;
      bytesInFlight -= request.getMapUpdate().getSerializedSize();
    }
  }

  /** Returns whether the bytes in flight were at their bound with {@code finishedRequest}. */
  boolean wasAtBound(HeartbeatRequest finishedRequest) {
    return bytesInFlight + finishedRequest.getMapUpdate().getSerializedSize()
        >= MAX_BYTES_IN_FLIGHT;
  }

  private boolean canSendUpdate(ServerSession session) {
    return !session.isMapUpdateInFlight
        && session.mapVersion < publisher.getMap().getVersion()
        && bytesInFlight < MAX_BYTES_IN_FLIGHT;
  }
}
