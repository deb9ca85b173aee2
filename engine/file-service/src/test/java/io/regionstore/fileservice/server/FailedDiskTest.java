package io.regionstore.fileservice.server;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.fileservice.wire.CopyRequest;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedDisk.FailureMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A disk that fails under a running file server. */
class FailedDiskTest {
  private static final byte[] CONTENT = createContent(1, 300_000);

  /** Exceeds the timeout of the disk probe, plus the interval of a client's status probes. */
  private static final int DETECTION_SECONDS = 13;

  enum DiskFault {
    ALL_CALLS_FAIL,
    WRITES_FAIL,
    CALLS_HANG
  }

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Client client = cluster.startClient();
  private final long fileId = cluster.writeStoreFile(client, CONTENT);
  private final Node target = cluster.nodes.getFirst();

  @ParameterizedTest
  @EnumSource
  void replacesReplicasAndAvoidsServer(DiskFault fault) {
    Node spare = cluster.addNode();
    FileRepairer repairer = cluster.startRepairer();

    injectFault(fault);
    cluster.waitUntilHealthy(repairer);

    assertThat(target.server.findUnreadyReason()).get().asString().contains("disk has failed");
    assertThat(client.files().listFileServers().getFirst().state()).hasToString("DISK_FAILED");
    assertThat(cluster.getReplicaNodes(client, fileId)).hasSize(3).doesNotContain(target);
    cluster.assertReplica(client, spare, fileId, CONTENT);
    for (int count = 0; count < 10; count++) {
      long newFileId = cluster.writeStoreFile(client, CONTENT);
      assertThat(cluster.getReplicaNodes(client, newFileId)).hasSize(3).doesNotContain(target);
    }
  }

  @ParameterizedTest
  @EnumSource
  void servesAgainOnceDiskRecovers(DiskFault fault) {
    FileRepairer repairer = cluster.startRepairer();
    injectFault(fault);
    long newFileId = cluster.writeStoreFile(client, CONTENT);
    assertThat(cluster.await(repairer.checkHealth()).underReplicatedSamples())
        .hasSize(2)
        .anyMatch(sample -> sample.contains(target.name + " has a failed disk"));

    recoverDisk();
    cluster.waitUntilHealthy(repairer);

    assertThat(target.server.findUnreadyReason()).isEmpty();
    cluster.assertReplica(client, target, fileId, CONTENT);
    cluster.assertReplica(client, target, newFileId, CONTENT);
  }

  @ParameterizedTest
  @EnumSource
  void sealsAndRepairsOpenFile(DiskFault fault) {
    FileWriter segment = cluster.createLogSegment(client);
    cluster.append(segment, CONTENT, 0, CONTENT.length);
    Node spare = cluster.addNode();

    injectFault(fault);
    cluster.waitUntilHealthy(cluster.startRepairer());

    cluster.assertReplica(client, spare, segment.getFileId(), CONTENT);
  }

  @Test
  void copiesLastReplicaFromDiskThatOnlyReads() {
    injectFault(DiskFault.WRITES_FAIL);
    cluster.nodes.subList(1, 3).forEach(node -> node.restartAfter(node.disk::wipe));
    Node spare = cluster.addNode();

    cluster.waitUntilHealthy(cluster.startRepairer());

    cluster.assertReplica(client, spare, fileId, CONTENT);
  }

  @Test
  void confirmsNoCopyOnFailedDisk() {
    CopyRequest request =
        CopyRequest.newBuilder()
            .setFileId(fileId)
            .setLength(CONTENT.length)
            .setServerName(target.name)
            .build();

    injectFault(DiskFault.ALL_CALLS_FAIL);

    assertThat(cluster.awaitFailure(cluster.call(client, target, FileMethods.COPY, request)))
        .hasMessageContaining(SimulatedDisk.IO_ERROR_MESSAGE);
  }

  @Test
  void requestsRestartOnlyAfterDiskReturnsEmpty() {
    injectFault(DiskFault.ALL_CALLS_FAIL);
    target.disk.wipe();
    cluster.runForSeconds(60);
    assertThat(target.server.getDiskLoss()).isNotDone();

    recoverDisk();

    assertThat(cluster.await(target.server.getDiskLoss())).hasMessageContaining("returned empty");
    target.restartAfter(() -> {});
    cluster.waitUntilHealthy(cluster.startRepairer());
    assertThat(target.server.findUnreadyReason()).isEmpty();
    assertThat(target.findReplicaName(fileId)).isPresent();
  }

  @Test
  void rejectsDiskThatRecoversWithOldContentUntilRestart() {
    SimulatedDisk.Snapshot oldContent = target.disk.takeSnapshot();
    cluster.runForSeconds(5);
    injectFault(DiskFault.ALL_CALLS_FAIL);

    target.disk.rollBack(oldContent);
    recoverDisk();

    assertThat(target.server.findUnreadyReason()).get().asString().contains("lost synced writes");
    target.restartAfter(() -> {});
    ServerStatus status =
        cluster.await(
            cluster.call(client, target, FileMethods.PROBE, NoContent.getDefaultInstance()));
    assertThat(status.getFirstCurrentIncarnation()).isEqualTo(2);
    assertThat(target.server.findUnreadyReason()).isEmpty();
  }

  @Test
  void rejectsDiskThatRecoversEmpty() {
    injectFault(DiskFault.ALL_CALLS_FAIL);

    target.disk.wipe();
    recoverDisk();

    assertThat(target.server.findUnreadyReason()).get().asString().contains("NoSuchFileException");
  }

  @Test
  void staysReadyOnFullDiskWithoutProbeFile() {
    target.restartAfter(
        () -> {
          target.disk.deleteFile("probe");
          target.disk.setCapacityBytes(target.disk.getUsedBytes());
        });

    cluster.runForSeconds(DETECTION_SECONDS);

    assertThat(target.server.findUnreadyReason()).isEmpty();
  }

  private void injectFault(DiskFault fault) {
    switch (fault) {
      case ALL_CALLS_FAIL -> target.disk.setFailureMode(FailureMode.READS_AND_WRITES);
      case WRITES_FAIL -> target.disk.setFailureMode(FailureMode.WRITES);
      case CALLS_HANG -> target.process.setDiskBlocked(true);
    }
    cluster.runForSeconds(DETECTION_SECONDS);
  }

  private void recoverDisk() {
    target.disk.setFailureMode(FailureMode.NONE);
    target.process.setDiskBlocked(false);
    cluster.runForSeconds(DETECTION_SECONDS);
  }
}
