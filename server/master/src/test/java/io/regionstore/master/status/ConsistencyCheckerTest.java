package io.regionstore.master.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.master.store.MetadataFixture;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.TableSchema;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The violations that the metadata shows by itself. No valid commit can produce them. */
class ConsistencyCheckerTest {
  private static final TableSchema SCHEMA =
      TableSchema.newBuilder().setTableId(MetadataFixture.TABLE_ID).setName("table").build();

  private final MetadataFixture fixture = new MetadataFixture();

  @Test
  void reportsReferenceToGarbageFile() {
    fixture.putRegion(MetadataFixture.flush(fixture.getFirstRegion(), 7));
    fixture.update(edit -> edit.putRow(MetadataRows.ofGarbageFile(7)));
    assertOnlyViolation("LIVE_FILES", "names fileId=7, which is garbage");
  }

  @Test
  void reportsReferenceToGarbageLog() {
    fixture.update(edit -> edit.putRow(MetadataRows.ofGarbageLog(1)));
    assertOnlyViolation("LIVE_FILES", "names logId=1, which is garbage");
  }

  @Test
  void reportsTakeoverFromLiveServer() {
    fixture.putRegion(RecordTransitions.takeOver(fixture.getFirstRegion(), 2));
    assertOnlyViolation("SINGLE_OWNER", "names logId=1 of another live server");
  }

  @Test
  void reportsReferenceBeyondRangeOfRegion() {
    fixture.replace(fixture.getFirstRegion(), fixture.split(fixture.getFirstRegion(), 5));
    fixture.putRegion(
        fixture.getFirstRegion().toBuilder()
            .addFiles(FileReference.newBuilder().setFileId(7))
            .build());
    assertOnlyViolation("TILING", "names fileId=7 with the wider bounds [, )");
  }

  @Test
  void reportsGap() {
    fixture.putRegion(
        fixture.getFirstRegion().toBuilder().setEndKey(MetadataFixture.createKey(5)).build());
    assertOnlyViolation("TILING", "table 'table' have a gap or an overlap");
  }

  @Test
  void reportsOverlap() {
    fixture.putRegion(fixture.split(fixture.getFirstRegion(), 5).getLast());
    assertOnlyViolation("TILING", "table 'table' have a gap or an overlap");
  }

  @Test
  void reportsRegionOfAbsentTable() {
    fixture.putRegion(RecordTransitions.createRegion(9, 900, KeyRange.ALL, 1));
    assertOnlyViolation("TILING", "the absent tableId=9");
  }

  private void assertOnlyViolation(String invariant, String expectedSuffix) {
    assertThat(ConsistencyChecker.findViolations(fixture.state, List.of(SCHEMA)))
        .singleElement()
        .asString()
        .startsWith(invariant)
        .endsWith(expectedSuffix);
  }
}
