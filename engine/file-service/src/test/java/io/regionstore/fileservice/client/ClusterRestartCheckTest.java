package io.regionstore.fileservice.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.wire.ServerStatus;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which responses end the wait for two absent file servers. */
class ClusterRestartCheckTest {
  /** Release 0.4.0 does not report whether it has received a catalog version. */
  private static final ServerStatus EARLIER_RELEASE_STATUS = ServerStatus.getDefaultInstance();

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);

  @Test
  void ignoresEarlierReleaseBesideRestartedServer() {
    cluster.nodes.subList(0, 2).forEach(node -> node.process.kill());

    assertThat(cluster.awaitFailure(checkWithEarlierRelease()))
        .hasMessageContaining("may have newer data");
  }

  @Test
  void passesIfOnlyEarlierReleaseResponds() {
    cluster.nodes.forEach(node -> node.process.kill());

    CompletableFuture<Void> check = checkWithEarlierRelease();
    cluster.runForSeconds(3);

    assertThat(check).isCompleted();
  }

  /** The coordinators may have been restored during the pause, but not while they responded. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void waitsOnlyIfSurvivingServerWasIsolated(boolean isPaused) {
    SimulatedFileCluster.Client client = cluster.startClient();
    cluster.await(client.files().advanceAllCatalogVersions());
    cluster.runForSeconds(1);
    client.process().kill();
    cluster.nodes.subList(0, 2).forEach(node -> node.process.kill());
    if (isPaused) {
      cluster.nodes.getLast().process.pause();
    }
    cluster.runForSeconds(10);
    cluster.nodes.getLast().process.resume();

    CompletableFuture<Void> check = cluster.startClient().files().advanceCatalogVersions();
    cluster.runForSeconds(3);

    assertThat(check).isDone();
    assertThat(check.isCompletedExceptionally()).isEqualTo(isPaused);
  }

  @Test
  void passesAfterPauseThatIdleClientHasSurvived() {
    cluster.await(cluster.startClient().files().advanceAllCatalogVersions());
    cluster.nodes.subList(0, 2).forEach(node -> node.process.kill());
    cluster.nodes.getLast().process.pause();
    cluster.runForSeconds(10);
    cluster.nodes.getLast().process.resume();
    cluster.runForSeconds(5);

    CompletableFuture<Void> check = cluster.startClient().files().advanceCatalogVersions();
    cluster.runForSeconds(3);

    assertThat(check).isCompleted();
  }

  private CompletableFuture<Void> checkWithEarlierRelease() {
    SimulatedFileCluster.Client client = cluster.startClient();
    var awaitedServers =
        new AwaitedServers(client.process().getContext().environment().getEventLoop());
    return new ClusterRestartCheck(
            client.files().getCatalog(), client.files().getDirectory(), awaitedServers)
        .checkAbsentServers(List.of(EARLIER_RELEASE_STATUS));
  }
}
