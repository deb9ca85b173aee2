package io.regionstore.gatewaytest;

import static com.google.cloud.bigtable.admin.v2.models.GCRules.GCRULES;
import static com.google.cloud.bigtable.data.v2.models.Filters.FILTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.google.api.gax.rpc.ApiException;
import com.google.api.gax.rpc.StatusCode.Code;
import com.google.cloud.bigtable.admin.v2.BigtableTableAdminClient;
import com.google.cloud.bigtable.admin.v2.models.CreateTableRequest;
import com.google.cloud.bigtable.admin.v2.models.GCRules.GCRule;
import com.google.cloud.bigtable.admin.v2.models.ModifyColumnFamiliesRequest;
import com.google.cloud.bigtable.admin.v2.models.Type;
import com.google.cloud.bigtable.data.v2.BigtableDataClient;
import com.google.cloud.bigtable.data.v2.models.BulkMutation;
import com.google.cloud.bigtable.data.v2.models.ConditionalRowMutation;
import com.google.cloud.bigtable.data.v2.models.Filters.Filter;
import com.google.cloud.bigtable.data.v2.models.KeyOffset;
import com.google.cloud.bigtable.data.v2.models.MutateRowsException;
import com.google.cloud.bigtable.data.v2.models.Mutation;
import com.google.cloud.bigtable.data.v2.models.Query;
import com.google.cloud.bigtable.data.v2.models.Range.ByteStringRange;
import com.google.cloud.bigtable.data.v2.models.ReadModifyWriteRow;
import com.google.cloud.bigtable.data.v2.models.Row;
import com.google.cloud.bigtable.data.v2.models.RowCell;
import com.google.cloud.bigtable.data.v2.models.RowMutation;
import com.google.cloud.bigtable.data.v2.models.TableId;
import com.google.cloud.bigtable.data.v2.models.sql.PreparedStatement;
import com.google.cloud.bigtable.data.v2.models.sql.ResultSet;
import com.google.cloud.bigtable.data.v2.models.sql.SqlType;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.platform.engine.discovery.DiscoverySelectors;
import org.junit.platform.launcher.EngineFilter;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;

/** Checks the gateway with Google's Java client. {@link GatewayTest} runs its main method. */
@EnabledIfSystemProperty(named = ClientProcess.ISOLATION_PROPERTY, matches = "true")
class JavaClientChecks {
  private static BigtableDataClient data;
  private static BigtableTableAdminClient admin;
  private String tableName;
  private TableId table;

  public static void main(String[] arguments) throws IOException {
    data = GoogleClients.createDataClient();
    admin = GoogleClients.createAdminClient();
    var listener = new SummaryGeneratingListener();
    var request =
        LauncherDiscoveryRequestBuilder.request()
            .selectors(
                DiscoverySelectors.selectClass(JavaClientChecks.class),
                DiscoverySelectors.selectClass(ChangeStreamChecks.class))
            .filters(EngineFilter.includeEngines("junit-jupiter"));
    LauncherFactory.create().execute(request.build(), listener);
    listener
        .getSummary()
        .printFailuresTo(new PrintWriter(System.out, true, StandardCharsets.UTF_8));
    System.exit(
        listener.getSummary().getTestsSucceededCount() > 0
                && listener.getSummary().getTotalFailureCount() == 0
            ? 0
            : 1);
  }

  static BigtableDataClient getDataClient() {
    return data;
  }

  static BigtableTableAdminClient getAdminClient() {
    return admin;
  }

  @BeforeEach
  void createTable(TestInfo test) {
    tableName = test.getTestMethod().orElseThrow().getName();
    table = TableId.of(tableName);
    admin.createTable(
        CreateTableRequest.of(tableName)
            .addFamily("f")
            .addFamily("g")
            .addSplit(encodeText("0500")));
  }

  @Test
  void readsRowSetsInBothDirectionsWithLimits() {
    List<String> keys = writeRows(1000);
    Query query = Query.create(table);
    var expectedKeys = new TreeSet<String>();
    for (int index = 990; index >= 0; index -= 10) {
      query.rowKey(keys.get(index)).rowKey("absent" + index).rowKey(keys.get(index + 3));
      query.range(
          ByteStringRange.unbounded()
              .startOpen(keys.get(index + 1))
              .endClosed(keys.get(index + 4)));
      expectedKeys.add(keys.get(index));
      expectedKeys.addAll(keys.subList(index + 2, index + 5));
    }
    assertThat(readKeys(query)).containsExactlyElementsOf(expectedKeys);
    assertThat(readKeys(query.reversed(true))).containsExactlyElementsOf(expectedKeys.reversed());
    assertThat(readKeys(query.limit(6)))
        .containsExactly("0994", "0993", "0992", "0990", "0984", "0983");
    Query allKeys = Query.create(table);
    keys.forEach(allKeys::rowKey);
    assertThat(readKeys(allKeys)).isEqualTo(keys);
    assertThat(readKeys(Query.create(table).limit(700))).isEqualTo(keys.subList(0, 700));
    assertThat(readKeys(Query.create(table).reversed(true))).isEqualTo(keys.reversed());
  }

  @Test
  void queriesTheLatestRowsAndAggregatesOfEachSeries() {
    for (String key : List.of("0401", "0402", "0501", "0503", "1000")) {
      data.mutateRow(
          RowMutation.create(table, key)
              .setCell("f", "q", 60_000_000, "{\"v\":" + key.charAt(3) + "}"));
    }
    String source = " FROM `" + tableName + "` WHERE STARTS_WITH(_key, @depot) ";
    try (ResultSet rows =
        runQuery(
            "SELECT _key, f['q'], g['q']"
                + source
                + "QUALIFY ROW_NUMBER() OVER (PARTITION BY SUBSTR(_key, 1, 2) ORDER BY _key DESC) <= 1")) {
      for (String expectedKey : List.of("0503", "0402")) {
        assertThat(rows.next()).isTrue();
        assertThat(rows.getBytes("_key").toStringUtf8()).isEqualTo(expectedKey);
        assertThat(rows.isNull(2)).isTrue();
      }
      assertThat(rows.next()).isFalse();
    }
    try (ResultSet groups =
        runQuery(
            "SELECT SUBSTR(_key, 1, 2) AS vehicle, TIMESTAMP_BUCKET(_timestamp, INTERVAL 25 SECOND), COUNT(*),"
                + " AVG(CAST(JSON_VALUE(CAST(f['q'] AS STRING), '$.v') AS FLOAT64)),"
                + " MAX_BY(CAST(JSON_VALUE(f['q'], '$.v') AS INT64), _timestamp)"
                + source
                + "AND _timestamp >= '1970-01-01T00:01:00Z' GROUP BY vehicle, 2")) {
      assertThat(groups.next()).isTrue();
      assertThat(groups.getBytes("vehicle").toStringUtf8()).isEqualTo("04");
      assertThat(groups.getTimestamp(1).getEpochSecond()).isEqualTo(50);
      assertThat(groups.getLong(2)).isEqualTo(2);
      assertThat(groups.getDouble(3)).isEqualTo(1.5);
      assertThat(groups.next()).isTrue();
      assertThat(groups.getLong(4)).isEqualTo(3);
      assertThat(groups.next()).isFalse();
    }
    try (ResultSet count = runQuery("SELECT COUNT(*)" + source + "AND _key > '09'")) {
      assertThat(count.next()).isTrue();
      assertThat(count.getLong(0)).isZero();
    }
    assertThatThrownBy(() -> runQuery("SELECT DISTINCT _key" + source))
        .hasMessageContaining("is not supported");
  }

  @Test
  void preparesStatementAgainAfterItsTableIsReplaced() {
    PreparedStatement statement =
        data.prepareStatement("SELECT COUNT(*) FROM " + tableName, Map.of());
    admin.deleteTable(tableName);
    admin.createTable(CreateTableRequest.of(tableName).addFamily("f").addFamily("g"));
    writeRows(3);

    try (ResultSet count = data.executeQuery(statement.bind().build())) {
      assertThat(count.next()).isTrue();
      assertThat(count.getLong(0)).isEqualTo(3);
    }
  }

  private static ResultSet runQuery(String query) {
    return data.executeQuery(
        data.prepareStatement(query, Map.of("depot", SqlType.bytes()))
            .bind()
            .setBytesParam("depot", encodeText("0"))
            .build());
  }

  @Test
  void evaluatesEveryKindOfFilter() {
    mutateRow(
        Mutation.create()
            .setCell("f", "a", 1000, "a1")
            .setCell("f", "a", 2000, "a2")
            .setCell("f", "b", 1000, "b1")
            .setCell("g", "", 3000, "g3"));
    assertFilter(FILTERS.pass(), "a2", "a1", "b1", "g3");
    assertFilter(FILTERS.block());
    assertFilter(FILTERS.key().regex("r\\C+"), "a2", "a1", "b1", "g3");
    assertFilter(FILTERS.key().sample(1e-12));
    assertFilter(FILTERS.family().exactMatch("g"), "g3");
    assertFilter(FILTERS.qualifier().regex("b?"), "b1", "g3");
    assertFilter(FILTERS.qualifier().rangeWithinFamily("f").startOpen("a").endClosed("b"), "b1");
    assertFilter(
        FILTERS.qualifier().rangeWithinFamily("f").startClosed("a").endOpen("b"), "a2", "a1");
    assertFilter(FILTERS.timestamp().range().startClosed(2000L).endOpen(3000L), "a2");
    assertFilter(FILTERS.value().regex(".1"), "a1", "b1");
    assertFilter(FILTERS.value().range().startOpen("a1").endClosed("b1"), "a2", "b1");
    assertFilter(FILTERS.value().range().startClosed("a1").endOpen("b1"), "a2", "a1");
    assertFilter(FILTERS.offset().cellsPerRow(3), "g3");
    assertFilter(FILTERS.limit().cellsPerRow(1), "a2");
    assertFilter(FILTERS.limit().cellsPerColumn(1), "a2", "b1", "g3");
    assertFilter(FILTERS.value().strip(), "", "", "", "");
    assertFilter(
        FILTERS.condition(FILTERS.value().exactMatch("b1")).then(FILTERS.limit().cellsPerRow(1)),
        "a2");
    assertFilter(FILTERS.condition(FILTERS.block()).otherwise(FILTERS.family().regex("g")), "g3");
    Filter labelledCopy = FILTERS.chain().filter(FILTERS.label("copy")).filter(FILTERS.sink());
    assertFilter(
        FILTERS
            .chain()
            .filter(FILTERS.value().regex("b1"))
            .filter(FILTERS.interleave().filter(FILTERS.pass()).filter(labelledCopy)),
        "b1copy",
        "b1");
    assertStatus(
        Code.INVALID_ARGUMENT, () -> data.readRow(table, "row", FILTERS.value().regex("(")));
    assertStatus(
        Code.INVALID_ARGUMENT,
        () -> readKeys(Query.create(table).filter(FILTERS.value().regex("("))));
  }

  @Test
  void reassemblesRowOfManyChunks() {
    byte[] value = new byte[9 << 20];
    new Random(1).nextBytes(value);
    mutateRow(
        Mutation.create()
            .setCell("f", encodeText("a"), 1000, ByteString.copyFrom(value))
            .setCell("f", "a", 0, "older"));
    assertThat(data.readRow(table, "row").getCells())
        .map(RowCell::getValue)
        .containsExactly(ByteString.copyFrom(value), encodeText("older"));
  }

  @Test
  void appliesMutationsInOrder() {
    mutateRow(
        Mutation.create()
            .setCell("f", "a", 1000, "1")
            .setCell("f", "a", 2000, "2")
            .setCell("g", "a", 1000, "3"));
    mutateRow(
        Mutation.create()
            .deleteCells(
                "f",
                encodeText("a"),
                com.google.cloud.bigtable.data.v2.models.Range.TimestampRange.create(2000, 3000)));
    assertFilter(FILTERS.pass(), "1", "3");
    mutateRow(Mutation.create().deleteFamily("g").deleteCells("f", "a").setCell("f", "a", 0, "4"));
    assertFilter(FILTERS.pass(), "4");
    mutateRow(Mutation.create().deleteRow());
    assertFilter(FILTERS.pass());
  }

  @Test
  void doesNotRetryOversizedRequest() {
    assertStatus(
        Code.INVALID_ARGUMENT,
        () -> mutateRow(Mutation.create().setCell("f", "q", "x".repeat(70 << 20))));
  }

  @Test
  void enforcesMillisecondGranularity() {
    assertStatus(
        Code.INVALID_ARGUMENT, () -> mutateRow(Mutation.create().setCell("f", "a", 1001, "")));
    mutateRow(Mutation.createUnsafe().setCell("f", "a", -1, ""));
    data.readModifyWriteRow(ReadModifyWriteRow.create(table, "row").increment("f", "b", 1));
    assertThat(data.readRow(table, "row").getCells())
        .hasSize(2)
        .allMatch(cell -> cell.getTimestamp() > 0 && cell.getTimestamp() % 1000 == 0);
  }

  @Test
  void reportsStatusOfEachEntry() {
    BulkMutation batch =
        BulkMutation.create(table)
            .add("x".repeat(5000), Mutation.create().setCell("f", "q", "long key"))
            .add("valid", Mutation.create().setCell("f", "q", "valid"))
            .add(
                "invalid",
                Mutation.create().setCell("f", "q", "atomic").setCell("absent", "q", ""));
    assertThatThrownBy(() -> data.bulkMutateRows(batch))
        .isInstanceOfSatisfying(
            MutateRowsException.class,
            failure ->
                assertThat(failure.getFailedMutations())
                    .map(
                        entry ->
                            tuple(entry.getIndex(), entry.getError().getStatusCode().getCode()))
                    .containsExactly(tuple(0, Code.INVALID_ARGUMENT), tuple(2, Code.NOT_FOUND)));
    assertThat(readKeys(Query.create(table))).containsExactly("valid");
  }

  @Test
  void mutatesConditionally() {
    assertThat(
            data.checkAndMutateRow(
                ConditionalRowMutation.create(table, "row")
                    .otherwise(
                        Mutation.create()
                            .setCell("f", "a", 1000, "old")
                            .setCell("f", "a", 2000, "new"))))
        .isFalse();
    assertThat(
            data.checkAndMutateRow(
                ConditionalRowMutation.create(table, "row")
                    .condition(FILTERS.value().regex("absent"))
                    .then(Mutation.create().deleteRow())))
        .isFalse();
    assertThat(
            data.checkAndMutateRow(
                ConditionalRowMutation.create(table, "row")
                    .condition(FILTERS.value().regex("old"))
                    .then(Mutation.create().setCell("g", "a", "matched"))))
        .isTrue();
    assertFilter(FILTERS.pass(), "new", "old", "matched");
  }

  @Test
  void appendsAndIncrements() {
    Row row =
        data.readModifyWriteRow(
            ReadModifyWriteRow.create(table, "row")
                .append("f", "a", "x")
                .increment("g", "n", 7)
                .append("f", "a", "y"));
    assertThat(row.getCells())
        .map(RowCell::getValue)
        .containsExactly(encodeText("xy"), encodeText("\0\0\0\0\0\0\0\7"));
    assertStatus(
        Code.FAILED_PRECONDITION,
        () ->
            data.readModifyWriteRow(
                ReadModifyWriteRow.create(table, "row").increment("f", "a", 1)));
  }

  @Test
  void storesAndEnforcesRuleTree() {
    GCRule rule =
        GCRULES
            .union()
            .rule(GCRULES.maxVersions(3))
            .rule(
                GCRULES
                    .intersection()
                    .rule(GCRULES.maxVersions(1))
                    .rule(GCRULES.maxAge(1, TimeUnit.DAYS)));
    admin.modifyFamilies(
        ModifyColumnFamiliesRequest.of(tableName)
            .dropFamily("g")
            .updateFamily("f", rule)
            .addFamily("h"));
    assertThat(admin.getTable(tableName).getColumnFamilies())
        .map(family -> tuple(family.getId(), family.getGCRule().toProto()))
        .containsExactlyInAnyOrder(
            tuple("f", rule.toProto()), tuple("h", GCRULES.defaultRule().toProto()));
    long nowMicros = System.currentTimeMillis() * 1000;
    Mutation versions = Mutation.create();
    for (int version = 1; version <= 4; version++) {
      versions
          .setCell("f", "new", nowMicros + version * 1000L, "new" + version)
          .setCell("f", "old", version * 1000L, "old" + version);
    }
    mutateRow(versions);
    assertFilter(FILTERS.pass(), "new4", "new3", "new2", "old4");
  }

  @Test
  void dropsRowRanges() {
    List<String> keys = writeRows(5000);
    admin.dropRowRange(tableName, "0");
    assertThat(readKeys(Query.create(table))).isEqualTo(keys.subList(1000, 5000));
    admin.dropAllRows(tableName);
    mutateRow(Mutation.create().setCell("f", "a", 0, "later"));
    assertThat(readKeys(Query.create(table))).containsExactly("row");
  }

  @Test
  void administersTable() {
    assertThat(admin.listTables()).contains(tableName);
    assertThat(data.sampleRowKeys(table))
        .map(KeyOffset::getKey)
        .containsExactly(encodeText("0500"), ByteString.EMPTY);
    assertStatus(Code.ALREADY_EXISTS, () -> admin.createTable(CreateTableRequest.of(tableName)));
    assertStatus(
        Code.UNIMPLEMENTED,
        () -> admin.createTable(CreateTableRequest.of("sums").addFamily("f", Type.int64Sum())));
    assertStatus(Code.UNIMPLEMENTED, () -> admin.listBackups("cluster"));
    admin.deleteTable(tableName);
    assertThat(admin.exists(tableName)).isFalse();
    assertStatus(Code.NOT_FOUND, () -> data.readRow(table, "row"));
    assertStatus(Code.NOT_FOUND, () -> mutateRow(Mutation.create().deleteRow()));
  }

  private void mutateRow(Mutation mutation) {
    data.mutateRow(RowMutation.create(table, "row", mutation));
  }

  private List<String> writeRows(int rowCount) {
    List<String> keys =
        IntStream.range(0, rowCount).mapToObj(index -> "%04d".formatted(index)).toList();
    BulkMutation batch = BulkMutation.create(table);
    keys.forEach(key -> batch.add(key, Mutation.create().setCell("f", "q", key)));
    data.bulkMutateRows(batch);
    return keys;
  }

  /** Each expected cell is its value followed by its label. */
  private void assertFilter(Filter filter, String... expectedCells) {
    Row row = data.readRow(table, "row", filter);
    assertThat(row == null ? List.<RowCell>of() : row.getCells())
        .as(filter.toProto().toString())
        .map(cell -> cell.getValue().toStringUtf8() + String.join("", cell.getLabels()))
        .containsExactly(expectedCells);
  }

  private static List<String> readKeys(Query query) {
    return data.readRows(query).stream().map(row -> row.getKey().toStringUtf8()).toList();
  }

  private static void assertStatus(Code expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            ApiException.class,
            failure -> assertThat(failure.getStatusCode().getCode()).isEqualTo(expectedCode));
  }

  private static ByteString encodeText(String text) {
    return ByteString.copyFromUtf8(text);
  }
}
