package io.regionstore.master.store;

import static io.regionstore.master.store.MetadataFixture.compact;
import static io.regionstore.master.store.MetadataFixture.createKey;
import static io.regionstore.master.store.MetadataFixture.flush;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.CommitResponse;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class CommitRulesTest {
  private final MetadataFixture metadata = new MetadataFixture();
  private final RegionRecord region = metadata.getFirstRegion();

  @Test
  void reportsRepeatedSplitCommitAsCommitted() {
    CommitRequest request = metadata.createRequest(region, metadata.split(region, 5));
    assertThat(metadata.commit(request).getIsCommitted()).isTrue();
    assertThat(metadata.commit(request).getIsCommitted()).isTrue();
    assertThat(metadata.listRegions()).isEqualTo(request.getReplacementsList());
  }

  @Test
  void rejectsDelayedSplitCommitAfterRollback() {
    RegionRecord rolledBack = RecordTransitions.raiseEpoch(region);
    metadata.putRegion(rolledBack);
    CommitResponse response = metadata.replace(region, metadata.split(region, 5));
    assertThat(response.getIsCommitted()).isFalse();
    assertThat(response.getCurrentRecordsList()).containsExactly(rolledBack);
  }

  @Test
  void rejectsDelayedAttemptOfRestrictedCommit() {
    CommitRequest request = metadata.createRequest(region, metadata.split(region, 5));

    CommitResponse response = metadata.commit(request, Optional.of(GrowthRestriction.NO_SPLITS));

    assertThat(response.getGrowthRestriction()).isEqualTo(GrowthRestriction.NO_SPLITS);
    assertThat(metadata.commit(request).getIsCommitted()).isFalse();
    assertThat(metadata.listRegions()).isEqualTo(response.getCurrentRecordsList());
  }

  @Test
  void reportsRepeatedCommitAsCommittedUnderRestriction() {
    CommitRequest request = metadata.createRequest(region, metadata.split(region, 5));
    metadata.commit(request);

    CommitResponse response = metadata.commit(request, Optional.of(GrowthRestriction.NO_SPLITS));

    assertThat(response.getIsCommitted()).isTrue();
  }

  @Test
  void rejectsCompactionOfRevokedServer() {
    metadata.replace(region, flush(region, 7));
    RegionRecord flushed = metadata.getFirstRegion();
    metadata.barServer(1);
    assertThatThrownBy(() -> metadata.replace(flushed, compact(flushed, 8)))
        .extracting(StoreException::getCode)
        .isEqualTo(ErrorCode.FENCED);
    assertThat(metadata.listGarbageFileIds()).isEmpty();
  }

  @Test
  void rejectsCommitOfServerThatIsNotTheOwner() {
    CommitRequest request = metadata.createRequest(region, List.of(flush(region, 7)));
    assertThat(metadata.commit(request.toBuilder().setCommitterId(2).build()).getIsCommitted())
        .isFalse();
    assertThat(metadata.getFirstRegion()).isEqualTo(region);
  }

  @Test
  void acceptsMoveOnlyBeforeItsRollback() {
    CommitRequest lateMove = metadata.createMoveRequest(region, 2);
    metadata.replace(region, RecordTransitions.raiseEpoch(region));
    assertThat(metadata.commit(lateMove).getIsCommitted()).isFalse();

    CommitRequest move = metadata.createMoveRequest(metadata.getFirstRegion(), 3);
    assertThat(metadata.commit(move).getIsCommitted()).isTrue();
    assertThat(metadata.state.getOwnerIds()).containsExactly(3L);
  }

  @Test
  void acceptsReassignmentOnlyWithAllEarlierLogs() {
    RegionRecord claimed = RecordTransitions.open(RecordTransitions.takeOver(region, 2), 0);
    metadata.putRegion(claimed);
    RegionRecord reassigned = RecordTransitions.reassign(claimed, 3);
    Function<RegionRecord, CommitResponse> commitWhileOpening =
        record ->
            metadata.commit(
                metadata.createRequest(claimed, List.of(record)).toBuilder()
                    .setIsOpening(true)
                    .build());

    assertThatThrownBy(
            () -> commitWhileOpening.apply(reassigned.toBuilder().clearRedoPoints().build()))
        .hasMessageContaining("DURABLE");
    assertInvalid(claimed, List.of(reassigned), "SINGLE_OWNER");

    assertThat(commitWhileOpening.apply(reassigned).getIsCommitted()).isTrue();
    assertThat(metadata.getFirstRegion().getOwnerId()).isEqualTo(3);
    assertThat(metadata.getFirstRegion().getRedoPointsList()).isEqualTo(region.getRedoPointsList());
  }

  @Test
  void rejectsReplacementsThatDoNotTile() {
    List<RegionRecord> daughters = metadata.split(region, 5);
    RegionRecord lower = daughters.get(0);
    RegionRecord upper = daughters.get(1);
    assertInvalid(region, List.of(), "TILING");
    assertInvalid(region, List.of(lower), "TILING");
    assertInvalid(
        region, List.of(lower, upper.toBuilder().setStartKey(createKey(4)).build()), "TILING");
    assertInvalid(
        region, List.of(lower, upper.toBuilder().setStartKey(createKey(6)).build()), "TILING");
    assertInvalid(
        region,
        List.of(lower.toBuilder().clearEndKey().build(), upper.toBuilder().clearStartKey().build()),
        "TILING");
  }

  @Test
  void rejectsDaughterWithoutRedoPointsOrNewEpochOrNewId() {
    List<RegionRecord> daughters = metadata.split(region, 5);
    RegionRecord lower = daughters.get(0);
    RegionRecord upper = daughters.get(1);
    assertInvalid(
        region, List.of(lower, upper.toBuilder().clearRedoPoints().build()), "must inherit");
    assertInvalid(
        region, List.of(lower, upper.toBuilder().setEpoch(region.getEpoch()).build()), "epoch");
    assertInvalid(
        region,
        List.of(lower, upper.toBuilder().setRegionId(region.getRegionId()).build()),
        "unused id");
  }

  @Test
  void rejectsVersionThatDoesNotRise() {
    assertInvalid(region, List.of(region), "version does not rise");
  }

  @Test
  void rejectsMoveThatItsTargetDoesNotCommit() {
    assertInvalid(region, List.of(RecordTransitions.takeOver(region, 2)), "by its target");
    assertInvalid(region, List.of(RecordTransitions.move(region, 2, 0)), "by its target");
  }

  @Test
  void rejectsMoveThatKeepsTheRedoPointOfTheOldOwner() {
    RegionRecord takenOver = RecordTransitions.takeOver(region, 2);
    assertInvalidMove(region, takenOver, "only the target's redo point");
    assertInvalidMove(region, RecordTransitions.open(takenOver, 0), "only the target's redo point");
    assertInvalidMove(
        region, takenOver.toBuilder().clearRedoPoints().build(), "only the target's redo point");
  }

  @Test
  void rejectsMoveThatDropsAFile() {
    metadata.replace(region, flush(region, 7));
    RegionRecord flushed = metadata.getFirstRegion();
    RegionRecord moved = RecordTransitions.move(flushed, 2, 0);
    assertInvalidMove(flushed, moved.toBuilder().clearFiles().build(), "must keep the files");
  }

  @Test
  void rejectsMoveThatDropsTheLogOfADeadOwner() {
    metadata.barServer(1);
    RegionRecord takenOver = RecordTransitions.takeOver(region, 2);
    for (RegionRecord record : List.of(takenOver, RecordTransitions.open(takenOver, 0))) {
      metadata.putRegion(record);
      assertInvalidMove(record, RecordTransitions.move(record, 3, 0), "needs only its owner's log");
    }
  }

  @Test
  void rejectsOpenThatDropsTheLogOfTheDeadOwner() {
    metadata.barServer(1);
    RegionRecord takenOver = RecordTransitions.takeOver(region, 2);
    metadata.putRegion(takenOver);
    RegionRecord opened = RecordTransitions.open(takenOver, 0);
    assertInvalid(
        takenOver, List.of(opened.toBuilder().removeRedoPoints(0).build()), "first commit");
  }

  @Test
  void rejectsFileThatEntersTwice() {
    metadata.replace(region, metadata.split(region, 5));
    List<RegionRecord> daughters = metadata.listRegions();
    metadata.replace(daughters.get(0), flush(daughters.get(0), 7));
    assertInvalid(daughters.get(1), List.of(flush(daughters.get(1), 7)), "LIVE_FILES");
  }

  @Test
  void acceptsSharedFileInOneCommit() {
    metadata.replace(region, metadata.split(region, 5));
    List<RegionRecord> daughters = metadata.listRegions();
    CommitRequest.Builder request =
        metadata
            .createRequest(
                daughters.get(0), daughters.stream().map(daughter -> flush(daughter, 7)).toList())
            .toBuilder();
    request
        .addExpectedBuilder()
        .setRegionId(daughters.get(1).getRegionId())
        .setVersion(daughters.get(1).getVersion());
    assertThat(metadata.commit(request.build()).getIsCommitted()).isTrue();
    assertThat(metadata.listRegions()).allMatch(record -> record.getFiles(0).getFileId() == 7);
  }

  @Test
  void collectsAbandonedFilesUnlessReferencedAndRejectsTheirCommit() {
    metadata.replace(region, flush(region, 7));
    metadata.commit(
        CommitRequest.newBuilder()
            .setCommitterId(1)
            .addAllAbandonedFileIds(List.of(7L, 8L))
            .build());
    assertThat(metadata.listGarbageFileIds()).containsExactly(8L);
    RegionRecord flushed = metadata.getFirstRegion();
    assertInvalid(flushed, List.of(flush(flushed, 8)), "LIVE_FILES");
  }

  private void assertInvalid(
      RegionRecord expected, List<RegionRecord> replacements, String expectedText) {
    assertInvalid(metadata.createRequest(expected, replacements), expectedText);
  }

  private void assertInvalidMove(RegionRecord expected, RegionRecord moved, String expectedText) {
    assertInvalid(metadata.createMoveRequest(expected, moved), expectedText);
  }

  private void assertInvalid(CommitRequest request, String expectedText) {
    assertThatThrownBy(() -> metadata.commit(request))
        .hasMessageContaining(expectedText)
        .extracting(StoreException::getCode)
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }
}
