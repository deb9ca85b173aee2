package io.regionstore.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.TableSchema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The cluster returns to a copy of its directories while the client stays open. */
class RollbackTest extends SimulatedClientTest {
  @ParameterizedTest
  @ValueSource(strings = {"epoch", "schemaVersion", "tableId"})
  void adoptsLowerValueThatMasterConfirms(String loweredValue) {
    cluster.masterAddress = "server2:1";
    TableSchema copiedSchema = cluster.schema;
    FakeCluster.Region copiedRegion = cluster.regions.getFirst();
    switch (loweredValue) {
      case "epoch" -> cluster.moveRegion("row", 1);
      case "schemaVersion" -> cluster.addFamily("g");
      default -> cluster.recreateTable();
    }
    await(table.get("row"));

    cluster.schema = copiedSchema;
    cluster.regions.set(0, copiedRegion);

    await(putValue("row", "value"));
    assertThat(cluster.listValues("row")).containsExactly("value");
  }
}
