package io.regionstore.region;

import static io.regionstore.region.HostFixture.buildScan;
import static io.regionstore.region.HostFixture.createWrite;
import static io.regionstore.region.HostFixture.decodeRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.Rejection;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.region.HostFixture.Server;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Failpoint;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostRecoveryTest {
  private final HostFixture fixture = new HostFixture();
  private final Server owner = fixture.startOwner();

  @Test
  void replaysTheLogsOfTwoEarlierOwnersInOrder() {
    owner.writeRows("a=1", "b=1", "c=1");
    owner.flushTable();
    owner.writeRows("b=2", "c=2");
    Server second = fixture.failOver(owner);
    second.writeRows("c=3");

    assertThat(fixture.failOver(second).scanRegion("")).containsExactly("a=1", "b=2", "c=3");
  }

  @Test
  void acknowledgesNoWriteAfterItsLogIsFenced() {
    Server successor = fixture.startServer();
    fixture.await(successor.startTakeover(owner));

    CompletableFuture<Boolean> isAcknowledged =
        owner
            .host
            .write(createWrite("a=1"))
            .handle((response, failure) -> failure == null && response.getRejectionsCount() == 0);

    assertThat(fixture.await(isAcknowledged)).isFalse();
    assertThat(successor.scanRegion("")).isEmpty();
  }

  @Test
  void holdsARequestUntilItsRegionHasOpened() {
    owner.writeRows("a=1");
    Server successor = fixture.startServer();
    CompletableFuture<Void> opening = successor.startTakeover(owner);

    assertThat(opening).isNotDone();
    assertThat(successor.scanRegion("")).containsExactly("a=1");
  }

  @Test
  void rejectsAHeldRequestIfItsRegionKeepsOpening() {
    Server successor = fixture.startServer();
    fixture.metadata.isUnavailable = true;
    var _ = successor.startTakeover(owner);

    Rejection rejection = fixture.await(successor.host.scan(buildScan("").build())).getRejection();

    assertThat(rejection.getReason()).isEqualTo(Rejection.Reason.OFFLINE);
    assertThat(rejection.getIsOpening()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void ignoresARepeatedWriteAfterAFailover(boolean isFlushed) {
    long operationTimeNanos = TimeUnit.MICROSECONDS.toNanos(fixture.metadata.getUptimeMicros());
    WriteRequest write = createWrite(/* clientId= */ 5, operationTimeNanos, "a=first");
    assertThat(fixture.await(owner.host.write(write)).getRejectionsList()).isEmpty();
    owner.writeRows("a=second");
    if (isFlushed) {
      owner.flushTable();
    }
    Server successor = fixture.failOver(owner);

    assertThat(fixture.await(successor.host.write(write)).getRejectionsList()).isEmpty();

    assertThat(successor.scanRegion("")).containsExactly("a=second");
  }

  @Test
  void spillsALogThatExceedsTheMemtableMemoryOfItsNewOwner() {
    int rowCount = 240;
    String padding = "v".repeat(100 << 10);
    IntStream.range(0, rowCount)
        .forEach(index -> owner.writeRows("%03d=%s".formatted(index, padding)));
    owner.process.kill();
    Server successor = fixture.startServer(Map.of(RegionSettings.MEMTABLE_MEMORY.key(), "8MiB"));

    fixture.await(successor.startTakeover(owner));

    assertThat(fixture.metadata.listRecords().getFirst().getFilesList()).isNotEmpty();
    assertThat(successor.host.getUnflushedBytes()).isLessThanOrEqualTo(8 << 20);
    for (int index = 0; index < rowCount; index++) {
      String key = "%03d".formatted(index);
      ScanResponse page =
          fixture.await(successor.host.scan(buildScan(key).setMaxRowCount(1).build()));
      assertThat(decodeRows(page)).containsExactly(key + "=" + padding);
    }
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "FLUSH_STARTED",
        "FLUSH_WRITTEN",
        "FLUSH_COMMITTED",
        "COMPACTION_WRITTEN",
        "COMPACTION_COMMITTED"
      })
  void keepsEveryRowAfterACrashInAFlushOrCompaction(Failpoint failpoint) {
    owner.writeRows("a=1", "b=1");
    owner.flushTable();
    owner.writeRows("b=2");

    fixture.crashAt(failpoint, owner, () -> owner.startMaintenance(/* isCompaction= */ true));

    assertThat(fixture.failOver(owner).scanRegion("")).containsExactly("a=1", "b=2");
  }
}
