package io.regionstore.fileservice;

import static io.regionstore.fileservice.SimulatedFileCluster.CREATOR_ID;
import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedNetwork;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Races log writers against two recoverers and two repairers under seeded faults. Set the system
 * property {@code seedCount} for a longer search.
 */
class RandomFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 150);
  private static final int ROUND_COUNT = 3;
  private static final int WRITER_COUNT = 3;

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void keepsEveryAcknowledgedAppend(boolean isForwarded, boolean retriesCalls) {
    long acknowledgedBytes = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      try {
        acknowledgedBytes += new Scenario(seed, isForwarded, retriesCalls).run();
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed=" + seed, failure);
      }
    }
    assertThat(acknowledgedBytes).isGreaterThan(SEED_COUNT * 100_000L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaysExactlyFromSeed(boolean isForwarded) {
    var first = new Scenario(1, isForwarded, /* retriesCalls= */ false);
    var second = new Scenario(1, isForwarded, /* retriesCalls= */ false);
    first.run();
    second.run();

    assertThat(second.simulation.getTraceHash()).isEqualTo(first.simulation.getTraceHash());
  }

  private static final class Scenario {
    private final SimulatedFileCluster cluster;
    private final Simulation simulation;
    private final RandomGenerator random;
    private final List<Segment> segments = new ArrayList<>();
    private final FileRepairer repairer;
    private final boolean isForwarded;
    private final boolean retriesCalls;

    Scenario(long seed, boolean isForwarded, boolean retriesCalls) {
      this.retriesCalls = retriesCalls;
      this.isForwarded = isForwarded;
      cluster =
          new SimulatedFileCluster(
              seed,
              3 + (int) (seed % 2),
              new Settings(
                  Map.of(
                      FileServiceSettings.JOURNAL_FILE_SIZE.key(),
                      seed % 3 == 0 ? "32MiB" : "64KiB")));
      simulation = cluster.simulation;
      random = simulation.getRandom();
      repairer = cluster.startRepairer();
      cluster.startRepairer();
    }

    long run() {
      for (int round = 0; round < ROUND_COUNT; round++) {
        runRound();
      }
      return segments.stream().mapToLong(segment -> segment.acknowledgedLength).sum();
    }

    /** A round harms at most one disk, and ends when repair has restored all replicas. */
    private void runRound() {
      Client owner =
          isForwarded ? cluster.startForwardingClient(chooseNode()) : cluster.startClient();
      List<Client> recoverers = List.of(cluster.startClient(), cluster.startClient());
      Node harmedNode = chooseNode();
      SimulatedDisk.Snapshot oldDisk = harmedNode.disk.takeSnapshot();
      cluster.runForSeconds(5);
      for (int index = 0; index < WRITER_COUNT; index++) {
        Futures.logFailure(
            owner
                .files()
                .createFile(FileKind.LOG_SEGMENT, CREATOR_ID)
                .thenAccept(writer -> startSegment(writer, recoverers)),
            "creating a segment");
      }
      for (int faultCount = random.nextInt(6); faultCount > 0; faultCount--) {
        simulation.runFor(drawDelay());
        injectFault(owner, recoverers, harmedNode, oldDisk);
      }
      cluster.runForSeconds(random.nextInt(4) == 0 ? 25 : 1);
      healFaults();
      cluster.runForSeconds(2);
      Client auditor = cluster.startClient();
      for (FileSummary file : cluster.await(auditor.files().listFiles())) {
        if (segments.stream().noneMatch(it -> it.writer.getFileId() == file.fileId())) {
          cluster.await(auditor.files().deleteFile(file.fileId()));
        }
      }
      owner.process().kill();
      segments.forEach(segment -> segment.audit(auditor));
      // The scrubber needs this long to find a corrupt page.
      cluster.runForSeconds(15);
      cluster.waitUntilHealthy(repairer);
      segments.forEach(segment -> segment.auditReplicas(auditor));
      recoverers.forEach(client -> client.process().kill());
      auditor.process().kill();
    }

    private void startSegment(FileWriter writer, List<Client> recoverers) {
      writer.setRetryCondition(() -> retriesCalls);
      var segment = new Segment(writer);
      segments.add(segment);
      segment.appendNext();
      segment.appendNext();
      for (Client recoverer : recoverers) {
        simulation.schedule(
            drawDelay().multipliedBy(4),
            () ->
                Futures.logFailure(
                    recoverer.files().fenceAndSeal(writer.getFileId()).thenAccept(segment::addSeal),
                    "recovery"));
      }
    }

    private void injectFault(
        Client owner, List<Client> recoverers, Node harmedNode, SimulatedDisk.Snapshot oldDisk) {
      Node node = chooseNode();
      Address client =
          (random.nextBoolean() ? owner : recoverers.get(random.nextInt(2))).process().getAddress();
      if (isForwarded && random.nextBoolean()) {
        client = chooseNode().address; // A forwarder calls its peers.
      }
      SimulatedNetwork network = simulation.getNetwork();
      switch (random.nextInt(13)) {
        case 0 -> node.process.kill();
        case 1 -> node.process.pause();
        case 2 -> restartNode(node, node.disk::losePower);
        case 3 -> node.disk.losePowerAtNextSync(() -> node.process.kill());
        case 4 -> cluster.nodes.forEach(each -> restartNode(each, each.disk::losePower));
        case 5 -> network.partitionOneWay(client, node.address);
        case 6 -> network.partitionOneWay(node.address, client);
        case 7 -> network.breakConnections(client);
        case 8 ->
            network
                .delayMessages(message -> random.nextInt(10) == 0, drawDelay().multipliedBy(50))
                .limitTo(5);
        case 9 -> simulation.getCoordination().setFailureProbability(0.2);
        case 10 -> restartNode(harmedNode, harmedNode.disk::wipe);
        case 11 -> restartNode(harmedNode, () -> harmedNode.disk.rollBack(oldDisk));
        default -> harmedNode.disk.corruptRandomByte();
      }
    }

    private void restartNode(Node node, Runnable diskFault) {
      node.process.kill();
      diskFault.run();
      Futures.logFailure(node.beginStart(), "starting " + node);
    }

    private void healFaults() {
      simulation.getNetwork().healAll();
      simulation.getCoordination().healAll();
      cluster.nodes.forEach(node -> node.process.resume());
      // A pending power loss occurs at the latest when a server syncs its next disk epoch.
      for (int attempt = 0; attempt < 2; attempt++) {
        cluster.nodes.stream()
            .filter(node -> !node.process.isAlive())
            .forEach(node -> restartNode(node, () -> {}));
        cluster.runForSeconds(3);
      }
    }

    private Node chooseNode() {
      return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
    }

    private Duration drawDelay() {
      return Duration.ofNanos(random.nextLong(8_000_000));
    }

    /** One writer, and what it and the recoverers have been told. */
    private final class Segment {
      final FileWriter writer;
      final byte[] content;
      int appendedLength;
      long acknowledgedLength;
      OptionalLong sealedLength = OptionalLong.empty();

      Segment(FileWriter writer) {
        this.writer = writer;
        this.content = createContent(writer.getFileId(), 200_000);
      }

      void appendNext() {
        int offset = appendedLength;
        int length = Math.min(content.length - offset, 1 + random.nextInt(10_000));
        if (length == 0) {
          Futures.logFailure(writer.seal().thenRun(() -> addSeal(content.length)), "sealing");
          return;
        }
        appendedLength += length;
        confirmNotFenced();
        Futures.handleOutcome(
            writer.append(content, offset, length),
            (_, failure) -> {
              if (failure == null) {
                acknowledgedLength = (long) offset + length;
                checkSealCoversAcknowledgements();
                appendNext();
              }
            });
      }

      void addSeal(long length) {
        if (sealedLength.orElse(length) != length) {
          simulation.failRun("sealed at both %s and %d".formatted(sealedLength, length), null);
        }
        sealedLength = OptionalLong.of(length);
        checkSealCoversAcknowledgements();
        confirmNotFenced();
      }

      void audit(Client auditor) {
        addSeal(cluster.await(auditor.files().fenceAndSeal(writer.getFileId())));
        cluster.assertContent(auditor, writer.getFileId(), content, sealedLength.getAsLong());
      }

      void auditReplicas(Client auditor) {
        byte[] expectedContent = Arrays.copyOf(content, (int) sealedLength.getAsLong());
        if (expectedContent.length > 0) {
          List<Node> replicas = cluster.getReplicaNodes(auditor, writer.getFileId());
          assertThat(replicas).hasSize(3);
          replicas.forEach(
              node -> cluster.assertReplica(auditor, node, writer.getFileId(), expectedContent));
        }
      }

      private void confirmNotFenced() {
        boolean wasSealed = sealedLength.isPresent();
        Futures.handleOutcome(
            writer.confirmNotFenced(),
            (_, failure) -> {
              if (failure == null && wasSealed) {
                simulation.failRun("a barrier passed after the seal", null);
              }
            });
      }

      private void checkSealCoversAcknowledgements() {
        if (sealedLength.orElse(Long.MAX_VALUE) < acknowledgedLength) {
          simulation.failRun(
              "%s is below acknowledgedLength=%d".formatted(sealedLength, acknowledgedLength),
              null);
        }
      }
    }
  }
}
