package io.regionstore.master.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.coordination.CoordinationStore;
import io.regionstore.coordination.CoordinationStore.VersionedRecord;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.fileservice.FileWriter;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.log.LogRecord;
import io.regionstore.master.TestCluster;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.Empty;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A record that the coordination store loses or rolls back is reported, and deletes no data. */
class LostRecordTest {
  private static final int ROW_COUNT = 10;

  /** Exceeds every delay of a deletion. */
  private static final Duration OBSERVATION_PERIOD = Duration.ofSeconds(150);

  private final TestCluster cluster =
      new TestCluster(
          3,
          1,
          Map.of(
              "master.garbage-delay",
              "0ms",
              "log.segment-size",
              "1KiB",
              "region.flush-size",
              "64KiB"));
  private final CoordinationStore store = cluster.client.coordinationStore();
  private final Catalog catalog = cluster.fileService.getCatalog();

  @BeforeEach
  void writeRows() {
    cluster.createTable(1);
    cluster.writeRows(ROW_COUNT);
  }

  @Test
  void keepsReplicasOfReferencedFileWithoutRecord() {
    assertKeepsReplicasWithoutRecord(flushTable());
  }

  @Test
  void keepsReplicasOfListedSegmentWithoutRecord() {
    assertKeepsReplicasWithoutRecord(fillSegment());
  }

  @Test
  void delaysRemovalOfUncommittedFileWithoutRecord() {
    FileWriter writer =
        cluster.await(cluster.fileService.createFile(FileKind.STORE_FILE, getServerLogId()));
    cluster.await(writer.append(new byte[] {7}, 0, 1));
    cluster.await(writer.seal());
    cluster.await(catalog.deleteFile(writer.getFileId()));

    cluster.simulation.runFor(Duration.ofSeconds(100));
    assertThat(cluster.await(cluster.fileService.read(writer.getFileId(), 0, 1)))
        .containsExactly(7);

    cluster.simulation.runFor(Duration.ofSeconds(40));
    assertThat(
            cluster.simulation.awaitFailure(
                cluster.fileService.read(writer.getFileId(), 0, 1), TestCluster.TIMEOUT))
        .hasMessageContaining("does not exist");
  }

  @Test
  void doesNotReplayLogWithoutRecordAsEmpty() {
    String path = "/logs/" + getServerLogId();
    cluster.getProcess("server-0").kill();
    byte[] logRecord = readRecord(path).value();
    cluster.await(store.delete(path, CoordinationStore.ANY_VERSION));
    cluster.start("server-0");
    cluster.simulation.runFor(OBSERVATION_PERIOD);

    LogRecord fenced =
        StoredMessages.parse(LogRecord.parser(), logRecord, path).toBuilder()
            .setIsFenced(true)
            .build();
    replaceRecord(path, fenced.toByteArray());
    restartServersAfter(() -> {});
    cluster.assertRows(ROW_COUNT);
  }

  @Test
  void keepsSegmentsThatOldLogRecordLacks() {
    String path = "/logs/" + getServerLogId();
    byte[] oldRecord = readRecord(path).value();
    for (int round = 1; round <= 10; round++) {
      cluster.writeRows(round * ROW_COUNT);
    }
    cluster.assertRows(10 * ROW_COUNT);

    restartServersAfter(() -> replaceRecord(path, oldRecord));

    cluster.assertRows(10 * ROW_COUNT);
  }

  @Test
  void doesNotReplaceAbsentRoot() {
    flushTable();
    assertWaitsForRootAfter(
        () -> cluster.await(store.delete(RootStorage.PATH, CoordinationStore.ANY_VERSION)));
  }

  @Test
  void doesNotActivateOnOldRoot() {
    byte[] oldRoot = readRecord(RootStorage.PATH).value();
    String logPath =
        "/logs/" + (MasterTerm.INCARNATION_ID_BASE + cluster.getMasterRecord().getTerm());
    for (int flushCount = 0; readLogRecord(logPath).getTruncatedLsn() == 0; flushCount++) {
      assertThat(flushCount).isLessThan(1000);
      cluster.writeRows(ROW_COUNT);
      flushTable();
    }
    assertWaitsForRootAfter(() -> replaceRecord(RootStorage.PATH, oldRoot));
  }

  @Test
  void sweepsNothingWhileMetadataReferencesAbsentFile() {
    cluster.await(cluster.fileService.deleteFile(flushTable()));
    FileWriter successor =
        cluster.await(cluster.fileService.createFile(FileKind.STORE_FILE, getServerLogId()));
    cluster.await(successor.seal());

    restartServersAfter(() -> {});
    cluster.simulation.runFor(OBSERVATION_PERIOD);

    assertThat(cluster.listStoreFileIds()).contains(successor.getFileId());
  }

  @Test
  void checkReportsReferencedFileThatIsNotSealed() {
    long fileId = flushTable();
    Versioned<FileRecord> file = cluster.await(catalog.readExistingFile(fileId));
    restartServersAfter(
        () ->
            cluster.await(
                catalog.replaceFile(
                    fileId, file.version(), file.value().toBuilder().clearSealedLength().build())));

    assertCheckReports("fileId=" + fileId + ", which is not sealed");
  }

  @Test
  void checkReportsSegmentOfLiveLogWithoutCopy() {
    long fileId = fillSegment();
    deleteReplicas(fileId);

    assertCheckReports("fileId=" + fileId + ", which has no intact replica");
  }

  @Test
  void checkReportsOpenSegmentWithoutCopy() {
    long logId = getServerLogId();
    List<FileSummary> openSegments =
        cluster.await(cluster.fileService.listFiles()).stream()
            .filter(
                file ->
                    file.creatorId() == logId
                        && file.kind() == FileKind.LOG_SEGMENT
                        && !file.isSealed())
            .toList();
    assertThat(openSegments).isNotEmpty();
    openSegments.forEach(segment -> deleteReplicas(segment.fileId()));

    // Only the region server's memory still has the rows.
    assertCheckReports("which has no intact replica");
  }

  private void deleteReplicas(long fileId) {
    FileRequest request = FileRequest.newBuilder().setFileId(fileId).build();
    cluster
        .fileService
        .getDirectory()
        .getServers()
        .forEach(
            server -> cluster.await(server.call(FileMethods.DELETE, request, TestCluster.TIMEOUT)));
  }

  private void assertKeepsReplicasWithoutRecord(long fileId) {
    FileRecord file = cluster.await(catalog.readExistingFile(fileId)).value();
    cluster.await(catalog.deleteFile(fileId));
    cluster.simulation.runFor(OBSERVATION_PERIOD);
    List<String> violations = cluster.check().getViolationsList();

    cluster.await(catalog.createFile(fileId, file));
    restartServersAfter(() -> {});
    cluster.assertRows(ROW_COUNT);
    assertThat(violations).anyMatch(it -> it.endsWith(fileId + ", which does not exist"));
  }

  private void assertWaitsForRootAfter(Runnable fault) {
    byte[] currentRoot = readRecord(RootStorage.PATH).value();
    restartServersAfter(fault);
    cluster.simulation.runFor(OBSERVATION_PERIOD);
    assertThat(
            cluster.simulation.awaitFailure(
                cluster.sendToMaster(
                    AdminMethods.CHECK, Empty.getDefaultInstance(), TestCluster.TIMEOUT),
                TestCluster.TIMEOUT))
        .hasMessageContaining("not the active master");

    replaceRecord(RootStorage.PATH, currentRoot);
    cluster.assertRows(ROW_COUNT);
  }

  private void assertCheckReports(String expectedText) {
    assertThat(cluster.check().getViolationsList()).anyMatch(it -> it.contains(expectedText));
  }

  private void restartServersAfter(Runnable fault) {
    List<String> names = List.of("master-0", "master-1", "server-0");
    names.forEach(name -> cluster.getProcess(name).kill());
    fault.run();
    names.forEach(cluster::start);
  }

  /** Returns the id of one store file of the table. */
  private long flushTable() {
    cluster.callForTable(AdminMethods.FLUSH_TABLE);
    return cluster.listStoreFileIds().iterator().next();
  }

  /** Returns the id of a sealed segment of the region server's log. */
  private long fillSegment() {
    for (int round = 0; round < 8; round++) {
      cluster.writeRows(ROW_COUNT);
    }
    long logId = getServerLogId();
    return cluster.await(cluster.fileService.listFiles()).stream()
        .filter(
            file ->
                file.creatorId() == logId && file.kind() == FileKind.LOG_SEGMENT && file.isSealed())
        .map(FileSummary::fileId)
        .findFirst()
        .orElseThrow();
  }

  private long getServerLogId() {
    return cluster.listMetadataRows().stream()
        .filter(MetadataRow::hasRegion)
        .findFirst()
        .orElseThrow()
        .getRegion()
        .getOwnerId();
  }

  private LogRecord readLogRecord(String path) {
    return StoredMessages.parse(LogRecord.parser(), readRecord(path).value(), path);
  }

  private VersionedRecord readRecord(String path) {
    return cluster.simulation.getCoordination().read(path).orElseThrow();
  }

  private void replaceRecord(String path, byte[] value) {
    if (!cluster.await(store.create(path, value))) {
      assertThat(cluster.await(store.compareAndSet(path, readRecord(path).version(), value)))
          .isTrue();
    }
  }
}
