package io.regionstore.monitoring.node;

import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Records the failures, returns and restarts of nodes in the history. Confined to the event loop.
 */
final class NodeEventDetector {
  /** A shorter failure is a conflict with another master's update, or a leader election. */
  private static final Duration MIN_STORE_OUTAGE = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final ClusterHistory history;
  private final String masterName;
  private final Map<String, NodeState> statesByName = new TreeMap<>();
  private boolean hasCoordinatorResponse;
  private long lastUpdateNanos;
  private boolean isStoreUnavailable;

  NodeEventDetector(EventLoop loop, ClusterHistory history, String masterName) {
    this.loop = loop;
    this.history = history;
    this.masterName = masterName;
    lastUpdateNanos = loop.getMonotonicNanos();
  }

  void observeRecords(List<NodeRecord> records) {
    lastUpdateNanos = loop.getMonotonicNanos();
    if (isStoreUnavailable) {
      isStoreUnavailable = false;
      history.recordEvent("The coordinators serve again", /* isFailure= */ false);
    }
    var recordedNames = new HashSet<String>();
    for (NodeRecord record : records) {
      String name = record.getIdentity().getName();
      recordedNames.add(name);
      statesByName.putIfAbsent(
          name, new NodeState(record.hasDownSinceMicros() || record.getIsDeclaredLost()));
    }
    statesByName
        .entrySet()
        .removeIf(entry -> entry.getValue().isDown && !recordedNames.contains(entry.getKey()));
  }

  /** Needs one coordinator that responds, and no quorum. */
  void observeLiveness(Liveness liveness) {
    boolean hadResponse = hasCoordinatorResponse;
    hasCoordinatorResponse = liveness.responsiveCoordinatorCount() > 0;
    if (hadResponse && !hasCoordinatorResponse) {
      history.recordEvent(
          "No coordinator responds to %s, so it cannot observe the processes".formatted(masterName),
          /* isFailure= */ true);
    }
    liveness.heartbeatsByName().forEach(this::observeHeartbeat);
    statesByName.forEach(
        (name, state) -> {
          if (liveness.isComplete()
              && !state.isDown
              && !liveness.heartbeatsByName().containsKey(name)) {
            state.isDown = true;
            history.recordEvent(name + " went down", /* isFailure= */ true);
          }
        });
  }

  void observeStoreFailure() {
    if (!isStoreUnavailable
        && loop.getMonotonicNanos() - lastUpdateNanos >= MIN_STORE_OUTAGE.toNanos()) {
      isStoreUnavailable = true;
      history.recordEvent("The coordinators stopped serving", /* isFailure= */ true);
    }
  }

  private void observeHeartbeat(String name, NodeHeartbeat heartbeat) {
    NodeState state = statesByName.computeIfAbsent(name, _ -> new NodeState(/* isDown= */ false));
    boolean hasRestarted = state.recordStartTime(heartbeat.getStartNanos());
    if (state.isDown) {
      state.isDown = false;
      history.recordEvent(name + " is up again", /* isFailure= */ false);
    } else if (hasRestarted) {
      history.recordEvent(name + " restarted", /* isFailure= */ true);
    }
  }

  private static final class NodeState {
    /** A coordinator that a new process does not reach still has its predecessor's heartbeat. */
    private static final int MAX_START_TIME_COUNT = 4;

    private final Deque<Long> recentStartNanos = new ArrayDeque<>(MAX_START_TIME_COUNT);
    boolean isDown;

    NodeState(boolean isDown) {
      this.isDown = isDown;
    }

    /** Returns whether {@code startNanos} is new, and not the first start time of this node. */
    boolean recordStartTime(long startNanos) {
      if (recentStartNanos.contains(startNanos)) {
        return false;
      }
      if (recentStartNanos.size() == MAX_START_TIME_COUNT) {
        recentStartNanos.removeFirst();
      }
      recentStartNanos.addLast(startNanos);
      return recentStartNanos.size() > 1;
    }
  }
}
