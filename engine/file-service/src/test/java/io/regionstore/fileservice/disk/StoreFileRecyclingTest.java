package io.regionstore.fileservice.disk;

import static io.regionstore.fileservice.SimulatedFileCluster.CREATOR_ID;
import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.simulation.NetworkRule;
import java.util.Arrays;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreFileRecyclingTest {
  private static final int DELETED_BYTES = 3 << 20;

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Client client = cluster.startClient();
  private final Node node = cluster.nodes.getFirst();

  @BeforeEach
  void deleteStoreFile() {
    cluster.await(
        client.files().deleteFile(cluster.writeStoreFile(client, createContent(1, DELETED_BYTES))));
    cluster.runForSeconds(1);
  }

  @Test
  void overwritesDeletedFileAndFreesWhatAShorterContentLeaves() {
    FileWriter writer = createFile(DELETED_BYTES);
    assertThat(getDiskBytes(writer)).isGreaterThan(DELETED_BYTES);

    byte[] content = createContent(2, 100_000);
    cluster.append(writer, content, 0, content.length);
    cluster.await(writer.seal());
    cluster.runForSeconds(1);

    assertThat(node.disk.getUsedBytes()).isLessThan(2L * content.length);
    node.restartAfter(node.disk::losePower);
    cluster.assertReplica(client, node, writer.getFileId(), content);
  }

  @Test
  void recoversNoOldPageOfAnUnfinishedFile() {
    FileWriter writer = createFile(DELETED_BYTES);
    byte[] content = createContent(2, FileMethods.CHUNK_BYTES);
    cluster.append(writer, content, 0, content.length);
    cluster.runForSeconds(1);
    client.process().kill();
    cluster.nodes.forEach(server -> server.restartAfter(server.disk::losePower));

    Client reader = cluster.startClient();

    assertThat(cluster.await(reader.files().fenceAndSeal(writer.getFileId())))
        .isEqualTo(content.length);
    cluster.assertContent(reader, writer.getFileId(), content, content.length);
  }

  @Test
  void deletesRecycledFileThatItsLastReplicaUsedLessThanHalfOf() {
    FileWriter writer = createFile(DELETED_BYTES);
    byte[] content = createContent(2, 3 * FileMethods.CHUNK_BYTES);
    cluster.append(writer, content, 0, content.length);
    cluster.runForSeconds(1);
    assertThat(getDiskBytes(writer)).isGreaterThan(DELETED_BYTES);

    client.process().kill();
    cluster.await(cluster.startClient().files().deleteFile(writer.getFileId()));
    cluster.runForSeconds(1);

    assertThat(node.disk.getUsedBytes()).isLessThan(100_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesDeletedBytesIfFinishIsLost(boolean restartsServer) {
    byte[] deletedBytes = Arrays.copyOfRange(createContent(1, DELETED_BYTES), 2_000_000, 2_000_032);
    cluster
        .simulation
        .getNetwork()
        .dropMessages(NetworkRule.matchRequests(FileMethods.STORE_FILE_WRITER.finish()));
    FileWriter writer = createFile(DELETED_BYTES);
    byte[] content = createContent(2, 100_000);
    cluster.append(writer, content, 0, content.length);
    cluster.await(writer.seal());
    cluster.runForSeconds(1);
    assertThat(node.disk.listFilesContaining(deletedBytes)).hasSize(1);

    if (restartsServer) {
      node.restartAfter(() -> {});
    }
    cluster.runForSeconds(125);

    assertThat(node.disk.listFilesContaining(deletedBytes)).isEmpty();
    cluster.assertReplica(client, node, writer.getFileId(), content);
  }

  @Test
  void givesNoLargeFileToASmallOne() {
    assertThat(getDiskBytes(createFile(DELETED_BYTES / 2))).isZero();
  }

  @Test
  void freesAFileThatNoWriterTakes() {
    assertThat(node.disk.getUsedBytes()).isGreaterThan(DELETED_BYTES);

    cluster.runForSeconds(25);

    assertThat(node.disk.getUsedBytes()).isLessThan(100_000);
  }

  private FileWriter createFile(long expectedLength) {
    FileWriter writer =
        cluster.await(client.files().createFile(FileKind.STORE_FILE, CREATOR_ID, expectedLength));
    cluster.runForSeconds(1);
    return writer;
  }

  private long getDiskBytes(FileWriter writer) {
    return node.disk.getSizeBytes(node.findReplicaName(writer.getFileId()).orElseThrow());
  }
}
