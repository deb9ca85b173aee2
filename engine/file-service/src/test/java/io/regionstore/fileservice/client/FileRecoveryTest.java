package io.regionstore.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.OpenSegmentFixture;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedCoordination;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which responses of the replicas prove a length. The writer is paused, so it records nothing. */
class FileRecoveryTest extends OpenSegmentFixture {
  @BeforeEach
  void pauseWriter() {
    owner.process().pause();
  }

  @Test
  void sealsAtOnceOnTwoReplicasThatHaveNotRestartedAndCopiesThePrefix() {
    second.process.pause();

    assertRecoversWithin(PROMPT_RECOVERY);
    cluster.assertReplica(cluster.startClient(), lagging, fileId, CONTENT);
  }

  @Test
  void sealsAtOnceOnAllThreeReplicasAfterPowerLoss() {
    cluster.nodes.forEach(Node::losePower);
    cluster.nodes.forEach(Node::start);

    assertRecoversWithin(PROMPT_RECOVERY);
  }

  @Test
  void waitsForThirdReplicaWhenRestartedOneMayHaveLostItsTail() {
    first.restartAfter(() -> first.corruptAppend(fileId, COMMIT_COUNT - 1));

    assertWaitsForSecond(10);
  }

  @Test
  void waitsForThirdReplicaAfterRollbackWithinOneDiskEpoch() {
    first.process.kill();
    first.deleteJournalFiles();
    first.start();

    assertWaitsForSecond(10);
  }

  @Test
  void neverLetsEmptyDiskConfirmLength() {
    first.restartAfter(first.disk::wipe);

    assertNeedsSecond();
  }

  @Test
  void neverLetsOldDiskConfirmLengthEvenAfterAnotherRestart() {
    first.restartAfter(() -> first.disk.rollBack(oldDiskOfFirst));
    cluster.runForSeconds(10);
    first.restartAfter(() -> {});

    assertNeedsSecond();
  }

  @Test
  void neverLetsOldDiskConfirmLengthAfterFailedRegistration() {
    first.process.kill();
    first.disk.rollBack(oldDiskOfFirst);
    SimulatedCoordination coordination = cluster.simulation.getCoordination();
    coordination.failNextWrite(
        path -> path.endsWith(first.name), SimulatedCoordination.UnknownOutcome.NOT_APPLIED);
    first.start();

    assertNeedsSecond();
  }

  @Test
  void neverTakesChecksumErrorForEndOfLog() {
    first.restartAfter(() -> first.corruptAppend(fileId, 1));

    assertNeedsSecond();
  }

  @Test
  void neverShortensLogWhenOnlyReachableCopyFailsItsChecksum() {
    first.corruptAppend(fileId, COMMIT_COUNT - 1);

    assertNeedsSecond();
  }

  @Test
  void doesNotSealWhenTwoDisksAreLost() {
    first.restartAfter(first.disk::wipe);
    second.declareLostAndReplaceDisks();

    assertThat(cluster.awaitFailure(cluster.startClient().files().fenceAndSeal(fileId)))
        .hasMessageContaining("damaged, empty or old")
        .hasMessageContaining(first.name)
        .hasMessageContaining(second.name);
  }

  @Test
  void letsTheWritersOwnProcessSealWithNoReplica() {
    owner.process().resume();
    cluster.nodes.forEach(node -> node.process.pause());

    assertThat(cluster.await(owner.files().fenceAndSeal(fileId))).isEqualTo(CONTENT.length);
  }

  @Test
  void recoversFileThatWasCreatedOnTwoServersFromOneOfThem() {
    owner.process().resume();
    lagging.process.kill();
    cluster.runForSeconds(2);
    FileWriter writer = cluster.createLogSegment(owner);
    fileId = writer.getFileId();
    cluster.append(writer, CONTENT, 0, CONTENT.length);
    assertThat(cluster.getReplicaNodes(owner, fileId)).containsExactlyInAnyOrder(first, second);
    lagging.start();
    second.process.kill();

    assertRecoversWithin(PROMPT_RECOVERY);
    cluster.assertReplica(cluster.startClient(), lagging, fileId, CONTENT);
  }

  @Test
  void finishesAfterRecovererDiesAtEachStep() {
    second.process.pause();
    for (Failpoint step :
        List.of(
            Failpoint.SEAL_REPLICAS_FENCED,
            Failpoint.SEAL_PREFIX_COPIED,
            Failpoint.SEAL_COMMITTED)) {
      Client recoverer = cluster.startClient();
      cluster.simulation.setFailpointListener(
          (process, failpoint) -> {
            if (failpoint == step) {
              process.kill();
            }
          });
      Futures.logFailure(recoverer.files().fenceAndSeal(fileId), "recovery");
      cluster.simulation.runUntil(() -> !recoverer.process().isAlive(), PROMPT_RECOVERY);
    }

    assertRecoversWithin(PROMPT_RECOVERY);
  }

  private void assertWaitsForSecond(int pauseSeconds) {
    second.process.pause();
    CompletableFuture<Long> length = cluster.startClient().files().fenceAndSeal(fileId);
    cluster.runForSeconds(pauseSeconds);
    assertThat(length).isNotDone();

    second.process.resume();
    assertThat(cluster.await(length)).isEqualTo(CONTENT.length);
  }
}
