package io.regionstore.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.master.store.MetadataRegion;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.AlterTableRequest;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.FamilyChange;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.LocateRequest;
import io.regionstore.protocol.MoveRegionRequest;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdministrationTest {
  private final TestCluster cluster = new TestCluster(2, 3, Map.of());

  @Test
  void createsServingRegionsOnceForRepeatedRequest() {
    TableSchema schema = cluster.createTable(6);
    assertThat(cluster.listRegions())
        .hasSize(6)
        .allMatch(region -> region.getState() == RegionState.ONLINE);
    assertThat(cluster.countRegionsPerServer()).containsExactly(2, 2, 2);
    assertThat(cluster.createTable(6)).isEqualTo(schema);
    assertFailure(
        AdminMethods.CREATE_TABLE,
        TestCluster.createTableRequest(1).toBuilder().setRequestId(2).build(),
        ErrorCode.ALREADY_EXISTS);
  }

  @Test
  void givesNewProcessTwoRegionsBeforeItsShare() {
    cluster.createTable(48);
    cluster.start("server-3");
    cluster.waitUntil(() -> cluster.countRegionsPerServer().size() == 4);
    cluster.waitUntil(() -> Collections.min(cluster.countRegionsPerServer()) > 0);
    cluster.simulation.runFor(Duration.ofSeconds(1));
    assertThat(Collections.min(cluster.countRegionsPerServer())).isEqualTo(2);
    cluster.waitUntil(() -> Collections.min(cluster.countRegionsPerServer()) >= 8);
  }

  @Test
  void appliesRepeatedAlterOnceAcrossFailover() {
    cluster.createTable(1);
    AlterTableRequest request =
        AlterTableRequest.newBuilder()
            .setRequestId(7)
            .setTableName(TestCluster.TABLE_NAME)
            .addFamilyChanges(
                FamilyChange.newBuilder().setAdd(FamilySchema.newBuilder().setName("g")))
            .build();
    TableSchema altered = cluster.callMaster(AdminMethods.ALTER_TABLE, request);
    cluster.stop(cluster.getActiveMaster().getName());
    assertThat(cluster.callMaster(AdminMethods.ALTER_TABLE, request)).isEqualTo(altered);
    assertThat(altered.getVersion()).isEqualTo(2);
  }

  @Test
  void servesMetadataTableReadOnly() {
    cluster.createTable(2);
    assertThat(cluster.listMetadataRows().stream().filter(MetadataRow::hasRegion)).hasSize(2);
    assertFailure(
        DataMethods.WRITE,
        new WriteRequest(MetadataRegion.TABLE_ID, 1, new byte[0], 0),
        ErrorCode.INVALID_ARGUMENT);
    assertFailure(
        AdminMethods.DROP_TABLE, DropTableRequest.getDefaultInstance(), ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void reportsUnknownTableRegionAndServer() {
    assertFailure(
        DataMethods.LOCATE,
        LocateRequest.newBuilder().setTableName("absent").build(),
        ErrorCode.NOT_FOUND);
    cluster.createTable(1);
    long regionId = cluster.listRegions().getFirst().getRegionId();
    assertFailure(
        AdminMethods.MOVE_REGION, createMoveRequest(regionId + 1, "server-0"), ErrorCode.NOT_FOUND);
    assertFailure(
        AdminMethods.MOVE_REGION, createMoveRequest(regionId, "absent"), ErrorCode.NOT_FOUND);
  }

  @Test
  void spreadsDaughtersAndFillsNewServer() {
    cluster.createTable(1);
    cluster.writeRows(12);
    IntStream.range(1, 12)
        .forEach(
            key ->
                cluster.callMaster(AdminMethods.SPLIT_REGION, TestCluster.createSplitRequest(key)));
    cluster.start("server-3");
    cluster.waitUntil(() -> cluster.countRegionsPerServer().equals(List.of(3, 3, 3, 3)));
    cluster.assertRows(12);
  }

  @Test
  void keepsManualMoves() {
    cluster.createTable(3);
    cluster
        .listRegions()
        .forEach(
            region ->
                cluster.callMaster(
                    AdminMethods.MOVE_REGION, createMoveRequest(region.getRegionId(), "server-1")));
    cluster.simulation.runFor(Duration.ofSeconds(30));
    assertThat(cluster.listRegions())
        .extracting(RegionSummary::getServerName)
        .containsOnly("server-1");
  }

  @Test
  void drainsStoppingServer() {
    cluster.createTable(150);
    cluster.writeRows(50);
    cluster.stop("server-0");
    assertThat(cluster.listRegions())
        .extracting(RegionSummary::getServerName)
        .containsOnly("server-1", "server-2");
    cluster.assertRows(50);
  }

  private static MoveRegionRequest createMoveRequest(long regionId, String serverName) {
    return MoveRegionRequest.newBuilder().setRegionId(regionId).setServerName(serverName).build();
  }

  private <Q, R> void assertFailure(RpcMethod<Q, R> method, Q request, ErrorCode expectedCode) {
    assertThatThrownBy(() -> cluster.callMaster(method, request))
        .extracting(StoreException::getCode)
        .isEqualTo(expectedCode);
  }
}
