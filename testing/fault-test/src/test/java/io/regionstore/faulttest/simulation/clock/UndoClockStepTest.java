package io.regionstore.faulttest.simulation.clock;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.GarbageInspector;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.master.term.MasterSettings;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An undo snapshot that is taken while cluster time is ahead. */
class UndoClockStepTest {
  private final ScriptedCluster script =
      new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of("master.undo-period", "60s"));

  @Test
  void snapshotExpiresAfterUndoPeriodWhenClusterTimeStepsBack() {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofDays(1)));
    script.simulation.runFor(Duration.ofSeconds(10));
    script.await(script.admin.dropTable(TABLE));
    script.simulation.runFor(Duration.ofSeconds(5));

    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ZERO));

    script.simulation.runFor(Duration.ofSeconds(50));
    assertThat(script.await(script.admin.listSnapshots())).hasSize(1);
    script.simulation.runFor(Duration.ofSeconds(10));
    assertThat(script.await(script.admin.listSnapshots())).isEmpty();
  }

  @Test
  void snapshotExpiresAfterUndoPeriodIfDropFollowsUnconfirmedStepBack() {
    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofDays(30)));
    script.simulation.runFor(Duration.ofSeconds(10));
    script.await(script.admin.confirmClock());
    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ZERO));
    script.simulation.runFor(Duration.ofSeconds(10));

    script.await(script.admin.dropTable(TABLE));
    script.await(script.admin.confirmClock());

    script.simulation.runFor(Duration.ofSeconds(50));
    assertThat(script.await(script.admin.listSnapshots())).hasSize(1);
    script.simulation.runFor(Duration.ofSeconds(20));
    assertThat(script.await(script.admin.listSnapshots())).isEmpty();
  }

  @Test
  void snapshotLastsItsPeriodAfterSettingIsLowered() {
    script.await(script.admin.dropTable(TABLE));

    script.cluster.changeSetting(MasterSettings.UNDO_PERIOD, "5s");
    script.cluster.getNodes(Node.Role.MASTER).forEach(node -> node.getProcess().kill());
    script.cluster.healAll();

    script.simulation.runFor(Duration.ofSeconds(50));
    assertThat(script.await(script.admin.listSnapshots())).hasSize(1);
    script.simulation.runFor(Duration.ofSeconds(30));
    assertThat(script.await(script.admin.listSnapshots())).isEmpty();
  }

  @Test
  void snapshotLastsItsPeriodAcrossConfirmedStepForwardAndFailover() {
    script.put("a", "value");
    script.await(script.admin.dropTable(TABLE));

    script.cluster.getNodes().forEach(node -> node.setClockOffset(Duration.ofDays(2)));
    script.simulation.runFor(Duration.ofSeconds(10));
    script.await(script.admin.confirmClock());
    script.simulation.runFor(Duration.ofSeconds(30));
    script.cluster.getActiveMaster().getProcess().kill();
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(script.await(script.admin.listSnapshots())).hasSize(1);
    script.simulation.runFor(Duration.ofSeconds(20));
    script.assertRejected(script.admin.undropTable(TABLE), "may have expired");
    script.cluster.healAll();
    new GarbageInspector(script.cluster).awaitGarbageDrained();
  }
}
