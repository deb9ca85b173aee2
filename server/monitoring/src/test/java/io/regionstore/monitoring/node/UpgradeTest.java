package io.regionstore.monitoring.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.NodeInfo;
import io.regionstore.monitoring.configuration.ConfigurationReplica;
import io.regionstore.monitoring.configuration.ConfigurationStore;
import io.regionstore.monitoring.configuration.RegisteringStore;
import io.regionstore.protocol.ConfigurationRecord;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.NodeRelease;
import io.regionstore.protocol.OperatorMethods;
import io.regionstore.protocol.UpgradeStatus;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UpgradeTest extends NodeClusterFixture {
  private static final int OLD_LEVEL = Feature.SUPPORTED_LEVEL;
  private static final int NEW_LEVEL = OLD_LEVEL + 1;

  @Test
  void startsNewClusterAtSupportedLevel() {
    assertLevelOfEveryNode(OLD_LEVEL);
    assertThat(await(finalizeUpgrade()).getRevision()).isEqualTo(1);
    assertThat(await(admin.listNodes()))
        .extracting(NodeInfo::version)
        .containsOnly("release-" + OLD_LEVEL);
  }

  @Test
  void startsClusterOfReleaseWithoutLevelsAtBaseLevel() {
    NODE_NAMES.forEach(this::killNode);
    var records = new HashMap<>(simulation.getCoordination().takeSnapshot());
    records
        .keySet()
        .removeIf(path -> path.equals(ConfigurationStore.PATH) || path.startsWith("/releases"));
    simulation.getCoordination().restoreSnapshot(records);
    supportedLevel = NEW_LEVEL;
    NODE_NAMES.forEach(this::startNode);
    runForSeconds(5);

    assertLevelOfEveryNode(Feature.BASE_LEVEL);
    assertThat(await(finalizeUpgrade()).getFeatureLevel()).isEqualTo(NEW_LEVEL);
  }

  @Test
  void raisesLevelOnlyAtFinalization() {
    restartNodes(NEW_LEVEL, NODE_NAMES);
    assertLevelOfEveryNode(OLD_LEVEL);
    assertThat(fetchStatus().getSupportedFeatureLevel()).isEqualTo(NEW_LEVEL);

    await(finalizeUpgrade());
    runForSeconds(2);

    assertLevelOfEveryNode(NEW_LEVEL);
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator-2", "file-server-4", "master-2", "region-server-2"})
  void refusesFinalizationUntilDowngradedNodeIsDeclaredLost(String nodeName) {
    restartNodes(NEW_LEVEL, NODE_NAMES);
    restartNodes(OLD_LEVEL, List.of(nodeName));
    assertThat(refusalsByName).isEmpty();
    assertFinalizationIsRefusedFor(nodeName);

    killNode(nodeName);
    runForSeconds(5);
    assertFinalizationIsRefusedFor(nodeName);

    if (!COORDINATORS.contains(nodeName)) { // The simulated ones store no declaration.
      assertThat(getNode(nodeName).version()).isEqualTo("release-" + OLD_LEVEL);
      await(admin.declareNodeLost(nodeName));
      assertThat(await(finalizeUpgrade()).getFeatureLevel()).isEqualTo(NEW_LEVEL);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"coordinator-2", "file-server-4", "master-2", "region-server-2"})
  void refusesOldReleaseAfterFinalization(String nodeName) {
    restartNodes(NEW_LEVEL, NODE_NAMES);
    await(finalizeUpgrade());

    restartNodes(OLD_LEVEL, List.of(nodeName));

    assertThat(refusalsByName).containsOnlyKeys(nodeName);
    assertThat(refusalsByName.get(nodeName))
        .hasMessageContaining(
            "the cluster has feature level %d, and release release-%d supports at most level %d",
            NEW_LEVEL, OLD_LEVEL, OLD_LEVEL);
  }

  @Test
  void countsGatewayThatIsDownWithItsLastRelease() {
    runGatewayOnce();
    restartNodes(NEW_LEVEL, NODE_NAMES);
    assertFinalizationIsRefusedFor("gateway-1");

    runGatewayOnce();

    assertThat(await(finalizeUpgrade()).getFeatureLevel()).isEqualTo(NEW_LEVEL);
  }

  @Test
  void refusesFinalizationForDownNodeThatNeverRegistered() {
    killNode("file-server-4");
    var store = simulation.startProcess("operator").getContext().coordinationStore();
    await(new ConfigurationStore(store).deleteRelease("file-server-4"));
    restartNodes(NEW_LEVEL, NODE_NAMES.stream().filter(processesByName::containsKey).toList());

    assertFinalizationIsRefusedFor("file-server-4");
  }

  @ParameterizedTest
  @ValueSource(strings = {"..", "rack/1", "\u00e9 %2E+"})
  void registersAnyNodeName(String serverName) {
    startNode("region-server-3", serverName);
    runForSeconds(5);
    killNode("region-server-3");
    restartNodes(NEW_LEVEL, NODE_NAMES);

    assertFinalizationIsRefusedFor(serverName);
  }

  /** The old process sends no heartbeat, so only its registration can stop the finalization. */
  @Test
  void neverAdmitsOldProcessAndFinalizesToo() {
    var outcomes = new HashSet<Boolean>();
    for (int delayMillis = 0; delayMillis < 200; delayMillis += 5) {
      int oldLevel = readConfigurationRecord().getFeatureLevel();
      simulation.getCoordination().setLatency(Duration.ofMillis(10));
      if (supportedLevel == oldLevel) {
        restartNodes(oldLevel + 1, NODE_NAMES);
      }
      SimulatedProcess oldProcess = simulation.startProcess("old");
      var replica =
          new ConfigurationReplica(
              NodeRelease.newBuilder().setSupportedFeatureLevel(oldLevel).build(),
              new NoSettings(),
              _ -> {});
      var store = new RegisteringStore(oldProcess.getContext().coordinationStore(), "old", replica);

      CompletableFuture<ConfigurationRecord> finalization = finalizeUpgrade();
      simulation.runFor(Duration.ofMillis(delayMillis));
      boolean isAdmitted = await(store.read("/master").handle((_, failure) -> failure == null));
      await(Futures.awaitEnd(finalization));

      boolean isFinalized = readConfigurationRecord().getFeatureLevel() > oldLevel;
      assertThat(isAdmitted && isFinalized).as("delayMillis=%d", delayMillis).isFalse();
      outcomes.add(isFinalized);
      await(
          new ConfigurationStore(oldProcess.getContext().coordinationStore()).deleteRelease("old"));
      oldProcess.kill();
    }
    assertThat(outcomes).containsOnly(true, false);
  }

  @Test
  void allowsDowngradeAndFinalizationAfterCrashDuringFinalization() {
    restartNodes(NEW_LEVEL, NODE_NAMES);
    CompletableFuture<ConfigurationRecord> finalization = finalizeUpgrade();
    simulation.runUntil(
        () -> readConfigurationRecord().getProposedFeatureLevel() == NEW_LEVEL,
        Duration.ofSeconds(5));

    restartNodes(OLD_LEVEL, List.of("region-server-1"));

    assertThat(finalization).isCompletedExceptionally();
    assertThat(refusalsByName).isEmpty();
    assertThat(readConfigurationRecord().getProposedFeatureLevel()).isZero();
    assertLevelOfEveryNode(OLD_LEVEL);
    restartNodes(NEW_LEVEL, List.of("region-server-1"));
    assertThat(await(finalizeUpgrade()).getFeatureLevel()).isEqualTo(NEW_LEVEL);
  }

  private void runGatewayOnce() {
    startNode("gateway-1");
    runForSeconds(5);
    killNode("gateway-1");
    runForSeconds(5);
  }

  private void restartNodes(int level, List<String> nodeNames) {
    supportedLevel = level;
    nodeNames.forEach(this::killNode);
    nodeNames.forEach(this::startNode);
    runForSeconds(5);
  }

  private void assertLevelOfEveryNode(int expectedLevel) {
    assertThat(NODE_NAMES)
        .map(name -> configurationsByName.get(name).getFeatures().getLevel())
        .containsOnly(expectedLevel);
  }

  private void assertFinalizationIsRefusedFor(String nodeName) {
    assertThat(fetchStatus().getOutdatedNodeNamesList()).containsExactly(nodeName);
    assertThat(fetchStatus().getSupportedFeatureLevel()).isEqualTo(OLD_LEVEL);
    assertThat(simulation.awaitFailure(finalizeUpgrade(), Duration.ofMinutes(1)))
        .hasMessageEndingWith(": " + nodeName);
    assertThat(readConfigurationRecord().getFeatureLevel()).isEqualTo(OLD_LEVEL);
  }

  private UpgradeStatus fetchStatus() {
    return await(callSeed(OperatorMethods.GET_UPGRADE_STATUS, Empty.getDefaultInstance()));
  }

  private CompletableFuture<ConfigurationRecord> finalizeUpgrade() {
    return callSeed(OperatorMethods.FINALIZE_UPGRADE, Empty.getDefaultInstance());
  }
}
