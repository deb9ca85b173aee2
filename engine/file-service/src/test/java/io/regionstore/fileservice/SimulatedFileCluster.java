package io.regionstore.fileservice;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.StoredMessages;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.journal.JournalEntry;
import io.regionstore.fileservice.journal.JournalFile;
import io.regionstore.fileservice.journal.JournalRecovery;
import io.regionstore.fileservice.repair.FileRepairer;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.fileservice.server.JournalCheckpoints;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.InventoryRequest;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** File servers and clients in one simulation, with the steps that tests share. */
public final class SimulatedFileCluster {
  static final Duration TIMEOUT = Duration.ofSeconds(90);
  public static final long CREATOR_ID = 7;

  /** A file server's name, address and disk, which outlive its processes. */
  public final class Node {
    public final String name;
    public Address address;
    public final SimulatedDisk disk = new SimulatedDisk(simulation.getRandom());
    public SimulatedDisk journalDisk = disk;
    public Settings settings = serverSettings;
    public SimulatedProcess process;
    public FileServer server;

    Node(String name) {
      this.name = name;
      this.address = new Address(name.replace('/', '-'), 1);
    }

    public CompletableFuture<Void> beginStart() {
      process = simulation.startProcess(name, address, settings);
      server = new FileServer(process.getContext(), disk, journalDisk);
      server.setScannerFactory(() -> scannerFactory.get());
      return server.start();
    }

    /** Stops the server as SIGTERM does. */
    public void shutDown() {
      await(server.stop());
      process.kill();
    }

    public void start() {
      await(beginStart());
    }

    public void losePower() {
      process.kill();
      disk.losePower();
      journalDisk.losePower();
    }

    public void restartAfter(Runnable diskFault) {
      process.kill();
      diskFault.run();
      start();
    }

    /** Starts on empty disks, even if another server's disk is lost too. */
    public void declareLostAndReplaceDisks() {
      restartAfter(
          () -> {
            Client operator = startClient();
            await(operator.files().declareServerLost(name));
            operator.process().kill();
            disk.wipe();
            journalDisk.wipe();
          });
    }

    public void restartWithSetting(Setting<?> setting, String value) {
      settings = settings.withValue(setting, value);
      restartAfter(() -> {});
    }

    /** Follows the steps of docs/internals/file-service.md. */
    public void moveJournalToSeparateDisk() {
      restartAfter(
          () -> {
            journalDisk = new SimulatedDisk(simulation.getRandom());
            journalDisk.rollBack(disk.takeSnapshot());
            disk.listFiles()
                .forEach(
                    fileName ->
                        (fileName.startsWith("journal-") ? disk : journalDisk)
                            .deleteFile(fileName));
          });
    }

    public Optional<String> findReplicaName(long fileId) {
      return disk.listFiles().stream()
          .filter(
              fileName ->
                  fileName.startsWith(Long.toUnsignedString(fileId) + "-")
                      && fileName.endsWith(".replica"))
          .findFirst();
    }

    public void corruptPage(long fileId, int pageIndex) {
      disk.corruptByte(findReplicaName(fileId).orElseThrow(), pageIndex * (long) Page.BYTES + 100);
    }

    /** Returns the entries of a log segment that a restart would find in the journal. */
    public List<JournalEntry> findJournalEntries(long fileId) {
      return readJournal().index().findEntries(fileId, 0, Long.MAX_VALUE);
    }

    /** Inverts the first byte of the segment's append at {@code appendIndex}. */
    public void corruptAppend(long fileId, int appendIndex) {
      corruptEntry(findJournalEntries(fileId).get(appendIndex));
    }

    public void corruptEntry(JournalEntry entry) {
      journalDisk.corruptByte(
          listJournalFiles().stream()
              .filter(file -> file.getSequence() == entry.fileSequence())
              .findAny()
              .orElseThrow()
              .getName(),
          entry.position() + (entry.getFirstPageIndex() + 1L) * Page.HEADER_BYTES);
    }

    public List<JournalFile> listJournalFiles() {
      return readJournal().files();
    }

    /** Loses all commits but keeps the disk epoch, as a rollback within one disk epoch does. */
    public void deleteJournalFiles() {
      listJournalFiles().forEach(file -> journalDisk.deleteFile(file.getName()));
      JournalCheckpoints.clearCheckpoint(journalDisk);
    }

    private JournalRecovery.Result readJournal() {
      try {
        journalDisk.syncDirectory();
        return JournalRecovery.recoverJournal(journalDisk, journalDisk.listFiles());
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }

    @Override
    public String toString() {
      return name;
    }
  }

  /** A client and its process. */
  public record Client(SimulatedProcess process, FileServiceClient files) {}

  public final Simulation simulation;
  public final List<Node> nodes = new ArrayList<>();
  public Settings clientSettings = new Settings(Map.of());
  public Supplier<ContentScanner> scannerFactory = () -> ContentScanner.ACCEPT_ALL;
  private final Settings serverSettings;
  private int clientCount;

  public SimulatedFileCluster(long seed, int serverCount) {
    this(seed, serverCount, new Settings(Map.of()));
  }

  public SimulatedFileCluster(long seed, int serverCount, Settings serverSettings) {
    this.serverSettings = serverSettings;
    simulation = new Simulation(seed);
    for (int index = 0; index < serverCount; index++) {
      addNode();
    }
  }

  /** Returns seeded bytes in which every offset has its own content. */
  public static byte[] createContent(long seed, int length) {
    byte[] content = new byte[length];
    new SplittableRandom(seed).nextBytes(content);
    return content;
  }

  /** Returns a node that is neither started nor in {@link #nodes}. */
  public Node createNode(String name) {
    return new Node(name);
  }

  public Node addNode() {
    var node = new Node("server-" + nodes.size());
    nodes.add(node);
    node.start();
    return node;
  }

  public Client startClient() {
    return startClient("client-" + clientCount);
  }

  public Client startClient(String host) {
    return startClient(new Address(host, 2), clientSettings);
  }

  /** Returns a client on the host of {@code forwarder}, which forwards its log appends. */
  public Client startForwardingClient(Node forwarder) {
    return startClient(
        new Address(forwarder.address.host(), 100 + clientCount),
        clientSettings.withValue(FileServiceSettings.APPEND_FORWARDING, "true"));
  }

  private Client startClient(Address address, Settings settings) {
    String name = "client-" + clientCount++;
    SimulatedProcess process = simulation.startProcess(name, address, settings);
    var client = new Client(process, new FileServiceClient(process.getContext()));
    simulation.runFor(Duration.ofMillis(50));
    return client;
  }

  public FileRepairer startRepairer() {
    Client client = startClient();
    var repairer =
        new FileRepairer(
            client.process().getContext(), client.files(), CompletableFuture::completedFuture);
    repairer.start();
    return repairer;
  }

  public <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT);
  }

  /** Returns the failure of {@code future}, which must fail. */
  public StoreException awaitFailure(CompletableFuture<?> future) {
    return simulation.awaitFailure(future, TIMEOUT);
  }

  /** Returns the simulated time that {@code action} takes. */
  public Duration measureTime(Runnable action) {
    long startNanos = simulation.getNowNanos();
    action.run();
    return Duration.ofNanos(simulation.getNowNanos() - startNanos);
  }

  public void runForSeconds(int seconds) {
    simulation.runFor(Duration.ofSeconds(seconds));
  }

  public FileWriter createLogSegment(Client client) {
    return await(client.files().createFile(FileKind.LOG_SEGMENT, CREATOR_ID));
  }

  public void append(FileWriter writer, byte[] content, int offset, int length) {
    await(writer.append(content, offset, length));
  }

  public long writeStoreFile(Client client, byte[] content) {
    FileWriter writer = await(client.files().createFile(FileKind.STORE_FILE, CREATOR_ID));
    for (int offset = 0; offset < content.length; offset += 100_000) {
      append(writer, content, offset, Math.min(100_000, content.length - offset));
    }
    await(writer.seal());
    simulation.runFor(Duration.ofMillis(20));
    return writer.getFileId();
  }

  /** Returns the nodes that the catalog lists for a file, in its order. */
  public List<Node> getReplicaNodes(Client client, long fileId) {
    FileRecord file = await(client.files().getCatalog().readExistingFile(fileId)).value();
    return FileRecords.getServerNames(file).stream()
        .map(name -> nodes.stream().filter(node -> node.name.equals(name)).findAny().orElseThrow())
        .toList();
  }

  public void assertContent(Client client, long fileId, byte[] expectedContent, long length) {
    byte[] actual = await(client.files().read(fileId, 0, (int) length));
    assertThat(Arrays.mismatch(actual, 0, actual.length, expectedContent, 0, (int) length))
        .as("first wrong offset of fileId=%d with seed=%d", fileId, simulation.getSeed())
        .isEqualTo(-1);
  }

  /** Calls one file server directly. */
  public <Q, R> CompletableFuture<R> call(
      Client client, Node node, RpcMethod<Q, R> method, Q request) {
    String path = "/file-service/servers/" + node.name;
    byte[] stored = simulation.getCoordination().read(path).orElseThrow().value();
    long mountId = StoredMessages.parse(ServerRecord.parser(), stored, path).getMountId();
    return DiskBoundCalls.callServer(
        client.process().getContext().transport(), node.address, mountId, method, request, TIMEOUT);
  }

  public List<ReplicaSummary> listReplicas(Client client, Node node) {
    return await(
            call(client, node, FileMethods.LIST_REPLICAS, InventoryRequest.getDefaultInstance()))
        .getReplicasList();
  }

  public ServerStatus getStatus(Client client, Node node) {
    return await(call(client, node, FileMethods.PROBE, NoContent.getDefaultInstance()));
  }

  /** Asserts that {@code node} alone can serve all of a file. */
  public void assertReplica(Client client, Node node, long fileId, byte[] expectedContent) {
    var range = new RangeRequest(fileId, 0, expectedContent.length);
    assertThat(await(call(client, node, FileMethods.READ_BULK, range))).isEqualTo(expectedContent);
  }

  public void waitUntilHealthy(FileRepairer repairer) {
    for (int attempt = 0; attempt < 40; attempt++) {
      if (await(repairer.checkHealth()).underReplicatedFileCount() == 0) {
        return;
      }
      runForSeconds(2);
    }
    throw new AssertionError("files stayed under-replicated with seed=" + simulation.getSeed());
  }
}
