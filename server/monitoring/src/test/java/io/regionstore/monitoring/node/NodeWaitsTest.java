package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.protocol.NodeHeartbeat;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeWaitsTest {
  private static final String SERVER_NAME = "file-server-1";

  @Test
  void advisesNoDeclarationUnderOlderCoordinators() {
    String reason = FileRecords.describeRollback(SERVER_NAME, 1, 2);

    assertThat(describeWait(reason)).contains(reason).doesNotContain("declare-lost");
  }

  @Test
  void advisesDeclarationForOtherUnreadyReasons() {
    assertThat(describeWait("its disk has failed")).contains("declare-lost " + SERVER_NAME);
  }

  private static String describeWait(String unreadyReason) {
    var heartbeatsByName =
        Map.of(
            "master-1",
            NodeHeartbeat.newBuilder().addAwaitedNodeNames(SERVER_NAME).build(),
            SERVER_NAME,
            NodeHeartbeat.newBuilder().setUnreadyReason(unreadyReason).build());
    var liveness = new Liveness(heartbeatsByName, /* isComplete= */ true, 3, List.of());
    return String.join("\n", NodeWaits.describeWaits(liveness, List.of()));
  }
}
