package io.regionstore.faulttest.simulation.metadata;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RegionInfo;
import io.regionstore.client.TableChange;
import io.regionstore.coordination.CoordinationStore;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.metadata.SplitJournal;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The violations that the cluster's check finds outside the metadata. */
class ClusterCheckTest {
  /** The incarnation ids of masters lie above this. */
  private static final long MAX_REGION_SERVER_ID = 1L << 48;

  private final ScriptedCluster script = new ScriptedCluster(1, defineTable(), Map.of());

  @Test
  void reportsRegionThatStaysUnserved() {
    script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(ClusterMethods.OPEN_REGIONS));
    script.crashOwner("row");
    assertThat(listViolations()).isEmpty();

    script.simulation.runFor(Duration.ofSeconds(35));

    assertThat(listViolations())
        .singleElement()
        .asString()
        .endsWith(
            "has had no serving owner for over 30 s; the owner last failed to open regions with:"
                + " lost the connection to "
                + script.findOwner("row").getAddress());
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "15, 0"})
  void addsOutagesUnlessRegionServesLongBetweenThem(int servedSeconds, int expectedViolationCount) {
    NetworkRule firstOutage = beginOutage();
    script.simulation.runFor(Duration.ofSeconds(25));
    firstOutage.remove();
    script.put("row", "value");
    script.simulation.runFor(Duration.ofSeconds(2 + servedSeconds));

    beginOutage();
    script.simulation.runFor(Duration.ofSeconds(20));

    assertThat(listViolations())
        .hasSize(expectedViolationCount)
        .allMatch(it -> it.startsWith("SINGLE_OWNER"));
  }

  @Test
  void addsStallsOfOneOwnersLog() {
    script.put("row", "value");
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    for (int stallIndex = 0; stallIndex < 2; stallIndex++) {
      script.simulation.getNetwork().healAll();
      script.put("row", "value");
      script.simulation.runFor(Duration.ofSeconds(1));
      script
          .cluster
          .getNodes(Node.Role.REGION_SERVER)
          .forEach(server -> script.partitionNode(server, fileServers));
      var _ = script.table.put("row", ScriptedCluster.FAMILY, "q", "stalled");
      script.simulation.runFor(Duration.ofSeconds(22));
    }

    assertThat(listViolations()).anyMatch(it -> it.startsWith("SINGLE_OWNER"));
  }

  /** Each new master gives the owners 15 s, and the check outlasts the client's timeout. */
  @Test
  void reportsUnservedRegionAfterSeveralFailoversDuringCheck() {
    beginOutage();
    script.cluster.getActiveMaster().getProcess().kill();
    var check = script.admin.checkCluster();

    for (int restartCount = 0; restartCount < 2; restartCount++) {
      script.cluster.getNodes(Node.Role.MASTER).stream()
          .filter(node -> !node.getProcess().isAlive())
          .forEach(Node::start);
      script.simulation.runFor(Duration.ofSeconds(12));
      script.cluster.getActiveMaster().getProcess().kill();
    }

    assertThat(script.await(check).violations()).isNotEmpty();
  }

  @Test
  void reportsUnservedRegionAfterFailover() {
    script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(ClusterMethods.OPEN_REGIONS));
    script.crashOwner("row");
    script.simulation.runFor(Duration.ofSeconds(35));
    assertThat(listViolations()).hasSize(1);

    script.cluster.getActiveMaster().getProcess().kill();

    assertThat(listViolations())
        .singleElement()
        .asString()
        .contains("has had no serving owner since this master became active");
  }

  @Test
  void waitsForRegionsToServeAfterRestart() {
    script.put("row", "value");
    NetworkRule lostOpenings =
        script
            .simulation
            .getNetwork()
            .dropMessages(NetworkRule.matchRequests(ClusterMethods.OPEN_REGIONS));
    script.cluster.getNodes().forEach(node -> node.getProcess().kill());
    script.cluster.getNodes().forEach(Node::start);
    script.simulation.schedule(Duration.ofSeconds(10), lostOpenings::remove);

    assertThat(listViolations()).isEmpty();
    assertThat(script.listRegions()).allMatch(RegionInfo::isOnline);
  }

  @Test
  void warnsOfFilesThatStayUnderReplicated() {
    script.put("row", "value");
    script.await(script.admin.flushTable(TABLE));
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    for (Node node : fileServers.subList(2, fileServers.size())) {
      node.getProcess().kill();
      script.simulation.runFor(Duration.ofMinutes(2));
    }
    assertThat(listWarnings()).noneMatch(warning -> warning.contains("under-replicated"));

    script.simulation.runFor(Duration.ofMinutes(15));

    assertThat(listWarnings())
        .anyMatch(warning -> warning.contains("under-replicated for over 15"));
  }

  @Test
  void reportsMissingLog() {
    CoordinationStore store = startCoordinationClient();
    for (String logId : script.simulation.getCoordination().listChildren("/logs")) {
      if (Long.parseLong(logId) < MAX_REGION_SERVER_ID) {
        script.await(store.delete("/logs/" + logId, CoordinationStore.ANY_VERSION));
      }
    }

    assertThat(listViolations())
        .singleElement()
        .asString()
        .matches("LIVE_FILES.* names logId=\\d, which does not exist");
  }

  @Test
  void reportsSplitThatStaysInTransition() {
    var journal = new SplitJournal(startCoordinationClient());
    SplitInTransition split =
        SplitInTransition.newBuilder().setParentId(77).setLowerDaughterId(78).build();
    // The record returns before each of the master's polls.
    for (int count = 0; count < 1600; count++) {
      script.await(journal.add(split));
      script.simulation.runFor(Duration.ofMillis(20));
    }
    // Just after a deletion, the next one is a second away.
    script.simulation.runUntil(
        () -> script.simulation.getCoordination().listChildren("/splits").isEmpty(),
        Duration.ofSeconds(5));
    script.await(journal.add(split));

    assertThat(listViolations())
        .singleElement()
        .asString()
        .startsWith("ATOMIC_SPLIT: the split of regionId=77");
  }

  @Test
  void reportsFileWithoutIntactReplica() {
    List<Long> fileIds = flushRow();

    deleteReplicas(fileIds);

    assertThat(listViolations())
        .singleElement()
        .asString()
        .contains("fileId=" + fileIds.getFirst() + ", which has no intact replica", "file-server-");
  }

  @Test
  void reportsChangeFileWithoutIntactReplica() {
    script.await(
        script.admin.alterTable(
            TABLE, List.of(new TableChange.SetChangeRetention(Duration.ofDays(1)))));
    List<Long> fileIds = flushRow();
    assertThat(fileIds).as("a store file and a change file").hasSize(2);

    deleteReplicas(fileIds);

    String violations = listViolations().toString();
    fileIds.forEach(id -> assertThat(violations).contains(id + ", which has no intact replica"));
  }

  /** Returns the ids of the files that the flush has written. */
  private List<Long> flushRow() {
    script.put("row", "value");
    script.await(script.admin.flushTable(TABLE));
    var fileService =
        new FileServiceClient(script.cluster.startClientProcess("operator").getContext());
    return script.await(fileService.listFiles()).stream()
        .filter(
            file ->
                file.kind() == FileService.FileKind.STORE_FILE
                    && file.creatorId() < MAX_REGION_SERVER_ID)
        .map(FileService.FileSummary::fileId)
        .toList();
  }

  private void deleteReplicas(List<Long> fileIds) {
    for (Node node : script.cluster.getNodes(Node.Role.FILE_SERVER)) {
      node.getProcess().kill();
      node.getDisk().listFiles().stream()
          .filter(name -> fileIds.stream().anyMatch(fileId -> name.startsWith(fileId + "-")))
          .forEach(node.getDisk()::deleteFile);
      node.start();
    }
    script.simulation.runFor(Duration.ofSeconds(5));
  }

  private CoordinationStore startCoordinationClient() {
    return script.cluster.startClientProcess("operator").getContext().coordinationStore();
  }

  private List<String> listWarnings() {
    return script.await(script.admin.checkCluster()).warnings();
  }

  /** Leaves the region unserved until the result is removed. */
  private NetworkRule beginOutage() {
    NetworkRule rule =
        script
            .simulation
            .getNetwork()
            .dropMessages(NetworkRule.matchRequests(ClusterMethods.OPEN_REGIONS));
    script.crashOwner("row");
    return rule;
  }

  private List<String> listViolations() {
    return script.await(script.admin.checkCluster()).violations();
  }
}
