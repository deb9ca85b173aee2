package io.regionstore.faulttest.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.history.Action.Append;
import io.regionstore.faulttest.history.Action.CheckAndPut;
import io.regionstore.faulttest.history.Action.Increment;
import io.regionstore.faulttest.history.Action.Put;
import io.regionstore.faulttest.history.Action.Read;
import io.regionstore.faulttest.history.Event.Interval;
import io.regionstore.faulttest.history.Event.ListedRegion;
import io.regionstore.faulttest.history.Event.Outcome;
import io.regionstore.faulttest.history.Event.RowOperation;
import io.regionstore.faulttest.history.Event.ScannedRow;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryCheckerTest {
  private static final int KEY = 5;
  private static final ListedRegion LOWER = new ListedRegion(11, "", RowFormat.formatKey(KEY), 2);
  private static final ListedRegion UPPER = new ListedRegion(12, RowFormat.formatKey(KEY), "", 2);
  private static final ListedRegion MERGED = new ListedRegion(13, "", "", 3);
  private static final Event FIRST_PUT = createAcknowledged(0, 1, new Put(1));

  @Test
  void acceptsEitherOrderOfConcurrentWrites() {
    Event concurrentPut = createAcknowledged(1, 2, new Put(2));
    assertThat(findInvariants(FIRST_PUT, concurrentPut, readPuts(3, 1, 2))).isEmpty();
    assertThat(findInvariants(FIRST_PUT, concurrentPut, readPuts(3, 2, 1))).isEmpty();
  }

  @Test
  void requiresEachAcknowledgedWriteOnceAndInOrderInStream() {
    assertThat(findStreamInvariants(1, 2)).isEmpty();
    assertThat(findStreamInvariants(1)).containsExactly("STREAM");
    assertThat(findStreamInvariants(2, 1)).containsExactly("STREAM");
    assertThat(findStreamInvariants(1, 2, 2)).containsExactly("STREAM");
    assertThat(findStreamInvariants(1, 2, 3)).containsExactly("STREAM");
  }

  @Test
  void requiresReplicaToPassThroughStatesOfSource() {
    RowState first = RowState.ABSENT.applyPut(1);
    Function<List<RowState>, List<String>> check =
        states -> {
          var events = new ArrayList<>(createStreamedPuts(1, 2));
          states.forEach(
              state -> events.add(new Event.ReplicaRow(createInterval(6, 7), KEY, state)));
          return findInvariants(events.toArray(Event[]::new));
        };
    assertThat(check.apply(List.of(RowState.ABSENT, first.applyPut(2)))).isEmpty();
    assertThat(check.apply(List.of(first.applyPut(2), first))).containsExactly("REPLICA");
    assertThat(check.apply(List.of(RowState.ABSENT.applyPut(2)))).containsExactly("REPLICA");
  }

  @Test
  void requiresSnapshotToHaveEarlierWritesAndNoLaterOne() {
    Event snapshotWithRow =
        new Event.SnapshotScan(createInterval(2, 9), createScan(false, 10, KEY));
    Event emptySnapshot = new Event.SnapshotScan(createInterval(2, 9), createScan(false, 10));
    Event laterPut = createAcknowledged(4, 5, new Put(1));
    assertThat(findInvariants(FIRST_PUT, snapshotWithRow)).isEmpty();
    assertThat(findInvariants(laterPut, emptySnapshot)).isEmpty();
    assertThat(findInvariants(FIRST_PUT, emptySnapshot)).containsExactly("LINEARIZABLE");
    assertThat(findInvariants(laterPut, snapshotWithRow)).containsExactly("LINEARIZABLE");
  }

  @Test
  void allowsMissingUndoSnapshotOnlyAfterUndoPeriod() {
    Event missing = new Event.MissingUndoSnapshot(createInterval(2, 3), "table");
    Event expired =
        new Event.MissingUndoSnapshot(
            new Event.Interval(0, Duration.ofHours(24).toNanos()), "table");
    assertThat(
            findInvariants(FIRST_PUT, missing, new Event.Fault(createInterval(1, 4), "kill", "a")))
        .containsExactly("UNDO");
    assertThat(
            findInvariants(
                FIRST_PUT, missing, new Event.Fault(createInterval(1, 4), "full-disk", "a")))
        .containsExactly("UNDO");
    assertThat(findInvariants(FIRST_PUT, expired)).isEmpty();
  }

  @Test
  void rejectsLostReorderedAndRepeatedPuts() {
    Event secondPut = createAcknowledged(2, 3, new Put(2));
    for (Event read : List.of(readPuts(4, 1), readPuts(4, 2, 1), readPuts(4, 1, 2, 2))) {
      assertThat(findInvariants(FIRST_PUT, secondPut, read)).containsExactly("LINEARIZABLE");
    }
  }

  @Test
  void allowsExpiryOnlyOfVersionsThatWrongClocksCanAffect() {
    Event jump = createClockJump(4, 5, 200);
    Event expiredRead = readVersions(4, 1);
    assertThat(findInvariants(FIRST_PUT, jump, expiredRead)).isEmpty();
    assertThat(
            List.of(
                findInvariants(FIRST_PUT, createClockJump(4, 5, 99), expiredRead),
                findInvariants(FIRST_PUT, createClockJump(4, 5, -200), expiredRead),
                findInvariants(FIRST_PUT, readVersions(2, 1), jump),
                findInvariants(FIRST_PUT, jump, readVersions(6, 1)),
                findInvariants(FIRST_PUT, jump, readPuts(4)),
                findInvariants(FIRST_PUT, jump, readPuts(6)),
                findInvariants(FIRST_PUT, jump, readVersions(6, 1, 1L, 1L)),
                findInvariants(
                    FIRST_PUT,
                    createAcknowledged(2, 3, new Action.DeleteColumns()),
                    jump,
                    readPuts(6, 1)),
                findInvariants(jump, createAcknowledged(6, 7, new Put(1)), readVersions(8, 1))))
        .containsOnly(List.of("LINEARIZABLE"));
  }

  @Test
  void allowsWrongExpiryOnlyDuringWrongClocksAndInTheirDirection() {
    Event early = new Event.ExpiryCheck(createInterval(4, 5), List.of("assigned"), 0);
    Event late =
        new Event.ExpiryCheck(createInterval(4, 5), List.of("assigned", "expired", "live"), 0);
    assertThat(findInvariants(FIRST_PUT, early, createClockJump(2, 6, 1))).isEmpty();
    assertThat(findInvariants(FIRST_PUT, late, createClockJump(2, 6, -1))).isEmpty();
    assertThat(
            List.of(
                findInvariants(FIRST_PUT, early, createClockJump(2, 6, -1)),
                findInvariants(FIRST_PUT, late, createClockJump(2, 6, 1)),
                findInvariants(FIRST_PUT, createClockJump(2, 3, 1), early)))
        .containsOnly(List.of("EXPIRY"));
  }

  @Test
  void boundsAssignedTimestampByEarlierClockOffsets() {
    Event check =
        new Event.ExpiryCheck(
            createInterval(4, 5), List.of("assigned", "live"), TimeUnit.DAYS.toMicros(2));
    assertThat(findInvariants(FIRST_PUT, createClockJump(2, 3, 2), check)).isEmpty();
    assertThat(findInvariants(FIRST_PUT, createClockJump(2, 3, 1), check))
        .containsExactly("EXPIRY");
    assertThat(findInvariants(FIRST_PUT, check, createClockJump(6, 7, 2)))
        .containsExactly("EXPIRY");
  }

  @Test
  void rejectsPartlyAppliedRow() {
    Event read = createAcknowledged(2, 3, new Read(new RowState(1, List.of(), 0, "")));
    assertThat(findInvariants(FIRST_PUT, read)).containsExactly("LINEARIZABLE");
  }

  @Test
  void allowsUnknownWriteToApplyLateOrNeverButNotToBeUndone() {
    Event unknownPut = createFailed(Outcome.UNKNOWN, new Put(2));
    assertThat(findInvariants(FIRST_PUT, unknownPut, readPuts(4, 1))).isEmpty();
    assertThat(findInvariants(FIRST_PUT, unknownPut, readPuts(4, 1), readPuts(9, 1, 2))).isEmpty();
    assertThat(findInvariants(FIRST_PUT, unknownPut, readPuts(4, 1, 2), readPuts(9, 1)))
        .containsExactly("LINEARIZABLE");
  }

  @Test
  void detectsRejectedWriteThatApplied() {
    assertThat(
            findInvariants(FIRST_PUT, createFailed(Outcome.REFUSED, new Put(2)), readPuts(4, 1, 2)))
        .containsExactly("LINEARIZABLE");
  }

  @Test
  void rejectsIncrementOrAppendThatAppliedTwice() {
    Event increment = createFailed(Outcome.UNKNOWN, new Increment(10, null));
    assertThat(findInvariants(increment, createAcknowledged(4, 5, new Increment(1, 11L))))
        .isEmpty();
    assertThat(findInvariants(increment, createAcknowledged(4, 5, new Increment(1, 21L))))
        .containsExactly("LINEARIZABLE");
    assertThat(findInvariants(createAcknowledged(0, 1, new Append("a", "aa"))))
        .containsExactly("LINEARIZABLE");
  }

  @Test
  void rejectsTwoWinnersOfOneCondition() {
    Event winner = createAcknowledged(2, 5, new CheckAndPut(1, 2, true));
    assertThat(
            findInvariants(
                FIRST_PUT, winner, createAcknowledged(2, 5, new CheckAndPut(1, 3, false))))
        .isEmpty();
    assertThat(
            findInvariants(
                FIRST_PUT, winner, createAcknowledged(2, 5, new CheckAndPut(1, 3, true))))
        .containsExactly("LINEARIZABLE");
  }

  @Test
  void rejectsScansThatSkipRepeatOrMisorderRows() {
    Event otherPut =
        new RowOperation(createInterval(0, 1), 7, new Put(1), Outcome.ACKNOWLEDGED, false);
    assertThat(
            findInvariants(FIRST_PUT, otherPut, createScan(false, 9, 5, 7), createScan(true, 1, 7)))
        .isEmpty();
    for (Event scan :
        List.of(createScan(false, 9, 5), createScan(false, 1, 7), createScan(true, 9, 7))) {
      assertThat(findInvariants(FIRST_PUT, otherPut, scan)).containsExactly("LINEARIZABLE");
    }
    for (Event scan :
        List.of(
            createScan(false, 9, 5, 5, 7),
            createScan(true, 9, 7, 5, 7),
            createScan(false, 9, 5, 7, 10),
            createScan(false, 1, 5, 7))) {
      assertThat(findInvariants(FIRST_PUT, otherPut, scan)).containsExactly("SCAN_ORDER");
    }
  }

  @Test
  void rejectsGapsAndOverlaps() {
    assertThat(findInvariants(FIRST_PUT, createListing(2, "", "b", "b", ""))).isEmpty();
    for (Event listing :
        List.of(
            createListing(2),
            createListing(2, "", "b"),
            createListing(2, "", "a", "b", ""),
            createListing(2, "", "", "", ""))) {
      assertThat(findInvariants(FIRST_PUT, listing)).containsExactly("TILING");
    }
  }

  @Test
  void rejectsSplitThatIsUndone() {
    assertThat(
            findInvariants(FIRST_PUT, createListing(2, "", "b", "b", ""), createListing(4, "", "")))
        .containsExactly("ATOMIC_SPLIT");
    assertThat(
            findInvariants(
                FIRST_PUT,
                new Event.SplitRequest(createInterval(2, 3), KEY, true),
                createListing(4, "", "")))
        .containsExactly("ATOMIC_SPLIT");
  }

  @Test
  void acceptsMissingBoundaryOnlyAfterItsMergeBegan() {
    Event parents = createListing(2, List.of(LOWER, UPPER));
    Event merged = createListing(8, List.of(MERGED));
    assertThat(findInvariants(FIRST_PUT, parents, createMerge(4, 5, true), merged)).isEmpty();
    assertThat(findInvariants(FIRST_PUT, createMerge(0, 1, false), parents, merged)).isEmpty();
    assertThat(findInvariants(FIRST_PUT, parents, merged, createMerge(10, 11, false)))
        .containsExactly("ATOMIC_SPLIT");
    // A merge does not explain the loss of a later split at the same key.
    Event split = new Event.SplitRequest(createInterval(10, 11), KEY, true);
    for (boolean isAcknowledged : List.of(false, true)) {
      assertThat(
              findInvariants(
                  FIRST_PUT,
                  parents,
                  createMerge(4, 5, isAcknowledged),
                  merged,
                  split,
                  createListing(12, List.of(MERGED))))
          .containsExactly("ATOMIC_SPLIT");
    }
  }

  @Test
  void acceptsAutomaticMergeOnlyAfterQuietTime() {
    Event parents = createListing(600_000, List.of(LOWER, UPPER));
    Event merged = createListing(700_000, List.of(MERGED));
    assertThat(findInvariants(FIRST_PUT, createListing(99_000, "", ""), parents, merged)).isEmpty();
    assertThat(findInvariants(FIRST_PUT, createListing(101_000, "", ""), parents, merged))
        .containsExactly("ATOMIC_SPLIT");
  }

  @Test
  void rejectsMergeThatIsUndone() {
    Event parentsAgain = createListing(10, List.of(LOWER, UPPER));
    assertThat(findInvariants(FIRST_PUT, createMerge(4, 5, true), parentsAgain))
        .containsOnly("ATOMIC_MERGE");
    assertThat(
            findInvariants(
                FIRST_PUT,
                createListing(2, List.of(LOWER, UPPER)),
                createMerge(4, 5, false),
                createListing(8, List.of(MERGED)),
                parentsAgain))
        .containsOnly("TILING");
  }

  @Test
  void countsSplitAtKeyOfEarlierMerge() {
    String key = RowFormat.formatKey(KEY);
    for (boolean isAcknowledged : List.of(false, true)) {
      List<Event> events =
          List.of(
              createListing(2, List.of(LOWER, UPPER)),
              createMerge(4, 5, isAcknowledged),
              createListing(8, List.of(MERGED)),
              // A listing that overlaps a change may show the state before it.
              new Event.Listing(createInterval(3, 10), List.of(LOWER, UPPER)),
              createListing(12, "", key, key, ""),
              new Event.Listing(createInterval(11, 14), List.of(MERGED)),
              createListing(16, "", key, key, ""));

      assertThat(SplitAnalysis.findSplits(events)).hasSize(2);
    }
  }

  @Test
  void rejectsLongMergeStalls() {
    var events = new ArrayList<Event>(List.of(createAcknowledged(0, 2000, new Put(1))));
    events.addAll(Collections.nCopies(300, createMerge(1, 2001, true)));
    assertThat(findInvariants(events.toArray(Event[]::new))).containsExactly("MERGE_AVAILABILITY");
  }

  @Test
  void rejectsSlowSettlingMissingFilesAndEmptyHistories() {
    assertThat(findInvariants(FIRST_PUT, new Event.Settling(createInterval(0, 30_000), true)))
        .isEmpty();
    assertThat(findInvariants(FIRST_PUT, new Event.Settling(createInterval(0, 30_001), true)))
        .containsExactly("ATOMIC_SPLIT");
    assertThat(
            findInvariants(
                FIRST_PUT, new Event.ClusterCheck(createInterval(2, 3), List.of("LIVE_FILES: 7"))))
        .containsExactly("LIVE_FILES");
    assertThat(findInvariants()).containsExactly("ANOMALY");
  }

  @Test
  void rejectsFileWithoutReplicaOnlyIfItNeverReturns() {
    Event unreachable =
        new Event.ClusterCheck(
            createInterval(2, 3), List.of("LIVE_FILES: 7 has no intact replica"));
    Event healthy = new Event.ClusterCheck(createInterval(4, 5), List.of());
    assertThat(findInvariants(FIRST_PUT, unreachable, healthy)).isEmpty();
    assertThat(findInvariants(FIRST_PUT, unreachable)).containsExactly("LIVE_FILES");
  }

  @Test
  void rejectsMissingQuorumOnlyIfItNeverReturns() {
    Event outage = new Event.ClusterCheck(createInterval(2, 3), List.of("AVAILABLE: no quorum"));
    Event healthy = new Event.ClusterCheck(createInterval(4, 5), List.of());
    assertThat(findInvariants(FIRST_PUT, outage, healthy)).isEmpty();
    assertThat(findInvariants(FIRST_PUT, outage)).containsExactly("AVAILABLE");
  }

  @Test
  void measuresSplitsAndRejectsSlowOnes() {
    var events = new ArrayList<Event>();
    var bounds = new ArrayList<>(List.of(""));
    for (int key = 0; key < 300; key++) {
      Interval time = createInterval(3000L * key, 3000L * key + (key < 4 ? 2500 : 10));
      events.add(new RowOperation(time, key, new Put(1), Outcome.ACKNOWLEDGED, false));
      events.add(new Event.SplitRequest(time, key, true));
      bounds.addAll(Collections.nCopies(2, RowFormat.formatKey(key)));
    }
    bounds.add("");
    events.add(createListing(900_000, bounds.toArray(String[]::new)));
    events.add(new Event.Fault(createInterval(0, 1), "kill", "region-server-1"));

    Verdict verdict = HistoryChecker.checkHistory(events);

    assertThat(verdict.splitUnavailability()).isEqualTo(new Distribution(300, 10, 2500, 2500));
    assertThat(verdict.faultedSplitUnavailability().count()).isEqualTo(1);
    assertThat(verdict.violations()).singleElement().asString().startsWith("SPLIT_AVAILABILITY");
  }

  @Test
  void checksLongHistoryOfOverlappingWrites() {
    var events = new ArrayList<Event>();
    RowState state = RowState.ABSENT;
    for (int index = 1; index <= 5_000; index++) {
      state = state.applyPut(index);
      events.add(createAcknowledged(index - 1, index + 1, new Put(index)));
      events.add(createAcknowledged(index - 2, index + 2, new Read(state)));
    }
    assertThat(HistoryChecker.checkHistory(events).violations()).isEmpty();
    events.add(readPuts(6_000, 4_990, 4_991, 4_992));
    assertThat(HistoryChecker.checkHistory(events).violations()).hasSize(1);
  }

  @Test
  void readsTheEventsThatItWrote(@TempDir Path directory) throws IOException {
    List<Event> events =
        List.of(
            FIRST_PUT,
            createFailed(Outcome.UNKNOWN, new CheckAndPut(1, 2, null)),
            createFailed(Outcome.UNKNOWN, new Action.Increment(1, null)),
            createFailed(Outcome.REFUSED, new Action.Append("a", null)),
            createAcknowledged(2, 3, new Action.DeleteRow()),
            createScan(true, 9, 5),
            createListing(2, "", "\u00ff", "\u00ff", ""),
            createMerge(2, 3, true),
            new Event.Settling(createInterval(0, 1), true));
    Path file = directory.resolve("history.jsonl");

    History.writeEvents(events, file);

    assertThat(Files.readAllLines(file)).hasSameSizeAs(events);
    assertThat(History.readEvents(file)).isEqualTo(events);
  }

  private static List<String> findInvariants(Event... events) {
    return HistoryChecker.checkHistory(List.of(events)).violations().stream()
        .map(violation -> violation.substring(0, violation.indexOf(':')))
        .toList();
  }

  private static List<String> findStreamInvariants(long... values) {
    return findInvariants(createStreamedPuts(values).toArray(Event[]::new));
  }

  /**
   * Returns the acknowledged puts of 1 and 2, a rejected put of 3, and a stream of {@code values}.
   */
  private static List<Event> createStreamedPuts(long... values) {
    var events =
        new ArrayList<>(
            List.of(
                FIRST_PUT,
                createAcknowledged(2, 3, new Put(2)),
                createFailed(Outcome.REFUSED, new Put(3))));
    for (long value : values) {
      events.add(new Event.StreamedChange(createInterval(4, 4), KEY, new Put(value)));
    }
    events.add(new Event.StreamEnd(createInterval(4, 5)));
    return events;
  }

  private static Interval createInterval(long startMillis, long endMillis) {
    return new Interval(startMillis * 1_000_000, endMillis * 1_000_000);
  }

  private static Event createAcknowledged(long startMillis, long endMillis, Action action) {
    return new RowOperation(
        createInterval(startMillis, endMillis), KEY, action, Outcome.ACKNOWLEDGED, false);
  }

  private static Event createFailed(Outcome outcome, Action action) {
    return new RowOperation(createInterval(2, 3), KEY, action, outcome, false);
  }

  private static Event createClockJump(long startMillis, long endMillis, long offsetDays) {
    long offsetMicros = TimeUnit.DAYS.toMicros(offsetDays);
    return new Event.WrongClocks(
        createInterval(startMillis, endMillis), offsetMicros, offsetMicros);
  }

  private static Event readVersions(long startMillis, long value, Long... versions) {
    return createAcknowledged(
        startMillis, startMillis + 1, new Read(new RowState(value, List.of(versions), 0, "")));
  }

  private static Event readPuts(long startMillis, long... values) {
    RowState state = RowState.ABSENT;
    for (long value : values) {
      state = state.applyPut(value);
    }
    return createAcknowledged(startMillis, startMillis + 1, new Read(state));
  }

  private static Event.RangeScan createScan(boolean isReverse, int limit, int... keys) {
    List<ScannedRow> rows =
        Arrays.stream(keys)
            .mapToObj(key -> new ScannedRow(key, RowState.ABSENT.applyPut(1)))
            .toList();
    return new Event.RangeScan(createInterval(2, 3), 0, 10, isReverse, limit, rows);
  }

  private static Event createListing(long startMillis, String... bounds) {
    return createListing(
        startMillis,
        IntStream.range(0, bounds.length / 2)
            .mapToObj(index -> new ListedRegion(index, bounds[2 * index], bounds[2 * index + 1], 1))
            .toList());
  }

  private static Event createListing(long startMillis, List<ListedRegion> regions) {
    return new Event.Listing(createInterval(startMillis, startMillis + 1), regions);
  }

  private static Event createMerge(long startMillis, long endMillis, boolean isAcknowledged) {
    return new Event.MergeRequest(
        createInterval(startMillis, endMillis), LOWER, UPPER, isAcknowledged);
  }
}
