package io.regionstore.region;

import static io.regionstore.region.HostFixture.SCHEMA_VERSION;
import static io.regionstore.region.HostFixture.buildScan;
import static io.regionstore.region.HostFixture.createWrite;
import static io.regionstore.region.HostFixture.decodeRows;
import static io.regionstore.region.HostFixture.encodeKey;
import static io.regionstore.region.InMemoryMetadata.TABLE_ID;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.DeleteRangeRequest;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.MultiScanRequest;
import io.regionstore.protocol.MultiScanResponse;
import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.WriteResponse;
import io.regionstore.region.HostFixture.Server;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class HostRequestTest {
  private final HostFixture fixture = new HostFixture();
  private final Server server = fixture.startServer();

  @Test
  void appliesTheRowsOfHostedRegionsAndRejectsTheOthersByIndex() {
    server.openRegion(1, "b", "d");

    WriteResponse response =
        fixture.await(server.host.write(createWrite("a=1", "c=2", "d=3", "b=4")));

    assertThat(response.getRejectionsList()).hasSize(1);
    assertThat(response.getRejections(0).getReason()).isEqualTo(Rejection.Reason.NOT_SERVING);
    assertThat(response.getRejections(0).getRowIndexesList()).containsExactly(0, 2);
    assertThat(server.scanRegion("b")).containsExactly("b=4", "c=2");
  }

  @Test
  void rejectsOnlyTheRowWhoseValueExceedsTheLimit() {
    server.openRegion(1, "", "");
    String largeRow = "b=" + "v".repeat(Limits.MAX_VALUE_BYTES + 1);

    WriteResponse response = fixture.await(server.host.write(createWrite("a=1", largeRow)));

    assertThat(response.getRejections(0).getReason()).isEqualTo(Rejection.Reason.INVALID);
    assertThat(response.getRejections(0).getRowIndexesList()).containsExactly(1);
    assertThat(server.scanRegion("")).containsExactly("a=1");
  }

  @Test
  void rejectsAnOlderSchemaVersionAsStaleAndANewerOneAsOffline() {
    server.openRegion(1, "", "");
    fixture.metadata.raiseSchemaVersion();

    assertThat(scanWithSchemaVersion(SCHEMA_VERSION).getRejection().getReason())
        .isEqualTo(Rejection.Reason.STALE_SCHEMA);
    assertThat(scanWithSchemaVersion(SCHEMA_VERSION + 1).hasRejection()).isFalse();
    assertThat(scanWithSchemaVersion(SCHEMA_VERSION + 2).getRejection().getReason())
        .isEqualTo(Rejection.Reason.OFFLINE);
  }

  @Test
  void closesTheRegionsOfADroppedTable() {
    server.openRegion(1, "", "");
    fixture.metadata.schema = null;

    server.host.closeDroppedTables();

    assertThat(server.host.reportRegions()).isEmpty();
  }

  @Test
  void endsAPageAtItsRowLimitAndAtTheEndOfItsRegion() {
    server.openRegion(1, "", "m");
    server.openRegion(2, "m", "");
    server.writeRows("a=1", "b=2", "c=3", "x=4");

    ScanResponse first = fixture.await(server.host.scan(buildScan("").setMaxRowCount(2).build()));
    ScanResponse second =
        fixture.await(server.host.scan(buildScan("").setStartKey(first.getResumeKey()).build()));

    assertThat(decodeRows(first)).containsExactly("a=1", "b=2");
    assertThat(decodeRows(second)).containsExactly("c=3");
    assertThat(second.getResumeKey()).isEqualTo(encodeKey("m"));
  }

  @Test
  void servesTheHostedRangesOfAMultiScanAndRejectsTheOthersByIndex() {
    server.openRegion(1, "", "m");
    server.writeRows("a=1", "b=2");
    MultiScanRequest request =
        MultiScanRequest.newBuilder()
            .setTableId(TABLE_ID)
            .setSchemaVersion(SCHEMA_VERSION)
            .addScans(buildScan("b"))
            .addScans(buildScan("x"))
            .addScans(buildScan("").setEndKey(encodeKey("m")).setIsReverse(true))
            .build();

    MultiScanResponse response = fixture.await(server.host.scanRanges(request));

    assertThat(decodeRows(response.getPages(0))).containsExactly("b=2");
    assertThat(response.getRejections(0).getRowIndexesList()).containsExactly(1);
    assertThat(decodeRows(response.getPages(2))).containsExactly("b=2", "a=1");
  }

  @Test
  void deletesARangeFromFilesAndMemtablesAndKeepsLaterWrites() {
    server.openRegion(1, "", "");
    server.writeRows("a=1", "b=1");
    server.flushTable();
    server.writeRows("c=1", "d=1");
    DeleteRangeRequest request =
        DeleteRangeRequest.newBuilder()
            .setTableId(TABLE_ID)
            .setSchemaVersion(SCHEMA_VERSION)
            .setStartKey(encodeKey("b"))
            .setEndKey(encodeKey("d"))
            .setClientId(1)
            .setOperationTimeNanos(
                TimeUnit.MICROSECONDS.toNanos(fixture.metadata.getUptimeMicros()))
            .build();

    assertThat(fixture.await(server.host.deleteRange(request)).hasRejection()).isFalse();
    server.writeRows("b=2");

    assertThat(server.scanRegion("")).containsExactly("a=1", "b=2", "d=1");
    assertThat(fixture.failOver(server).scanRegion("")).containsExactly("a=1", "b=2", "d=1");
  }

  private ScanResponse scanWithSchemaVersion(int schemaVersion) {
    return fixture.await(server.host.scan(buildScan("").setSchemaVersion(schemaVersion).build()));
  }
}
