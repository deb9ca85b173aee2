package io.regionstore.fileservice.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class DegradedReadTest {
  private static final int SHARD_LENGTH = 120_000;

  private final ShardFixture fixture = new ShardFixture(1, 10);
  private final SimulatedFileCluster cluster = fixture.cluster;
  private final long fileId = fixture.writeConvertedFile(6 * SHARD_LENGTH - 3);

  @Test
  void readsBlockFromOneServer() {
    fixture.assertContents();
    assertThat(countCalls(SHARD_LENGTH + 5, 16_000)).isOne();
    assertThat(countCalls(SHARD_LENGTH - 5, 16_000)).isEqualTo(2);
  }

  @Test
  void readsWithDeadPausedAndCorruptShard() {
    fixture.assertContents();
    fixture.getHolder(fileId, 0).process.kill();
    fixture.getHolder(fileId, 3).process.pause();
    fixture.getHolder(fileId, 5).corruptPage(fixture.getShardId(fileId, 5), 1);

    for (int index = 0; index < 6; index++) {
      int offset = index * SHARD_LENGTH + 11;
      assertThat(cluster.measureTime(() -> countCalls(offset, 1001)))
          .isLessThan(Duration.ofMillis(50));
    }
    fixture.assertContents();
  }

  @Test
  void failsAndNamesServersWithFourShardsAbsent() {
    List<Node> absentNodes =
        IntStream.range(0, 4).mapToObj(index -> fixture.getHolder(fileId, index)).toList();
    absentNodes.forEach(node -> node.process.kill());

    assertThat(cluster.awaitFailure(fixture.client.files().read(fileId, 0, 1)))
        .hasMessageContaining("only 5 are readable");
    assertThat(fixture.checkHealth().unavailableFiles())
        .containsExactly(
            new FileHealthReport.UnavailableFile(
                fileId, absentNodes.stream().map(node -> node.name).toList()));
    absentNodes.getLast().start();
    fixture.assertContents();
  }

  @Test
  void returnsToDirectReadsAfterRebuild() {
    fixture.assertContents();
    fixture.getHolder(fileId, 0).process.kill();
    fixture.convertFiles();

    assertThat(countCalls(0, 100)).isEqualTo(6);
    cluster.runForSeconds(1);
    assertThat(countCalls(0, 100)).isOne();
  }

  @Test
  void readsRetainedFileWithoutCoordinators() {
    fixture.client.files().retainCachedFiles(Set.of(fileId));
    cluster.runForSeconds(1);
    fixture.simulation.getCoordination().setAvailable(false);

    fixture.assertContents();
  }

  /** Verifies a range, and returns the number of calls that its read took. */
  private int countCalls(int offset, int length) {
    NetworkRule calls =
        fixture
            .simulation
            .getNetwork()
            .delayMessages(NetworkRule.matchRequests(FileMethods.READ_SMALL), Duration.ZERO);
    assertThat(cluster.await(fixture.client.files().read(fileId, offset, length)))
        .isEqualTo(
            Arrays.copyOfRange(fixture.contentsByFileId.get(fileId), offset, offset + length));
    calls.remove();
    return calls.getMatchCount();
  }
}
