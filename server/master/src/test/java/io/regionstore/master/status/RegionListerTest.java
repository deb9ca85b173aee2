package io.regionstore.master.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.master.TestCluster;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.RegionList;
import io.regionstore.protocol.RegionPageToken;
import io.regionstore.protocol.RegionSummary;
import io.regionstore.protocol.TableRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RegionListerTest {
  private static final int REGION_COUNT = 20_000;
  private static final TableRequest FIRST_PAGE =
      TableRequest.newBuilder()
          .setTableName(TestCluster.TABLE_NAME)
          .setPageToken(RegionPageToken.getDefaultInstance())
          .build();

  private final TestCluster cluster = new TestCluster(1, 2, Map.of());

  @Test
  void pagesOneSnapshotAndStartsAnotherAfterAFailover() {
    cluster.createTable(REGION_COUNT);
    List<RegionSummary> expectedRegions = cluster.listRegions();
    RegionList firstPage = cluster.callMaster(AdminMethods.LIST_REGIONS, FIRST_PAGE);
    assertThat(firstPage.getRegionsCount()).isLessThan(REGION_COUNT);
    cluster.callMaster(
        AdminMethods.SPLIT_REGION,
        TestCluster.createSplitRequest(0).toBuilder()
            .setKey(expectedRegions.getLast().getStartKey().concat(ByteString.copyFromUtf8("x")))
            .build());

    var regions = new ArrayList<>(firstPage.getRegionsList());
    for (RegionList page = firstPage; page.hasNextPageToken(); ) {
      page = readNextPage(page);
      regions.addAll(page.getRegionsList());
    }
    assertThat(regions).isEqualTo(expectedRegions);

    RegionList interruptedPage = cluster.callMaster(AdminMethods.LIST_REGIONS, FIRST_PAGE);
    TableRequest otherTable =
        FIRST_PAGE.toBuilder()
            .setTableName("other")
            .setPageToken(interruptedPage.getNextPageToken())
            .build();
    assertThat(
            cluster.simulation.awaitFailure(
                cluster.startCall(AdminMethods.LIST_REGIONS, otherTable), TestCluster.TIMEOUT))
        .hasMessageContaining("table 'other' does not exist");

    cluster.getActiveMaster().kill();
    assertThat(readNextPage(interruptedPage).getRegions(0)).isEqualTo(expectedRegions.getFirst());
  }

  private RegionList readNextPage(RegionList page) {
    return cluster.callMaster(
        AdminMethods.LIST_REGIONS,
        FIRST_PAGE.toBuilder().setPageToken(page.getNextPageToken()).build());
  }
}
