package io.regionstore.fileservice;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.simulation.SimulatedDisk;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;

/**
 * An open log segment with four acknowledged commits of one page, of which the lagging replica has
 * only the first. Times are simulated.
 */
public abstract class OpenSegmentFixture {
  public static final int COMMIT_BYTES = 1000;
  public static final int COMMIT_COUNT = 4;
  public static final byte[] CONTENT = createContent(1, COMMIT_COUNT * COMMIT_BYTES);
  public static final Duration PROMPT_RECOVERY = Duration.ofMillis(100);

  public final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  public final Client owner = cluster.startClient();
  public final Node first = cluster.nodes.get(0);
  public final Node second = cluster.nodes.get(1);
  public final Node lagging = cluster.nodes.get(2);
  public SimulatedDisk.Snapshot oldDiskOfFirst;
  public FileWriter writer;
  public long fileId;

  @BeforeEach
  void writeSegment() {
    writer = cluster.createLogSegment(owner);
    fileId = writer.getFileId();
    cluster.append(writer, CONTENT, 0, COMMIT_BYTES);
    cluster.runForSeconds(1);
    oldDiskOfFirst = first.disk.takeSnapshot();
    cluster.runForSeconds(5);
    cluster
        .simulation
        .getNetwork()
        .dropMessages(
            message ->
                message.source().equals(owner.process().getAddress())
                    && message.destination().equals(lagging.address));
    for (int offset = COMMIT_BYTES; offset < CONTENT.length; offset += COMMIT_BYTES) {
      cluster.append(writer, CONTENT, offset, COMMIT_BYTES);
    }
  }

  public void assertNeedsSecond() {
    second.process.pause();
    assertThat(cluster.awaitFailure(cluster.startClient().files().fenceAndSeal(fileId)))
        .hasMessageContaining(second.name);

    second.process.resume();
    assertRecoversWithin(Duration.ofSeconds(3));
  }

  public void assertRecoversWithin(Duration expectedMaximum) {
    Client recoverer = cluster.startClient();
    Duration elapsed =
        cluster.measureTime(
            () ->
                assertThat(cluster.await(recoverer.files().fenceAndSeal(fileId)))
                    .isEqualTo(CONTENT.length));
    assertThat(elapsed).isLessThan(expectedMaximum);
    cluster.assertContent(recoverer, fileId, CONTENT, CONTENT.length);
  }
}
