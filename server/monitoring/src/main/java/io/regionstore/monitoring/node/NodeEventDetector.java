package io.regionstore.monitoring.node;

import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Records the failures and returns of nodes in the history. Confined to the event loop. */
final class NodeEventDetector {
  /** A shorter failure is a conflict with another master's update, or a leader election. */
  private static final Duration MIN_STORE_OUTAGE = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final ClusterHistory history;
  private Map<String, Boolean> isDownByName = Map.of();
  private long lastUpdateNanos;
  private boolean isStoreUnavailable;

  NodeEventDetector(EventLoop loop, ClusterHistory history) {
    this.loop = loop;
    this.history = history;
    lastUpdateNanos = loop.getMonotonicNanos();
  }

  void observeRecords(List<NodeRecord> records) {
    lastUpdateNanos = loop.getMonotonicNanos();
    if (isStoreUnavailable) {
      isStoreUnavailable = false;
      history.recordEvent("The coordinators serve again", /* isFailure= */ false);
    }
    Map<String, Boolean> wasDownByName = isDownByName;
    isDownByName = new HashMap<>();
    for (NodeRecord record : records) {
      String name = record.getIdentity().getName();
      boolean isDown = record.hasDownSinceMicros() || record.getIsDeclaredLost();
      isDownByName.put(name, isDown);
      if (isDown != wasDownByName.getOrDefault(name, isDown)) {
        history.recordEvent(name + (isDown ? " went down" : " is up again"), isDown);
      }
    }
  }

  void observeStoreFailure() {
    if (!isStoreUnavailable
        && loop.getMonotonicNanos() - lastUpdateNanos >= MIN_STORE_OUTAGE.toNanos()) {
      isStoreUnavailable = true;
      history.recordEvent("The coordinators stopped serving", /* isFailure= */ true);
    }
  }
}
