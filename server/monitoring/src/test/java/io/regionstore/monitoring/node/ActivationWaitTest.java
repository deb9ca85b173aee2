package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.NodeInfo;
import io.regionstore.client.TableDefinition;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An activation that waits for file servers although it has no file to seal on them. */
class ActivationWaitTest extends NodeClusterFixture {
  private static final List<String> HOLDER_NAMES =
      List.of("file-server-1", "file-server-2", "file-server-3");

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void namesHoldersOfSealedMetadataFile(boolean isPause, boolean hasStandby) {
    killNode("master-2");
    killNode("file-server-4");
    runForSeconds(30);
    await(admin.createTable(TableDefinition.create("table").withFamily("f")));
    // The next term flushes the metadata to a store file.
    restartMaster();
    runForSeconds(60);
    List.of("file-server-4", "file-server-5", "file-server-6").forEach(this::startNode);
    runForSeconds(10);
    for (String name : HOLDER_NAMES) {
      if (isPause) {
        processesByName.get(name).pause();
      } else {
        killNode(name);
      }
    }
    runForSeconds(12);

    restartMaster();

    if (hasStandby) {
      startNode("master-2");
    }
    runForSeconds(5);
    // With a standby, terms end during the wait, and the alert needs a minute without a gap.
    for (int count = 0; count < 90; count++) {
      runForSeconds(1);
      assertThat(listAwaitedNames()).isEqualTo(HOLDER_NAMES);
    }
    assertThat(mastersByName.values())
        .anySatisfy(
            master ->
                assertThat(NodeWaits.findUnreadyReason(master).orElse("")).contains(HOLDER_NAMES));
    assertThat(String.join("\n", await(admin.checkCluster()).violations())).contains(HOLDER_NAMES);

    if (isPause) {
      processesByName.get("file-server-1").resume();
    } else {
      startNode("file-server-1");
    }
    runForSeconds(20);
    assertThat(listAwaitedNames()).isEmpty();
    assertThat(await(admin.listRegions("table"))).hasSize(1);
  }

  private void restartMaster() {
    killNode("master-1");
    startNode("master-1");
  }

  private List<String> listAwaitedNames() {
    return await(admin.listNodes()).stream()
        .filter(NodeInfo::isAwaited)
        .map(NodeInfo::name)
        .toList();
  }
}
