package io.regionstore.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RedoPoint;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SplitInTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** Applies random transitions to a table's records, and checks what every transition must keep. */
class RecordTransitionsTest {
  private static final int KEY_COUNT = 64;
  private static final int STEP_COUNT = 200;

  @Property(tries = 200, seed = "1")
  void keepsTilingAndRaisesVersionsAndEpochs(@ForAll long seed) {
    var random = new Random(seed);
    var records = new ArrayList<>(List.of(RecordTransitions.createRegion(1, 1, KeyRange.ALL, 1)));
    for (int step = 1; step <= STEP_COUNT; step++) {
      int index = random.nextInt(records.size());
      RegionRecord before = records.remove(index);
      List<RegionRecord> replacements = applyRandomTransition(before, random, step);
      records.addAll(index, replacements);

      for (RegionRecord after : replacements) {
        assertThat(after.getVersion()).isGreaterThan(before.getVersion());
        if (after.getOwnerId() != before.getOwnerId()
            || !KeyRange.of(after).equals(KeyRange.of(before))) {
          assertThat(after.getEpoch()).isGreaterThan(before.getEpoch());
        }
        assertThat(after.getEpoch()).isGreaterThanOrEqualTo(before.getEpoch());
        assertThat(after.getMaxTimestampMicros())
            .isGreaterThanOrEqualTo(before.getMaxTimestampMicros());
        assertThat(after.getDiscardedOperationTimeNanos())
            .isGreaterThanOrEqualTo(before.getDiscardedOperationTimeNanos());
      }
      ByteString expectedStart = ByteString.EMPTY;
      for (RegionRecord record : records) {
        assertThat(record.getStartKey()).isEqualTo(expectedStart);
        assertThat(KeyRange.of(record).isEmpty()).isFalse();
        expectedStart = record.getEndKey();
      }
      assertThat(expectedStart).isEmpty();
    }
  }

  @Test
  void givesBothDaughtersTheRedoPointsOfEveryEarlierOwner() {
    RegionRecord first =
        RecordTransitions.open(RecordTransitions.createRegion(1, 1, KeyRange.ALL, 7), 10);
    RegionRecord second = RecordTransitions.open(RecordTransitions.takeOver(first, 8), 20);

    List<RegionRecord> daughters =
        RecordTransitions.split(second, createSplit(5, 1), List.of(), List.of());

    assertThat(daughters)
        .hasSize(2)
        .allSatisfy(
            daughter ->
                assertThat(daughter.getRedoPointsList())
                    .containsExactly(createRedoPoint(7, 10), createRedoPoint(8, 20)));
  }

  @Test
  void replacesEveryRedoPointInTheCommitThatAddsTheFlushedFile() {
    RegionRecord first =
        RecordTransitions.open(RecordTransitions.createRegion(1, 1, KeyRange.ALL, 7), 10);
    RegionRecord second = RecordTransitions.open(RecordTransitions.takeOver(first, 8), 20);

    RegionRecord flushed = RecordTransitions.flush(second, createOutput(100, 0), 25, 0);

    assertThat(flushed.getRedoPointsList()).containsExactly(createRedoPoint(8, 25));
    assertThat(flushed.getFilesList()).extracting(FileReference::getFileId).containsExactly(100L);
    assertThatThrownBy(() -> RecordTransitions.flush(flushed, createOutput(101, 0), 24, 0))
        .hasMessageContaining("flushedLsn=24");
  }

  @Test
  void leavesOnlyTheLogOfTheTargetToReplayAfterAMove() {
    RegionRecord opened =
        RecordTransitions.open(RecordTransitions.createRegion(1, 1, KeyRange.ALL, 7), 10);

    assertThat(RecordTransitions.move(opened, 8, 25).getRedoPointsList())
        .containsExactly(createRedoPoint(8, 25));
  }

  @Test
  void putsCompactionOutputInThePositionOfItsInputs() {
    RegionRecord record =
        RecordTransitions.open(RecordTransitions.createRegion(1, 1, KeyRange.ALL, 7), 0);
    for (long fileId = 1; fileId <= 4; fileId++) {
      record = RecordTransitions.flush(record, createOutput(fileId, 0), fileId, 0);
    }
    RegionRecord input = record;

    assertThat(RecordTransitions.compact(input, Set.of(2L, 3L), createOutput(9, 0)).getFilesList())
        .extracting(FileReference::getFileId)
        .containsExactly(1L, 9L, 4L);
    assertThatThrownBy(() -> RecordTransitions.compact(input, Set.of(1L, 3L), createOutput(9, 0)))
        .hasMessageContaining("not adjacent");
  }

  private static List<RegionRecord> applyRandomTransition(
      RegionRecord record, Random random, int step) {
    long newOwnerId = 1L + step;
    if (!RecordTransitions.isOpenedByOwner(record)) {
      return List.of(
          random.nextBoolean()
              ? RecordTransitions.open(record, step)
              : RecordTransitions.takeOver(record, newOwnerId));
    }
    SplitInTransition split = createSplit(1 + random.nextInt(KEY_COUNT), step);
    boolean isSplitKeyInside =
        KeyRange.of(record).contains(split.getSplitKey())
            && !split.getSplitKey().equals(record.getStartKey());
    JobOutput output = createOutput(step, random.nextInt(1_000));
    return switch (random.nextInt(isSplitKeyInside ? 9 : 5)) {
      case 0 -> List.of(RecordTransitions.takeOver(record, newOwnerId));
      case 1 -> List.of(RecordTransitions.raiseEpoch(record));
      case 2 -> List.of(RecordTransitions.move(record, newOwnerId, step));
      case 3 -> List.of(RecordTransitions.flush(record, output, step, random.nextInt(1_000)));
      case 4 ->
          List.of(
              RecordTransitions.compact(
                  record,
                  record.getFilesList().stream()
                      .limit(2)
                      .map(FileReference::getFileId)
                      .collect(Collectors.toSet()),
                  output));
      default ->
          RecordTransitions.split(record, split, record.getFilesList(), record.getFilesList());
    };
  }

  private static SplitInTransition createSplit(int key, int step) {
    return SplitInTransition.newBuilder()
        .setSplitKey(ByteString.copyFrom(new byte[] {(byte) key}))
        .setLowerDaughterId(2L * step)
        .setUpperDaughterId(2L * step + 1)
        .build();
  }

  private static JobOutput createOutput(long fileId, long discardedOperationTimeNanos) {
    return new JobOutput(
        List.of(FileReference.newBuilder().setFileId(fileId).build()), discardedOperationTimeNanos);
  }

  private static RedoPoint createRedoPoint(long logId, long fromLsn) {
    return RedoPoint.newBuilder().setLogId(logId).setFromLsn(fromLsn).build();
  }
}
