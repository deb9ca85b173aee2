package io.regionstore.faulttest.simulation.backup;

import static io.regionstore.faulttest.simulation.ScriptedCluster.TABLE;
import static java.nio.ByteOrder.BIG_ENDIAN;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.regionstore.client.BackupOptions;
import io.regionstore.faulttest.simulation.Node;
import io.regionstore.faulttest.simulation.ScriptedCluster;
import io.regionstore.faulttest.simulation.SimulatedCluster;
import io.regionstore.faulttest.simulation.SimulatedObjectStore;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.disk.ReplicaName;
import io.regionstore.fileservice.erasure.ShardIds;
import io.regionstore.runtime.Disk.DiskFile;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.NetworkRule;
import io.regionstore.simulation.Simulation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replicas whose bytes are wrong under valid page checksums, as after a fault of memory. */
class DifferingReplicaTest extends BackupFixture {
  private static final URI LOCATION = URI.create("s3://backups/table");
  private static final String LOGGED_VALUE = "Zq8#kV0!mT";
  private static final Map<String, String> ERASURE_CODING_SETTINGS =
      Map.of(
          "file-service.erasure-coding-age",
          "1s",
          "file-service.erasure-coding-min-size",
          "1B",
          "region.flush-size",
          "16MiB",
          "region.log-max-size",
          "64MiB",
          "storage.max-file-size",
          "1GiB");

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

  @Test
  void failsBackupIfAllReplicasDiffer() throws IOException {
    for (DiskPage page : listReplicas(findStoreFileId())) {
      invertByte(page, Page.HEADER_BYTES);
    }

    assertFailure(
        script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT),
        ErrorCode.CORRUPTED,
        "fails its block checksums");
  }

  @Test
  void backsUpAfterCompactionIfReplicasDifferInSeparateBlocks() throws IOException {
    DiskPage last = listReplicas(findStoreFileId()).getLast();
    changeStoreFileReplicasExcept(2);
    DiskPage footerPage =
        listPages(
                page ->
                    page.node().equals(last.node())
                        && page.fileName().equals(last.fileName())
                        && findFooterMagic(page) >= 0)
            .getLast();
    // The last byte of the summary block.
    invertByte(footerPage, findFooterMagic(footerPage) - Long.BYTES - 1);

    assertFailure(
        script.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT),
        ErrorCode.CORRUPTED,
        "'table compact' replaces the file");
    restartRegionServers();
    script.await(script.admin.compactTable(TABLE));
    createBackup();

    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
  }

  @Test
  void backsUpNoDifferingShard() throws IOException {
    var source =
        new ScriptedCluster(new SimulatedCluster(new Simulation(1), ERASURE_CODING_SETTINGS, 10));
    source.await(source.admin.createTable(ScriptedCluster.defineTable()));
    source.put("a", expectedValues.getFirst());
    source.await(source.admin.flushTable(TABLE));
    source.simulation.runFor(Duration.ofSeconds(60));
    assertThat(source.await(source.admin.checkCluster()).erasureCodedFiles()).isOne();
    invertByte(
        listPages(source, page -> page.index() == 1 && isLastDataShard(page)).getFirst(),
        Page.HEADER_BYTES);

    source.await(source.admin.createBackup(TABLE, directory, BackupOptions.DEFAULT));

    assertThat(restoreAndScan(source)).containsExactly(expectedValues.getFirst());
  }

  /** That shard has the store file's footer. */
  private static boolean isLastDataShard(DiskPage page) {
    return ReplicaName.parse(page.fileName())
            .filter(it -> ShardIds.isShardId(it.fileId()))
            .isPresent()
        && page.node()
            .getDisk()
            .listFilesContaining("RGNSTORE".getBytes(ISO_8859_1))
            .contains(page.fileName());
  }

  /** The location has what an interrupted backup of 0.4.0 has copied from a differing replica. */
  @Test
  void replacesDifferingCopyThatReleasedVersionHasStored() throws IOException {
    createBackup();
    Files.delete(directory.resolve("manifest-000001"));
    changeStoredCopy();

    assertThat(createBackup().number()).isOne();

    assertThat(restoreAndScan(script)).isEqualTo(expectedValues);
  }

  @Test
  void reportsDifferingCopyUntilBackupHasReplacedItInEarlierBackups() throws IOException {
    createBackupWithDifferingCopy();
    assertFailure(
        script.admin.verifyBackups(directory, BackupOptions.DEFAULT),
        ErrorCode.CORRUPTED,
        "fails its block checksums");

    createBackup();

    BackupOptions first = BackupOptions.DEFAULT.withNumber(1);
    script.await(script.admin.verifyBackups(directory, BackupOptions.DEFAULT));
    script.await(script.admin.verifyBackups(directory, first));
    script.await(script.admin.restoreBackup(directory, RESTORED, first));
    assertThat(script.scanValues(RESTORED)).isEqualTo(expectedValues);
  }

  /** A verification deletes the record in an outage, and so does one on a server of 0.4.0. */
  @Test
  void restoresEarlierBackupIfReplacementLacksChecksumRecord() throws IOException {
    SimulatedObjectStore objectStore = uploadBackupAndReplaceDifferingCopy();
    objectStore.deleteObjects(objectStore.listKeys(".sum"));
    objectStore.putObject("manifest-000003", ByteString.copyFromUtf8("corrupt"));

    assertFirstUploadedBackupIsIntact();
  }

  @Test
  void keepsOnlyChecksumOfReplacementDuringOutage() throws IOException {
    SimulatedObjectStore objectStore = uploadBackupAndReplaceDifferingCopy();
    // As after a backup that was cancelled before its commit.
    objectStore.deleteObjects(List.of("manifest-000002"));
    objectStore.setRequestListener(
        request -> {
          if (request.startsWith("GET files")) {
            throw new StoreException(ErrorCode.UNAVAILABLE, "SlowDown");
          }
        });
    var verification = script.admin.verifyBackups(LOCATION, BackupOptions.DEFAULT);
    script.simulation.runFor(Duration.ofMinutes(2));
    objectStore.setRequestListener(_ -> {});
    awaitSlowOperation(verification);

    assertFirstUploadedBackupIsIntact();
  }

  @Test
  @Tag("expected-failure")
  void restoresReplacementWithoutRecordOrLaterManifest() throws IOException {
    SimulatedObjectStore objectStore = uploadBackupAndReplaceDifferingCopy();
    objectStore.deleteObjects(List.of("manifest-000002"));
    objectStore.deleteObjects(objectStore.listKeys(".sum"));

    assertFailure(
        script.admin.restoreBackup(LOCATION, RESTORED, BackupOptions.DEFAULT),
        ErrorCode.CORRUPTED,
        "is corrupt");
  }

  private SimulatedObjectStore uploadBackupAndReplaceDifferingCopy() throws IOException {
    createBackupWithDifferingCopy();
    SimulatedObjectStore objectStore = script.cluster.getObjectStore();
    var paths = new ArrayList<>(listFiles(".store"));
    paths.add(directory.resolve("manifest-000001"));
    for (Path path : paths) {
      objectStore.putObject(
          directory.relativize(path).toString(), ByteString.copyFrom(Files.readAllBytes(path)));
    }
    script.await(script.admin.createBackup(TABLE, LOCATION, BackupOptions.DEFAULT));
    return objectStore;
  }

  private void assertFirstUploadedBackupIsIntact() {
    BackupOptions first = BackupOptions.DEFAULT.withNumber(1);
    script.await(script.admin.restoreBackup(LOCATION, RESTORED, first));
    assertThat(script.scanValues(RESTORED)).isEqualTo(expectedValues);
    assertThat(script.await(script.admin.verifyBackups(LOCATION, first))).hasSize(1);
  }

  /** The backup may be the only copy of the other blocks. */
  @Test
  void restoresBackupWithDifferingCopy() throws IOException {
    createBackupWithDifferingCopy();

    assertThatThrownBy(() -> restoreAndScan(script))
        .hasStackTraceContaining("the checksum or length of BlockHandle");
  }

  @Test
  void restoresNoDifferingCopyInPlaceOfIntactOne() throws IOException {
    createBackup();
    changeStoredCopy();

    assertFailure(
        script.admin.restoreBackup(directory, RESTORED, BackupOptions.DEFAULT),
        ErrorCode.CORRUPTED,
        "is corrupt");
  }

  /** As release 0.4.0 does, which copies without the verification. */
  private void createBackupWithDifferingCopy() throws IOException {
    createBackup();
    Path copy = listFiles(".store").getFirst();
    int intactChecksum = computeChecksum(Files.readAllBytes(copy));
    int wrongChecksum = changeStoredCopy();
    Path path = directory.resolve("manifest-000001");
    ByteBuffer manifest = ByteBuffer.wrap(Files.readAllBytes(path)).order(LITTLE_ENDIAN);
    int trailerOffset = manifest.capacity() - Integer.BYTES;
    int checksumOffset =
        IntStream.range(0, trailerOffset)
            .filter(offset -> manifest.getInt(offset) == intactChecksum)
            .findFirst()
            .orElseThrow();
    manifest.putInt(checksumOffset, wrongChecksum).order(BIG_ENDIAN);
    manifest.putInt(trailerOffset, computeChecksum(Arrays.copyOf(manifest.array(), trailerOffset)));
    Files.write(path, manifest.array());
  }

  /** Inverts a bit of the first copy, and returns its new checksum, which its name has too. */
  private int changeStoredCopy() throws IOException {
    Path copy = listFiles(".store").getFirst();
    byte[] content = Files.readAllBytes(copy);
    content[content.length / 2] ^= 1;
    int checksum = computeChecksum(content);
    Files.delete(copy);
    Files.write(
        Path.of(copy.toString().replaceFirst("\\w+\\.store$", "%08x.store".formatted(checksum))),
        content);
    return checksum;
  }

  private static int computeChecksum(byte[] content) {
    var checksum = new CRC32C();
    checksum.update(content);
    return (int) checksum.getValue();
  }

  /** A scan of a whole replica can outlast every timeout on a slow disk. */
  @Test
  void backsUpIntactFilesWithoutScanByFileServer() {
    NetworkRule verifications = script.countRequests(FileMethods.VERIFY_CONTENT);

    createBackup();

    assertThat(verifications.getMatchCount()).isZero();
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
    return listPages(script, predicate);
  }

  private static List<DiskPage> listPages(ScriptedCluster source, Predicate<DiskPage> predicate)
      throws IOException {
    var pages = new ArrayList<DiskPage>();
    for (Node node : source.cluster.getNodes(Node.Role.FILE_SERVER)) {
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

  private static int findFooterMagic(DiskPage page) {
    return new String(readPage(page), ISO_8859_1).lastIndexOf("RGNSTORE");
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
