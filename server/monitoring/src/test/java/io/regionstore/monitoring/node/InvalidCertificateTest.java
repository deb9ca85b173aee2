package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.RegionInfo;
import io.regionstore.client.TableDefinition;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.protocol.MasterRecord;
import io.regionstore.simulation.Simulation;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Servers that keep their open connections, but whose certificates have expired. */
class InvalidCertificateTest extends NodeClusterFixture {
  private static final String TABLE = "table";
  private static final List<String> SERVER_NAMES = List.of("region-server-1", "region-server-2");

  private String ownerName;
  private String otherName;

  @BeforeEach
  void createTable() {
    await(admin.createTable(TableDefinition.create(TABLE).withFamily("f")));
    await(client.getAsyncTable(TABLE).put("key", "f", "q", "value"));
    ownerName = getOwnerName();
    otherName = SERVER_NAMES.get(1 - SERVER_NAMES.indexOf(ownerName));
  }

  @Test
  void reassignsRegionsAndAssignsNoneUntilCertificateIsValid() {
    invalidCertificateNames.add(ownerName);
    runForSeconds(10);

    assertThat(getOwnerName()).isEqualTo(otherName);
    assertRowIsReadable();
    await(admin.createTable(TableDefinition.create("second").withFamily("f")));
    assertThat(await(admin.listRegions("second")))
        .extracting(RegionInfo::serverName)
        .containsExactly(otherName);
    assertThat(await(admin.checkCluster()).violations()).isEmpty();

    invalidCertificateNames.clear();
    runForSeconds(1);
    await(admin.moveRegion(await(admin.listRegions(TABLE)).getFirst().id(), ownerName));
    assertThat(getOwnerName()).isEqualTo(ownerName);
  }

  @Test
  void keepsRegionsAndReportsViolationUntilServerWithValidCertificateJoins() {
    invalidCertificateNames.addAll(SERVER_NAMES);
    runForSeconds(60);

    assertThat(getOwnerName()).isEqualTo(ownerName);
    assertRowIsReadable();
    assertThat(await(admin.checkCluster()).violations())
        .hasSize(2)
        .allMatch(violation -> violation.contains("no region server accepts new connections"));

    startNode("region-server-3");
    runForSeconds(15);
    assertThat(getOwnerName()).isEqualTo("region-server-3");
    assertThat(await(admin.checkCluster()).violations()).isEmpty();
  }

  @Test
  void assignsRegionsToServerWithInvalidCertificateIfNoOtherRuns() {
    invalidCertificateNames.add("region-server-1");
    runForSeconds(10);

    killNode("region-server-2");
    runForSeconds(30);

    assertThat(getOwnerName()).isEqualTo("region-server-1");
    assertRowIsReadable();
  }

  @Test
  void keepsRegionsUntilFileServersAcceptConnectionsOfNewOwner() {
    List<String> fileServerNames =
        NODE_NAMES.stream().filter(name -> name.startsWith("file-server")).toList();
    invalidCertificateNames.addAll(fileServerNames);
    invalidCertificateNames.add(ownerName);
    runForSeconds(60);

    assertThat(getOwnerName()).isEqualTo(ownerName);
    assertThat(await(admin.checkCluster()).violations())
        .singleElement()
        .asString()
        .contains("a file server's certificate", ownerName);

    fileServerNames.forEach(invalidCertificateNames::remove);
    runForSeconds(15);
    assertThat(getOwnerName()).isEqualTo(otherName);
    assertRowIsReadable();
  }

  @Test
  void replacesMasterAndRegionServerOfOneMachine() {
    String masterName = readMasterRecord().getName();
    invalidCertificateNames.addAll(List.of(masterName, ownerName, "file-server-1"));

    runForSeconds(20);

    MasterRecord successor = readMasterRecord();
    assertThat(successor.getName()).isNotEqualTo(masterName);
    assertThat(getOwnerName()).isEqualTo(otherName);
    assertThat(await(admin.checkCluster()).violations()).isEmpty();

    // The former master cannot open a connection to its successor.
    simulation
        .getNetwork()
        .partition(
            Simulation.getDefaultAddress(masterName),
            Simulation.getDefaultAddress(successor.getName()));
    runForSeconds(60);
    assertThat(readMasterRecord()).isEqualTo(successor);
  }

  @ParameterizedTest
  @ValueSource(strings = {"master", "region-server", "file-server"})
  void masterKeepsTermIfNoSuccessorCouldServe(String roleName) {
    MasterRecord master = readMasterRecord();
    invalidCertificateNames.addAll(List.of(master.getName(), roleName + "-1", roleName + "-2"));

    runForSeconds(60);

    assertThat(readMasterRecord()).isEqualTo(master);
  }

  private MasterRecord readMasterRecord() {
    return StoredMessages.parse(
        MasterRecord.parser(),
        simulation.getCoordination().read("/master").orElseThrow().value(),
        "/master");
  }

  private String getOwnerName() {
    return await(admin.listRegions(TABLE)).getFirst().serverName();
  }

  private void assertRowIsReadable() {
    assertThat(await(client.getAsyncTable(TABLE).get("key"))).isPresent();
  }
}
