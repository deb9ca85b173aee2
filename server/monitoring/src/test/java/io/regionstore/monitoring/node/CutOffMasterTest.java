package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.AsyncAdmin;
import io.regionstore.client.ClientOptions;
import io.regionstore.client.RegionInfo;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Retention;
import io.regionstore.client.TableChange;
import io.regionstore.client.TableDefinition;
import io.regionstore.client.UndoMode;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.protocol.NodeMethods;
import io.regionstore.rpc.Address;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heartbeats at the coordinators show a master whether its region servers still run. */
class CutOffMasterTest extends NodeClusterFixture {
  private static final String TABLE = "events";
  private static final List<String> SERVER_NAMES = List.of("region-server-1", "region-server-2");

  @BeforeEach
  void createTable() {
    killNode("master-2");
    await(admin.createTable(TableDefinition.create(TABLE).withFamily("f")));
    await(client.getAsyncTable(TABLE).put("row", "f", "q", "value"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsServersDuringSchemaChangeOnOnlyMasterThatIsCutOff(boolean isRefusing) {
    List<Long> epochs = listEpochs();
    SimulatedNetwork network = simulation.getNetwork();
    Address master = Simulation.getDefaultAddress("master-1");
    for (String name : SERVER_NAMES) {
      if (isRefusing) {
        network.refuseConnections(master, Simulation.getDefaultAddress(name));
      } else {
        network.partition(master, Simulation.getDefaultAddress(name));
      }
    }
    runForSeconds(15);

    var change =
        admin.alterTable(TABLE, List.of(new TableChange.AddFamily("new", Retention.KEEP_ALL)));
    runForSeconds(15);
    assertThat(change).isNotDone();
    network.healAll();

    await(change);
    runForSeconds(5);
    assertThat(listEpochs()).isEqualTo(epochs);
    assertRowIsServed();
  }

  @Test
  void keepsServersWhileCutOffMasterGetsNoHeartbeatList() {
    List<Long> epochs = listEpochs();
    SimulatedNetwork network = simulation.getNetwork();
    Address master = Simulation.getDefaultAddress("master-1");
    SERVER_NAMES.forEach(name -> network.partition(master, Simulation.getDefaultAddress(name)));
    runForSeconds(15);
    var change =
        admin.alterTable(TABLE, List.of(new TableChange.AddFamily("new", Retention.KEEP_ALL)));
    runForSeconds(12);

    NetworkRule rule =
        network.dropMessages(NetworkRule.matchRequests(NodeMethods.LIST_NODE_HEARTBEATS));
    runForSeconds(5);
    rule.remove();
    network.healAll();

    await(change);
    runForSeconds(5);
    assertThat(listEpochs()).isEqualTo(epochs);
    assertRowIsServed();
  }

  @Test
  void keepsServersWithChangeStreamThatOnlyFileServersReach() {
    await(admin.alterTable(TABLE, List.of(new TableChange.SetChangeRetention(Duration.ofDays(1)))));
    List<Long> epochs = listEpochs();
    for (String name : SERVER_NAMES) {
      Address server = Simulation.getDefaultAddress(name);
      simulation.getNetwork().partition(server, Simulation.getDefaultAddress("master-1"));
      COORDINATORS.forEach(
          it -> simulation.getNetwork().partition(server, processesByName.get(it).getAddress()));
    }
    runForSeconds(40);

    assertThat(await(client.getAsyncTable(TABLE).get("row"))).isPresent();
    simulation.getNetwork().healAll();
    runForSeconds(5);
    assertThat(listEpochs()).isEqualTo(epochs);
  }

  @Test
  void purgesTableAfterAllServersHaveExited() {
    SERVER_NAMES.forEach(this::killNode);
    ProcessContext context = simulation.startProcess("operator").getContext();
    ClientOptions options =
        ClientOptions.forSeeds(List.of(Simulation.getDefaultAddress("master-1")));
    AsyncAdmin masterAdmin =
        RegionStoreClient.create(context.environment(), context.transport(), options)
            .getAsyncAdmin();

    await(masterAdmin.dropTable(TABLE, UndoMode.PURGE));

    assertThat(await(masterAdmin.listTables())).isEmpty();
  }

  private void assertRowIsServed() {
    assertThat(await(client.getAsyncTable(TABLE).get("row"))).isPresent();
    await(client.getAsyncTable(TABLE).put("row", "new", "q", "value"));
  }

  private List<Long> listEpochs() {
    return await(admin.listRegions(TABLE)).stream().map(RegionInfo::epoch).toList();
  }
}
