package io.regionstore.monitoring.node;

import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRecord;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeRoles;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.Service;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Describes waits for absent nodes to the operator, with the actions that end them. */
public final class NodeWaits {
  private static final int MAX_ROLLBACK_REASON_COUNT = 3;

  private NodeWaits() {}

  /** Returns why {@code service} is not ready, with the nodes that it waits for. */
  public static Optional<String> findUnreadyReason(Service service) {
    Collection<String> awaitedNames = service.getAwaitedNodeNames();
    return awaitedNames.isEmpty()
        ? service.findUnreadyReason().map(reason -> appendAwaitedDisks(reason, service))
        : Optional.of(
            awaitedNames.stream()
                .map(name -> "it waits for %s. %s".formatted(name, describeRemedies(name)))
                .collect(Collectors.joining("; ")));
  }

  /**
   * Reports one series per awaited node, or one with the value 0, so that the metric always exists.
   */
  public static void reportMetrics(Service service, MetricSink sink) {
    Collection<String> awaitedNames = service.getAwaitedNodeNames();
    for (String name : awaitedNames.isEmpty() ? List.of("") : awaitedNames) {
      sink.addGauge(
          "awaited.node",
          "1 for each absent node that this process waits for",
          name.isEmpty() ? 0 : 1,
          "node",
          name);
    }
  }

  /** Describes each awaited node, a lost quorum, and the lack of a reachable region server. */
  static List<String> describeWaits(Liveness liveness, List<NodeRecord> records) {
    var descriptions = new ArrayList<String>();
    if (!liveness.hasCoordinatorMajority()) {
      descriptions.add(describeLostQuorum(liveness, records));
    }
    descriptions.addAll(describeWaitsExceptQuorum(liveness));
    return descriptions;
  }

  static List<String> describeWaitsExceptQuorum(Liveness liveness) {
    var descriptions = new ArrayList<String>();
    descriptions.addAll(listRollbackReasons(liveness));
    // A wait is still reported for a moment after the awaited node has returned.
    liveness.getAwaitedNodes().values().stream()
        .filter(node -> !liveness.isReady(node.getName()))
        .forEach(node -> descriptions.add(describeWait(node, liveness)));
    List<String> diskServerNames =
        liveness.heartbeatsByName().values().stream()
            .flatMap(heartbeat -> heartbeat.getAwaitedDiskServerNamesList().stream())
            .distinct()
            .sorted()
            .toList();
    if (!diskServerNames.isEmpty()) {
      descriptions.add(describeAwaitedDisks(diskServerNames));
    }
    descriptions.addAll(describeInvalidCertificates(liveness));
    return descriptions;
  }

  private static List<String> listRollbackReasons(Liveness liveness) {
    return liveness.listHeartbeats(NodeRole.FILE_SERVER).stream()
        .filter(NodeHeartbeat::getIsHaltedByRollback)
        .map(NodeHeartbeat::getUnreadyReason)
        .distinct()
        .sorted()
        .limit(MAX_ROLLBACK_REASON_COUNT)
        .toList();
  }

  /** Such a wait never ends if the disks are lost, so it makes no active master unready. */
  private static String appendAwaitedDisks(String reason, Service service) {
    Collection<String> serverNames = service.getAwaitedDiskServerNames();
    return serverNames.isEmpty() ? reason : reason + "; " + describeAwaitedDisks(serverNames);
  }

  private static String describeAwaitedDisks(Collection<String> serverNames) {
    return ("the cluster waits for an earlier disk of the file servers %s, which run on other disks now or count as lost."
            + " Restart one of them on the directories that it ran on before. If those are all lost, restore a backup")
        .formatted(serverNames);
  }

  private static String describeLostQuorum(Liveness liveness, List<NodeRecord> records) {
    var causes = new ArrayList<String>();
    if (!liveness.unresponsiveCoordinators().isEmpty()) {
      causes.add(
          "%s do not respond. Start them"
              .formatted(
                  liveness.unresponsiveCoordinators().stream()
                      .map(address -> NodeRegistry.getNameAt(address, records))
                      .toList()));
    }
    if (liveness.responsiveCoordinatorCount() > liveness.unresponsiveCoordinators().size()) {
      liveness.listHeartbeats(NodeRole.COORDINATOR).stream()
          .map(NodeWaits::describeUnreadiness)
          .forEach(causes::add);
    }
    return "the coordinators have no quorum, because " + String.join("; ", causes);
  }

  private static String describeUnreadiness(NodeHeartbeat heartbeat) {
    return "%s is not ready: %s"
        .formatted(heartbeat.getIdentity().getName(), heartbeat.getUnreadyReason());
  }

  /** Region servers with invalid certificates keep their regions if no takeover could succeed. */
  private static List<String> describeInvalidCertificates(Liveness liveness) {
    List<NodeHeartbeat> regionServers = liveness.listHeartbeats(NodeRole.REGION_SERVER);
    String effect;
    Predicate<NodeHeartbeat> isAffected;
    if (regionServers.stream().allMatch(NodeHeartbeat::getHasInvalidCertificate)) {
      effect = "no region server accepts new connections";
      isAffected = _ -> true;
    } else if (liveness.listHeartbeats(NodeRole.FILE_SERVER).stream()
        .anyMatch(NodeHeartbeat::getHasInvalidCertificate)) {
      effect =
          "no regions are taken over while a file server's certificate is not valid, unless all in the other failure domains accept connections";
      isAffected = NodeHeartbeat::getHasUnreachableRegions;
    } else {
      return List.of();
    }
    return regionServers.stream()
        .filter(isAffected)
        .map(heartbeat -> effect + ". " + describeUnreadiness(heartbeat))
        .toList();
  }

  private static String describeWait(NodeIdentity node, Liveness liveness) {
    String wait =
        "the cluster waits for the %s %s, whose disk may hold the only copy of acknowledged writes, or whose clock must confirm cluster time. "
            .formatted(NodeRoles.formatRole(node.getRole()), node.getName());
    NodeHeartbeat heartbeat = liveness.heartbeatsByName().get(node.getName());
    if (heartbeat == null) {
      return wait + describeRemedies(node.getName());
    }
    if (heartbeat.getIsHaltedByRollback()) {
      return wait + "It runs, but " + heartbeat.getUnreadyReason();
    }
    return wait
        + "It runs, but %s. Correct that. Only if its disk is lost, stop it and run '%s'"
            .formatted(heartbeat.getUnreadyReason(), formatDeclareCommand(node.getName()));
  }

  private static String describeRemedies(String nodeName) {
    return "Start it, or follow its /health/ready if it runs. Only if its disk is lost, start it with an empty data directory, or run '%s'"
        .formatted(formatDeclareCommand(nodeName));
  }

  private static String formatDeclareCommand(String nodeName) {
    return "regionstore node declare-lost " + nodeName;
  }
}
