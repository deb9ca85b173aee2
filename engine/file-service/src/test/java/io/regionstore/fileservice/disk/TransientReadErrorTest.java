package io.regionstore.fileservice.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.OpenSegmentFixture;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Read errors on disks that accept writes may end, so they must not cause the loss of a file. */
class TransientReadErrorTest extends OpenSegmentFixture {
  private static final String JOURNAL_FILES = "journal-[0-9].*";
  private static final String REPLICA_FILES = ".*replica";
  private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(3);

  private final List<Node> exitedNodes = new ArrayList<>();

  @Test
  void keepsStoreFileThatIsUnreadableAtFirstAccess() {
    long storeFileId = cluster.writeStoreFile(cluster.startClient(), CONTENT);
    restartAllWithReadErrors((name, _) -> name.matches(REPLICA_FILES));
    Client client = cluster.startClient();
    cluster.nodes.forEach(node -> cluster.listReplicas(client, node));

    endReadErrors();

    cluster.nodes.forEach(node -> cluster.assertReplica(client, node, storeFileId, CONTENT));
  }

  @Test
  void keepsJournalEntriesThatAreUnreadableDuringRelocation() {
    cluster.await(cluster.startClient().files().fenceAndSeal(fileId));
    cluster.nodes.forEach(node -> node.process.kill());
    for (Node node : cluster.nodes) {
      node.start();
      node.disk.setReadErrorCondition((name, _) -> name.matches(JOURNAL_FILES));
    }
    cluster.runForSeconds(10);

    endReadErrors();

    cluster.assertContent(cluster.startClient(), fileId, CONTENT, CONTENT.length);
    cluster.waitUntilHealthy(cluster.startRepairer());
  }

  @ParameterizedTest
  @CsvSource({
    ".*, 0",
    ".*identity, 0",
    "journal-.*|identity, 0",
    JOURNAL_FILES + ", 0",
    JOURNAL_FILES + ", 2",
    JOURNAL_FILES + ", " + COMMIT_COUNT
  })
  void keepsOpenSegmentAfterStartsWithReadErrors(String namePattern, int firstPageIndex) {
    restartAllWithReadErrors(
        (name, pageIndex) -> name.matches(namePattern) && pageIndex >= firstPageIndex);

    endReadErrors();

    assertRecoversWithin(RECOVERY_TIMEOUT);
  }

  @ParameterizedTest
  @ValueSource(strings = {JOURNAL_FILES, "journal-.*|identity"})
  void keepsSealedSegmentAfterStartsWithReadErrors(String namePattern) {
    cluster.await(cluster.startClient().files().fenceAndSeal(fileId));
    restartAllWithReadErrors((name, _) -> name.matches(namePattern));

    endReadErrors();

    assertRecoversWithin(RECOVERY_TIMEOUT);
  }

  @Test
  void doesNotStartWhileNoPageIsReadable() {
    restartAllWithReadErrors((_, _) -> true);

    assertThat(exitedNodes).isEqualTo(cluster.nodes);
  }

  @Test
  void doesNotSealWhileRelocatedReplicasAreUnreadable() {
    restartAllWithReadErrors((_, _) -> false);
    restartAllWithReadErrors((name, _) -> name.matches(REPLICA_FILES));
    lagging.disk.setReadErrorCondition(null);

    assertThat(cluster.awaitFailure(cluster.startClient().files().fenceAndSeal(fileId)))
        .hasMessageContaining("cannot seal");

    endReadErrors();
    assertRecoversWithin(RECOVERY_TIMEOUT);
  }

  @Test
  void sealsAfterRestartOfAllWhileOneRelocatedReplicaIsUnreadable() {
    restartAllWithReadErrors((_, _) -> false);

    first.restartAfter(
        () -> first.disk.setReadErrorCondition((name, _) -> name.matches(REPLICA_FILES)));

    assertRecoversWithin(RECOVERY_TIMEOUT);
  }

  @Test
  void freesJournalFileWithPermanentReadErrorAfterRepair() {
    cluster.await(cluster.startClient().files().fenceAndSeal(fileId));
    String journalName = first.listJournalFiles().getFirst().getName();
    first.restartAfter(() -> first.disk.addBadSector(journalName, 2L * Page.BYTES));
    cluster.runForSeconds(5);
    assertThat(first.disk.listFiles()).contains(journalName);

    cluster.waitUntilHealthy(cluster.startRepairer());
    cluster.runForSeconds(2);

    assertThat(first.disk.listFiles()).doesNotContain(journalName);
    cluster.assertReplica(cluster.startClient(), first, fileId, CONTENT);
  }

  @Test
  void refusesStartWithReadErrorsIfAnotherServerIsDeclaredLost() {
    owner.process().kill();
    cluster.nodes.forEach(node -> node.process.kill());
    cluster.await(cluster.startClient().files().declareServerLost(second.name));
    first.disk.setReadErrorCondition((name, _) -> name.equals("journal-identity"));

    assertThat(cluster.awaitFailure(first.beginStart())).hasMessageContaining("counts as lost too");

    first.restartAfter(() -> first.disk.setReadErrorCondition(null));
    lagging.start();
    assertRecoversWithin(RECOVERY_TIMEOUT);
  }

  @Test
  void startsWithBadSectorsAfterRepairOfAnotherDisk() {
    cluster.await(cluster.startClient().files().fenceAndSeal(fileId));
    second.restartAfter(second.disk::wipe);

    assertStartsWithBadSectorsAfterRepair();
  }

  @Test
  void startsWithBadSectorsAfterRecoveryHasRefilledAnotherDisk() {
    owner.process().kill();
    second.restartAfter(second.disk::wipe);
    cluster.await(cluster.startClient().files().fenceAndSeal(fileId));

    assertStartsWithBadSectorsAfterRepair();
  }

  @Test
  void overwritesBadSectorOfProbeFileAfterRestart() {
    cluster.runForSeconds(5);
    first.restartAfter(() -> first.disk.addBadSector("probe", 0));
    cluster.runForSeconds(30);

    assertThat(cluster.getStatus(cluster.startClient(), first).getDiskFailure()).isEmpty();
  }

  private void assertStartsWithBadSectorsAfterRepair() {
    cluster.waitUntilHealthy(cluster.startRepairer());
    cluster.nodes.forEach(node -> node.process.kill());
    first.disk.addBadSector("journal-identity", 0);
    first.disk.addBadSector("journal-identity", Page.BYTES);

    cluster.nodes.forEach(Node::start);

    cluster.assertContent(cluster.startClient(), fileId, CONTENT, CONTENT.length);
  }

  private void restartAllWithReadErrors(BiPredicate<String, Integer> condition) {
    owner.process().kill();
    cluster.nodes.forEach(node -> node.process.kill());
    for (Node node : cluster.nodes) {
      node.disk.setReadErrorCondition(condition);
      CompletableFuture<Void> start = node.beginStart();
      cluster.await(Futures.awaitEnd(start));
      if (start.isCompletedExceptionally()) {
        node.process.kill();
        exitedNodes.add(node);
      }
    }
    cluster.runForSeconds(10);
  }

  /** Also restarts the servers that have exited, as a supervisor does. */
  private void endReadErrors() {
    cluster.nodes.forEach(node -> node.disk.setReadErrorCondition(null));
    exitedNodes.forEach(Node::start);
    cluster.runForSeconds(5);
  }
}
