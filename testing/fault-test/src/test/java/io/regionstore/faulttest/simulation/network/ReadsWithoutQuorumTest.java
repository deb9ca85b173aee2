package io.regionstore.faulttest.simulation.network;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A served region needs no coordinator for files that its server has never read. */
class ReadsWithoutQuorumTest {
  /** Exceeds the number of files whose indexes an opening prefetches. */
  private static final int FILE_COUNT = 40;

  private final ScriptedCluster script =
      new ScriptedCluster(
          1, ScriptedCluster.defineTable(), Map.of("region.automatic-compaction", "false"));

  @BeforeEach
  void writeFiles() {
    for (int count = 0; count < FILE_COUNT; count++) {
      script.put("key", "value");
      script.await(script.admin.flushTable(TABLE));
    }
  }

  @Test
  void readsFilesOfOpenedRegions() {
    script.await(script.admin.createSnapshot(TABLE, "snapshot"));
    List<String> cloneNames = List.of("first", "second", "third");
    cloneNames.forEach(name -> script.await(script.admin.cloneSnapshot("snapshot", name)));
    script.simulation.runFor(Duration.ofSeconds(1));

    script.simulation.getCoordination().setAvailable(false);

    cloneNames.forEach(name -> assertThat(script.scanValues(name)).containsExactly("value"));
  }

  @Test
  void movesNoRegionToServerThatCannotReadIt() {
    Node target = script.findOtherServer(script.findOwner("key"));
    long regionId = script.findRegion("key").id();
    script.simulation.getCoordination().setAvailable(false);

    var _ = script.admin.moveRegion(regionId, target.getName());
    script.simulation.runFor(Duration.ofSeconds(5));

    assertThat(script.get("key")).contains("value");
  }
}
