package io.regionstore.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadedRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SplitInTransition;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class LoadedRangesTest {
  private static final RegionRecord EMPTY_REGION =
      RecordTransitions.open(RecordTransitions.createRegion(1, 1, KeyRange.ALL, 1), 0);

  @Property(tries = 5, seed = "1")
  void takesNoAppliedLoadForNewOneAfterSplitsMergesAndClones(@ForAll long seed) {
    var random = new Random(seed);
    var appliedRanges = new ArrayList<LoadedRange>();
    RegionRecord record = EMPTY_REGION;
    for (int loadId = 1; loadId <= 3 * LoadedRanges.MAX_LOAD_COUNT; loadId++) {
      LoadedRange range = createRange(loadId, random.nextInt(1000), random.nextInt(1000));
      assertThat(isKnown(record, range)).isFalse();
      appliedRanges.add(range);
      record = RecordTransitions.load(record, List.of(), range, 0);
      if (random.nextInt(10) == 0) {
        List<RegionRecord> daughters =
            RecordTransitions.split(
                record,
                SplitInTransition.newBuilder().setSplitKey(createKey(random.nextInt(1100))).build(),
                List.of(),
                List.of());
        record =
            RecordTransitions.joinLoadedRanges(
                RecordTransitions.merge(daughters.getFirst(), daughters.getLast(), 1));
      } else if (random.nextInt(50) == 0) {
        record =
            RecordTransitions.cloneContent(EMPTY_REGION, RecordTransitions.copyForSnapshot(record));
      }
      assertThat(record.getLoadedRangesCount())
          .isEqualTo(Math.min(loadId, LoadedRanges.MAX_LOAD_COUNT + 1));
    }

    for (LoadedRange range : appliedRanges) {
      assertThat(isKnown(record, range)).isTrue();
    }
    for (LoadedRange range : appliedRanges.reversed().subList(0, LoadedRanges.MIN_LOAD_COUNT)) {
      assertThat(
              LoadedRanges.findFirstOverlap(record, range.getLoadId(), KeyRange.ALL)
                  .map(KeyRange::of))
          .contains(KeyRange.of(range));
    }
  }

  @Test
  void acceptsNextFileOfLoadWhoseEarlierFilesWereDiscarded() {
    RegionRecord record = EMPTY_REGION;
    long lastLoadId = 1;
    for (int startKey = 0; startKey < 300; startKey += 100) {
      LoadedRange file =
          createRange(1, startKey, 1).toBuilder().setOperationTimeNanos(lastLoadId).build();
      assertThat(isKnown(record, file)).as("the file at %d", startKey).isFalse();
      RegionRecord.Builder builder = RecordTransitions.load(record, List.of(), file, 0).toBuilder();
      // The end keys of these finished loads exceed the summary's limit.
      for (int index = 0; index < 2_000; index++) {
        lastLoadId++;
        builder.addLoadedRanges(
            createRange(lastLoadId, 0, lastLoadId).toBuilder()
                .setEndKey(ByteString.copyFromUtf8("9999\0")));
      }
      record = RecordTransitions.joinLoadedRanges(builder.build());

      assertThat(LoadedRanges.findFirstOverlap(record, 1, KeyRange.ALL)).isEmpty();
      assertThat(isKnown(record, file)).isTrue();
      assertThat(isKnown(record, createRange(1, 0, 1))).isTrue();
    }
  }

  @Test
  void decidesByCreationTimeOnceIdsAreDiscarded() {
    int loadCount = 2 * LoadedRanges.MAX_DISCARDED_ID_COUNT;
    RegionRecord.Builder builder = EMPTY_REGION.toBuilder();
    builder.addLoadedRanges(createRange(0, 1, Long.MAX_VALUE));
    for (int loadId = 1; loadId <= loadCount; loadId++) {
      builder.addLoadedRanges(createRange(loadId, 1, loadId));
    }

    RegionRecord record = RecordTransitions.joinLoadedRanges(builder.build());

    assertThat(record.getSerializedSize()).isLessThan(128 << 10);
    assertThat(builder.getLoadedRangesList()).allMatch(range -> isKnown(record, range));
    assertThat(isKnown(record, createRange(-1, 1, loadCount))).as("a new load").isFalse();
    assertThat(isKnown(record, createRange(-1, 1, 0))).as("a load without a time").isTrue();
    assertThat(isKnown(record, createRange(-1, 500, 0))).as("other keys").isFalse();
  }

  /** Of a discarded range, release 0.4.0 keeps only the operation time. */
  @Test
  @Tag("expected-failure")
  void recognizesLoadThatPreviousReleaseHasDiscarded() {
    LoadedRange discarded = createRange(1, 0, /* creationTimeMicros= */ 0);
    RegionRecord record =
        EMPTY_REGION.toBuilder()
            .setDiscardedLoadTimeNanos(discarded.getOperationTimeNanos())
            .build();

    assertThat(isKnown(record, discarded)).isFalse();
  }

  private static boolean isKnown(RegionRecord record, LoadedRange range) {
    return LoadedRanges.findFirstOverlap(record, range.getLoadId(), KeyRange.of(range)).isPresent()
        || LoadedRanges.mayBeDiscarded(record, range);
  }

  private static LoadedRange createRange(long loadId, int startKey, long creationTimeMicros) {
    return LoadedRange.newBuilder()
        .setLoadId(loadId)
        .setStartKey(createKey(startKey))
        .setEndKey(createKey(startKey + 100))
        .setOperationTimeNanos(loadId)
        .setCreationTimeMicros(creationTimeMicros)
        .build();
  }

  private static ByteString createKey(int index) {
    return ByteString.copyFromUtf8("%04d".formatted(index));
  }
}
