package io.regionstore.fileservice;

import static io.regionstore.fileservice.SimulatedFileCluster.CREATOR_ID;
import static io.regionstore.fileservice.SimulatedFileCluster.createContent;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Writing, reading and deleting, with at most one faulty file server. Times are simulated. */
class FileServiceTest {
  private static final byte[] CONTENT = createContent(1, 1_300_000);

  private final SimulatedFileCluster cluster = new SimulatedFileCluster(1, 3);
  private final Client client = cluster.startClient();

  @Test
  void readsAnyRangeOfStoreFile() {
    byte[] content = createContent(2, 9_000_000);
    long fileId = cluster.writeStoreFile(client, content);

    Client reader = cluster.startClient();
    cluster.assertContent(reader, fileId, content, content.length);
    assertRandomRanges(reader, fileId, content);
  }

  @Test
  void readsAnyRangeOfLogSegmentWithPartlyFilledPages() {
    FileWriter writer = cluster.createLogSegment(client);
    var random = new SplittableRandom(3);
    for (int offset = 0; offset < CONTENT.length; ) {
      int length = Math.min(CONTENT.length - offset, random.nextInt(1 << random.nextInt(1, 15)));
      cluster.append(writer, CONTENT, offset, length);
      offset += length;
    }
    cluster.await(writer.seal());

    assertRandomRanges(client, writer.getFileId(), CONTENT);
  }

  @Test
  void completesPipelinedAppendsInOrderBeyondTheWindow() {
    byte[] content = createContent(4, 12_000_000);
    FileWriter writer = cluster.createLogSegment(client);
    var completionOrder = new ArrayList<Integer>();
    var appends = new ArrayList<CompletableFuture<Void>>();
    for (int index = 0; index < 12; index++) {
      int appendIndex = index;
      appends.add(
          writer
              .append(content, index * 1_000_000, 1_000_000)
              .thenRun(() -> completionOrder.add(appendIndex)));
    }
    cluster.await(Futures.awaitAll(appends));
    cluster.await(writer.seal());

    assertThat(completionOrder).hasSize(12).isSorted();
    cluster.assertContent(client, writer.getFileId(), content, content.length);
  }

  @Test
  void rejectsReadsOfOpenFileAndBeyondTheEnd() {
    long openFileId = cluster.createLogSegment(client).getFileId();
    long fileId = cluster.writeStoreFile(client, CONTENT);

    assertThat(cluster.awaitFailure(client.files().read(openFileId, 0, 1)))
        .hasMessageContaining("not sealed");
    assertThat(cluster.awaitFailure(client.files().read(fileId, CONTENT.length, 1)).getCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void listsFilesAndForgetsDeletedOnes() {
    long openFileId = cluster.createLogSegment(client).getFileId();
    long fileId = cluster.writeStoreFile(client, CONTENT);
    var openSummary = new FileSummary(openFileId, FileKind.LOG_SEGMENT, CREATOR_ID, false);
    Client other = cluster.startClient();
    assertThat(cluster.await(other.files().listFiles()))
        .containsExactlyInAnyOrder(
            openSummary, new FileSummary(fileId, FileKind.STORE_FILE, CREATOR_ID, true));

    cluster.await(other.files().deleteFile(fileId));
    cluster.await(other.files().deleteFile(fileId));
    cluster.runForSeconds(1);

    assertThat(cluster.awaitFailure(client.files().read(fileId, 0, 1)).getCode())
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(cluster.await(other.files().listFiles())).containsExactly(openSummary);
    assertThat(cluster.nodes).allMatch(node -> node.findReplicaName(fileId).isEmpty());
  }

  @Test
  void removesCachedRecordsOfFilesThatListingLacks() {
    long keptFileId = cluster.writeStoreFile(client, CONTENT);
    long deletedFileId = cluster.writeStoreFile(client, CONTENT);
    FileServiceClient lister = cluster.startClient().files();
    cluster.await(lister.listFiles());

    cluster.await(client.files().deleteFile(deletedFileId));
    cluster.await(lister.listFiles());

    assertThat(lister.getCachedFileCount()).isEqualTo(1);
    assertThat(lister.getCache().getFile(keptFileId)).isCompleted();
  }

  @Test
  void removesCachedRecordThatTwoConsecutiveCallsDoNotRetain() {
    long usedFileId = cluster.writeStoreFile(client, CONTENT);
    long committedLaterFileId = cluster.writeStoreFile(client, CONTENT);
    cluster.writeStoreFile(client, CONTENT);

    client.files().retainCachedFiles(Set.of(usedFileId));
    assertThat(client.files().getCachedFileCount()).isEqualTo(3);
    client.files().retainCachedFiles(Set.of(usedFileId, committedLaterFileId));

    assertThat(client.files().getCachedFileCount()).isEqualTo(2);
    cluster.simulation.getCoordination().setAvailable(false);
    cluster.assertContent(client, usedFileId, CONTENT, 100);
    cluster.assertContent(client, committedLaterFileId, CONTENT, 100);
  }

  @Test
  void hidesPausedServerFromEveryOperation() {
    long fileId = cluster.writeStoreFile(client, CONTENT);
    Client recoverer = cluster.startClient();
    cluster.getReplicaNodes(client, fileId).getFirst().process.pause();

    Duration elapsed =
        cluster.measureTime(
            () -> {
              FileWriter writer = cluster.createLogSegment(client);
              cluster.append(writer, CONTENT, 0, 100);
              cluster.await(writer.confirmNotFenced());
              cluster.await(recoverer.files().fenceAndSeal(writer.getFileId()));
              for (int index = 0; index < 20; index++) {
                cluster.assertContent(client, fileId, CONTENT, 4000);
              }
            });

    assertThat(elapsed).isLessThan(Duration.ofMillis(60));
  }

  @Test
  void prefersServersThatWereSlowOnceToUnresponsiveOne() {
    long fileId = cluster.writeStoreFile(client, CONTENT);
    cluster.getReplicaNodes(client, fileId).getFirst().process.pause();
    Predicate<NetworkRule.Message> reads = NetworkRule.matchRequests(FileMethods.READ_SMALL);
    SimulatedNetwork network = cluster.simulation.getNetwork();
    NetworkRule delay = network.delayMessages(reads, Duration.ofMillis(20));
    cluster.await(client.files().read(fileId, 0, 100));
    delay.remove();
    cluster.simulation.runFor(Duration.ofMillis(30));

    NetworkRule counter = network.delayMessages(reads, Duration.ZERO);
    cluster.await(client.files().read(fileId, 0, 100));

    assertThat(counter.getMatchCount()).isEqualTo(1);
  }

  @Test
  void sendsBulkReadsOnceWhileTheirResponsesQueueOnSlowLink() {
    long fileId = cluster.writeStoreFile(client, createContent(6, RangeRequest.MAX_LENGTH));
    SimulatedNetwork network = cluster.simulation.getNetwork();
    var isBulkRead = NetworkRule.matchRequests(FileMethods.READ_BULK);
    for (int position = 1; position <= 8; position++) {
      network.delayMessages(isBulkRead, Duration.ofMillis(150L * position)).limitTo(1);
    }
    NetworkRule extraRequests = network.dropMessages(isBulkRead);

    cluster.await(
        Futures.awaitAll(
            Stream.generate(() -> client.files().read(fileId, 0, RangeRequest.MAX_LENGTH))
                .limit(8)
                .toList()));

    assertThat(extraRequests.getMatchCount()).isZero();
  }

  @Test
  void hedgesBulkReadAgainstPausedServer() {
    long fileId = cluster.writeStoreFile(client, CONTENT);
    cluster.getReplicaNodes(client, fileId).getFirst().process.pause();

    assertThat(
            cluster.measureTime(
                () -> cluster.assertContent(client, fileId, CONTENT, CONTENT.length)))
        .isLessThan(Duration.ofMillis(150));
  }

  @Test
  void stopsSendingToReplicaThatLagsPastTheBound() {
    FileWriter writer = cluster.createLogSegment(client);
    Node laggard = cluster.nodes.getFirst();
    NetworkRule rule =
        cluster
            .simulation
            .getNetwork()
            .dropMessages(
                NetworkRule.matchRequests(FileMethods.LOG_SEGMENT_WRITER.append())
                    .and(message -> message.destination().equals(laggard.address)));

    for (int index = 0; index < 100; index++) {
      cluster.append(writer, CONTENT, 0, 500_000);
    }

    assertThat(rule.getMatchCount()).isBetween(1, 70);
  }

  @Test
  void asksForReplacementOnceItsOwnHostHasAServer() {
    Client localClient = cluster.startClient("server-" + cluster.nodes.size());
    FileWriter writer = cluster.createLogSegment(localClient);
    cluster.runForSeconds(7);
    assertThat(writer.shouldReplace()).isFalse();

    cluster.addNode();
    cluster.runForSeconds(7);

    assertThat(writer.shouldReplace()).isTrue();
    assertThat(cluster.createLogSegment(localClient).shouldReplace()).isFalse();
  }

  @Test
  void asksForReplacementOnlyWhenBetterSetExists() {
    FileWriter writer = cluster.createLogSegment(client);
    assertThat(writer.shouldReplace()).isFalse();

    cluster.nodes.getFirst().process.kill();
    cluster.append(writer, CONTENT, 0, 100);
    cluster.runForSeconds(2);
    assertThat(writer.shouldReplace()).isFalse();

    cluster.addNode();
    cluster.runForSeconds(2);
    assertThat(writer.shouldReplace()).isTrue();
    assertThat(cluster.createLogSegment(client).shouldReplace()).isFalse();
  }

  @Test
  void asksForReplacementOfReplicaWithStalledDisk() {
    FileWriter writer = cluster.createLogSegment(client);
    cluster.addNode();
    cluster.nodes.getFirst().process.setDiskLatency(Duration.ofSeconds(3));
    cluster.append(writer, CONTENT, 0, 100);
    cluster.runForSeconds(1);

    assertThat(writer.shouldReplace()).isTrue();
    assertThat(cluster.getReplicaNodes(client, cluster.createLogSegment(client).getFileId()))
        .hasSize(3)
        .doesNotContain(cluster.nodes.getFirst());
  }

  @Test
  void sendsFrequentBarriersToTwoReplicasAndFailsOverToTheThird() {
    FileWriter writer = cluster.createLogSegment(client);
    cluster.await(writer.confirmNotFenced());
    var destinations = new ArrayList<Address>();
    cluster
        .simulation
        .getNetwork()
        .dropMessages(
            message -> {
              if (message.method().id() == FileMethods.LOG_SEGMENT_WRITER.barrier().id()
                  && !message.isReply()) {
                destinations.add(message.destination());
              }
              return false;
            });
    cluster.await(writer.confirmNotFenced());
    assertThat(destinations).hasSize(2);

    cluster.simulation.getNetwork().isolate(destinations.getFirst());
    assertThat(cluster.measureTime(() -> cluster.await(writer.confirmNotFenced())))
        .isLessThan(Duration.ofMillis(5));
    cluster.simulation.getNetwork().isolate(destinations.get(1));
    assertThatThrownBy(() -> cluster.await(writer.confirmNotFenced()))
        .hasMessageContaining("fewer than two replicas");
  }

  @Test
  void keepsWorkingWhileTheCoordinationStoreIsDown() {
    long fileId = cluster.writeStoreFile(client, CONTENT);
    FileWriter writer = cluster.createLogSegment(client);
    cluster.simulation.getCoordination().setAvailable(false);
    cluster.runForSeconds(60);

    cluster.append(writer, CONTENT, 0, 100);
    cluster.await(writer.confirmNotFenced());
    cluster.assertContent(client, fileId, CONTENT, CONTENT.length);
    assertThat(writer.shouldReplace()).isFalse();
    assertThat(client.files().getLiveFileServerCount()).isEqualTo(3);
  }

  @Test
  void placesFirstReplicaOnHostOfWriter() {
    Node localNode = cluster.nodes.getLast();
    Client localClient = cluster.startClient(localNode.address.host());

    for (int count = 0; count < 10; count++) {
      long fileId = cluster.createLogSegment(localClient).getFileId();
      assertThat(cluster.getReplicaNodes(localClient, fileId)).hasSize(3).startsWith(localNode);
    }
  }

  @Test
  void doesNotCreateFileInOneFailureDomain() {
    for (Node node : cluster.nodes) {
      node.settings = node.settings.withValue(FileServiceSettings.FAILURE_DOMAIN, "rack-1");
      node.restartAfter(() -> {});
    }
    cluster.runForSeconds(2);

    assertThat(cluster.awaitFailure(client.files().createFile(FileKind.STORE_FILE, CREATOR_ID)))
        .hasMessageContaining("2 failure domains");
  }

  @Test
  void rejectsWritesOnFullDisksAndLosesNothing() {
    FileWriter writer = cluster.createLogSegment(client);
    cluster.append(writer, CONTENT, 0, 10_000);
    cluster.runForSeconds(1);
    cluster.nodes.forEach(node -> node.disk.setCapacityBytes(node.disk.getUsedBytes()));

    assertThat(cluster.awaitFailure(writer.append(CONTENT, 10_000, 10_000)))
        .hasMessageContaining("No space left");
    cluster.nodes.forEach(node -> node.restartAfter(() -> {}));
    Client recoverer = cluster.startClient();
    assertThat(cluster.awaitFailure(recoverer.files().createFile(FileKind.STORE_FILE, CREATOR_ID)))
        .hasMessageContaining("free space");
    assertThat(cluster.await(recoverer.files().fenceAndSeal(writer.getFileId()))).isEqualTo(10_000);
    cluster.assertContent(recoverer, writer.getFileId(), CONTENT, 10_000);

    cluster.nodes.forEach(node -> node.disk.setCapacityBytes(1L << 40));
    cluster.assertContent(client, cluster.writeStoreFile(client, CONTENT), CONTENT, CONTENT.length);
  }

  @Test
  void failsOverFromCorruptReplicasAndReportsWhenAllAreCorrupt() {
    long fileId = cluster.writeStoreFile(client, CONTENT);
    List<Node> replicas = cluster.getReplicaNodes(client, fileId);
    replicas.get(0).corruptPage(fileId, 1);
    replicas.get(1).corruptPage(fileId, 1);
    cluster.assertContent(client, fileId, CONTENT, CONTENT.length);

    replicas.get(2).corruptPage(fileId, 1);
    assertThat(cluster.awaitFailure(client.files().read(fileId, 0, 10)).getCode())
        .isEqualTo(ErrorCode.CORRUPTED);
  }

  @Test
  void doesNotStartOnAnotherServersDisk() {
    Node node = cluster.nodes.getFirst();
    node.process.kill();
    node.disk.rollBack(cluster.nodes.getLast().disk.takeSnapshot());

    assertThat(cluster.awaitFailure(node.beginStart()))
        .hasMessageContaining("belongs to file server server-2");
  }

  @Test
  void rejectsNameOfRunningServerAndTakesThatOfDeadOne() {
    Node node = cluster.nodes.getFirst();
    Function<String, CompletableFuture<Void>> startNamesake =
        host ->
            new FileServer(
                    cluster
                        .simulation
                        .startProcess(node.name, new Address(host, 1), node.settings)
                        .getContext(),
                    new SimulatedDisk(cluster.simulation.getRandom()))
                .start();

    assertThat(cluster.awaitFailure(startNamesake.apply("second-host")))
        .hasMessageContaining("server-0 is running at server-0:1");

    node.process.kill();
    cluster.await(startNamesake.apply("third-host"));
    assertThat(cluster.startClient().files().listFileServers().getFirst().address())
        .isEqualTo("third-host:1");
  }

  @Test
  void doesNotStartOnDiskOfAnotherCluster() {
    Node node = cluster.nodes.getFirst();
    node.process.kill();
    node.disk.rollBack(new SimulatedFileCluster(2, 1).nodes.getFirst().disk.takeSnapshot());

    assertThat(cluster.awaitFailure(node.beginStart()).getCode())
        .isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  private void assertRandomRanges(Client reader, long fileId, byte[] expectedContent) {
    var random = new SplittableRandom(fileId);
    for (int index = 0; index < 200; index++) {
      int offset = random.nextInt(expectedContent.length);
      int endOffset = Math.min(expectedContent.length, offset + random.nextInt(20_000));
      assertThat(cluster.await(reader.files().read(fileId, offset, endOffset - offset)))
          .isEqualTo(Arrays.copyOfRange(expectedContent, offset, endOffset));
    }
  }
}
