package io.regionstore.master.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionVersion;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commit that merges the first two of three regions, which all reference file 7. */
class MergeCommitTest {
  private final MetadataFixture fixture = new MetadataFixture();
  private final List<RegionRecord> regions;
  private final RegionRecord merged;

  MergeCommitTest() {
    fixture.replace(fixture.getFirstRegion(), MetadataFixture.flush(fixture.getFirstRegion(), 7));
    fixture.replace(fixture.getFirstRegion(), fixture.split(fixture.getFirstRegion(), 9));
    fixture.replace(fixture.getFirstRegion(), fixture.split(fixture.getFirstRegion(), 5));
    regions = fixture.listRegions();
    merged = RecordTransitions.merge(regions.get(0), regions.get(1), 900);
  }

  @Test
  void replacesBothParentsOnceAndKeepsTheirFileUntilLastReference() {
    fixture.replace(regions.get(2), MetadataFixture.compact(regions.get(2), 8));
    CommitRequest request = createRequest(regions.get(1), merged);
    assertThat(fixture.commit(request).getIsCommitted()).isTrue();
    assertThat(fixture.commit(request).getIsCommitted()).isTrue();
    assertThat(fixture.listRegions()).hasSize(2).startsWith(request.getReplacements(0));
    assertThat(fixture.listGarbageFileIds()).isEmpty();

    fixture.replace(fixture.getFirstRegion(), MetadataFixture.compact(fixture.getFirstRegion(), 9));
    assertThat(fixture.listGarbageFileIds()).containsExactly(7L);
    assertThat(fixture.listSplitParentIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void failsAfterEitherParentHasChanged(int parentIndex) {
    fixture.putRegion(RecordTransitions.raiseEpoch(regions.get(parentIndex)));
    assertThat(fixture.commit(createRequest(regions.get(1), merged)).getIsCommitted()).isFalse();
    assertThat(fixture.listRegions()).hasSize(3);
  }

  @Test
  void rejectsRecordThatIsNotTheMergeOfItsParents() {
    assertRejected(createRequest(regions.get(2), merged), "TILING");
    assertRejected(
        createRequest(regions.get(1), merged.toBuilder().removeFiles(1).build()), "DURABLE");
    assertRejected(
        createRequest(
            regions.get(1), merged.toBuilder().setRegionId(regions.get(2).getRegionId()).build()),
        "unused id");
  }

  private void assertRejected(CommitRequest request, String expectedMessage) {
    assertThatThrownBy(() -> fixture.commit(request)).hasMessageContaining(expectedMessage);
  }

  private CommitRequest createRequest(RegionRecord upper, RegionRecord replacement) {
    return fixture.createRequest(regions.getFirst(), List.of(replacement)).toBuilder()
        .addExpected(
            RegionVersion.newBuilder()
                .setRegionId(upper.getRegionId())
                .setVersion(upper.getVersion()))
        .build();
  }
}
