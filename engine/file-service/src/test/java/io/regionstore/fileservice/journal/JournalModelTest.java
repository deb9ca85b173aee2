package io.regionstore.fileservice.journal;

import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.regionstore.fileservice.AppendRequest;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.wire.CreateRequest;
import io.regionstore.fileservice.wire.FenceResponse;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedDisk.FailureMode;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Compares one file server with a model of its acknowledgements, under torn writes, disk errors and
 * corruption. No other replica hides a loss. Set the system property {@code seedCount} for a longer
 * search.
 */
class JournalModelTest {
  private static final int SEED_COUNT = Integer.getInteger("seedCount", 150);
  private static final int ROUND_COUNT = 6;

  @Test
  void keepsEveryAcknowledgedByteThroughTornWritesAndDiskErrors() {
    runScenarios(/* corruptsPages= */ false);
  }

  @Test
  void neverReportsCorruptionAsShorterLog() {
    runScenarios(/* corruptsPages= */ true);
  }

  private static void runScenarios(boolean corruptsPages) {
    long verifiedBytes = 0;
    long corruptReadCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var scenario = new Scenario(seed, corruptsPages);
      try {
        for (int round = 0; round < ROUND_COUNT; round++) {
          scenario.runRound();
        }
      } catch (RuntimeException | AssertionError failure) {
        throw new AssertionError("seed=" + seed, failure);
      }
      verifiedBytes += scenario.verifiedBytes;
      corruptReadCount += scenario.corruptReadCount;
    }
    assertThat(verifiedBytes).isGreaterThan(SEED_COUNT * 100_000L);
    assertThat(corruptReadCount > 0).isEqualTo(corruptsPages);
  }

  private static final class Scenario {
    private final SimulatedFileCluster cluster;
    private final RandomGenerator random;
    private final Node node;
    private final Client client;
    private final boolean corruptsPages;
    private final List<Segment> segments = new ArrayList<>();
    private final Set<String> corruptedReplicaNames = new HashSet<>();
    private long lastFileId;
    long verifiedBytes;
    long corruptReadCount;

    Scenario(long seed, boolean corruptsPages) {
      this.corruptsPages = corruptsPages;
      cluster =
          new SimulatedFileCluster(
              seed,
              1,
              new Settings(
                  Map.of(
                      FileServiceSettings.JOURNAL_FILE_SIZE.key(),
                      (16 << seed % 7) + "KiB",
                      FileServiceSettings.RECYCLED_SPACE.key(),
                      seed % 3 == 0 ? "1GiB" : "256KiB")));
      random = cluster.simulation.getRandom();
      node = cluster.nodes.getFirst();
      if (seed % 2 == 0) {
        node.moveJournalToSeparateDisk();
      }
      client = cluster.startClient();
    }

    void runRound() {
      List<Segment> openSegments =
          Stream.generate(Segment::new).limit(random.nextInt(1, 6)).toList();
      segments.addAll(openSegments);
      for (int stepCount = random.nextInt(1 << random.nextInt(2, 11));
          stepCount > 0 && node.process.isAlive();
          stepCount--) {
        runStep(openSegments);
      }
      node.process.kill();
      restartServer();
      if (corruptsPages) {
        corruptPages();
      }
      segments.forEach(Segment::verifyReplica);
    }

    private void runStep(List<Segment> openSegments) {
      SimulatedDisk disk = chooseDisk();
      switch (random.nextInt(300)) {
        case 0 -> disk.losePowerAtNextSync(() -> node.process.kill());
        case 1 -> {
          disk.setFailureMode(FailureMode.WRITES);
          cluster.simulation.runFor(Duration.ofNanos(random.nextLong(1_000_000)));
          disk.setFailureMode(FailureMode.NONE);
        }
        case 2, 3, 4 -> deleteSegment();
        case 5, 6, 7, 8, 9 -> cluster.simulation.runFor(Duration.ofMillis(random.nextInt(600)));
        default -> {
          Futures.logFailure(
              openSegments.get(random.nextInt(openSegments.size())).appendBytes(), "appending");
          cluster.simulation.runFor(Duration.ofNanos(random.nextLong(400_000)));
        }
      }
    }

    private void deleteSegment() {
      if (!segments.isEmpty()) {
        Segment segment = segments.remove(random.nextInt(segments.size()));
        Futures.logFailure(callServer(FileMethods.DELETE, segment.createFileRequest()), "deleting");
      }
    }

    /** Restarts until the pending power losses are over. Some restarts interrupt relocation. */
    private void restartServer() {
      do {
        node.process.kill();
        if (random.nextBoolean()) {
          node.losePower();
        }
        Futures.logFailure(node.beginStart(), "starting");
        if (random.nextBoolean()) {
          cluster.simulation.runFor(Duration.ofNanos(random.nextLong(20_000_000)));
          chooseDisk().losePowerAtNextSync(() -> node.process.kill());
        }
        cluster.runForSeconds(3);
      } while (!node.process.isAlive());
    }

    /** First adds commits outside the model, because corrupt ones at the end count as torn. */
    private void corruptPages() {
      var trailer = new Segment();
      for (int count = 0; count < 3; count++) {
        cluster.await(trailer.appendBytes());
      }
      node.restartAfter(
          () -> {
            for (int count = 0; count < 3; count++) {
              corruptRandomByte(chooseDisk());
            }
          });
    }

    /**
     * A replica file that loses both its summary and its last commit looks shorter, so each is
     * corrupted once.
     */
    private void corruptRandomByte(SimulatedDisk disk) {
      String name = disk.listFiles().get(random.nextInt(disk.listFiles().size()));
      if (disk.getSizeBytes(name) > 0
          && (!name.endsWith(".replica") || corruptedReplicaNames.add(name))) {
        disk.corruptByte(name, random.nextLong(disk.getSizeBytes(name)));
      }
    }

    private SimulatedDisk chooseDisk() {
      return random.nextBoolean() ? node.disk : node.journalDisk;
    }

    private <Q, R> CompletableFuture<R> callServer(RpcMethod<Q, R> method, Q request) {
      return cluster.call(client, node, method, request);
    }

    private final class Segment {
      final long fileId = ++lastFileId;
      final byte[] content = createContent(fileId, 600_000);
      final int maxAppendBytes = 1 << random.nextInt(8, 17);
      final ServerStatus creationStatus = cluster.getStatus(client, node);
      int sentLength;
      int acknowledgedLength;

      Segment() {
        cluster.await(
            callServer(
                FileMethods.LOG_SEGMENT_WRITER.create(),
                CreateRequest.newBuilder()
                    .setFileId(fileId)
                    .setIncarnation(creationStatus.getIncarnation())
                    .setDiskEpoch(creationStatus.getDiskEpoch())
                    .setIsLogSegment(true)
                    .build()));
      }

      CompletableFuture<Void> appendBytes() {
        int offset = sentLength;
        int endOffset = Math.min(content.length, offset + 1 + random.nextInt(maxAppendBytes));
        sentLength = endOffset;
        ByteBuf bytes = Unpooled.wrappedBuffer(content, offset, endOffset - offset);
        var request =
            new AppendRequest(
                fileId,
                creationStatus.getIncarnation(),
                offset,
                bytes,
                AppendRequest.computeChecksum(bytes));
        return callServer(FileMethods.LOG_SEGMENT_WRITER.append(), request)
            .thenRun(() -> acknowledgedLength = Math.max(acknowledgedLength, endOffset));
      }

      FileRequest createFileRequest() {
        return FileRequest.newBuilder().setFileId(fileId).build();
      }

      void verifyReplica() {
        FenceResponse response = cluster.await(callServer(FileMethods.FENCE, createFileRequest()));
        ReplicaSummary replica = response.getReplica();
        if (response.getStatus().getFirstCurrentIncarnation() > creationStatus.getIncarnation()
            || replica.getIsDamaged()) {
          assertThat(corruptsPages).as("a loss is reported in %s", response).isTrue();
        } else {
          assertThat(replica.getLength())
              .as("length of fileId=%d", fileId)
              .isBetween((long) acknowledgedLength, (long) sentLength);
          // A seal may rely on the reported length.
          acknowledgedLength = (int) replica.getLength();
        }
        for (int offset = 0; offset < replica.getLength(); ) {
          int length = (int) Math.min(replica.getLength() - offset, random.nextInt(1, 100_000));
          verifyRange(offset, length);
          offset += length;
        }
      }

      private void verifyRange(int offset, int length) {
        CompletableFuture<byte[]> read =
            callServer(FileMethods.READ_FOR_REPLAY, new RangeRequest(fileId, offset, length));
        cluster.await(Futures.awaitEnd(read));
        if (corruptsPages && read.isCompletedExceptionally()) {
          assertThat(StoreException.getCode(read.exceptionNow())).isEqualTo(ErrorCode.CORRUPTED);
          corruptReadCount++;
        } else {
          assertThat(ByteBuffer.wrap(read.join()))
              .isEqualTo(ByteBuffer.wrap(content, offset, length));
          verifiedBytes += length;
        }
      }
    }
  }
}
