package io.regionstore.master;

import static io.regionstore.master.TestCluster.TABLE_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.AddReplicaRequest;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.CreateTableRequest;
import io.regionstore.protocol.ReplicaSource;
import io.regionstore.protocol.ReplicaTarget;
import io.regionstore.protocol.ReplicationMethods;
import io.regionstore.protocol.StreamHistories;
import io.regionstore.protocol.TableRequest;
import io.regionstore.protocol.TableSchema;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Streams and replicas from release 0.4.0 get the restart ids that reveal a return to a copy. */
class StreamUpgradeTest {
  private static final String REPLICA_NAME = "replica";
  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);

  private final TestCluster cluster = new TestCluster(1, 1, Map.of());

  @Test
  void addsMissingRestartIdInFailoverToStandby() {
    createTableWithStream();
    cluster.updateSchema(TABLE_NAME, schema -> schema.clearRestartCount().clearRestartIds());
    cluster.resetRestartIdTerm();

    failOverToStandby();

    assertThat(getSchema(TABLE_NAME).getRestartIdsList()).hasSize(1);
  }

  @Test
  void addsRestartIdAfterTermThatMayHaveOmittedOne() {
    TableSchema created = createTableWithStream();
    cluster.resetRestartIdTerm();

    failOverToStandby();

    assertThat(getSchema(TABLE_NAME).getRestartCount()).isEqualTo(created.getRestartCount() + 1);
  }

  @Test
  void keepsSchemaOfNewTableInFailoverToStandby() {
    TableSchema created = createTableWithStream();

    failOverToStandby();

    assertThat(getSchema(TABLE_NAME)).isEqualTo(created);
  }

  @Test
  void recordsHistoryOfSourceWhoseVersionIsAlreadyAdopted() {
    cluster.createTable(/* regionCount= */ 1);
    String seed = TestCluster.getAddress(cluster.getActiveMaster().getName()).toString();
    TableSchema source =
        cluster.callMaster(
            ReplicationMethods.ADD_REPLICA,
            AddReplicaRequest.newBuilder()
                .setTableName(TABLE_NAME)
                .setTarget(
                    ReplicaTarget.newBuilder()
                        .setReplicationId(1)
                        .addSeeds(seed)
                        .setTableName(REPLICA_NAME))
                .build());
    cluster.callMaster(
        ReplicationMethods.CREATE_REPLICA,
        CreateTableRequest.newBuilder()
            .setSchema(
                source.toBuilder()
                    .setName(REPLICA_NAME)
                    .setReplicaSource(
                        ReplicaSource.newBuilder()
                            .setReplicationId(1)
                            .addSeeds(seed)
                            .setTableName(TABLE_NAME)))
            .build());
    cluster.simulation.runFor(SETTLING_TIME);
    assertThat(getSchema(REPLICA_NAME).getReplicaSource().getSchemaVersion())
        .isEqualTo(getSchema(TABLE_NAME).getVersion());
    cluster.updateSchema(REPLICA_NAME, schema -> schema.getReplicaSourceBuilder().clearHistory());

    cluster.simulation.runFor(SETTLING_TIME);

    assertThat(source.getRestartCount()).isPositive();
    assertThat(getSchema(REPLICA_NAME).getReplicaSource().getHistory())
        .isEqualTo(StreamHistories.getCurrentHistory(source));
  }

  private TableSchema createTableWithStream() {
    CreateTableRequest.Builder request =
        TestCluster.createTableRequest(/* regionCount= */ 1).toBuilder();
    request.getSchemaBuilder().setChangeRetentionMicros(TimeUnit.DAYS.toMicros(1));
    return cluster.callMaster(AdminMethods.CREATE_TABLE, request.build());
  }

  private void failOverToStandby() {
    cluster.simulation.runFor(SETTLING_TIME);
    cluster.getActiveMaster().kill();
    cluster.simulation.runFor(SETTLING_TIME);
  }

  private TableSchema getSchema(String tableName) {
    return cluster.callMaster(
        AdminMethods.DESCRIBE_TABLE, TableRequest.newBuilder().setTableName(tableName).build());
  }
}
