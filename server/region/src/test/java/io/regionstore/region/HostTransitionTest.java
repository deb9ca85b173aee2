package io.regionstore.region;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.protocol.MergeRegionsRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.ReleaseRegionRequest;
import io.regionstore.region.HostFixture.Server;
import io.regionstore.runtime.Failpoint;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostTransitionTest {
  private final HostFixture fixture = new HostFixture();
  private final Server owner = fixture.startOwner();

  /** Each half of the table has one row in a file and one in a memtable. */
  HostTransitionTest() {
    owner.writeRows("a=1", "x=1");
    owner.flushTable();
    owner.writeRows("b=2", "y=2");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 3})
  void splitsOnceHoweverManyCommitResponsesAreLost(int lostResponseCount) {
    fixture.metadata.lostResponseCount = lostResponseCount;

    fixture.await(owner.startSplit("m"));

    assertThat(fixture.metadata.lostResponseCount).isZero();
    assertThat(listStartKeys()).containsExactly("", "m");
    assertThat(owner.scanRegion("")).containsExactly("a=1", "b=2");
    assertThat(owner.scanRegion("m")).containsExactly("x=1", "y=2");
  }

  @ParameterizedTest
  @EnumSource(names = {"SPLIT_JOURNALED", "SPLIT_PREPARED", "SPLIT_PARENT_OFFLINE"})
  void reopensTheParentAfterACrashBeforeTheCommit(Failpoint failpoint) {
    fixture.crashAt(failpoint, owner, () -> owner.startSplit("m"));

    Server successor = fixture.failOver(owner);

    assertThat(listStartKeys()).containsExactly("");
    assertThat(successor.scanRegion("")).containsExactly("a=1", "b=2", "x=1", "y=2");
  }

  @ParameterizedTest
  @EnumSource(names = {"SPLIT_COMMITTED", "SPLIT_DAUGHTERS_OPEN"})
  void opensTheDaughtersAfterACrashAfterTheCommit(Failpoint failpoint) {
    fixture.crashAt(failpoint, owner, () -> owner.startSplit("m"));

    Server successor = fixture.failOver(owner);

    assertThat(successor.scanRegion("")).containsExactly("a=1", "b=2");
    assertThat(successor.scanRegion("m")).containsExactly("x=1", "y=2");
  }

  @Test
  void mergesTwoRegionsWithTheirUnflushedRows() {
    fixture.await(owner.startSplit("m"));
    owner.writeRows("b=3", "z=3");
    List<RegionRecord> records = fixture.metadata.listRecords();

    fixture.await(
        owner.host.mergeRegions(
            MergeRegionsRequest.newBuilder()
                .setFirstRegionId(records.get(0).getRegionId())
                .setSecondRegionId(records.get(1).getRegionId())
                .build()));

    assertThat(listStartKeys()).containsExactly("");
    assertThat(fixture.failOver(owner).scanRegion(""))
        .containsExactly("a=1", "b=3", "x=1", "y=2", "z=3");
  }

  @Test
  void movesARegionWithItsUnflushedRows() {
    Server target = fixture.startServer();

    fixture.await(
        owner.host.releaseRegion(
            ReleaseRegionRequest.newBuilder()
                .setServerId(owner.id)
                .setRegionId(1)
                .setTargetServerId(target.id)
                .setTargetAddress(target.process.getAddress().toString())
                .build()));

    assertThat(owner.host.hasOwnedRegions()).isFalse();
    assertThat(fixture.failOver(target).scanRegion("")).containsExactly("a=1", "b=2", "x=1", "y=2");
  }

  @Test
  void compactsTheFilesOfARegionIntoOne() {
    fixture.await(owner.startMaintenance(/* isCompaction= */ true));

    assertThat(fixture.metadata.listRecords().getFirst().getFilesList()).hasSize(1);
    assertThat(owner.scanRegion("")).containsExactly("a=1", "b=2", "x=1", "y=2");
  }

  private List<String> listStartKeys() {
    return fixture.metadata.listRecords().stream()
        .map(record -> record.getStartKey().toStringUtf8())
        .toList();
  }
}
