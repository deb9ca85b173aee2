package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.CheckResult;
import io.regionstore.client.TableDefinition;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.simulation.SimulatedDisk;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An activation that needs the earlier disks of file servers that are ready. */
class EarlierDiskWaitTest extends NodeClusterFixture {
  private static final List<String> SERVER_NAMES =
      List.of("file-server-1", "file-server-2", "file-server-3");

  private final Map<String, SimulatedDisk> originalDisksByName = new HashMap<>();

  @BeforeEach
  void createTableOnThreeFileServers() {
    killNode("master-2");
    killNode("file-server-4");
    runForSeconds(30);
    await(admin.declareNodeLost("file-server-4"));
    await(admin.createTable(TableDefinition.create("table").withFamily("f")));
    // The next term writes its log and the metadata to the remaining file servers.
    killNode("master-1");
    startNode("master-1");
    runForSeconds(60);
    originalDisksByName.putAll(disksByName);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesFileServersOnOtherDisks(boolean isLogSealed) {
    if (isLogSealed) {
      SERVER_NAMES.forEach(this::killNode);
      runForSeconds(30);
    }

    replaceDisksAndRestartMaster(SERVER_NAMES);

    String expectedText = "earlier disk of the file servers " + SERVER_NAMES;
    assertThat(mastersByName.values())
        .singleElement()
        .satisfies(
            master ->
                assertThat(NodeWaits.findUnreadyReason(master).orElse("")).contains(expectedText));
    assertThat(String.join("\n", await(admin.checkCluster()).violations())).contains(expectedText);
  }

  @Test
  void deletesLogOfFailedActivationAfterDisksHaveReturned() {
    List<String> replacedNames = SERVER_NAMES.subList(0, 2);
    replaceDisksAndRestartMaster(replacedNames);

    stopAndDeclareLost(replacedNames);
    disksByName.putAll(originalDisksByName);
    replacedNames.forEach(this::startNode);
    startNode("master-1");
    runForSeconds(180);

    CheckResult result = await(admin.checkCluster());
    assertThat(result.violations()).isEmpty();
    assertThat(result.underReplicatedFiles()).isZero();
    assertThat(await(admin.listRegions("table"))).hasSize(1);
  }

  private void replaceDisksAndRestartMaster(List<String> serverNames) {
    stopAndDeclareLost(serverNames);
    serverNames.forEach(disksByName::remove);
    serverNames.forEach(this::startNode);
    runForSeconds(2);
    startNode("master-1");
    runForSeconds(15);
  }

  /** Also stops the master. Without the declarations, the second start would be refused. */
  private void stopAndDeclareLost(List<String> serverNames) {
    killNode("master-1");
    serverNames.stream().filter(processesByName::containsKey).forEach(this::killNode);
    var process = simulation.startProcess("operator");
    var files = new FileServiceClient(process.getContext());
    runForSeconds(1);
    serverNames.forEach(name -> await(files.declareServerLost(name)));
    process.kill();
  }
}
