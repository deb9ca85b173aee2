package io.regionstore.monitoring;

import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.monitoring.history.HistorySnapshot;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.HistoryInterval;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRole;
import io.regionstore.protocol.NodeSummary;
import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The state of master-1, which a test changes while an HTTP thread reads it. */
final class MockConsoleSource {
  static final long NOW_MILLIS = 1_800_000_000_000L;

  volatile ClusterStatusView snapshot = Snapshots.createSnapshot(2, 1, "van-", List.of());
  volatile List<String> downNames = List.of();
  volatile List<HistoryInterval> intervals = List.of();
  volatile boolean isActive = true;
  GrowthRestriction growthRestriction = GrowthRestriction.NO_RESTRICTION;
  volatile List<String> clockWarnings = List.of();

  /** The RPC address of master-2, which is the active master unless {@link #isActive}. */
  volatile Optional<Address> otherMaster = Optional.empty();

  ConsoleState createState() {
    ClusterStatusView regions = snapshot;
    List<FileServerSummary> fileServers =
        IntStream.rangeClosed(1, 4)
            .mapToObj(number -> createFileServer("file-server-" + number))
            .toList();
    var nodes = new ArrayList<NodeSummary>();
    nodes.add(createNode("master-1", NodeRole.MASTER, ""));
    nodes.add(
        createNode("master-2", NodeRole.MASTER, otherMaster.map(Address::toString).orElse("")));
    nodes.add(createNode("coordinator-1", NodeRole.COORDINATOR, ""));
    regions
        .servers()
        .forEach(server -> nodes.add(createNode(server.name(), NodeRole.REGION_SERVER, "")));
    fileServers.forEach(server -> nodes.add(createNode(server.name(), NodeRole.FILE_SERVER, "")));
    var cluster =
        new ClusterStatusView(
            regions.term(),
            regions.tables(),
            regions.servers(),
            regions.splits(),
            Duration.ZERO,
            0,
            fileServers,
            regions.fileHealth(),
            growthRestriction,
            clockWarnings,
            regions.replications());
    return new ConsoleState(
        "master-1",
        Optional.of(cluster).filter(_ -> isActive),
        otherMaster.filter(_ -> !isActive),
        nodes,
        List.of(),
        new HistorySnapshot(NOW_MILLIS, NOW_MILLIS, intervals));
  }

  private FileServerSummary createFileServer(String name) {
    return new FileServerSummary(
        name,
        "",
        name,
        downNames.contains(name)
            ? FileServerSummary.State.UNREACHABLE
            : FileServerSummary.State.SERVING,
        0,
        0,
        /* isSpaceLow= */ false);
  }

  private NodeSummary createNode(String name, NodeRole role, String address) {
    NodeSummary.Builder node =
        NodeSummary.newBuilder()
            .setIdentity(NodeIdentity.newBuilder().setName(name).setRole(role).setAddress(address));
    return downNames.contains(name)
        ? node.setState(NodeSummary.State.DOWN).setDownMillis(300_000).build()
        : node.setState(NodeSummary.State.LIVE).build();
  }
}
