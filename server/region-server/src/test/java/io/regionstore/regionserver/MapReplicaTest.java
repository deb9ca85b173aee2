package io.regionstore.regionserver;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ClusterMapUpdate;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.TableSchema;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A server that has only the initial schemas, of map version 10 in term 1, gets a snapshot. */
class MapReplicaTest {
  private static final TableSchema SCHEMA =
      TableSchema.newBuilder().setTableId(7).setName("table").setVersion(1).build();

  private static final RegionLocation LOCATION =
      RegionLocation.newBuilder()
          .setTableId(SCHEMA.getTableId())
          .setStartKey(ByteString.copyFromUtf8("b"))
          .setEndKey(ByteString.copyFromUtf8("d"))
          .build();

  private final Simulation simulation = new Simulation(1);
  private final MapReplica replica =
      new MapReplica(simulation.startProcess("server").getContext().environment());

  private long masterTerm;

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

    assertThat(replica.getSchemas(masterTerm).schemasById().get(SCHEMA.getTableId()))
        .isEqualTo(SCHEMA);
    assertThat(replica.getSchemas(masterTerm).mapVersion()).isZero();
  }

  @Test
  void appliesASnapshotOfTheSameVersion() {
    applyEmptySnapshot(/* term= */ 1, /* mapVersion= */ 10);

    assertThat(replica.getSchemas(masterTerm).mapVersion()).isEqualTo(10);
  }

  @Test
  void appliesAnySnapshotOfALaterTerm() {
    applyEmptySnapshot(/* term= */ 2, /* mapVersion= */ 1);

    assertThat(replica.getSchemas(masterTerm).schemasById().get(SCHEMA.getTableId())).isNull();
    assertThat(replica.getSchemas(masterTerm).mapVersion()).isEqualTo(1);
  }

  @Test
  void hasTheSchemasOfItsFirstSnapshotWhileTheLocationsLoad() {
    var newReplica = new MapReplica(simulation.startProcess("new").getContext().environment());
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
    assertThat(newReplica.getSchemas(masterTerm).schemasById().get(SCHEMA.getTableId()))
        .isEqualTo(SCHEMA);
    assertThat(newReplica.getSchemas(masterTerm).schemasById().get(droppedSchema.getTableId()))
        .isNull();
    assertThat(newReplica.getSchemas(masterTerm).mapVersion()).isZero();
  }

  @Test
  void gainsLocationsOnlyFromSnapshotAndKeepsThem() {
    var lookup = LocateRequest.newBuilder().setTableName(SCHEMA.getName()).build();
    ClusterMapUpdate snapshot =
        ClusterMapUpdate.newBuilder().setIsSnapshot(true).setVersion(10).addSchemas(SCHEMA).build();
    applyUpdate(snapshot.toBuilder().setOmitsLocations(true));
    applyUpdate(
        ClusterMapUpdate.newBuilder().setBaseVersion(10).setVersion(11).addLocations(LOCATION));
    assertThat(replica.locate(lookup, 0)).isEmpty();

    applyUpdate(snapshot.toBuilder().addLocations(LOCATION));
    applyUpdate(snapshot.toBuilder().setVersion(12).setOmitsLocations(true));

    assertThat(replica.locate(lookup, 0).orElseThrow().getLocationsList())
        .containsExactly(LOCATION);
  }

  @ParameterizedTest
  @CsvSource({
    "a, false, false",
    "b, false, true",
    "d, false, false",
    "b, true, false",
    "d, true, true",
    "'', true, false"
  })
  void redirectsKeysOfMovedRegionBriefly(String key, boolean isReverse, boolean isRedirected) {
    Supplier<RegionLocation> lookup =
        () -> replica.findLocation(SCHEMA.getTableId(), ByteString.copyFromUtf8(key), isReverse);
    replica.recordMove(LOCATION);

    assertThat(lookup.get()).isEqualTo(isRedirected ? LOCATION : null);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(lookup.get()).isNull();
  }

  private void applyUpdate(ClusterMapUpdate.Builder update) {
    applyHeartbeat(HeartbeatRequest.newBuilder().setMasterTerm(1).setMapUpdate(update));
  }

  private void applyEmptySnapshot(long term, long mapVersion) {
    applyHeartbeat(
        HeartbeatRequest.newBuilder()
            .setMasterTerm(term)
            .setMapUpdate(
                ClusterMapUpdate.newBuilder().setIsSnapshot(true).setVersion(mapVersion)));
  }

  private void applyHeartbeat(HeartbeatRequest.Builder heartbeat) {
    masterTerm = heartbeat.getMasterTerm();
    simulation.await(replica.applyHeartbeat(heartbeat.build()), Duration.ofSeconds(10));
  }
}
