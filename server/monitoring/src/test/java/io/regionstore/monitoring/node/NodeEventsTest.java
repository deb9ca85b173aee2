package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.ClusterEvent;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The console's events about processes. All durations are simulated. */
class NodeEventsTest extends NodeClusterFixture {
  @ParameterizedTest
  @ValueSource(strings = {"region-server-2", "file-server-1", "coordinator-3"})
  void recordsRestartWithinTheHeartbeatTimeout(String nodeName) {
    killNode(nodeName);
    startNode(nodeName);
    runForSeconds(5);

    assertThat(listEvents()).containsOnlyOnce(nodeName + " restarted");
  }

  @Test
  void recordsFailuresAndReturnsWithoutQuorum() {
    List<String> nodeNames = List.of("coordinator-2", "coordinator-3", "file-server-1");
    removeQuorum();
    nodeNames.forEach(this::killNode);
    runForSeconds(20);
    nodeNames.forEach(this::startNode);
    runForSeconds(5);

    for (String nodeName : nodeNames) {
      assertThat(listEvents())
          .containsSubsequence(nodeName + " went down", nodeName + " is up again")
          .doesNotContain(nodeName + " restarted");
    }
  }

  @Test
  void recordsThatNoCoordinatorRespondsInsteadOfFailures() {
    COORDINATORS.forEach(this::killNode);
    runForSeconds(10);

    assertThat(listEvents())
        .anyMatch(event -> event.startsWith("No coordinator responds to master-1"))
        .noneMatch(event -> event.endsWith("went down"));
  }

  private List<String> listEvents() {
    return historiesByName.get("master-1").takeSnapshot().intervals().stream()
        .flatMap(interval -> interval.getEventsList().stream())
        .map(ClusterEvent::getDescription)
        .toList();
  }
}
