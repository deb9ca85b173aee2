package io.regionstore.launcher;

import io.regionstore.client.CheckResult;
import io.regionstore.client.ClusterSummary;
import io.regionstore.client.OperatorClient;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.protocol.CheckNodeStopRequest;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeStates;
import io.regionstore.protocol.NodeStopCheck;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/** Decides whether a cluster keeps serving if one process stops now. Its methods block. */
public final class StopGate {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private static final Duration RENEWAL_AGE = OperatorMethods.STOP_RESERVATION_TIME.dividedBy(3);

  private final OperatorClient client;

  public StopGate(RegionStoreClient client) {
    this.client = OperatorClient.fromClient(client);
  }

  /** Throws {@code UNAVAILABLE} unless {@code reasons} is empty. */
  public static void checkNoReasons(String nodeName, List<String> reasons) {
    if (!reasons.isEmpty()) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "it is not safe to stop %s: %s".formatted(nodeName, String.join("; ", reasons)));
    }
  }

  /**
   * Checks at least once. Returns why {@code nodeName} must still run after {@code timeout}, or an
   * empty list as soon as it may stop.
   */
  public List<String> waitUntilSafeToStop(
      String nodeName, Duration timeout, Consumer<String> progressListener) {
    var lastReasons = new AtomicReference<List<String>>(List.of());
    return Polling.pollUntilEmpty(
        timeout,
        POLL_INTERVAL,
        () -> {
          List<String> reasons = listReasons(nodeName);
          if (timeout.isPositive()
              && !reasons.isEmpty()
              && !reasons.equals(lastReasons.getAndSet(reasons))) {
            progressListener.accept(
                "Waiting to stop %s: %s".formatted(nodeName, String.join("; ", reasons)));
          }
          return reasons;
        });
  }

  private List<String> listReasons(String nodeName) {
    try {
      long startNanos = System.nanoTime();
      NodeStopCheck check = checkAndReserveStop(nodeName);
      if (check.getReasonsCount() > 0 || NodeStates.hasExited(check)) {
        return check.getReasonsList();
      }
      List<String> reasons = listRegionReasons(nodeName);
      if (reasons.isEmpty() && check.getNode().getIdentity().getRole() == NodeRole.FILE_SERVER) {
        reasons = listFileReasons();
      }
      // The check of a large cluster's files can outlast the reservation.
      return reasons.isEmpty() && System.nanoTime() - startNanos > RENEWAL_AGE.toNanos()
          ? checkAndReserveStop(nodeName).getReasonsList()
          : reasons;
    } catch (StoreException failure) {
      if (!Futures.isTransient(failure)) {
        throw failure;
      }
      return List.of(String.valueOf(failure.getMessage()));
    }
  }

  private NodeStopCheck checkAndReserveStop(String nodeName) {
    return client.readFromAnyServer(
        OperatorMethods.CHECK_NODE_STOP,
        CheckNodeStopRequest.newBuilder().setName(nodeName).build());
  }

  private List<String> listRegionReasons(String nodeName) {
    ClusterSummary status = client.getAdmin().getClusterStatus();
    if (status.onlineRegionCount() < status.regionCount()) {
      return List.of(
          "%d of %d regions are online"
              .formatted(status.onlineRegionCount(), status.regionCount()));
    }
    return status.regionServers().stream()
        .filter(server -> server.isDraining() && !server.name().equals(nodeName))
        .map(server -> server.name() + " is draining")
        .toList();
  }

  private List<String> listFileReasons() {
    CheckResult result = client.getAdmin().checkCluster();
    return result.violations().isEmpty() && result.underReplicatedFiles() != 0
        ? List.of("%d files are under-replicated".formatted(result.underReplicatedFiles()))
        : result.violations();
  }
}
