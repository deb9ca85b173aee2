package io.regionstore.fileservice;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedCoordination;
import io.regionstore.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Who may vouch for a length. Each test starts with four acknowledged commits of one page, of which
 * the lagging replica has only the first. Times are simulated.
 */
class FileRecoveryTest {
  private static final int COMMIT_BYTES = 1000;
  private static final int LAST_PAGE_INDEX = 4;
  private static final byte[] CONTENT = createContent(1, LAST_PAGE_INDEX * COMMIT_BYTES);
  private static final Duration PROMPT_RECOVERY = Duration.ofMillis(100);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Client owner = cluster.startClient();
  private final Node first = cluster.nodes.get(0);
  private final Node second = cluster.nodes.get(1);
  private final Node lagging = cluster.nodes.get(2);
  private SimulatedDisk.Snapshot oldDiskOfFirst;
  private long fileId;

  @BeforeEach
  void writeSegment() {
    FileWriter writer = cluster.createLogSegment(owner);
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
    first.restartAfter(() -> first.corruptPage(fileId, LAST_PAGE_INDEX));

    assertWaitsForSecond(10);
  }

  @Test
  void waitsForThirdReplicaAfterRollbackWithinOneGeneration() {
    first.process.kill();
    first.disk.deleteFile(first.findReplicaName(fileId).orElseThrow());
    first.start();

    assertWaitsForSecond(10);
  }

  @Test
  void countsSilentReplicaAsLostAfterTimeout() {
    first.restartAfter(first.disk::losePower);
    second.process.kill();

    assertRecoversWithin(Duration.ofSeconds(17));
  }

  @Test
  void neverLetsEmptyDiskVouch() {
    first.restartAfter(first.disk::wipe);

    assertNeedsSecond();
  }

  @Test
  void neverLetsOldDiskVouchEvenAfterAnotherRestart() {
    first.restartAfter(() -> first.disk.rollBack(oldDiskOfFirst));
    cluster.runForSeconds(10);
    first.restartAfter(() -> {});

    assertNeedsSecond();
  }

  @Test
  void neverLetsOldDiskVouchWhoseFirstRegistrationFailed() {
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
    first.restartAfter(() -> first.corruptPage(fileId, 2));

    assertNeedsSecond();
  }

  @Test
  void neverShortensLogWhenOnlyReachableCopyFailsItsChecksum() {
    first.corruptPage(fileId, LAST_PAGE_INDEX);

    assertNeedsSecond();
  }

  @Test
  void refusesToSealWhenTwoDisksAreLost() {
    first.restartAfter(first.disk::wipe);
    second.restartAfter(second.disk::wipe);

    assertThat(cluster.awaitFailure(cluster.startClient().files().fenceAndSeal(fileId)))
        .hasMessageContaining("damaged, empty or old")
        .hasMessageContaining(first.name)
        .hasMessageContaining(second.name);
  }

  @Test
  void letsTheWritersOwnProcessSealWithNoReplica() {
    cluster.nodes.forEach(node -> node.process.pause());

    assertThat(cluster.await(owner.files().fenceAndSeal(fileId))).isEqualTo(CONTENT.length);
  }

  @Test
  void recoversFileThatWasCreatedOnTwoServersFromOneOfThem() {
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

  private void assertRecoversWithin(Duration expectedMaximum) {
    Client recoverer = cluster.startClient();
    Duration elapsed =
        cluster.measureTime(
            () ->
                assertThat(cluster.await(recoverer.files().fenceAndSeal(fileId)))
                    .isEqualTo(CONTENT.length));
    assertThat(elapsed).isLessThan(expectedMaximum);
    cluster.assertContent(recoverer, fileId, CONTENT, CONTENT.length);
  }

  private void assertWaitsForSecond(int pauseSeconds) {
    second.process.pause();
    CompletableFuture<Long> length = cluster.startClient().files().fenceAndSeal(fileId);
    cluster.runForSeconds(pauseSeconds);
    assertThat(length).isNotDone();

    second.process.resume();
    assertThat(cluster.await(length)).isEqualTo(CONTENT.length);
  }

  private void assertNeedsSecond() {
    second.process.pause();
    assertThat(cluster.awaitFailure(cluster.startClient().files().fenceAndSeal(fileId)))
        .hasMessageContaining(second.name);

    second.process.resume();
    assertRecoversWithin(Duration.ofSeconds(3));
  }
}
