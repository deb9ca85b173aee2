package io.regionstore.fileservice.erasure;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.StoredMessages;
import io.regionstore.fileservice.ContentScanner;
import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.SimulatedFileCluster;
import io.regionstore.fileservice.SimulatedFileCluster.Client;
import io.regionstore.fileservice.SimulatedFileCluster.Node;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.disk.ReplicaName;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.fileservice.repair.ReferenceSource;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.runtime.Disk.DiskFile;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.FeatureGate;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.Simulation;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** A cluster whose repairers convert every store file, and the content of its files. */
final class ShardFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(5);

  final SimulatedFileCluster cluster;
  final Simulation simulation;
  final Client client;
  final Map<Long, byte[]> contentsByFileId = new LinkedHashMap<>();

  ShardFixture(long seed, int serverCount) {
    this(seed, serverCount, Map.of());
  }

  ShardFixture(long seed, int serverCount, Map<String, String> overrides) {
    var values = new HashMap<>(overrides);
    values.putIfAbsent(FileServiceSettings.ERASURE_CODING_AGE.key(), "0s");
    values.putIfAbsent(FileServiceSettings.ERASURE_CODING_MIN_SIZE.key(), "1B");
    cluster = new SimulatedFileCluster(seed, serverCount, new Settings(values));
    cluster.clientSettings = new Settings(values);
    simulation = cluster.simulation;
    client = cluster.startClient();
  }

  long writeFile(int length) {
    byte[] content = SimulatedFileCluster.createContent(simulation.getRandom().nextLong(), length);
    long fileId = cluster.writeStoreFile(client, content);
    contentsByFileId.put(fileId, content);
    return fileId;
  }

  /** Returns a file whose replicas are gone. No repairer runs afterwards. */
  long writeConvertedFile(int length) {
    long fileId = writeFile(length);
    convertFiles();
    return fileId;
  }

  void convertFiles() {
    Client master = startMaster();
    waitUntilConverted();
    master.process().kill();
  }

  Client startMaster() {
    return startMaster(CompletableFuture::completedFuture, Feature.SUPPORTED_LEVEL);
  }

  Client startMaster(ReferenceSource references, int featureLevel) {
    Client master = cluster.startClient();
    startRepairer(master, references, featureLevel);
    return master;
  }

  static FileRepairer startRepairer(Client master, ReferenceSource references, int featureLevel) {
    var repairer =
        new FileRepairer(
            master.process().getContext().withFeatures(new FeatureGate(featureLevel)),
            master.files(),
            references);
    repairer.start();
    return repairer;
  }

  FileHealthReport checkHealth() {
    return cluster.await(
        new FileRepairer(
                client.process().getContext(), client.files(), CompletableFuture::completedFuture)
            .checkHealth());
  }

  FileRecord getRecord(long fileId) {
    String path = "/file-service/files/%02x/%016x".formatted(fileId & 0xff, fileId);
    return StoredMessages.parse(
        FileRecord.parser(), simulation.getCoordination().read(path).orElseThrow().value(), path);
  }

  Node getHolder(long fileId, int shardIndex) {
    String name = ShardLayouts.getServerNames(getRecord(fileId).getShards()).get(shardIndex);
    return cluster.nodes.stream().filter(node -> node.name.equals(name)).findAny().orElseThrow();
  }

  long getShardId(long fileId, int shardIndex) {
    return ErasureCode.fromLayout(getRecord(fileId).getShards()).getShardId(fileId, shardIndex);
  }

  /** Returns the replicas and shards on the disks of the running servers, temporary ones too. */
  List<ShardLayouts.ShardLocation> listDiskFiles() {
    return cluster.nodes.stream()
        .filter(node -> node.process.isAlive())
        .flatMap(
            node ->
                node.disk.listFiles().stream()
                    .flatMap(name -> ReplicaName.parse(name).stream())
                    .map(name -> new ShardLayouts.ShardLocation(name.fileId(), node.name)))
        .toList();
  }

  /** Waits until the running servers have the committed shards of every file, and nothing else. */
  void waitUntilConverted() {
    waitUntil(() -> listDifferences().isEmpty());
  }

  private List<String> listDifferences() {
    var differences = new ArrayList<String>();
    var expectedShards = new HashSet<ShardLayouts.ShardLocation>();
    for (long fileId : contentsByFileId.keySet()) {
      FileRecord file = getRecord(fileId);
      if (!file.hasShards() || ShardLayouts.hasPendingTargets(file)) {
        differences.add("unconverted fileId=" + fileId);
      }
      expectedShards.addAll(ShardLayouts.listShards(fileId, file));
    }
    listDiskFiles().stream()
        .filter(it -> !expectedShards.remove(it))
        .forEach(it -> differences.add("surplus " + it));
    expectedShards.forEach(it -> differences.add("missing " + it));
    return differences;
  }

  void waitUntil(BooleanSupplier condition) {
    for (int seconds = 0; !condition.getAsBoolean(); seconds++) {
      assertThat(Duration.ofSeconds(seconds))
          .withFailMessage(
              () -> "timeout with seed=%d: %s".formatted(simulation.getSeed(), listDifferences()))
          .isLessThan(TIMEOUT);
      cluster.runForSeconds(1);
    }
  }

  void waitUntilPending(long fileId) {
    simulation.runUntil(() -> getRecord(fileId).hasPendingShards(), TIMEOUT);
  }

  void assertContents() {
    contentsByFileId.forEach(
        (fileId, content) -> cluster.assertContent(client, fileId, content, content.length));
  }

  /** Makes {@code expectedContent} the only content that passes the file servers' verification. */
  void acceptOnly(byte[] expectedContent) {
    cluster.scannerFactory =
        () ->
            new ContentScanner() {
              private final ByteArrayOutputStream content = new ByteArrayOutputStream();

              @Override
              public void addBytes(byte[] bytes) {
                content.writeBytes(bytes);
              }

              @Override
              public boolean isValid() {
                return Arrays.equals(content.toByteArray(), expectedContent);
              }
            };
  }

  /** Inverts the first byte of a replica under a valid page checksum, as faulty memory would. */
  static void invertFirstByte(Node node, long replicaId) throws IOException {
    try (DiskFile file = node.disk.openFile(node.findReplicaName(replicaId).orElseThrow())) {
      ByteBuffer buffer = ByteBuffer.allocate(Page.BYTES);
      file.read(Page.BYTES, buffer);
      Page page = Page.decode(buffer.flip(), 0, replicaId, 1);
      buffer.put(Page.HEADER_BYTES, (byte) ~buffer.get(Page.HEADER_BYTES));
      page.encode(buffer, 0);
      file.write(Page.BYTES, buffer);
    }
  }
}
