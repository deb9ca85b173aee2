package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeIdentity;
import io.regionstore.protocol.NodeRole;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeWaitsTest {
  private static final String SERVER_NAME = "file-server-1";

  @Test
  void reportsLostQuorumOfRunningCoordinators() {
    var heartbeatsByName = new HashMap<String, NodeHeartbeat>();
    for (String name : List.of("coordinator-1", "coordinator-2", "coordinator-3")) {
      heartbeatsByName.put(
          name,
          NodeHeartbeat.newBuilder()
              .setIdentity(NodeIdentity.newBuilder().setName(name).setRole(NodeRole.COORDINATOR))
              .setUnreadyReason("it is verifying its disk")
              .build());
    }
    var liveness = new Liveness(heartbeatsByName, Map.of(), /* isComplete= */ true, 3, List.of());

    String waits = String.join("\n", NodeWaits.describeWaits(liveness, List.of()));

    assertThat(waits).contains("no quorum", "coordinator-2 is not ready: it is verifying its disk");
  }

  @Test
  void advisesNoDeclarationUnderOlderCoordinators() {
    String reason = FileRecords.describeRollback(SERVER_NAME, 1, 2);

    assertThat(describeWait(reason, /* isRollback= */ true))
        .contains(reason)
        .doesNotContain("declare-lost");
  }

  @Test
  void reportsOlderCoordinatorsAlthoughNoProcessWaits() {
    String reason = FileRecords.describeRollback(SERVER_NAME, 1, 2);
    NodeHeartbeat heartbeat =
        NodeHeartbeat.newBuilder()
            .setIdentity(
                NodeIdentity.newBuilder().setName(SERVER_NAME).setRole(NodeRole.FILE_SERVER))
            .setUnreadyReason(reason)
            .setIsHaltedByRollback(true)
            .build();
    var liveness =
        new Liveness(
            Map.of(SERVER_NAME, heartbeat), Map.of(), /* isComplete= */ true, 3, List.of());

    assertThat(NodeWaits.describeWaitsExceptQuorum(liveness)).containsExactly(reason);
  }

  @Test
  void advisesDeclarationForOtherUnreadyReasons() {
    assertThat(describeWait("its disk has failed", /* isRollback= */ false))
        .contains("Only if its disk is lost", "declare-lost " + SERVER_NAME);
  }

  private static String describeWait(String unreadyReason, boolean isRollback) {
    var heartbeatsByName =
        Map.of(
            "master-1",
            NodeHeartbeat.newBuilder().addAwaitedNodeNames(SERVER_NAME).build(),
            SERVER_NAME,
            NodeHeartbeat.newBuilder()
                .setUnreadyReason(unreadyReason)
                .setIsHaltedByRollback(isRollback)
                .build());
    var liveness = new Liveness(heartbeatsByName, Map.of(), /* isComplete= */ true, 3, List.of());
    return String.join("\n", NodeWaits.describeWaits(liveness, List.of()));
  }
}
