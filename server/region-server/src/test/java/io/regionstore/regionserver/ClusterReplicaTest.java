package io.regionstore.regionserver;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.TableSchema;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server that has only the initial schemas, of map version 10 in term 1, gets a snapshot. */
class ClusterReplicaTest {
  private static final TableSchema SCHEMA =
      TableSchema.newBuilder().setTableId(7).setName("table").setVersion(1).build();

  private final Simulation simulation = new Simulation(1);
  private final ClusterReplica replica =
      new ClusterReplica(simulation.startProcess("server").getContext().environment());

  @BeforeEach
  void applyInitialSchemas() {
    applyHeartbeat(
        HeartbeatRequest.newBuilder()
            .setMasterTerm(1)
            .addInitialSchemas(SCHEMA)
            .setInitialSchemasMapVersion(10));
  }

  /** The server would take the table for dropped, and discard its unflushed rows. */
  @Test
  void ignoresADelayedSnapshotThatPredatesTheTable() {
    applyEmptySnapshot(/* term= */ 1, /* mapVersion= */ 9);

    assertThat(replica.findSchema(SCHEMA.getTableId())).isEqualTo(SCHEMA);
    assertThat(replica.getMapVersion()).isZero();
  }

  @Test
  void appliesASnapshotOfTheSameVersion() {
    applyEmptySnapshot(/* term= */ 1, /* mapVersion= */ 10);

    assertThat(replica.getMapVersion()).isEqualTo(10);
  }

  @Test
  void appliesAnySnapshotOfALaterTerm() {
    applyEmptySnapshot(/* term= */ 2, /* mapVersion= */ 1);

    assertThat(replica.findSchema(SCHEMA.getTableId())).isNull();
    assertThat(replica.getMapVersion()).isEqualTo(1);
  }

  @Test
  void hasTheSchemasOfItsFirstSnapshotWhileTheLocationsLoad() {
    var newReplica = new ClusterReplica(simulation.startProcess("new").getContext().environment());
    TableSchema droppedSchema = SCHEMA.toBuilder().setTableId(8).setName("dropped").build();
    ClusterMapUpdate.Builder snapshot =
        ClusterMapUpdate.newBuilder()
            .setIsSnapshot(true)
            .setVersion(3)
            .addSchemas(SCHEMA)
            .addSchemas(droppedSchema)
            .addDroppedTableIds(droppedSchema.getTableId());

    var load =
        newReplica.applyHeartbeat(
            HeartbeatRequest.newBuilder().setMasterTerm(1).setMapUpdate(snapshot).build());

    assertThat(load).isNotDone();
    assertThat(newReplica.findSchema(SCHEMA.getTableId())).isEqualTo(SCHEMA);
    assertThat(newReplica.findSchema(droppedSchema.getTableId())).isNull();
    assertThat(newReplica.getMapVersion()).isZero();
  }

  private void applyEmptySnapshot(long term, long mapVersion) {
    applyHeartbeat(
        HeartbeatRequest.newBuilder()
            .setMasterTerm(term)
            .setMapUpdate(
                ClusterMapUpdate.newBuilder().setIsSnapshot(true).setVersion(mapVersion)));
  }

  private void applyHeartbeat(HeartbeatRequest.Builder heartbeat) {
    simulation.await(replica.applyHeartbeat(heartbeat.build()), Duration.ofSeconds(10));
  }
}
