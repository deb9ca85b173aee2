package io.regionstore.faulttest.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.coordination.StoredMessages;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileService.FileSummary;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.log.LogRecord;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.RootRecord;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.runtime.Futures;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Compares the file catalog and the logs with the metadata, which it reads for itself. In an idle
 * cluster they must become equal: nothing that is referenced is missing, and nothing else remains.
 */
public final class GarbageInspector {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(90);

  private final Simulation simulation;
  private final SimulatedProcess process;
  private final RegionStoreClient client;
  private final FileServiceClient fileService;

  public GarbageInspector(SimulatedCluster cluster) {
    this.process = cluster.startClientProcess("inspector");
    this.simulation = cluster.getSimulation();
    this.client = cluster.createClient(process);
    this.fileService = new FileServiceClient(process.getContext());
  }

  /** Waits until no garbage is left and every file has all its replicas. */
  public void awaitGarbageDrained() {
    long deadlineNanos = simulation.getNowNanos() + DRAIN_TIMEOUT.toNanos();
    List<String> findings;
    do {
      simulation.runFor(POLL_INTERVAL);
      findings = simulation.await(listFindings(), DRAIN_TIMEOUT);
    } while (!findings.isEmpty() && simulation.getNowNanos() < deadlineNanos);
    assertThat(findings).as("findings after %s without load or faults", DRAIN_TIMEOUT).isEmpty();
    fileService.close();
    process.kill();
  }

  public long countStoreFiles() {
    return simulation
        .await(
            Futures.invokeOn(
                process.getContext().environment().getEventLoop(), fileService::listFiles),
            DRAIN_TIMEOUT)
        .stream()
        .filter(file -> file.kind() == FileKind.STORE_FILE)
        .count();
  }

  private CompletableFuture<List<String>> listFindings() {
    return client
        .getAsyncTable("regionstore.metadata")
        .scanToList(Scan.ALL)
        // The metadata region's own files change during a slow scan, even in an idle cluster.
        .thenCompose(
            rows -> fileService.listFiles().thenApply(files -> compareWithMetadata(rows, files)))
        .thenCombine(
            client.getAsyncAdmin().checkCluster(),
            (findings, result) -> {
              findings.addAll(result.violations());
              if (result.underReplicatedFiles() > 0) {
                findings.add(
                    result.underReplicatedFiles()
                        + " under-replicated files: "
                        + result.pendingFiles());
              }
              return findings;
            });
  }

  private List<String> compareWithMetadata(List<Row> tableRows, List<FileSummary> files) {
    List<MetadataRow> rows =
        new ArrayList<>(readRecord(RootRecord.parser(), "/metadata-root").getRowsList());
    for (Row row : tableRows) {
      rows.add(
          StoredMessages.parse(MetadataRow.parser(), row.getCells().getFirst().value(), "a row"));
    }
    List<String> findings = new ArrayList<>();
    Set<Long> expectedFileIds = new TreeSet<>();
    Set<Long> expectedLogIds = new TreeSet<>();
    List<Long> snapshotIds =
        rows.stream()
            .filter(MetadataRow::hasSnapshot)
            .map(row -> row.getSnapshot().getSummary().getSnapshotId())
            .toList();
    for (MetadataRow row : rows) {
      switch (row.getContentCase()) {
        case REGION -> {
          FileReferences.listAllFiles(row.getRegion())
              .forEach(file -> expectedFileIds.add(file.getFileId()));
          if (row.getRegion().getRedoPointsCount() > 1) {
            findings.add("region " + row.getRegion().getRegionId() + " needs a fenced log");
          }
        }
        case SERVER -> expectedLogIds.add(row.getServer().getServerId());
        case SNAPSHOT -> {
          if (row.getSnapshot().getSummary().getCause() != SnapshotSummary.Cause.REQUEST) {
            findings.add("unexpired snapshot " + row.getSnapshot().getSummary().getName());
          }
        }
        case SNAPSHOT_REGION -> {
          StoredMessages.parse(
                  RegionRecord.parser(),
                  row.getSnapshotRegion().getRecord().toByteArray(),
                  "a record")
              .getFilesList()
              .forEach(file -> expectedFileIds.add(file.getFileId()));
          if (!snapshotIds.contains(row.getSnapshotRegion().getSnapshotId())) {
            findings.add(
                "a region of the absent snapshot " + row.getSnapshotRegion().getSnapshotId());
          }
        }
        case BACKUP_JOB, CLOCK_STATE -> {}
        case GARBAGE_FILE_ID, GARBAGE_LOG_ID, SPLIT_PARENT, BACKUP_JOB_CHECKPOINT ->
            findings.add("row " + row.getContentCase());
        case COUNTERS, CLOCK_VOTER, CLOCK_STEPS, CLUSTER_TIME_MICROS, TABLE, CONTENT_NOT_SET -> {}
      }
    }
    for (String name : simulation.getCoordination().listChildren("/logs")) {
      if (expectedLogIds.contains(Long.valueOf(name))) {
        expectedFileIds.addAll(readRecord(LogRecord.parser(), "/logs/" + name).getSegmentIdsList());
      } else {
        findings.add("log " + name + " of a dead server");
      }
    }
    files.stream()
        .filter(file -> !expectedFileIds.remove(file.fileId()))
        .forEach(file -> findings.add("unreferenced " + file));
    expectedFileIds.forEach(fileId -> findings.add("missing file " + fileId));
    return findings;
  }

  private <T extends MessageLite> T readRecord(Parser<T> parser, String path) {
    return StoredMessages.parse(
        parser, simulation.getCoordination().read(path).orElseThrow().value(), path);
  }
}
