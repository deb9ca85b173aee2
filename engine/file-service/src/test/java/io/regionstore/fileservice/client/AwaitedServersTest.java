package io.regionstore.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import org.junit.jupiter.api.Test;

/** The waits of a master's client that are not those of a seal. */
class AwaitedServersTest {
  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Client client = cluster.startClient();
  private final FileServiceClient masterFiles =
      new FileServiceClient(cluster.startClient().process().getContext(), /* isMetadata= */ true);

  @Test
  void namesAbsentServersUntilFirstLogIsCreated() {
    cluster.nodes.subList(1, 3).forEach(node -> node.process.kill());
    cluster.runForSeconds(2);

    cluster.awaitFailure(masterFiles.createFile(FileKind.LOG_SEGMENT, 1));
    assertThat(masterFiles.getAwaitedServerNames()).containsExactly("server-1", "server-2");

    cluster.nodes.get(1).start();
    cluster.await(masterFiles.createFile(FileKind.LOG_SEGMENT, 1));
    assertThat(masterFiles.getAwaitedServerNames()).isEmpty();
  }

  @Test
  void namesAbsentHoldersOnlyForReadOfMaster() {
    long fileId = cluster.writeStoreFile(client, SimulatedFileCluster.createContent(1, 100));
    cluster.nodes.forEach(node -> node.process.kill());
    cluster.await(masterFiles.declareServerLost("server-0"));

    cluster.awaitFailure(masterFiles.read(fileId, 0, 100));
    assertThat(masterFiles.getAwaitedServerNames()).containsExactly("server-1", "server-2");
    cluster.awaitFailure(client.files().read(fileId, 0, 100));
    assertThat(client.files().getAwaitedServerNames()).isEmpty();

    cluster.nodes.get(1).start();
    cluster.await(masterFiles.read(fileId, 0, 100));
    assertThat(masterFiles.getAwaitedServerNames()).isEmpty();
  }
}
