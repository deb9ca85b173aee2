package io.regionstore.faulttest.simulation.request;

import static io.regionstore.faulttest.simulation.ScriptedCluster.FAMILY;
import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.ReplicationEndpoint;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.ReplicationStatus.State;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A repeated {@code replication create}, and the state that the command then reports. */
class ReplicaReconnectionTest extends ReplicationScenario {
  private static final Duration FAILURE_DETECTION_TIME = Duration.ofSeconds(45);

  private final ReplicationEndpoint misaddressedEndpoint =
      new ReplicationEndpoint(
          sourceEndpoint.client(), List.of(Simulation.getDefaultAddress("absent")), TABLE);

  @Test
  void followsSourceWithNewClusterIdOnlyAfterRepetition() {
    createReplica();
    source.put("earlier", "1");
    assertEqualTables();
    source.cluster.getNodes().forEach(node -> node.getProcess().kill());
    source.replaceClusterId();
    source.cluster.healAll();
    ReplicationEndpoint movedEndpoint = source.cluster.createEndpoint("later-operator", TABLE);
    source.await(movedEndpoint.client().getAsyncTable(TABLE).put("later", FAMILY, "q", "2"));
    simulation.runFor(FAILURE_DETECTION_TIME);
    assertThat(getStatus(targetEndpoint).getError()).contains("another cluster");
    assertThat(target.get("later")).isEmpty();

    source.await(movedEndpoint.createReplica(targetEndpoint, 2));

    assertThat(awaitFirstState()).isEqualTo(State.FOLLOWING);
    simulation.runFor(SETTLING_TIME);
    assertThat(target.get("later")).contains("2");
  }

  @Test
  void reportsNoErrorOfEarlierSeeds() {
    createReplica();
    simulation.runFor(SETTLING_TIME);
    source.await(misaddressedEndpoint.createReplica(targetEndpoint, 2));
    simulation.runFor(FAILURE_DETECTION_TIME);

    source.await(sourceEndpoint.createReplica(targetEndpoint, 3));

    assertThat(awaitFirstState()).isEqualTo(State.FOLLOWING);
  }

  @Test
  void reportsNoErrorFromBeforeRepetitionWithSameSeeds() {
    createReplica();
    simulation.runFor(SETTLING_TIME);
    NetworkRule partition = source.cluster.partitionFrom(target.cluster);
    simulation.runFor(FAILURE_DETECTION_TIME);
    partition.remove();

    source.await(sourceEndpoint.createReplica(targetEndpoint, 2));

    assertThat(awaitFirstState()).isEqualTo(State.FOLLOWING);
  }

  @Test
  void reportsNoSuccessOfEarlierSeeds() {
    createReplica();
    simulation.runFor(SETTLING_TIME);

    source.await(misaddressedEndpoint.createReplica(targetEndpoint, 2));

    assertThat(awaitFirstState()).isEqualTo(State.FAILING);
  }

  /** An invalid name stands in for any rejection by the target's master, such as its quota. */
  @Test
  @Tag("expected-failure")
  void enablesNoChangeStreamIfTargetRejectsTable() {
    simulation
        .getNetwork()
        .rewriteRequests(
            ReplicationMethods.CREATE_REPLICA,
            request ->
                request.toBuilder().setSchema(request.getSchema().toBuilder().clearName()).build());

    assertThat(
            simulation.awaitFailure(sourceEndpoint.createReplica(targetEndpoint, 1), SETTLING_TIME))
        .hasMessageContaining("now has a change stream");

    assertThat(source.getSchema().getReplicaTargetsList()).isEmpty();
    assertThat(source.getSchema().getChangeStreamId()).isNotZero();
  }

  @Test
  @Tag("expected-failure")
  void reportsFailureIfOnlyMasterReachesSource() {
    simulation
        .getNetwork()
        .dropMessages(
            source
                .cluster
                .matchMessagesWith(target.cluster)
                .and(message -> message.source().host().startsWith("remote-region-server")));

    createReplica();

    assertThat(awaitFirstState()).isEqualTo(State.COPYING);
    simulation.runFor(FAILURE_DETECTION_TIME);
    assertThat(getStatus(targetEndpoint).getState()).isEqualTo(State.FAILING);
  }

  /** Returns the first state other than {@code STARTING}, as the command does. */
  private State awaitFirstState() {
    State state = getStatus(targetEndpoint).getState();
    for (int attempt = 0; state == State.STARTING && attempt < 3_000; attempt++) {
      simulation.runFor(Duration.ofMillis(10));
      state = getStatus(targetEndpoint).getState();
    }
    return state;
  }
}
