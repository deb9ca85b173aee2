package io.regionstore.log;

import static io.regionstore.log.LogFixture.LOG_ID;
import static io.regionstore.log.LogFixture.listRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.runtime.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TailReplayTest {
  @Test
  void replaysExactlyTheEntriesAfterEveryPosition() {
    var fixture = new LogFixture(1, "1KiB");
    WriteAheadLog log = fixture.createLog();
    var positions = new ArrayList<>(List.of(log.getEndPosition()));
    for (int index = 0; index < 14; index++) {
      CompletableFuture<Void> append = fixture.appendEntry(log, 240);
      positions.add(log.getEndPosition());
      fixture.await(append);
      fixture.simulation.runFor(Duration.ofMillis(10));
      positions.add(log.getEndPosition());
    }

    for (LogPosition position : positions) {
      assertThat(fixture.await(replayTail(fixture, position)))
          .isEqualTo(listRange(position.lsn() + 1, 14));
    }
  }

  @Test
  void replaysRetainedEntriesAfterPositionInDroppedSegment() {
    var fixture = new LogFixture(1, "1KiB");
    WriteAheadLog log = fixture.createLog();
    fixture.appendOneByOne(log, 2, 240);
    LogPosition position = log.getEndPosition();
    fixture.appendOneByOne(log, 12, 240);
    log.truncateThrough(8);
    fixture.simulation.runFor(Duration.ofSeconds(1));

    assertThat(fixture.await(replayTail(fixture, position))).isEqualTo(listRange(9, 14));
  }

  @Test
  void decodesDeltaWhoseDictionaryPrecedesPosition() {
    var fixture = new LogFixture(1, "32MiB");
    WriteAheadLog log = fixture.createLog();
    fixture.appendOneByOne(log, 1, 240);
    byte[] entry = new byte[2 << 20];
    fixture.simulation.getRandom().nextBytes(entry);

    LogPosition position =
        fixture.await(
            log.runWithDictionary(
                entry,
                entry.length,
                () -> {
                  LogPosition beforeDelta = log.getEndPosition();
                  return fixture.appendEntry(log, entry).thenApply(_ -> beforeDelta);
                }));

    assertThat(fixture.await(replayTail(fixture, position))).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void rejectsPositionBeyondSealedLog(int entryCount) {
    var fixture = new LogFixture(1, "1KiB");
    WriteAheadLog log = fixture.createLog();
    fixture.appendOneByOne(log, entryCount, 240);

    fixture.assertFailsWith(
        replayTail(fixture, log.getEndPosition().withLsn(entryCount + 1)), ErrorCode.CORRUPTED);
  }

  private static CompletableFuture<List<Long>> replayTail(
      LogFixture fixture, LogPosition position) {
    fixture.await(fixture.recoveryService.fenceLog(LOG_ID));
    List<Long> lsns = new ArrayList<>();
    return fixture
        .recoveryService
        .replayTail(LOG_ID, position, (lsn, _, _, _) -> lsns.add(lsn))
        .thenApply(_ -> lsns);
  }
}
