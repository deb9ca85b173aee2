package io.regionstore.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.OpenSegmentFixture;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The wait for an absent replica beside a restarted one, and each way in which it ends. */
class AbsentReplicaTest extends OpenSegmentFixture {
  private static final Duration MAX_TIME_AFTER_WAIT = Duration.ofSeconds(3);

  @Test
  void waitsWithoutTimeoutAfterUndetectedRollbackUntilServerReturns() {
    owner.process().kill();
    second.process.kill();
    first.restartAfter(this::deleteReplicaOfFirst);

    assertWaitsForSecondUntil(second::start);
  }

  @Test
  void endsWaitOnEmptyReplacement() {
    failWriterAndSecondAndRestartFirst();

    assertWaitsForSecondUntil(() -> second.restartAfter(second.disk::wipe));
  }

  @Test
  void endsWaitOnDeclarationInAnotherProcess() {
    failWriterAndSecondAndRestartFirst();

    assertWaitsForSecondUntil(() -> declareLost(second));
  }

  @Test
  void endsWaitOnDeclarationOfRunningServerWithFailedDisk() {
    owner.process().kill();
    second.disk.setFailureMode(SimulatedDisk.FailureMode.WRITES);
    cluster.runForSeconds(30);
    first.restartAfter(first.disk::losePower);
    Client observer = cluster.startClient();

    assertWaitsForSecondUntil(() -> declareLost(second));

    cluster.runForSeconds(6);
    assertThat(observer.files().listFileServers())
        .extracting(FileServerSummary::name)
        .containsExactly(first.name, lagging.name);
  }

  @Test
  void endsWaitWhenPausedWriterResumesAndCloses() {
    owner.process().pause();
    second.process.pause();
    lagging.restartAfter(lagging.disk::losePower);

    assertWaitsForSecondUntil(
        () -> {
          owner.process().resume();
          writer.abandon();
        });
  }

  @Test
  void sealsAtOnceIfWriterHadDroppedAbsentReplica() {
    cluster.runForSeconds(6);
    owner.process().kill();
    cluster.nodes.forEach(Node::losePower);
    first.start();
    second.start();

    assertRecoversWithin(PROMPT_RECOVERY);
  }

  @Test
  void sealsAtOnceIfRestartedReplicaHadShutDownCleanly() {
    owner.process().kill();
    second.process.kill();
    first.shutDown();
    first.start();
    first.restartAfter(first.disk::losePower);

    assertRecoversWithin(PROMPT_RECOVERY);
  }

  @Test
  void sealsAtOnceIfAbsentReplicaHadShutDownCleanly() {
    owner.process().kill();
    second.shutDown();
    first.restartAfter(first.disk::losePower);
    lagging.restartAfter(lagging.disk::losePower);

    assertRecoversWithin(PROMPT_RECOVERY);
  }

  @Test
  void waitsIfDiskLosesItsTailAfterCleanShutdown() {
    owner.process().kill();
    cluster.nodes.forEach(Node::shutDown);
    first.corruptAppend(fileId, COMMIT_COUNT - 1);
    first.start();
    lagging.start();

    assertWaitsForSecondUntil(second::start);
  }

  @Test
  void recordsCommitThatIsAcknowledgedDuringShutdown() {
    first.process.setDiskLatency(Duration.ofMillis(200));
    CompletableFuture<Void> append = writer.append(CONTENT, 0, COMMIT_BYTES);
    cluster.simulation.runFor(Duration.ofMillis(2));
    assertThat(append).isNotDone();

    first.shutDown();

    cluster.await(append);
    assertThat(
            cluster
                .await(owner.files().getCatalog().readExistingFile(fileId))
                .value()
                .getReplicasList())
        .filteredOn(replica -> replica.getServerName().equals(first.name))
        .extracting(ReplicaLocation::getFinalLength)
        .containsExactly((long) CONTENT.length + COMMIT_BYTES);
  }

  @Test
  void shutsDownWithoutCoordinationStoreAndLeavesNoEvidence() {
    owner.process().kill();
    second.process.kill();
    cluster.simulation.getCoordination().setAvailable(false);
    assertThat(cluster.measureTime(first::shutDown)).isLessThan(Duration.ofSeconds(3));
    cluster.simulation.getCoordination().setAvailable(true);
    first.start();

    assertWaitsForSecondUntil(second::start);
  }

  @Test
  void rejectsDeclarationOfResponsiveOrUnknownServer() {
    FileService files = cluster.startClient().files();

    assertThat(cluster.awaitFailure(files.declareServerLost(second.name)))
        .hasMessageContaining("file server server-1 responds");
    assertThat(StoreException.getCode(cluster.awaitFailure(files.declareServerLost("../files"))))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  @Test
  void unlistsDeclaredServerAndRepairsWithoutDelay() {
    long storeFileId = cluster.writeStoreFile(cluster.startClient(), CONTENT);
    Node spare = cluster.addNode();
    cluster.clientSettings =
        cluster.clientSettings.withValue(FileServiceSettings.REPAIR_DELAY, "1h");
    cluster.startRepairer();
    second.process.kill();

    declareLost(second);
    declareLost(second);
    cluster.runForSeconds(7);

    cluster.assertReplica(owner, spare, storeFileId, CONTENT);
    assertThat(owner.files().listFileServers())
        .extracting(FileServerSummary::name)
        .containsExactly(first.name, lagging.name, spare.name);
  }

  @Test
  void waitsAgainForDeclaredServerThatHasReturned() {
    failWriterAndSecondAndRestartFirst();
    declareLost(second);
    second.start();
    second.process.kill();

    assertWaitsForSecondUntil(second::start);
  }

  @Test
  void keepsSealedLengthWhenDeclaredServerReturnsWithLongerReplica() {
    first.process.pause();
    CompletableFuture<Void> append = writer.append(CONTENT, 0, COMMIT_BYTES);
    cluster.runForSeconds(1);
    assertThat(append).isNotDone();
    failWriterAndSecondAndRestartFirst();
    declareLost(second);
    assertRecoversWithin(PROMPT_RECOVERY);
    Client observer = cluster.startClient();

    second.start();
    cluster.waitUntilHealthy(cluster.startRepairer());
    cluster.runForSeconds(2);

    assertRecoversWithin(PROMPT_RECOVERY);
    cluster.nodes.forEach(node -> cluster.assertReplica(observer, node, fileId, CONTENT));
    assertThat(observer.files().listFileServers()).hasSize(3);
  }

  @Test
  void sealsNothingIfDeclaredDiskIsTheSecondLostOneUntilItReturns() {
    owner.process().kill();
    second.process.kill();
    first.restartAfter(first.disk::wipe);
    declareLost(second);

    assertSealNeedsDisksOfFirstAndSecond(
        "damaged, empty or old: [server-0]; counted as lost: [server-1]");

    second.start();
    assertRecoversWithin(PROMPT_RECOVERY);
  }

  @Test
  void sealsNothingAfterTwoDeclarationsUntilOneServerReturns() {
    owner.process().kill();
    declareFirstAndSecondLost();
    cluster.runForSeconds(120);

    assertSealNeedsDisksOfFirstAndSecond("counted as lost: [server-0, server-1]");

    second.start();
    assertRecoversWithin(Duration.ofSeconds(3));
  }

  @Test
  void keepsOnlyCopiesListedAfterTwoDeclarations() {
    cluster.await(writer.seal());
    FileRepairer repairer = declareFirstAndSecondLost();
    cluster.runForSeconds(300);

    assertThat(cluster.await(repairer.checkHealth()).unavailableFiles())
        .singleElement()
        .satisfies(
            file ->
                assertThat(file.neededServerNames())
                    .containsExactlyInAnyOrder(first.name, second.name));

    second.start();
    cluster.waitUntilHealthy(repairer);
    cluster.assertContent(cluster.startClient(), fileId, CONTENT, CONTENT.length);
  }

  /** Returns a repairer that has two new servers as targets. */
  private FileRepairer declareFirstAndSecondLost() {
    first.process.kill();
    second.process.kill();
    cluster.addNode();
    cluster.addNode();
    FileRepairer repairer = cluster.startRepairer();
    declareLost(first);
    declareLost(second);
    return repairer;
  }

  private void deleteReplicaOfFirst() {
    first.deleteJournalFiles();
  }

  private void assertSealNeedsDisksOfFirstAndSecond(String expectedMessage) {
    FileService files = cluster.startClient().files();
    assertThat(cluster.awaitFailure(files.fenceAndSeal(fileId)))
        .hasMessageContaining(expectedMessage);
    assertThat(files.getAwaitedDiskServerNames()).containsExactly(first.name, second.name);
  }

  private void failWriterAndSecondAndRestartFirst() {
    owner.process().kill();
    second.process.kill();
    first.restartAfter(first.disk::losePower);
  }

  private void declareLost(Node node) {
    cluster.await(cluster.startClient().files().declareServerLost(node.name));
  }

  private void assertWaitsForSecondUntil(Runnable endOfWait) {
    Client recoverer = cluster.startClient();
    CompletableFuture<Long> length =
        Futures.retry(
            recoverer.process().getContext().environment(),
            Futures::isTransient,
            () -> recoverer.files().fenceAndSeal(fileId));
    for (int count = 0; count < 100; count++) {
      cluster.runForSeconds(3);
      assertThat(length).isNotDone();
      assertThat(recoverer.files().getAwaitedServerNames()).containsExactly(second.name);
    }

    endOfWait.run();

    assertThat(cluster.simulation.await(length, MAX_TIME_AFTER_WAIT)).isEqualTo(CONTENT.length);
    assertThat(recoverer.files().getAwaitedServerNames()).isEmpty();
    cluster.assertContent(recoverer, fileId, CONTENT, CONTENT.length);
  }
}
