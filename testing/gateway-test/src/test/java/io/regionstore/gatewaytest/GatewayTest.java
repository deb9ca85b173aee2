package io.regionstore.gatewaytest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.bigtable.v2.BigtableGrpc;
import com.google.bigtable.v2.BigtableGrpc.BigtableBlockingStub;
import com.google.bigtable.v2.ExecuteQueryRequest;
import com.google.bigtable.v2.FeatureFlags;
import com.google.bigtable.v2.PartialResultSet;
import com.google.bigtable.v2.PingAndWarmRequest;
import com.google.bigtable.v2.PingAndWarmResponse;
import com.google.bigtable.v2.ProtoRows;
import com.google.bigtable.v2.ReadRowsRequest;
import com.google.bigtable.v2.ReadRowsResponse;
import com.google.bigtable.v2.Value;
import com.google.protobuf.ByteString;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.stub.MetadataUtils;
import io.regionstore.bench.BenchCommand;
import io.regionstore.client.BulkWriter;
import io.regionstore.client.Cell;
import io.regionstore.client.Condition;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowFilter;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import io.regionstore.examples.FleetExample;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Signal;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Runs the clients and the examples against one cluster of real processes. */
class GatewayTest {
  private static final int MAX_READ_PAGES = 8;
  private static final String ROUND_LINE_PREFIX = "round ";
  private static final String EXPECTED_DASHBOARD =
      """
      ingested 6000 readings
      van-0000: now 40 km/h, last minute 56.5 km/h, 6 speeding readings
      van-0001: now 47 km/h, last minute 63.5 km/h, 6 speeding readings
      van-0002: now 54 km/h, last minute 70.5 km/h, 6 speeding readings
      """;

  private static LocalCluster cluster;
  private static RegionStoreClient client;
  private static ManagedChannel channel;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    Process installer =
        new ProcessBuilder(
                ClientProcess.REPOSITORY.resolve("scripts/install-node-packages").toString())
            .redirectErrorStream(true)
            .start();
    cluster = LocalCluster.openOrCreate(directory);
    cluster.start(
        GatewayClusters.createOptions()
            .putSetting("gateway.max-read-pages", String.valueOf(MAX_READ_PAGES)));
    String installerOutput =
        new String(installer.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(installer.waitFor()).as(installerOutput).isZero();
    client = RegionStoreClient.connect(cluster.formatSeeds());
    channel = GatewayClusters.openChannel(cluster);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.stop();
    Optional.ofNullable(client).ifPresent(RegionStoreClient::close);
    Optional.ofNullable(channel).ifPresent(ManagedChannel::shutdownNow);
  }

  @Test
  void servesGoogleJavaClient() throws Exception {
    try (var checks = ClientProcess.startJava(cluster, JavaClientChecks.class)) {
      checks.awaitSuccess();
    }
  }

  @Test
  void servesGoogleNodeClient() throws Exception {
    try (var checks =
        ClientProcess.startNode(cluster, "testing/gateway-test/src/test/node/checks.js")) {
      assertThat(checks.awaitSuccess()).contains("pass 9");
    }
  }

  @Test
  void runsBothExamples() throws Exception {
    try (var java = ClientProcess.startJava(cluster, FleetExample.class, cluster.formatSeeds());
        var node = ClientProcess.startNode(cluster, "examples/node/fleet.js")) {
      assertThat(java.awaitSuccess()).contains(EXPECTED_DASHBOARD);
      assertThat(node.awaitSuccess()).contains(EXPECTED_DASHBOARD);
    }
  }

  @Test
  void hidesSplitsAndServerCrashFromBothClients() throws Exception {
    createTable(FaultWorkload.TABLE_NAME);
    try (var java = ClientProcess.startJava(cluster, FaultWorkload.class);
        var node =
            ClientProcess.startNode(
                cluster, "testing/gateway-test/src/test/node/fault-workload.js")) {
      for (int step = 1; step <= 9; step++) {
        java.awaitNextLine(ROUND_LINE_PREFIX);
        node.awaitNextLine(ROUND_LINE_PREFIX);
        for (String prefix : List.of("", "dropped-java#", "dropped-node#")) {
          client
              .getAdmin()
              .splitRegion(
                  FaultWorkload.TABLE_NAME, (prefix + step + "0").getBytes(StandardCharsets.UTF_8));
        }
        if (step == 5) {
          String serverName =
              client.getAdmin().listRegions(FaultWorkload.TABLE_NAME).getLast().serverName();
          assertThat(cluster.signalProcess(serverName, Signal.KILL)).isTrue();
        }
      }
      java.awaitSuccess();
      node.awaitSuccess();
    }
    assertThat(client.getAdmin().listRegions(FaultWorkload.TABLE_NAME)).hasSize(28);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT _key, f['q'] FROM %s QUALIFY ROW_NUMBER() OVER (PARTITION BY SUBSTR(_key, 1, 1) ORDER BY _key DESC) <= 3",
        "SELECT SUBSTR(_key, 1, 1), COUNT(*) FROM %s GROUP BY 1, TIMESTAMP_TRUNC(_timestamp, DAY)"
      })
  void resumesAQueryAfterEachToken(String query) {
    Table table = createTable("resumed" + query.length());
    for (int key = 10; key < 40; key += 2) {
      table.put(Integer.toString(key), "f", "q", "v".repeat(600_000));
    }
    ExecuteQueryRequest.Builder request = createQuery(query.formatted(table.getName()));
    List<PartialResultSet> results = readResults(request);
    assertThat(results).hasSizeGreaterThan(1);
    for (int index = 0; index < results.size(); index++) {
      assertThat(
              joinBatches(readResults(request.setResumeToken(results.get(index).getResumeToken()))))
          .isEqualTo(joinBatches(results.subList(index + 1, results.size())));
    }
  }

  @Test
  void rejectsQueriesThatItCannotAnswerExactly() {
    Table table = createTable("inexact");
    table.put("a", "f", "q", "1.5");
    table.put("b", "f", "q", "2.5");
    Map.of(
            "g['q']",
            "NOT_FOUND: table 'inexact' has no family 'g'",
            "f['q'], inexact.f['q']",
            "NOT_FOUND: table 'inexact' has no family 'inexact.f'",
            "SUM(CAST(f['q'] AS INT64))",
            "expected an integer",
            "f" + "[".repeat(40),
            "UNIMPLEMENTED: a nested subscript",
            "CASE WHEN ".repeat(40),
            "UNIMPLEMENTED: CASE")
        .forEach(
            (output, expectedMessage) ->
                assertThatThrownBy(
                        () -> readResults(createQuery("SELECT " + output + " FROM inexact")))
                    .hasMessageContaining(expectedMessage));
  }

  @Test
  void ignoresBlankLinesOutsideOfTextInAQuery() throws IOException {
    Table table = createTable("spaced");
    table.put("a\n\n\nb", "f", "q", "2.0");
    table.put("c", "f", "q", "5");
    String query =
        "SELECT SUM(CAST(f['q'] AS INT64)) FROM spaced\n\n\nWHERE _key = 'a\n\n\nb';\n\n\n\n";
    assertThat(ProtoRows.parseFrom(joinBatches(readResults(createQuery(query)))).getValuesList())
        .map(Value::getIntValue)
        .containsExactly(2L);
  }

  private static ExecuteQueryRequest.Builder createQuery(String query) {
    return ExecuteQueryRequest.newBuilder()
        .setInstanceName("projects/p/instances/i")
        .setPreparedQuery(ByteString.copyFromUtf8(query));
  }

  private static List<PartialResultSet> readResults(ExecuteQueryRequest.Builder request) {
    var results = new ArrayList<PartialResultSet>();
    createStub()
        .executeQuery(request.build())
        .forEachRemaining(response -> results.add(response.getResults()));
    return results;
  }

  private static byte[] joinBatches(List<PartialResultSet> results) {
    return ByteString.copyFrom(
            results.stream().map(result -> result.getProtoRowsBatch().getBatchData()).toList())
        .toByteArray();
  }

  @Test
  void pausesScanWhileCallerDoesNotRead() {
    Table table = createTable("paused");
    writeRows(table, 300, 100_000);
    ReadRowsRequest request = createRequest(table).build();
    Iterator<ReadRowsResponse> pausedResponses = createStub().readRows(request);
    pausedResponses.next();
    createStub().readRows(request).forEachRemaining(_ -> {});

    table.put("written-during-pause", "f", "q", "");
    assertThat(
            collectResponses(pausedResponses)
                .getLast()
                .getChunksList()
                .getLast()
                .getRowKey()
                .toStringUtf8())
        .isEqualTo("written-during-pause");
  }

  @Test
  void servesMoreConcurrentReadsThanPermitsAfterCancellations() {
    Table table = createTable("limited");
    writeRows(table, 300, 100_000);
    var pausedCalls = new ArrayList<Context.CancellableContext>();
    for (int count = 0; count < 2 * MAX_READ_PAGES; count++) {
      pausedCalls.add(Context.current().withCancellation());
      pausedCalls.getLast().run(() -> createStub().readRows(createRequest(table).build()));
    }
    List<Iterator<ReadRowsResponse>> queuedReads =
        Stream.generate(() -> createStub().readRows(createRequest(table).setRowsLimit(1).build()))
            .limit(2 * MAX_READ_PAGES)
            .toList();

    pausedCalls.forEach(Context.CancellableContext::close);

    assertThat(queuedReads)
        .allSatisfy(responses -> assertThat(collectResponses(responses)).isNotEmpty());
  }

  /** The benchmark checks every response, and its connections reach both shards. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "fleet --vehicles 200 --rate 500 --regions 2 --no-splits",
        "workload hot-counters --records 2",
        "workload conditional-writes --records 2",
        "workload deleted-rows --records 2",
        "workload many-columns --records 2"
      })
  void servesABenchmarkOverSeveralConnections(String benchmark) {
    String arguments =
        "%s --clients 4 --warmup 1s --duration 1s --format json --seeds %s --gateway %s"
            .formatted(benchmark, cluster.formatSeeds(), cluster.findGateway().orElseThrow());
    var output = new StringWriter();

    int exitCode =
        new CommandLine(new BenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setOut(new PrintWriter(output))
            .execute(arguments.split(" "));

    assertThat(exitCode).isZero();
    assertThat(output.toString())
        .contains("\"failed_write_count\":0", "\"failed_read_count\":0", "\"violation_count\":0");
  }

  @Test
  void readsManyShortAndLongRangesInOrder() {
    Table table = createTable("ranges");
    List<String> keys = writeRows(table, 4_000, 2_000);
    client.getAdmin().splitRegion("ranges", keys.get(1).getBytes(StandardCharsets.UTF_8));
    ReadRowsRequest.Builder request = createRequest(table);
    var expectedKeys = new ArrayList<String>();
    for (int rangeIndex = 0, start = 0; rangeIndex < 70; rangeIndex++) {
      int end = start + List.of(2, 200, 1, 10).get(rangeIndex % 4);
      request
          .getRowsBuilder()
          .addRowRangesBuilder()
          .setStartKeyClosed(ByteString.copyFromUtf8(keys.get(start)))
          .setEndKeyOpen(ByteString.copyFromUtf8(keys.get(end)));
      expectedKeys.addAll(keys.subList(start, end));
      start = end + 1;
    }

    assertThat(readKeys(request)).isEqualTo(expectedKeys);
    assertThat(readKeys(request.setReversed(true))).isEqualTo(expectedKeys.reversed());
    assertThat(readKeys(request.setRowsLimit(300)))
        .isEqualTo(expectedKeys.reversed().subList(0, 300));
  }

  @Test
  void reportsProgressOfFilteredScanOnlyOnRequest() {
    Table table = createTable("progress");
    List<String> keys = writeRows(table, 10_000, 1);
    ReadRowsRequest.Builder request = createRequest(table);
    request.getFilterBuilder().setBlockAllFilter(true);
    assertThat(createStub().readRows(request.build())).isExhausted();

    var headers = new Metadata();
    byte[] features =
        FeatureFlags.newBuilder().setLastScannedRowResponses(true).build().toByteArray();
    headers.put(
        Metadata.Key.of("bigtable-features", Metadata.ASCII_STRING_MARSHALLER),
        Base64.getUrlEncoder().encodeToString(features));
    for (boolean isReverse : List.of(false, true)) {
      BigtableBlockingStub stub =
          createStub().withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
      assertThat(collectResponses(stub.readRows(request.setReversed(isReverse).build())))
          .map(response -> response.getLastScannedRowKey().toStringUtf8())
          .hasSizeGreaterThan(1)
          .satisfies(
              scannedKeys ->
                  assertThat(isReverse ? keys.reversed() : keys).containsSubsequence(scannedKeys));
    }
  }

  @Test
  void respondsToPingAndRejectsMalformedTableName() {
    assertThat(createStub().pingAndWarm(PingAndWarmRequest.getDefaultInstance()))
        .isEqualTo(PingAndWarmResponse.getDefaultInstance());
    var request = ReadRowsRequest.newBuilder().setTableName("vehicles").build();
    assertThatThrownBy(() -> collectResponses(createStub().readRows(request)))
        .hasMessageStartingWith("INVALID_ARGUMENT: expected projects/");
  }

  @Test
  void rejectsFilterThatIsNestedTooDeeply() {
    Table table = createTable("nested");
    assertThatThrownBy(() -> readWithNestedFilter(table, 21))
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContaining("nested deeper than 20");
    assertThatThrownBy(() -> readWithNestedFilter(table, 60))
        .hasMessageStartingWith("INVALID_ARGUMENT")
        .hasMessageContaining("too many levels of nesting");
    assertThat(readWithNestedFilter(table, 20)).isEmpty();
  }

  @Test
  void returnsPresentRowsWithoutCellsInKeysOnlyGet() {
    Table table = createTable("keys");
    writeRows(table, 2, 10);
    List<byte[]> keys =
        Stream.of("00001", "absent", "00000")
            .map(key -> key.getBytes(StandardCharsets.UTF_8))
            .toList();

    assertThat(table.getAll(keys, Selection.NEWEST.withKeysOnly()))
        .map(row -> row.map(Row::getCells))
        .containsExactly(Optional.of(List.of()), Optional.empty(), Optional.of(List.of()));
  }

  @Test
  void offersFiltersInJavaClient() {
    Table table = createTable("native");
    table.mutate(
        RowMutation.create("row")
            .setCell("f", "a", 1, "old")
            .setCell("f", "a", 2, "new")
            .setCell("f", "b", 1, "a.b"));
    RowFilter filter =
        RowFilter.interleave(
            RowFilter.chain(
                RowFilter.selectTimeRange(1, 2),
                RowFilter.matchQualifier("a"),
                RowFilter.applyLabel("past")),
            RowFilter.matchValue(RowFilter.quoteBytes("a.b".getBytes(StandardCharsets.UTF_8))));
    List<Row> rows =
        table.scanToList(
            Scan.ALL.withSelection(Selection.NEWEST.withAllVersions().withFilter(filter)));
    assertThat(rows)
        .flatMap(Row::getCells)
        .map(Cell::toString)
        .containsExactly("f:a@1=old [past]", "f:b@1=a.b");

    RowMutation delete = RowMutation.create("row").deleteRow();
    assertThat(table.checkAndMutate(Condition.filterMatches(RowFilter.matchValue("ol")), delete))
        .isFalse();
    assertThat(table.checkAndMutate(Condition.filterMatches(RowFilter.matchValue("ol.")), delete))
        .isTrue();
    assertThat(table.get("row")).isEmpty();
  }

  @Test
  void encodesEachFilterOfJavaClient() {
    Table table = createTable("filters");
    table.mutate(
        RowMutation.create("row")
            .setCell("f", "a", 1, "1")
            .setCell("f", "a", 2, "2")
            .setCell("f", "b", 1, "3"));
    Function<RowFilter, String> readValues =
        filter ->
            table
                .scanToStream(
                    Scan.ALL.withSelection(Selection.NEWEST.withAllVersions().withFilter(filter)))
                .flatMap(row -> row.getCells().stream())
                .map(cell -> new String(cell.value(), StandardCharsets.UTF_8))
                .collect(Collectors.joining(","));

    assertThat(readValues.apply(RowFilter.matchKey("r.w"))).isEqualTo("2,1,3");
    assertThat(readValues.apply(RowFilter.matchFamily("f"))).isEqualTo("2,1,3");
    assertThat(readValues.apply(RowFilter.matchFamily("row"))).isEmpty();
    assertThat(readValues.apply(RowFilter.sampleRows(Double.MIN_NORMAL))).isEmpty();
    assertThat(
            readValues.apply(RowFilter.selectColumnRange("f", new byte[] {'a'}, new byte[] {'b'})))
        .isEqualTo("2,1");
    assertThat(readValues.apply(RowFilter.selectValueRange(new byte[] {'2'}, new byte[0])))
        .isEqualTo("2,3");
    assertThat(readValues.apply(RowFilter.skipCellsPerRow(1))).isEqualTo("1,3");
    assertThat(readValues.apply(RowFilter.limitCellsPerRow(1))).isEqualTo("2");
    assertThat(readValues.apply(RowFilter.limitCellsPerColumn(1))).isEqualTo("2,3");
    assertThat(
            readValues.apply(
                RowFilter.branchOn(
                    RowFilter.matchValue("3"), RowFilter.STRIP_VALUES, RowFilter.BLOCK_ALL)))
        .isEqualTo(",,");
  }

  private static List<ReadRowsResponse> readWithNestedFilter(Table table, int chainCount) {
    ReadRowsRequest.Builder request = createRequest(table);
    var filter = request.getFilterBuilder();
    for (int count = 0; count < chainCount; count++) {
      filter = filter.getChainBuilder().addFiltersBuilder();
    }
    filter.setPassAllFilter(true);
    return collectResponses(createStub().readRows(request.build()));
  }

  private static List<String> readKeys(ReadRowsRequest.Builder request) {
    return collectResponses(createStub().readRows(request.build())).stream()
        .flatMap(response -> response.getChunksList().stream())
        .map(chunk -> chunk.getRowKey().toStringUtf8())
        .filter(key -> !key.isEmpty())
        .toList();
  }

  private static Table createTable(String name) {
    client.getAdmin().createTable(TableDefinition.create(name).withFamily("f", Retention.KEEP_ALL));
    return client.getTable(name);
  }

  private static List<String> writeRows(Table table, int rowCount, int valueBytes) {
    List<String> keys =
        IntStream.range(0, rowCount).mapToObj(index -> "%05d".formatted(index)).toList();
    try (BulkWriter writer = table.newBulkWriter()) {
      keys.forEach(
          key -> writer.add(RowMutation.create(key).setCell("f", "q", new byte[valueBytes])));
    }
    return keys;
  }

  private static BigtableBlockingStub createStub() {
    return BigtableGrpc.newBlockingStub(channel).withDeadlineAfter(2, TimeUnit.MINUTES);
  }

  private static ReadRowsRequest.Builder createRequest(Table table) {
    return ReadRowsRequest.newBuilder()
        .setTableName("projects/p/instances/i/tables/" + table.getName());
  }

  private static List<ReadRowsResponse> collectResponses(Iterator<ReadRowsResponse> responses) {
    var list = new ArrayList<ReadRowsResponse>();
    responses.forEachRemaining(list::add);
    return list;
  }
}
