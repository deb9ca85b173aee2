package io.regionstore.master.table;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.store.MetadataFixture;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.RegionPair;
import io.regionstore.master.store.TableRecord;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionBoundary;
import io.regionstore.protocol.RegionBoundary.Cause;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionReport;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs with the default settings, on regions that all send the same report. */
class MergePlannerTest {
  private static final long MAX_REGION_SIZE_BYTES = 8_000;
  private static final long CREATION_TIME_MICROS = 1_000_000;
  private static final Duration QUIET_TIME = Duration.ofMinutes(10);

  private final MetadataState state = new MetadataState(1);
  private final RegionReport.Builder report =
      RegionReport.newBuilder().setState(RegionState.ONLINE);
  private double operationsPerSecond;
  private long nowNanos;
  private int lookupCount;
  private MergePlanner planner = createPlanner();

  @ParameterizedTest
  @CsvSource({
    "SIZE, 1000, 0, true",
    "SIZE, 1001, 0, false",
    "REQUEST, 0, 6, false",
    "REQUEST, 1000, 7, true",
    "LOAD, 0, 365, false",
    "UNKNOWN, 0, 6, false",
    "UNKNOWN, 0, 7, true",
    "UNKNOWN, 1, 365, false"
  })
  void mergesSmallRegionsUnlessBoundaryIsProtected(
      Cause cause, long sizeBytes, int ageDays, boolean isMergeExpected) {
    createTable(2, cause);
    report.setSizeBytes(sizeBytes);
    assertThat(planAfter(Duration.ofDays(ageDays))).isEmpty();
    assertThat(planAfter(QUIET_TIME.minusSeconds(1))).isEmpty();
    assertThat(planAfter(Duration.ofSeconds(1))).hasSize(isMergeExpected ? 1 : 0);
  }

  @ParameterizedTest
  @CsvSource({"SIZE, 1", "REQUEST, 1", "UNKNOWN, 0"})
  void keepsOnlyStoredAgeAcrossFailover(Cause cause, int expectedPairCount) {
    createTable(2, cause);
    assertThat(planAfter(Duration.ofDays(30))).isEmpty();
    nowNanos += QUIET_TIME.toNanos();
    planner = createPlanner();
    assertThat(planAfter(Duration.ZERO)).isEmpty();
    assertThat(planAfter(QUIET_TIME)).hasSize(expectedPairCount);
  }

  @Test
  void restartsQuietTimeAfterMoreThanHundredRows() {
    createTable(2, Cause.SIZE);
    assertThat(planAfter(Duration.ZERO)).isEmpty();
    report.setRowCount(51);
    assertThat(planAfter(QUIET_TIME)).isEmpty();
    report.setRowCount(101);
    assertThat(planAfter(QUIET_TIME)).hasSize(1);
  }

  @Test
  void restartsQuietTimeAfterFrequentEmptyScans() {
    createTable(2, Cause.SIZE);
    assertThat(planAfter(Duration.ZERO)).isEmpty();
    operationsPerSecond = 51;
    assertThat(planAfter(QUIET_TIME)).isEmpty();
    operationsPerSecond = 0;
    assertThat(planAfter(QUIET_TIME)).isEmpty();
    assertThat(planAfter(QUIET_TIME)).hasSize(1);
  }

  @Test
  void examinesEveryPairOfLargeTableInBoundedCalls() {
    int regionCount = 40_000;
    createTable(regionCount, Cause.SIZE);
    for (int expectedPairCount : List.of(0, regionCount - 1)) {
      nowNanos += QUIET_TIME.toNanos();
      int pairCount = 0;
      for (int call = 0; call < regionCount / MergePlanner.MAX_REGIONS_PER_CALL; call++) {
        lookupCount = 0;
        pairCount += planAfter(Duration.ZERO).size();
        assertThat(lookupCount).isLessThanOrEqualTo(2 * MergePlanner.MAX_REGIONS_PER_CALL);
      }
      assertThat(pairCount).isEqualTo(expectedPairCount);
    }
  }

  private List<RegionPair> planAfter(Duration delay) {
    nowNanos += delay.toNanos();
    return planner.findNextPairs(CREATION_TIME_MICROS + TimeUnit.NANOSECONDS.toMicros(nowNanos));
  }

  private MergePlanner createPlanner() {
    return new MergePlanner(
        state,
        new Settings(Map.of()),
        _ -> {
          lookupCount++;
          return new RegionLoad(report.build(), operationsPerSecond, 0);
        },
        () -> nowNanos);
  }

  private void createTable(int regionCount, Cause cause) {
    TableSchema.Builder schema =
        TableSchema.newBuilder()
            .setTableId(1)
            .setName("table")
            .setMaxRegionSizeBytes(MAX_REGION_SIZE_BYTES);
    state.loadRow(MetadataRows.of(TableRecord.newBuilder().setSchema(schema).build()));
    for (int index = 0; index < regionCount; index++) {
      var range =
          new KeyRange(
              index == 0 ? ByteString.EMPTY : MetadataFixture.createKey(index),
              index == regionCount - 1 ? ByteString.EMPTY : MetadataFixture.createKey(index + 1));
      RegionRecord.Builder record = RecordTransitions.createRegion(1, index, range, 1).toBuilder();
      if (cause != Cause.UNKNOWN) {
        record.setStartBoundary(
            RegionBoundary.newBuilder()
                .setCause(cause)
                .setCreationTimeMicros(CREATION_TIME_MICROS));
      }
      state.loadRow(MetadataRows.of(record.build()));
    }
  }
}
