package io.regionstore.region;

import static io.regionstore.region.InMemoryMetadata.FAMILY_ID;
import static io.regionstore.region.InMemoryMetadata.TABLE_ID;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.server.FileServer;
import io.regionstore.log.LogService;
import io.regionstore.log.ReplicatedLogService;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MaintainTableRequest;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.ScanRequest;
import io.regionstore.protocol.ScanResponse;
import io.regionstore.protocol.WriteRequest;
import io.regionstore.region.core.ProcessBudgets;
import io.regionstore.runtime.Failpoint;
import io.regionstore.runtime.Settings;
import io.regionstore.simulation.SimulatedDisk;
import io.regionstore.simulation.SimulatedProcess;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * {@link RegionHost}s on simulated file servers, with no master or client. A test assigns regions
 * itself. A row has one column, and is written as {@code key=value}.
 */
final class HostFixture {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final int SCHEMA_VERSION = 1;

  private static final int FILE_SERVER_COUNT = 3;
  private static final byte[] QUALIFIER = {'q'};

  final Simulation simulation = new Simulation(1);
  final InMemoryMetadata metadata = new InMemoryMetadata(simulation);
  private long lastServerId;

  HostFixture() {
    for (int index = 0; index < FILE_SERVER_COUNT; index++) {
      var disk = new SimulatedDisk(simulation.getRandom());
      ProcessContext context = simulation.startProcess("file-server-" + index).getContext();
      await(new FileServer(context, disk, disk).start());
    }
  }

  /** One incarnation, in a process of its own. */
  final class Server {
    final long id = ++lastServerId;
    final SimulatedProcess process;
    final RegionHost host;
    private final LogService logService;

    private Server(Map<String, String> settings) {
      process = simulation.startProcess("server-" + id, new Settings(settings));
      ProcessContext context = process.getContext();
      var fileService = new FileServiceClient(context);
      logService = new ReplicatedLogService(context, fileService);
      host =
          new RegionHost(
              context,
              new ProcessBudgets(),
              await(logService.createLog(id)),
              logService,
              fileService,
              metadata.createCommitter(context.environment().getEventLoop()),
              metadata);
      context
          .transport()
          .serve(
              ClusterMethods.PREFETCH_REGIONS,
              request ->
                  host.prefetchRegions(request.getRecordsList())
                      .thenApply(_ -> Empty.getDefaultInstance()));
      context
          .transport()
          .serve(
              ClusterMethods.HAND_OVER,
              request -> host.acceptRegions(request).thenApply(_ -> Empty.getDefaultInstance()));
    }

    /** Creates and opens an empty region. An empty {@code endKey} is unbounded. */
    void openRegion(long regionId, String startKey, String endKey) {
      var range = new KeyRange(encodeKey(startKey), encodeKey(endKey));
      RegionRecord record = RecordTransitions.createRegion(TABLE_ID, regionId, range, id);
      metadata.putRecord(record);
      await(host.openRegions(List.of(record)));
    }

    /** Fences the log of {@code owner}, and starts to open its regions, as a master's recovery. */
    CompletableFuture<Void> startTakeover(Server owner) {
      await(logService.fenceLog(owner.id));
      List<RegionRecord> records =
          metadata.listRecords().stream()
              .filter(record -> record.getOwnerId() == owner.id)
              .map(record -> RecordTransitions.takeOver(record, id))
              .toList();
      records.forEach(metadata::putRecord);
      return host.openRegions(records);
    }

    void writeRows(String... rows) {
      assertThat(await(host.write(createWrite(rows))).getRejectionsList()).isEmpty();
    }

    /** Returns the rows of the region that starts at {@code startKey}, which must fit one page. */
    List<String> scanRegion(String startKey) {
      return decodeRows(await(host.scan(buildScan(startKey).build())));
    }

    CompletableFuture<?> startMaintenance(boolean isCompaction) {
      return host.maintainTable(
          MaintainTableRequest.newBuilder()
              .setServerId(id)
              .setTableId(TABLE_ID)
              .setIsCompaction(isCompaction)
              .addRanges(MaintainTableRequest.Range.getDefaultInstance())
              .build());
    }

    void flushTable() {
      await(startMaintenance(/* isCompaction= */ false));
    }

    CompletableFuture<Void> startSplit(String key) {
      return host.splitAtKey(TABLE_ID, encodeKey(key));
    }
  }

  Server startServer() {
    return startServer(Map.of());
  }

  Server startServer(Map<String, String> settings) {
    return new Server(settings);
  }

  /** Starts a server with the whole table as region 1. */
  Server startOwner() {
    Server server = startServer();
    server.openRegion(1, "", "");
    return server;
  }

  /** Kills {@code owner}, and returns the new server that has taken over its regions. */
  Server failOver(Server owner) {
    owner.process.kill();
    Server successor = startServer();
    await(successor.startTakeover(owner));
    return successor;
  }

  /** Runs {@code operation} until {@code server} is killed at {@code failpoint}. */
  void crashAt(Failpoint failpoint, Server server, Supplier<CompletableFuture<?>> operation) {
    simulation.setFailpointListener(
        (process, reached) -> {
          if (reached == failpoint && process.equals(server.process)) {
            process.kill();
          }
        });
    server
        .process
        .getContext()
        .environment()
        .getEventLoop()
        .execute(
            () -> {
              var _ = operation.get();
            });
    simulation.runUntil(() -> !server.process.isAlive(), TIMEOUT);
  }

  <T> T await(CompletableFuture<T> future) {
    return simulation.await(future, TIMEOUT);
  }

  static ByteString encodeKey(String key) {
    return ByteString.copyFromUtf8(key);
  }

  static WriteRequest createWrite(String... rows) {
    return createWrite(RowEntryCursor.NO_CLIENT_ID, /* operationTimeNanos= */ 0, rows);
  }

  /** Each row replaces its earlier value. */
  static WriteRequest createWrite(long clientId, long operationTimeNanos, String... rows) {
    var entries = new ByteWriter(1024);
    for (String row : rows) {
      String[] keyAndValue = row.split("=", 2);
      var mutations = new ByteWriter(64);
      PackedMutations.writeSetCell(
          mutations,
          FAMILY_ID,
          QUALIFIER,
          /* timestampMicros= */ 0,
          keyAndValue[1].getBytes(UTF_8));
      RowEntryCursor.writeEntry(
          entries,
          keyAndValue[0].getBytes(UTF_8),
          clientId,
          operationTimeNanos,
          new byte[0],
          mutations);
    }
    return new WriteRequest(TABLE_ID, SCHEMA_VERSION, entries.getArray(), entries.getLength());
  }

  static ScanRequest.Builder buildScan(String startKey) {
    return ScanRequest.newBuilder()
        .setTableId(TABLE_ID)
        .setSchemaVersion(SCHEMA_VERSION)
        .setStartKey(encodeKey(startKey));
  }

  static List<String> decodeRows(ScanResponse page) {
    assertThat(page.hasRejection()).as("rejection=%s", page.getRejection()).isFalse();
    byte[] bytes = page.getRows().toByteArray();
    var reader = new ByteReader();
    reader.reset(bytes, 0, bytes.length);
    var cells = new MutationCursor();
    var rows = new ArrayList<String>();
    while (reader.hasRemaining()) {
      int keyLength = reader.readVarint();
      var key = new String(bytes, reader.skipBytes(keyLength), keyLength, UTF_8);
      int cellsLength = reader.readVarint();
      cells.reset(bytes, reader.skipBytes(cellsLength), cellsLength);
      while (cells.advance()) {
        rows.add(key + "=" + new String(cells.copyValue(), UTF_8));
      }
    }
    return rows;
  }
}
