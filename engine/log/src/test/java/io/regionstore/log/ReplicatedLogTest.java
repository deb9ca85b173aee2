package io.regionstore.log;

import static io.regionstore.log.LogFixture.LOG_ID;
import static io.regionstore.log.LogFixture.listRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedCoordination.UnknownOutcome;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicatedLogTest {
  /** Four entries of this size fill a segment. */
  private static final int ENTRY_BYTES = 240;

  private final LogFixture fixture = new LogFixture(1, "1KiB");
  private final Simulation simulation = fixture.simulation;
  private final InMemoryFiles files = fixture.files;

  @Test
  void sharesAppendsAndBarriersAmongConcurrentRequests() {
    var large = new LogFixture(1, "32MiB");
    WriteAheadLog log = large.createLog();
    List<CompletableFuture<Void>> requests = new ArrayList<>();
    for (int index = 0; index < 800; index++) {
      requests.add(large.appendEntry(log, 100));
      requests.add(log.awaitReadBarrier());
      large.simulation.runFor(Duration.ofNanos(125_000));
    }
    large.await(Futures.awaitAll(requests));
    assertThat(large.files.appendCount).isLessThanOrEqualTo(102);
    assertThat(large.files.barrierCount).isLessThanOrEqualTo(102);
    assertThat(log.getPendingBytes()).isZero();
    assertThat(large.recoverLsns(0)).isEqualTo(listRange(1, 800));
  }

  @Test
  void sendsEntryOfSingleWriterWithoutDelay() {
    WriteAheadLog log = fixture.createLog();
    fixture.await(fixture.appendEntry(log, 1));
    CompletableFuture<Void> second = fixture.appendEntry(log, 1);
    simulation.runFor(Duration.ofNanos(10_000));
    assertThat(files.appendCount).isEqualTo(2);
    fixture.await(second);
  }

  @Test
  void lengthensTheIntervalOnlyWhileEntriesKeepArriving() {
    var large = new LogFixture(1, "64MiB");
    WriteAheadLog log = large.createLog();
    for (int index = 0; index < 800; index++) {
      CompletableFuture<Void> _ = large.appendEntry(log, 8 << 10);
      large.simulation.runFor(Duration.ofNanos(125_000));
    }
    assertThat(large.files.appendCount).as("appends in 100 ms").isBetween(22, 32);
    int appendCount = large.files.appendCount;
    while (large.files.appendCount == appendCount) {
      CompletableFuture<Void> _ = large.appendEntry(log, 8 << 10);
      large.simulation.runFor(Duration.ofNanos(125_000));
    }

    CompletableFuture<Void> last = large.appendEntry(log, 1);
    large.simulation.runFor(Duration.ofNanos(3_600_000));

    assertThat(large.files.appendCount).isEqualTo(appendCount + 2);
    large.await(last);
  }

  @Test
  void sendsALargeBatchBeforeItsIntervalEnds() {
    var large = new LogFixture(1, "64MiB");
    WriteAheadLog log = large.createLog();

    for (int index = 0; index < 200; index++) {
      CompletableFuture<Void> _ = large.appendEntry(log, 64 << 10);
      large.simulation.runFor(Duration.ofNanos(500_000));
    }

    assertThat(large.files.appendCount).as("appends of 256 KiB").isBetween(45, 55);
  }

  @Test
  void keepsTheOrderOfLargeBatchesThatARollSendsAgain() {
    var large = new LogFixture(1, "64MiB");
    WriteAheadLog log = large.createLog();
    large.files.filesById.get(1L).isStalled = true;
    List<CompletableFuture<Void>> appends = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      appends.add(large.appendEntry(log, 300 << 10));
      large.simulation.runFor(Duration.ofMillis(60));
    }

    large.await(Futures.awaitAll(appends));

    assertThat(large.recoverLsns(0)).isEqualTo(listRange(1, 40));
  }

  @Test
  void keepsTheOrderIfARollOvertakesACompression() {
    var large = new LogFixture(1, "64MiB");
    WriteAheadLog log = large.createLog();
    large.files.filesById.get(1L).isStalled = true;
    CompletableFuture<Void> sent = large.appendEntry(log, 1 << 20);
    large.simulation.runFor(Duration.ofMillis(50));
    large.writer.setBackgroundLatency(Duration.ofSeconds(10));

    large.await(CompletableFuture.allOf(sent, large.appendEntry(log, 1 << 20)));

    assertThat(large.recoverLsns(0)).containsExactly(1L, 2L);
  }

  @Test
  void replaysEntryOfMaximumSize() {
    WriteAheadLog log = fixture.createLog();
    fixture.await(
        CompletableFuture.allOf(
            fixture.appendEntry(log, 0),
            fixture.appendEntry(log, 100 << 20),
            fixture.appendEntry(log, 5)));
    assertThat(fixture.recoverLsns(0)).containsExactly(1L, 2L, 3L);
  }

  @Test
  void rollsToSpareAndKeepsAppendingWhileCoordinationIsDown() {
    WriteAheadLog log = fixture.createLog();
    simulation.getCoordination().setAvailable(false);
    files.filesById.get(1L).isFenced = true;
    fixture.appendOneByOne(log, 30, ENTRY_BYTES);
    assertThat(log.awaitFenced()).isNotDone();
    simulation.getCoordination().healAll();
    assertThat(fixture.recoverLsns(0)).isEqualTo(listRange(1, 30));
  }

  @Test
  void usesSegmentOnlyAfterServersOfPredecessorHaveStoredCatalogVersion() {
    WriteAheadLog log = fixture.createLog();
    long lastSpareId = files.filesById.lastKey();
    var sync = new CompletableFuture<Void>();
    files.filesById.get(lastSpareId).catalogVersionSync = sync;
    files.filesById.values().forEach(file -> file.isFenced = true);

    CompletableFuture<Void> append = fixture.appendEntry(log, ENTRY_BYTES);
    simulation.runFor(Duration.ofSeconds(3));
    assertThat(files.filesById.lastKey()).isGreaterThan(lastSpareId);
    assertThat(append).isNotDone();

    fixture.writer.getContext().environment().getEventLoop().execute(() -> sync.complete(null));
    fixture.await(append);
    assertThat(fixture.recoverLsns(0)).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 5})
  void replaysStartedLogAfterFailureOfAllSegments(int closingWriterCount) {
    files.closingWriterCount = closingWriterCount;
    fixture.await(fixture.writerService.createLog(LOG_ID));

    files.isCreationStalled = true;
    simulation.runFor(Duration.ofMillis(10));
    files.filesById.values().forEach(file -> file.isFenced = true);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(fixture.recoverLsns(0)).isEmpty();
  }

  @Test
  void keepsStalledSegmentIfWritersOfSparesAreClosed() {
    WriteAheadLog log = fixture.createLog();
    files.isCreationStalled = true;
    files.filesById.values().forEach(file -> file.isStalled = true);
    files.filesById.tailMap(2L).values().forEach(file -> file.isWriterClosed = true);

    CompletableFuture<Void> _ = fixture.appendEntry(log, 1);
    simulation.runFor(Duration.ofSeconds(3));

    assertThat(files.filesById.get(1L).isFenced).isFalse();
  }

  @Test
  void rollsAwayFromStalledSegment() {
    WriteAheadLog log = fixture.createLog();
    files.filesById.get(1L).isStalled = true;
    CompletableFuture<Void> append = fixture.appendEntry(log, 1);
    CompletableFuture<Void> barrier = log.awaitReadBarrier();
    simulation.runFor(Duration.ofMillis(300));
    assertThat(log.getStallDuration()).isEqualTo(Duration.ofMillis(300));
    fixture.await(CompletableFuture.allOf(append, barrier));
    assertThat(log.getStallDuration()).isZero();
    assertThat(fixture.recoverLsns(0)).containsExactly(1L);
  }

  @Test
  void reportsNoStallWhileBacklogAdvances() {
    var large = new LogFixture(1, "64MiB");
    WriteAheadLog log = large.createLog();
    large.files.filesById.get(1L).syncDelay = Duration.ofMillis(300);
    for (int index = 0; index < 24; index++) {
      CompletableFuture<Void> _ = large.appendEntry(log, 1 << 20);
    }
    for (int step = 0; step < 15; step++) {
      large.simulation.runFor(Duration.ofMillis(100));
      assertThat(log.getPendingBytes()).isPositive();
      assertThat(log.getStallDuration()).isLessThan(Duration.ofMillis(310));
    }
  }

  @Test
  void reportsSlowDisksAsStallOnlyAfterGracePeriod() {
    WriteAheadLog log = fixture.createLog();
    files.filesById.get(1L).syncDelay = Duration.ofMinutes(1);
    CompletableFuture<Void> _ = fixture.appendEntry(log, 1);
    simulation.runFor(Duration.ofSeconds(8));
    assertThat(log.getStallDuration()).isLessThanOrEqualTo(Duration.ofMillis(500));
    simulation.runFor(Duration.ofSeconds(5));
    assertThat(log.getStallDuration()).isEqualTo(Duration.ofSeconds(3));
  }

  @Test
  void countsNoPauseOfItsOwnLoopAsStall() {
    WriteAheadLog log = fixture.createLog();
    files.filesById.get(1L).syncDelay = Duration.ofMillis(10);
    CompletableFuture<Void> append = fixture.appendEntry(log, 1);
    fixture.writer.pause();
    simulation.runFor(Duration.ofSeconds(2));

    assertThat(append).isNotDone();
    assertThat(log.getStallDuration()).isEqualTo(Duration.ofMillis(100));
  }

  @Test
  void replacesDegradedSegmentAndSpareAndSealsOrDeletesThem() {
    WriteAheadLog log = fixture.createLog();
    fixture.appendOneByOne(log, 1, 1);
    files.filesById.get(1L).shouldReplace = true;
    files.filesById.get(2L).shouldReplace = true;
    fixture.appendOneByOne(log, 1, 1);
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(files.filesById.keySet()).containsExactly(1L, 3L, 4L, 5L);
    assertThat(files.filesById.get(1L).isSealed).isTrue();
    assertThat(fixture.recoverLsns(0)).containsExactly(1L, 2L);
  }

  @Test
  void truncatesOnlyWholeOldestSegments() {
    WriteAheadLog log = fixture.createLog();
    fixture.appendOneByOne(log, 14, ENTRY_BYTES);
    assertThat(log.findTruncationLsn(1 << 20)).isZero();
    assertThat(log.findTruncationLsn(2_000)).isEqualTo(8);
    log.truncateThrough(10);
    assertThat(log.getRetainedBytes()).isEqualTo(6 * (ENTRY_BYTES + 28));
    simulation.runFor(Duration.ofSeconds(1));
    assertThat(files.filesById.firstKey()).isEqualTo(3);
    assertThat(fixture.recoverLsns(0)).isEqualTo(listRange(9, 14));
  }

  @Test
  void skipsSegmentsAtOrBelowFromLsn() {
    fixture.appendOneByOne(fixture.createLog(), 40, ENTRY_BYTES);
    assertThat(fixture.recoverLsns(37)).containsExactly(38L, 39L, 40L);
    assertThat(files.readBytes).isLessThan(2_000);
  }

  @Test
  void reportsMissingEntriesAsCorruption() {
    fixture.appendOneByOne(fixture.createLog(), 12, ENTRY_BYTES);
    InMemoryFiles.StoredFile second = files.filesById.get(2L);
    second.bytes = Arrays.copyOf(second.bytes, second.bytes.length - 1);
    assertThatThrownBy(() -> fixture.recoverLsns(0)).hasMessageContaining("lsn=8 through lsn=8");
    second.bytes = new byte[0];
    assertThatThrownBy(() -> fixture.recoverLsns(0)).hasMessageContaining("lsn=5 through lsn=8");
    files.filesById.get(1L).bytes = new byte[0];
    assertThatThrownBy(() -> fixture.recoverLsns(0)).hasMessageContaining("lsn=1 through lsn=8");
  }

  @Test
  void neverTakesReadTimeoutForEndOfLog() {
    fixture.appendOneByOne(fixture.createLog(), 12, ENTRY_BYTES);
    files.failingReadCount = 2;
    assertThat(fixture.recoverLsns(0)).isEqualTo(listRange(1, 12));
    files.failingReadCount = Integer.MAX_VALUE;
    assertThatThrownBy(() -> fixture.recoverLsns(0)).hasMessageContaining("timed out");
  }

  @Test
  void rejectsReplayOrDeletionOfLogThatIsOpenOrAbsent() {
    LogService service = fixture.recoveryService;
    fixture.assertFailsWith(service.replayLog(LOG_ID, 0, (_, _, _, _) -> {}), ErrorCode.NOT_FOUND);
    fixture.createLog();
    fixture.assertFailsWith(
        service.replayLog(LOG_ID, 0, (_, _, _, _) -> {}), ErrorCode.INVALID_ARGUMENT);
    fixture.assertFailsWith(service.deleteLog(LOG_ID), ErrorCode.INVALID_ARGUMENT);
    fixture.assertFailsWith(service.createLog(LOG_ID), ErrorCode.ALREADY_EXISTS);
  }

  @Test
  void idleLogFindsItselfFenced() {
    WriteAheadLog log = fixture.createLog();
    fixture.await(fixture.recoveryService.fenceLog(LOG_ID));
    simulation.await(log.awaitFenced(), Duration.ofMillis(600));
    fixture.assertFailsWith(log.awaitReadBarrier(), ErrorCode.FENCED);
    fixture.assertFailsWith(fixture.appendEntry(log, 1), ErrorCode.FENCED);
  }

  @Test
  void doesNotCreateLogThatWasFencedAndDeleted() {
    fixture.await(fixture.recoveryService.fenceLog(LOG_ID));
    fixture.assertFailsWith(fixture.writerService.createLog(LOG_ID), ErrorCode.FENCED);
    fixture.await(fixture.recoveryService.deleteLog(LOG_ID));
    assertThat(fixture.await(fixture.recoveryService.listLogIds())).isEmpty();
    fixture.assertFailsWith(fixture.writerService.createLog(LOG_ID), ErrorCode.FENCED);
  }

  @Test
  void acknowledgesNothingAfterDelayedCreateRestoresDeletedRecord() {
    WriteAheadLog log = fixture.createLog();
    fixture.writer.pause();
    fixture.await(fixture.recoveryService.fenceLog(LOG_ID));
    fixture.await(fixture.recoveryService.deleteLog(LOG_ID));
    var records = new LogRecordStore(fixture.recoverer.getContext().coordinationStore());
    fixture.await(records.createRecord(LOG_ID, LogRecordStore.createBuilder().build()));
    fixture.writer.resume();
    fixture.assertFailsWith(fixture.appendEntry(log, 1), ErrorCode.FENCED);
    assertThatThrownBy(() -> fixture.recoverLsns(0)).hasMessageContaining("does not exist");
  }

  @ParameterizedTest
  @EnumSource
  void resolvesUnknownOutcomeOfEveryRecordWrite(UnknownOutcome outcome) {
    simulation.getCoordination().failNextWrite(_ -> true, outcome);
    WriteAheadLog log = fixture.createLog();
    simulation.getCoordination().failNextWrite(_ -> true, outcome);
    fixture.appendOneByOne(log, 20, ENTRY_BYTES);
    simulation.getCoordination().failNextWrite(_ -> true, outcome);
    assertThat(fixture.recoverLsns(0)).isEqualTo(listRange(1, 20));
  }
}
