package io.regionstore.master;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.CheckReport;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.RegionList;
import io.regionstore.protocol.TableRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Two of three file servers are down, so the metadata log is stalled. */
class LostWriteQuorumTest {
  private static final List<String> STOPPED_SERVER_NAMES = List.of("files-0", "files-2");

  private final TestCluster cluster =
      new TestCluster(1, 1, Map.of("master.max-heap-size", "64MiB"));

  LostWriteQuorumTest() {
    cluster.createTable(1_000);
    STOPPED_SERVER_NAMES.forEach(name -> cluster.getProcess(name).kill());
  }

  @Test
  void checkNamesUnreachableFileServers() {
    CheckReport report =
        cluster.await(
            cluster.sendToMaster(
                AdminMethods.CHECK, Empty.getDefaultInstance(), Duration.ofSeconds(5)));

    assertThat(report.getViolationsList())
        .singleElement()
        .asString()
        .startsWith("AVAILABLE")
        .contains(STOPPED_SERVER_NAMES)
        .doesNotContain("files-1");

    restoreQuorum();
    assertThat(cluster.check().getViolationsList()).isEmpty();
  }

  @Test
  void rejectsListingsAboveMemoryLimitUntilQuorumReturns() {
    TableRequest request = TableRequest.newBuilder().setTableName(TestCluster.TABLE_NAME).build();

    List<CompletableFuture<RegionList>> listings =
        Stream.generate(
                () -> cluster.sendToMaster(AdminMethods.LIST_REGIONS, request, TestCluster.TIMEOUT))
            .limit(100)
            .toList();
    cluster.simulation.runFor(Duration.ofSeconds(1));

    // Each counts for 300 KB, and the limit is 1 MiB.
    assertThat(listings).filteredOn(listing -> !listing.isDone()).hasSize(4);
    restoreQuorum();
    assertThat(cluster.listRegions()).hasSize(1_000);
  }

  private void restoreQuorum() {
    STOPPED_SERVER_NAMES.forEach(cluster::start);
    cluster.simulation.runFor(Duration.ofSeconds(10));
  }
}
