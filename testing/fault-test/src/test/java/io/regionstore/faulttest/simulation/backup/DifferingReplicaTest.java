package io.regionstore.faulttest.simulation.backup;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.faulttest.simulation.Node;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.disk.ReplicaName;
import io.regionstore.runtime.Disk.DiskFile;
import io.regionstore.simulation.NetworkRule;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas whose bytes are wrong under valid page checksums, as after a fault of memory. */
class DifferingReplicaTest extends BackupFixture {
  private static final String LOGGED_VALUE = "Zq8#kV0!mT";

  private record DiskPage(Node node, String fileName, int index) {}

  DifferingReplicaTest() {
    super(Map.of("file-server.scrub-rate", "1B", "file-server.scrub-period", "3650d"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void readsAndCompactsWithOneCorrectReplicaBeforeAnyRepair(int correctIndex) throws IOException {
    script.simulation.getNetwork().dropMessages(NetworkRule.matchRequests(FileMethods.COPY));
    changeStoreFileReplicasExcept(correctIndex);
    restartRegionServers();

    script.await(script.admin.compactTable(TABLE));

    assertThat(script.scanValues(TABLE)).isEqualTo(expectedValues);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void readsStoreFileWithOneCorrectReplica(int correctIndex) throws IOException {
    script.simulation.getNetwork().dropMessages(NetworkRule.matchRequests(FileMethods.COPY));
    changeStoreFileReplicasExcept(correctIndex);
    restartRegionServers();

    assertThat(script.scanValues(TABLE)).isEqualTo(expectedValues);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void replaysLogWithOneCorrectReplica(int correctIndex) throws IOException {
    script.put("e", LOGGED_VALUE);
    script.simulation.runFor(Duration.ofSeconds(1));
    changeLogReplicasExcept(correctIndex);
    restartAllServers();

    assertThat(script.get("e")).contains(LOGGED_VALUE);
  }

  /** Without a repair, a replay that prefers its local replica would never succeed. */
  @Test
  void requestsVerificationOfLogThatFailsItsReplay() throws IOException {
    script.put("e", LOGGED_VALUE);
    script.simulation.runFor(Duration.ofSeconds(1));
    for (DiskPage page : listPages(it -> findLoggedValue(it) >= 0)) {
      invertByte(page, findLoggedValue(page));
    }

    restartAllServers();

    assertThat(script.await(script.admin.checkCluster()).warnings())
        .anyMatch(warning -> warning.contains("wrong under valid page checksums"));
  }

  @Test
  void verifiesIntactFilesOfRestoreWithoutWarning() throws IOException {
    createBackup();
    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
    NetworkRule verifications = script.countRequests(FileMethods.VERIFY_CONTENT);

    Node holder = listReplicas(findStoreFileId()).getFirst().node();
    holder.getProcess().kill();
    holder.getDisk().wipe();
    holder.start();
    script.simulation.runFor(Duration.ofSeconds(60));

    assertThat(verifications.getMatchCount()).isPositive();
    assertThat(script.await(script.admin.checkCluster()).warnings())
        .noneMatch(warning -> warning.contains("checksums"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void backsUpCorrectReplica(int correctIndex) throws IOException {
    changeStoreFileReplicasExcept(correctIndex);

    createBackup();

    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
  }

  @Test
  void backsUpNoDifferingReplicaWhileCorrectOneIsAbsent() throws IOException {
    Node correctHolder = listReplicas(findStoreFileId()).getFirst().node();
    changeStoreFileReplicasExcept(0);
    correctHolder.getProcess().kill();
    script.simulation.schedule(Duration.ofSeconds(10), correctHolder::start);

    createBackup();

    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
  }

  /** File servers would serve a replay from their memory, which has the right bytes. */
  private void restartAllServers() {
    List<Node> servers = script.cluster.getNodes(Node.Role.FILE_SERVER);
    servers.forEach(node -> node.getProcess().kill());
    servers.forEach(Node::start);
    restartRegionServers();
  }

  private void restartRegionServers() {
    List<Node> servers = script.cluster.getNodes(Node.Role.REGION_SERVER);
    servers.forEach(node -> node.getProcess().kill());
    servers.forEach(Node::start);
    script.simulation.runFor(Duration.ofSeconds(40));
  }

  /** Returns a file that has one of the table's large values. */
  private long findStoreFileId() throws IOException {
    return listPages(page -> page.index() == 5 && ReplicaName.parse(page.fileName()).isPresent())
        .stream()
        .mapToLong(page -> ReplicaName.parse(page.fileName()).orElseThrow().fileId())
        .min()
        .orElseThrow();
  }

  /** Returns a page of each replica. */
  private List<DiskPage> listReplicas(long fileId) throws IOException {
    return listPages(page -> page.index() == 5 && page.fileName().startsWith(fileId + "-"));
  }

  private void changeStoreFileReplicasExcept(int correctIndex) throws IOException {
    List<DiskPage> pages = listReplicas(findStoreFileId());
    assertThat(pages).hasSize(3);
    pages.remove(correctIndex);
    for (DiskPage page : pages) {
      invertByte(page, Page.HEADER_BYTES);
    }
  }

  private void changeLogReplicasExcept(int correctIndex) throws IOException {
    List<DiskPage> pages = listPages(page -> findLoggedValue(page) >= 0);
    assertThat(pages).hasSize(3);
    pages.remove(correctIndex);
    for (DiskPage page : pages) {
      invertByte(page, findLoggedValue(page));
    }
  }

  private List<DiskPage> listPages(Predicate<DiskPage> predicate) throws IOException {
    var pages = new ArrayList<DiskPage>();
    for (Node node : script.cluster.getNodes(Node.Role.FILE_SERVER)) {
      for (String name : node.getDisk().listFiles()) {
        try (DiskFile file = node.getDisk().openFile(name)) {
          IntStream.range(0, (int) (file.getSizeBytes() / Page.BYTES))
              .mapToObj(index -> new DiskPage(node, name, index))
              .filter(predicate)
              .forEach(pages::add);
        }
      }
    }
    return pages;
  }

  private static int findLoggedValue(DiskPage page) {
    return new String(readPage(page), ISO_8859_1).indexOf(LOGGED_VALUE);
  }

  private static byte[] readPage(DiskPage page) {
    byte[] bytes = new byte[Page.BYTES];
    try (DiskFile file = page.node().getDisk().openFile(page.fileName())) {
      file.read((long) page.index() * Page.BYTES, ByteBuffer.wrap(bytes));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    return bytes;
  }

  private static void invertByte(DiskPage page, int offset) throws IOException {
    ByteBuffer buffer = ByteBuffer.wrap(readPage(page));
    long pageFileId = buffer.getLong(Long.BYTES);
    Page header = Page.decode(buffer, 0, pageFileId, page.index());
    header.encode(buffer.put(offset, (byte) ~buffer.get(offset)), 0);
    try (DiskFile file = page.node().getDisk().openFile(page.fileName())) {
      file.write((long) page.index() * Page.BYTES, buffer);
      file.sync();
    }
  }
}
