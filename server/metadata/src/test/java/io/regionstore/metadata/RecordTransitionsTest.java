package io.regionstore.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeTombstone;
import io.regionstore.protocol.RedoPoint;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SplitInTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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

    assertThat(
            RecordTransitions.compact(input, input.getFilesList().subList(1, 3), createOutput(9, 0))
                .getFilesList())
        .extracting(FileReference::getFileId)
        .containsExactly(1L, 9L, 4L);
    assertThatThrownBy(
            () ->
                RecordTransitions.compact(
                    input, List.of(input.getFiles(0), input.getFiles(2)), createOutput(9, 0)))
        .hasMessageContaining("not adjacent");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void givesMergedRegionTheHigherValuesOfEitherParent(int newerIndex) {
    var parents = new ArrayList<>(createDaughters(List.of(), List.of()));
    RegionRecord newer =
        RecordTransitions.raiseEpoch(
            RecordTransitions.flush(parents.get(newerIndex), createOutput(1, 30), 40, 50));
    parents.set(newerIndex, newer);

    RegionRecord merged = RecordTransitions.merge(parents.getFirst(), parents.getLast(), 9);

    assertThat(KeyRange.of(merged)).isEqualTo(KeyRange.ALL);
    assertThat(merged.getEpoch()).isGreaterThan(newer.getEpoch());
    assertThat(merged.getVersion()).isGreaterThan(newer.getVersion());
    assertThat(merged.getDiscardedOperationTimeNanos()).isEqualTo(30);
    assertThat(merged.getRedoPointsList()).containsExactly(createRedoPoint(7, 40));
    assertThat(merged.getMaxTimestampMicros()).isEqualTo(50);
    assertThat(merged.getMergeParentIdsList()).containsExactly(2L, 3L);
  }

  @Test
  void interleavesFilesByAgeButKeepsOrderOfEachParent() {
    // Each id is the file's flush time, which falls if cluster time is set back.
    Function<List<Long>, List<FileReference>> createFiles =
        times ->
            times.stream()
                .map(
                    time ->
                        FileReference.newBuilder()
                            .setFileId(time)
                            .setFirstFlushMicros(time)
                            .build())
                .toList();
    List<RegionRecord> parents =
        createDaughters(
            createFiles.apply(List.of(20L, 50L, 5L)), createFiles.apply(List.of(10L, 30L, 60L)));

    assertThat(RecordTransitions.merge(parents.getFirst(), parents.getLast(), 9).getFilesList())
        .extracting(FileReference::getFileId)
        .containsExactly(10L, 20L, 30L, 50L, 5L, 60L);
  }

  @Test
  void narrowsRangeTombstonesOfCloneToItsRegion() {
    var range = new KeyRange(ByteString.copyFromUtf8("b"), ByteString.copyFromUtf8("m"));
    RegionRecord emptyRegion = RecordTransitions.createRegion(1, 1, range, 1);
    RegionRecord source =
        RecordTransitions.deleteRange(emptyRegion, RangeTombstone.getDefaultInstance());

    RegionRecord clone = RecordTransitions.cloneContent(emptyRegion, source);

    assertThat(KeyRange.of(clone.getRangeTombstones(0))).isEqualTo(range);
  }

  @Test
  void keepsOtherReferenceToFileOfCompactionInput() {
    ByteString splitKey = createSplit(5, 1).getSplitKey();
    FileReference lowerHalf =
        FileReference.newBuilder().setFileId(1).setUpperBound(splitKey).build();
    FileReference upperHalf =
        FileReference.newBuilder().setFileId(1).setLowerBound(splitKey).build();
    List<RegionRecord> parents = createDaughters(List.of(lowerHalf), List.of(upperHalf));
    RegionRecord merged = RecordTransitions.merge(parents.getFirst(), parents.getLast(), 9);
    JobOutput output = createOutput(2, 0);

    assertThat(RecordTransitions.compact(merged, List.of(lowerHalf), output).getFilesList())
        .containsExactly(output.files().getFirst(), upperHalf);
  }

  private static List<RegionRecord> createDaughters(
      List<FileReference> lowerFiles, List<FileReference> upperFiles) {
    RegionRecord parent =
        RecordTransitions.open(RecordTransitions.createRegion(1, 1, KeyRange.ALL, 7), 10);
    return RecordTransitions.split(parent, createSplit(5, 1), lowerFiles, upperFiles);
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
                  record, record.getFilesList().stream().limit(2).toList(), output));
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
