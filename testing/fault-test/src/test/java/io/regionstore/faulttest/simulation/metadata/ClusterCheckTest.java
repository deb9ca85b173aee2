package io.regionstore.faulttest.simulation.metadata;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static io.regionstore.faulttest.simulation.ScriptedCluster.defineTable;
import static org.assertj.core.api.Assertions.assertThat;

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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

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

  @Test
  @Tag("expected-failure")
  void reportsUnservedRegionAfterFailover() {
    script
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(ClusterMethods.OPEN_REGIONS));
    script.crashOwner("row");
    script.simulation.runFor(Duration.ofSeconds(35));
    assertThat(listViolations()).hasSize(1);

    script.cluster.getActiveMaster().getProcess().kill();

    // The region is still unserved, but the next master starts its 30 s again.
    assertThat(listViolations()).isEmpty();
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
    script.put("row", "value");
    script.await(script.admin.flushTable(TABLE));
    var fileService =
        new FileServiceClient(script.cluster.startClientProcess("operator").getContext());
    long fileId =
        script.await(fileService.listFiles()).stream()
            .filter(
                file ->
                    file.kind() == FileService.FileKind.STORE_FILE
                        && file.creatorId() < MAX_REGION_SERVER_ID)
            .findFirst()
            .orElseThrow()
            .fileId();
    for (Node node : script.cluster.getNodes(Node.Role.FILE_SERVER)) {
      node.getProcess().kill();
      node.getDisk().listFiles().stream()
          .filter(name -> name.startsWith(fileId + "-"))
          .forEach(node.getDisk()::deleteFile);
      node.start();
    }
    script.simulation.runFor(Duration.ofSeconds(5));

    assertThat(listViolations())
        .singleElement()
        .asString()
        .contains("fileId=" + fileId + ", which has no intact replica", "file-server-");
  }

  private CoordinationStore startCoordinationClient() {
    return script.cluster.startClientProcess("operator").getContext().coordinationStore();
  }

  private List<String> listViolations() {
    return script.await(script.admin.checkCluster()).violations();
  }
}
