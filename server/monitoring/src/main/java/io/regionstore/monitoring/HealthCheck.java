package io.regionstore.monitoring;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeSummary;
import io.regionstore.protocol.ReplicationStatus;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Decides whether the cluster is healthy, and lists the causes if it is not. */
final class HealthCheck {
  private static final int MAX_LISTED_NAME_COUNT = 5;
  private static final int WRITE_QUORUM_DOMAIN_COUNT = 2;
  private static final Duration MAX_LOG_STALL = Duration.ofSeconds(1);
  private static final Duration MAX_SPLIT_AGE = Duration.ofSeconds(30);
  private static final Duration MAX_REPLICATION_LAG = Duration.ofMinutes(1);

  /** In ascending order of severity. */
  enum Level {
    HEALTHY,
    DEGRADED,
    UNAVAILABLE
  }

  record Cause(Level level, String description) {}

  /** {@code causes} starts with the most severe, whose level is the verdict's. */
  record Verdict(Level level, List<Cause> causes) {}

  private final List<Cause> causes = new ArrayList<>();

  private final List<NodeSummary> nodes;

  private HealthCheck(List<NodeSummary> nodes) {
    this.nodes = nodes;
  }

  static Verdict evaluateHealth(ConsoleState state, int unservedRegionCount) {
    var check = new HealthCheck(state.nodes());
    state.waits().forEach(wait -> check.addCause(Level.UNAVAILABLE, wait));
    check.checkWriteQuorum(state);
    if (unservedRegionCount > 0) {
      check.addCause(Level.UNAVAILABLE, "regions that no server serves: " + unservedRegionCount);
    }
    state.snapshot().ifPresentOrElse(check::checkSnapshot, () -> check.checkStandby(state));
    check.checkNodes();
    List<Cause> causes =
        check.causes.stream().sorted(Comparator.comparing(Cause::level).reversed()).toList();
    return new Verdict(causes.isEmpty() ? Level.HEALTHY : causes.getFirst().level(), causes);
  }

  /** A standby knows no failure domains, so it assumes that each file server has its own. */
  private void checkWriteQuorum(ConsoleState state) {
    if (state.snapshot().isEmpty() && state.nodes().isEmpty()) {
      return;
    }
    long domainCount =
        state
            .snapshot()
            .map(HealthCheck::countOperationalDomains)
            .orElseGet(
                () ->
                    state.nodes().stream()
                        .filter(
                            node ->
                                node.getIdentity().getRole() == NodeRole.FILE_SERVER
                                    && node.getState() != NodeSummary.State.DOWN)
                        .count());
    if (domainCount < WRITE_QUORUM_DOMAIN_COUNT) {
      addCause(
          Level.UNAVAILABLE,
          "reads and writes fail: they need working file servers in %d failure domains, and have %d"
              .formatted(WRITE_QUORUM_DOMAIN_COUNT, domainCount));
    }
  }

  private void checkStandby(ConsoleState state) {
    state
        .findOtherActiveMaster()
        .ifPresentOrElse(
            active ->
                addCause(
                    Level.DEGRADED,
                    "this is a standby: only %s knows whether the regions are served"
                        .formatted(active.getIdentity().getName())),
            () ->
                addCause(
                    Level.UNAVAILABLE,
                    "no master is active, so no region recovers, splits or moves"));
  }

  private void checkSnapshot(ClusterStatusView snapshot) {
    if (snapshot.servers().isEmpty()) {
      addCause(Level.UNAVAILABLE, "no region server has joined");
    }
    addNames(
        Level.UNAVAILABLE,
        "requests wait for a stalled log on",
        snapshot.servers().stream()
            .filter(server -> server.logStall().compareTo(MAX_LOG_STALL) > 0)
            .map(ClusterStatusView.Server::name));
    if (snapshot.oldestSplitAge().compareTo(MAX_SPLIT_AGE) > 0) {
      addCause(
          Level.DEGRADED,
          "a split has been stuck for %d s".formatted(snapshot.oldestSplitAge().toSeconds()));
    }
    switch (snapshot.growthRestriction()) {
      case NO_SPLITS ->
          addCause(
              Level.DEGRADED,
              "no region splits: the metadata is at its limit in the master's heap");
      case NO_WRITES, NO_FLUSHES ->
          addCause(
              Level.UNAVAILABLE,
              "writes fail: the metadata is above its limit in the master's heap");
      case NO_RESTRICTION, UNRECOGNIZED -> {}
    }
    snapshot.clockWarnings().forEach(warning -> addCause(Level.DEGRADED, warning));
    for (ReplicationStatus status : snapshot.replications()) {
      Duration lag = Duration.of(status.getLagMicros(), ChronoUnit.MICROS);
      if (status.getState() == ReplicationStatus.State.FAILING) {
        addCause(
            Level.DEGRADED,
            "the replication of table '%s' is failing: %s"
                .formatted(status.getTableName(), status.getError()));
      } else if (status.getState() != ReplicationStatus.State.STOPPED
          && lag.compareTo(MAX_REPLICATION_LAG) > 0) {
        addCause(
            Level.DEGRADED,
            "the replication of table '%s' lags by %d s"
                .formatted(status.getTableName(), lag.toSeconds()));
      }
    }
    snapshot.fileHealth().ifPresent(this::checkFiles);
    checkFileServers(snapshot, FileServerSummary.State.UNREACHABLE, "the master cannot reach");
    checkFileServers(snapshot, FileServerSummary.State.DISK_FAILED, "the disk has failed on");
    checkFileServers(snapshot, FileServerSummary.State.FULL, "the disk is full on");
    checkFileServers(
        snapshot, FileServerSummary.State.JOINING, "absent file servers delay the join of");
  }

  private void checkFileServers(
      ClusterStatusView snapshot, FileServerSummary.State state, String problem) {
    List<String> downNames = streamNodeNames(NodeSummary.State.DOWN).toList();
    addNames(
        Level.DEGRADED,
        problem,
        snapshot.fileServers().stream()
            .filter(server -> server.state() == state)
            .map(FileServerSummary::name)
            .filter(name -> !downNames.contains(name)));
  }

  private void checkFiles(FileHealthReport health) {
    if (!health.unavailableFiles().isEmpty()) {
      addCause(
          Level.UNAVAILABLE, "files with no readable replica: " + health.unavailableFiles().size());
    }
    if (health.underReplicatedFileCount() > 0) {
      addCause(Level.DEGRADED, "under-replicated files: " + health.underReplicatedFileCount());
    }
  }

  private void checkNodes() {
    if (nodes.isEmpty()) {
      addCause(Level.DEGRADED, "the processes cannot be listed. 'regionstore node list' shows why");
    }
    addNames(Level.DEGRADED, "down:", streamNodeNames(NodeSummary.State.DOWN));
    addNames(Level.DEGRADED, "not ready:", streamNodeNames(NodeSummary.State.UNREADY));
    addNames(
        Level.DEGRADED, "no coordinator reports on", streamNodeNames(NodeSummary.State.UNKNOWN));
  }

  private Stream<String> streamNodeNames(NodeSummary.State state) {
    return nodes.stream()
        .filter(node -> node.getState() == state)
        .map(node -> node.getIdentity().getName());
  }

  /** Adds one cause for all {@code names}, unless there are none. */
  private void addNames(Level level, String problem, Stream<String> names) {
    List<String> allNames = names.toList();
    int listedCount = Math.min(allNames.size(), MAX_LISTED_NAME_COUNT);
    if (listedCount > 0) {
      addCause(
          level,
          problem
              + " "
              + String.join(", ", allNames.subList(0, listedCount))
              + (allNames.size() > listedCount
                  ? " and %d more".formatted(allNames.size() - listedCount)
                  : ""));
    }
  }

  private void addCause(Level level, String description) {
    causes.add(new Cause(level, description));
  }

  static long countOperationalDomains(ClusterStatusView snapshot) {
    return snapshot.fileServers().stream()
        .filter(
            server ->
                server.state() != FileServerSummary.State.UNREACHABLE
                    && server.state() != FileServerSummary.State.DISK_FAILED)
        .map(FileServerSummary::failureDomain)
        .distinct()
        .count();
  }
}
