package io.regionstore.fileservice.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Injects seeded faults while two masters convert files and rebuild shards. Set the system property
 * {@code seedCount} for a longer search.
 */
class ShardFaultTest {
  private static final int ROUND_COUNT = 3;
  private static final Duration MAX_BUILD_WAIT = Duration.ofSeconds(20);

  private ShardFixture fixture;
  private Simulation simulation;
  private RandomGenerator random;
  private final List<Client> masters = new ArrayList<>();
  private int interruptedBuildCount;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 20));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void losesAndLeaksNothing(int seed) {
    fixture = new ShardFixture(seed, 8 + seed % 5);
    simulation = fixture.simulation;
    random = simulation.getRandom();
    masters.addAll(List.of(fixture.startMaster(), fixture.startMaster()));
    for (int round = 0; round < ROUND_COUNT; round++) {
      runRound();
    }
    assertThat(interruptedBuildCount).isPositive();

    // Every shard that is left must be right for this read.
    masters.forEach(master -> master.process().kill());
    random
        .ints(0, fixture.cluster.nodes.size())
        .distinct()
        .limit(3)
        .forEach(index -> fixture.cluster.nodes.get(index).process.kill());
    fixture.assertContents();
  }

  /** A round harms at most two disks, which a file with replicas survives too. */
  private void runRound() {
    List<Node> harmedNodes = List.of(chooseNode(), chooseNode());
    List<SimulatedDisk.Snapshot> oldDisks =
        harmedNodes.stream().map(node -> node.disk.takeSnapshot()).toList();
    IntStream.range(0, 5).forEach(_ -> fixture.writeFile(random.nextInt(1, 150_000)));
    for (int count = random.nextInt(2, 8); count > 0; count--) {
      waitForBuild();
      int index = random.nextInt(harmedNodes.size());
      injectFault(harmedNodes.get(index), oldDisks.get(index));
    }
    fixture.cluster.runForSeconds(random.nextInt(3) == 0 ? 45 : 1);
    healFaults();
    fixture.assertContents();
    // The scrubber needs this long to find a corrupt page.
    fixture.cluster.runForSeconds(25);
    fixture.waitUntil(() -> fixture.checkHealth().underReplicatedFileCount() == 0);
    fixture.waitUntilConverted();
  }

  private void waitForBuild() {
    NetworkRule builds =
        simulation
            .getNetwork()
            .delayMessages(NetworkRule.matchRequests(FileMethods.BUILD), Duration.ZERO)
            .limitTo(1);
    long deadlineNanos = simulation.getNowNanos() + MAX_BUILD_WAIT.toNanos();
    simulation.runUntil(
        () -> builds.getMatchCount() > 0 || simulation.getNowNanos() > deadlineNanos,
        MAX_BUILD_WAIT.multipliedBy(2));
    builds.remove();
    interruptedBuildCount += builds.getMatchCount();
    simulation.runFor(Duration.ofNanos(random.nextLong(5_000_000)));
  }

  private void injectFault(Node harmedNode, SimulatedDisk.Snapshot oldDisk) {
    Node node = chooseNode();
    switch (random.nextInt(14)) {
      case 0 -> node.process.kill();
      case 1 -> node.process.pause();
      case 2 -> node.disk.losePowerAtNextSync(() -> node.process.kill());
      case 3 -> fixture.cluster.nodes.forEach(each -> restartNode(each, each.disk::losePower));
      case 4 -> simulation.getNetwork().partitionOneWay(node.address, harmedNode.address);
      case 5 -> simulation.getCoordination().setFailureProbability(0.2);
      case 6 -> masters.getFirst().process().pause();
      case 7 -> {
        masters.removeFirst().process().kill();
        masters.add(fixture.startMaster());
      }
      case 8 -> deleteNewestFile();
      case 9, 10 -> restartNode(harmedNode, harmedNode.disk::wipe);
      case 11, 12 -> restartNode(harmedNode, () -> harmedNode.disk.rollBack(oldDisk));
      default -> corruptReplicas(harmedNode.disk);
    }
  }

  private void corruptReplicas(SimulatedDisk disk) {
    disk.listFiles().stream()
        .filter(name -> name.contains(".replica") && disk.getSizeBytes(name) > 0)
        .forEach(name -> disk.corruptByte(name, random.nextLong(disk.getSizeBytes(name))));
  }

  private void deleteNewestFile() {
    long fileId = List.copyOf(fixture.contentsByFileId.keySet()).getLast();
    fixture.contentsByFileId.remove(fileId);
    Futures.logFailure(fixture.client.files().deleteFile(fileId), "deleting a file");
  }

  private void healFaults() {
    simulation.getNetwork().healAll();
    simulation.getCoordination().healAll();
    masters.forEach(master -> master.process().resume());
    fixture.cluster.nodes.forEach(node -> node.process.resume());
    // A pending power loss occurs at the latest when a server syncs its next disk epoch.
    for (int attempt = 0; attempt < 2; attempt++) {
      fixture.cluster.nodes.stream()
          .filter(node -> !node.process.isAlive())
          .forEach(node -> restartNode(node, () -> {}));
      fixture.cluster.runForSeconds(3);
    }
  }

  private static void restartNode(Node node, Runnable diskFault) {
    node.process.kill();
    diskFault.run();
    Futures.logFailure(node.beginStart(), "starting " + node);
  }

  private Node chooseNode() {
    return fixture.cluster.nodes.get(random.nextInt(fixture.cluster.nodes.size()));
  }
}
