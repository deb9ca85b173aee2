package io.regionstore.faulttest.simulation.upgrade;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.ServerInfo;
import io.regionstore.client.UndoMode;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.DataMethods;
import io.regionstore.protocol.DropTableRequest;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A second cluster takes over addresses of the first. */
class ClusterIdentityTest {

  private final ScriptedCluster script =
      new ScriptedCluster(1, ScriptedCluster.defineTable(), Map.of());

  @Test
  void clientChangesNothingInAnotherClusterWithEqualTables() {
    script.put("row", "first");
    script.cluster.getNodes().forEach(node -> node.getProcess().kill());
    script.replaceClusterId();
    script.cluster.healAll();
    assertThat(script.scanValues(TABLE)).containsExactly("first");

    for (CompletableFuture<?> call :
        List.of(
            script.table.get("row"),
            script.table.deleteRow("row"),
            script.admin.dropTable(TABLE, UndoMode.PURGE))) {
      assertThat(script.simulation.awaitFailure(call, Duration.ofMinutes(1)))
          .hasMessageContaining("belongs to another cluster");
    }

    assertThat(script.scanValues(TABLE)).containsExactly("first");
  }

  @Test
  void masterDoesNotRegisterRegionServerOfAnotherCluster() {
    Node server = script.findOwner("row");
    script.replaceClusterId();

    script.crashOwner("row");
    script.simulation.runFor(Duration.ofSeconds(10));

    assertThat(script.await(script.admin.getClusterStatus()).regionServers())
        .extracting(ServerInfo::name)
        .isNotEmpty()
        .doesNotContain(server.getName());
  }

  @Test
  void rejectsTableCallsWithoutClusterId() {
    script.put("row", "first");
    Node owner = script.findOwner("row");
    long tableId = script.getTableId();

    for (CompletableFuture<?> call :
        List.of(
            callWithoutClusterId(
                owner,
                DataMethods.SCAN,
                ScanRequest.newBuilder().setTableId(tableId).setSchemaVersion(1).build()),
            callWithoutClusterId(
                owner, DataMethods.WRITE, new WriteRequest(tableId, 1, new byte[0], 0)),
            callWithoutClusterId(
                script.cluster.getActiveMaster(),
                AdminMethods.DROP_TABLE,
                DropTableRequest.newBuilder().setTableName(TABLE).build()))) {
      Throwable failure = script.simulation.awaitFailure(call, Duration.ofMinutes(1));
      assertThat(failure).hasMessageContaining("upgrade the client library");
      assertThat(StoreException.getCode(failure)).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }
    assertThat(script.scanValues(TABLE)).containsExactly("first");
  }

  @Test
  void laterClusterAssignsHigherTableIds() {
    var simulation = new Simulation(1);
    simulation.runFor(Duration.ofMinutes(1));
    var later = new ScriptedCluster(new SimulatedCluster(simulation, Map.of()));
    later.await(later.admin.createTable(ScriptedCluster.defineTable()));

    assertThat(later.getTableId()).isGreaterThan(script.getTableId());
  }

  private <Q, R> CompletableFuture<R> callWithoutClusterId(
      Node server, RpcMethod<Q, R> method, Q request) {
    return script
        .cluster
        .startClientProcess("old-client-" + method.id())
        .getContext()
        .transport()
        .call(server.getAddress(), method, request, Duration.ofSeconds(10));
  }
}
