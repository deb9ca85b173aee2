package io.regionstore.monitoring.node;

import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the last heartbeats of an exited process from restoring the record that its successor's
 * registration has ended. A coordinator lists them until they expire, which its pause delays. Only
 * increasing sequence numbers show that the process is a running duplicate.
 */
final class StaleHeartbeatFilter {
  /** One increase can result from the heartbeats in a resumed coordinator's socket buffer. */
  private static final int MIN_INCREASE_COUNT = 2;

  private record Progress(long maxSequenceNumber, int increaseCount) {
    Progress observeSequenceNumber(long sequenceNumber) {
      return sequenceNumber > maxSequenceNumber
          ? new Progress(sequenceNumber, increaseCount + 1)
          : this;
    }
  }

  private final Map<NodeIdentity, Progress> progressByIdentity = new HashMap<>();

  /**
   * Returns {@code liveness} without the entries of {@code heartbeatsByIdentity} that may be stale.
   */
  Liveness filterHeartbeats(List<NodeRecord> records, Liveness liveness) {
    var recordSet = new NodeRecordSet(records);
    Map<NodeIdentity, NodeHeartbeat> heartbeats =
        new LinkedHashMap<>(liveness.heartbeatsByIdentity());
    List<NodeHeartbeat> supersededHeartbeats =
        heartbeats.values().stream()
            .filter(heartbeat -> recordSet.isSuperseded(heartbeat.getIdentity()))
            .toList();
    progressByIdentity
        .keySet()
        .retainAll(supersededHeartbeats.stream().map(NodeHeartbeat::getIdentity).toList());
    for (NodeHeartbeat heartbeat : supersededHeartbeats) {
      long sequenceNumber = heartbeat.getSequenceNumber();
      Progress progress =
          progressByIdentity
              .getOrDefault(heartbeat.getIdentity(), new Progress(sequenceNumber, 0))
              .observeSequenceNumber(sequenceNumber);
      progressByIdentity.put(heartbeat.getIdentity(), progress);
      if (progress.increaseCount() < MIN_INCREASE_COUNT) {
        heartbeats.remove(heartbeat.getIdentity());
      }
    }
    return new Liveness(
        liveness.heartbeatsByName(),
        heartbeats,
        liveness.isComplete(),
        liveness.responsiveCoordinatorCount(),
        liveness.unresponsiveCoordinators());
  }
}
