package io.regionstore.fileservice;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.NetworkRule;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Log segments whose third replica gets merged appends. */
class ThirdReplicaDelayTest {
  private static final int APPEND_COUNT = 200;
  private static final int APPEND_BYTES = 500;
  private static final byte[] CONTENT = createContent(1, APPEND_COUNT * APPEND_BYTES);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final FileWriter writer;

  ThirdReplicaDelayTest() {
    cluster.clientSettings = new Settings(Map.of("file-service.third-replica-delay", "100ms"));
    writer = cluster.createLogSegment(cluster.startClient());
  }

  @Test
  void sendsFewerAppends() {
    NetworkRule appends =
        cluster
            .simulation
            .getNetwork()
            .delayMessages(
                NetworkRule.matchRequests(FileMethods.LOG_SEGMENT_WRITER.append()), Duration.ZERO);

    appendPieces(0, APPEND_COUNT);

    assertThat(appends.getMatchCount()).isBetween(2 * APPEND_COUNT + 1, 9 * APPEND_COUNT / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void leavesAllBytesOnEachReplicaOfASealedFile(int survivorIndex) {
    appendPieces(0, APPEND_COUNT);
    cluster.await(writer.seal());
    cluster.runForSeconds(1);
    Client reader = cluster.startClient();

    cluster.nodes.get((survivorIndex + 1) % 3).losePower();
    cluster.nodes.get((survivorIndex + 2) % 3).losePower();

    cluster.assertContent(reader, writer.getFileId(), CONTENT, CONTENT.length);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void keepsAcknowledgedAppendsWhenAnyReplicaFails(int victimIndex) {
    appendPieces(0, 10);
    cluster.nodes.get(victimIndex).losePower();
    appendPieces(10, APPEND_COUNT);

    Client reader = cluster.startClient();
    assertThat(cluster.await(reader.files().fenceAndSeal(writer.getFileId())))
        .isEqualTo(CONTENT.length);
    cluster.assertContent(reader, writer.getFileId(), CONTENT, CONTENT.length);
  }

  private void appendPieces(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      cluster.append(writer, CONTENT, index * APPEND_BYTES, APPEND_BYTES);
    }
  }
}
