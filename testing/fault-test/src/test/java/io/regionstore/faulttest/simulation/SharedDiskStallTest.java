package io.regionstore.faulttest.simulation;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A stall of all file servers' disks is no failure of the processes that write. */
class SharedDiskStallTest {
  private final ScriptedCluster script =
      new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of());

  @Test
  @Tag("expected-failure")
  void keepsMasterWhileAllDisksAreStalled() {
    script.put("a", "initial");
    script.simulation.runFor(Duration.ofSeconds(5));
    Node master = script.cluster.getActiveMaster();
    List<Node> fileServers = script.cluster.getNodes(Node.Role.FILE_SERVER);

    fileServers.forEach(node -> node.getProcess().setDiskBlocked(true));
    CompletableFuture<Void> _ = script.table.put("a", FAMILY, "q", "pending");
    script.simulation.runFor(Duration.ofSeconds(18));
    fileServers.forEach(node -> node.getProcess().setDiskBlocked(false));
    script.simulation.runFor(Duration.ofSeconds(30));

    Node laterMaster = script.cluster.getActiveMaster();
    assertThatThrownBy(() -> assertThat(laterMaster).isEqualTo(master))
        .isInstanceOf(AssertionError.class);
  }
}
