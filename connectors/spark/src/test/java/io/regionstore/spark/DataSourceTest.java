package io.regionstore.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.Cell;
import io.regionstore.client.Retention;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import io.regionstore.launcher.ClusterOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.apache.spark.unsafe.types.UTF8String;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DataSourceTest extends SparkFixture {
  private static final String SPARSE_TABLE = "sparse";
  private static final String SCHEMA = "key STRING, timestamp TIMESTAMP, speed INT, driver STRING";

  @BeforeAll
  void createSparseTable(@TempDir Path directory) throws IOException {
    startServices(
        directory,
        new ClusterOptions()
            .setRegionServerCount(1)
            .setFileServerCount(3)
            .setJvmOptions(List.of("-XX:TieredStopAtLevel=1")),
        "local[2]");
    createTable(SPARSE_TABLE, "b", "c")
        .mutateBatch(
            List.of(
                RowMutation.create("a")
                    .setCell(FAMILY, "speed", 1, "10")
                    .setCell(FAMILY, "driver", 1, "Kim"),
                RowMutation.create("b")
                    .setCell(FAMILY, "speed", 1, "20")
                    .setCell(FAMILY, "speed", 3, "21")
                    .setCell(FAMILY, "photo", 3, "pixel".repeat(2000))
                    .setCell(FAMILY, "driver", 2, ""),
                RowMutation.create("bé").setCell(FAMILY, "driver", 3, "Ada"),
                RowMutation.create("c").setCell(FAMILY, "speed", 2, ""),
                RowMutation.create("d").setCell(FAMILY, "other", 2, "x")))
        .throwIfFailed();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      v DOUBLE, V BIGINT        | [a,31.5,12]
      v STRING, V INT           | [a,31.5,12]
      V DECIMAL(10,2), v DOUBLE | [a,12.00,31.5]
      """)
  void readsColumnsThatDifferInCaseWithTheirOwnTypes(String columns, String expectedRow) {
    String table = "cases" + Math.abs((long) columns.hashCode());
    createTable(table)
        .mutateBatch(
            List.of(
                RowMutation.create("a")
                    .setCell(FAMILY, "v", 1, "31.5")
                    .setCell(FAMILY, "V", 1, "12")))
        .throwIfFailed();

    assertThat(formatRows(createReader(table).schema("key STRING, " + columns).load()))
        .containsExactly(expectedRow);
  }

  @Test
  void readsOneRowPerKeyAndTimestampOrPerKey() {
    assertThat(
            formatRows(
                createReader(SPARSE_TABLE)
                    .schema("key STRING, timestamp LONG, speed INT, driver STRING")
                    .load()))
        .containsExactly(
            "[a,1,10,Kim]",
            "[b,3,21,null]",
            "[b,2,null,]",
            "[b,1,20,null]",
            "[bé,3,null,Ada]",
            "[c,2,null,null]");
    assertThat(
            formatRows(
                createReader(SPARSE_TABLE).schema("key STRING, speed INT, driver STRING").load()))
        .containsExactly("[a,10,Kim]", "[b,21,]", "[bé,null,Ada]", "[c,null,null]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      key = 'b'                                                           | 1
      key > 'b'                                                           | 2
      key >= 'b' AND key < 'c'                                            | 1
      key <= 'b'                                                          | 2
      key LIKE 'bé%'                                                      | 1
      key IN ('c', 'a', NULL)                                             | 3
      key IN ('c', 'a', 'a0')                                             | 2
      key < 'bz' OR key LIKE 'b%'                                         | 2
      key = 'a' OR speed = 21                                             | 3
      key > 'c' AND key < 'b'                                             | 0
      key > ''                                                            | 3
      key < repeat('b', 5000)                                             | 3
      key > CAST(X'6280' AS STRING)                                       | 3
      key COLLATE UTF8_LCASE = 'B'                                        | 3
      key <> 'b'                                                          | 3
      speed IS NULL                                                       | 3
      timestamp = timestamp_micros(2)                                     | 3
      timestamp > timestamp_micros(1) AND timestamp <= timestamp_micros(3) | 3
      timestamp < timestamp_micros(2) OR key = 'c'                        | 3
      timestamp >= '1900-01-01'                                           | 3
      timestamp < '1900-01-01'                                            | 0
      """)
  void pushesFilterDownWithoutChangingResult(String condition, int expectedPartitionCount) {
    Dataset<Row> rows = createReader(SPARSE_TABLE).schema(SCHEMA).load();
    assertThat(formatRows(rows.where(condition)))
        .isEqualTo(formatRows(copyRows(rows).where(condition)));
    assertThat(rows.where(condition).queryExecution().toRdd().getNumPartitions())
        .isEqualTo(expectedPartitionCount);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SCHEMA,
        SCHEMA + ", photo STRING",
        "KEY STRING, speed INT, driver STRING, photo STRING",
        ""
      })
  void prunesColumnsWithoutChangingRows(String schema) {
    Dataset<Row> rows =
        (schema.isEmpty() ? createReader(SPARSE_TABLE) : createReader(SPARSE_TABLE).schema(schema))
            .load();
    Dataset<Row> expected = copyRows(rows);
    assertThat(rows.count()).isEqualTo(expected.count());
    for (String name : rows.columns()) {
      assertThat(formatRows(rows.select(name))).isEqualTo(formatRows(expected.select(name)));
      assertThat(formatRows(rows.where("driver <> 'Kim'").select(name)))
          .isEqualTo(formatRows(expected.where("driver <> 'Kim'").select(name)));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "key > string(X'6280') OR key > string(X'62ff')",
        "key > string(X'62ff') AND key > string(X'6280')",
        "key NOT IN ('a', string(X'80')) OR key NOT IN ('a', string(X'ff'))"
      })
  void distinguishesStringLiteralsThatDifferOnlyInInvalidUtf8(String condition) {
    Dataset<Row> rows = createReader(SPARSE_TABLE).schema(SCHEMA).load();
    String binaryCondition = condition.replace("key", "binary(key)").replace("string", "binary");
    assertThat(formatRows(rows.where(binaryCondition)))
        .isEqualTo(formatRows(copyRows(rows).where(condition)));
    assertThat(formatRows(rows.where(condition)))
        .isEqualTo(formatRows(copyRows(rows).where(condition)));
  }

  @Test
  void failsReadWhoseTableIsReplacedBetweenPartitions() {
    createTable("replaced", "b").put("a", FAMILY, "speed", "1");
    var rows = createReader("replaced").schema("key STRING, speed INT").load().toLocalIterator();
    assertThat(rows.next().getString(0)).isEqualTo("a");
    client.getAdmin().dropTable("replaced");
    createTable("replaced").put("c", FAMILY, "speed", "2");

    assertThatThrownBy(rows::hasNext).hasMessageContaining("table 'replaced' was dropped");
    assertThat(formatRows(createReader("replaced").schema("key STRING, speed INT").load()))
        .containsExactly("[c,2]");
  }

  @Test
  void failsWriteWhoseTableIsReplacedAfterPlanning() throws IOException {
    createTable("rewritten");
    var options =
        SourceOptions.parseOptions(
            new CaseInsensitiveStringMap(
                Map.of(
                    "table",
                    "rewritten",
                    "seeds",
                    spark.conf().get("spark.datasource.regionstore.seeds"))));
    StructType schema = StructType.fromDDL("key STRING, speed INT");
    DataWriterFactory factory =
        new TableWrite(
                options,
                new ColumnLayout(schema, new ColumnNames(List.of(FAMILY), FAMILY), null),
                Schemas.requireColumn(schema, Schemas.KEY, Schemas.BYTE_TYPES),
                /* hasTimestampColumn= */ false)
            .createBatchWriterFactory(() -> 1);
    client.getAdmin().dropTable("rewritten");
    Table replacement = createTable("rewritten");

    try (DataWriter<InternalRow> writer = factory.createWriter(0, 0)) {
      writer.write(new GenericInternalRow(new Object[] {UTF8String.fromString("a"), 1}));

      assertThatThrownBy(writer::commit).hasMessageContaining("table 'rewritten' was dropped");
    }
    assertThat(replacement.get("a")).isEmpty();
  }

  @Test
  void transfersNoLargeValueOfUnusedColumn() {
    var layout =
        new ColumnLayout(
            StructType.fromDDL(SCHEMA + ", photo STRING"),
            new ColumnNames(List.of(FAMILY), FAMILY),
            null);
    var factory =
        new ReaderFactory(
            null, layout, StructType.fromDDL("speed INT"), Set.of(), 0, Long.MAX_VALUE);
    Table table = client.getTable(SPARSE_TABLE);
    Scan scan = factory.createScans(table, KeyRanges.ALL).getFirst();
    assertThat(table.scanToList(scan).toString()).contains("=21").doesNotContain("pixel");
  }

  @Test
  void readsNoCellOutsideTimeRange() {
    // The only valid driver of type INT is the empty one, at timestamp 2.
    Dataset<Row> rows =
        createReader(SPARSE_TABLE).schema("key STRING, timestamp LONG, driver INT").load();
    assertThat(formatRows(rows.where("timestamp = 2"))).containsExactly("[b,2,null]");
    assertThatThrownBy(rows.where("timestamp = 1")::collectAsList)
        .hasMessageContaining(
            "in the row 'a', the column 'driver' holds 'Kim', which is not a valid int");
  }

  @Test
  void storesTypesAsTextAndReadsThemBack() {
    Table table = createTable("types");
    Dataset<Row> rows =
        spark.sql(
            """
        SELECT 'k' key, timestamp_micros(7) timestamp, true a, 1Y b, 2S c, 3 d, -4L e, 0.5F f,
          double('NaN') g, 1.50 h, DATE'2027-01-06' i, TIMESTAMP'2027-01-06 08:00:00.000001' j,
          TIMESTAMP_NTZ'2027-01-06 08:00:00' k, X'41' l, 'Kim' `m.n`, string(NULL) o
        """);
    createWriter(rows, "types").save();

    assertThat(table.get("k").orElseThrow().getCells())
        .allMatch(cell -> cell.timestampMicros() == 7)
        .map(cell -> cell.getValueAsString())
        .containsExactly(
            "true",
            "1",
            "2",
            "3",
            "-4",
            "0.5",
            "NaN",
            "1.50",
            "2027-01-06",
            "2027-01-06T08:00:00.000001Z",
            "2027-01-06T08:00:00",
            "A",
            "Kim");
    assertThat(createReader("types").schema(rows.schema()).load().toJSON().collectAsList())
        .isEqualTo(rows.toJSON().collectAsList());
  }

  @ParameterizedTest
  @ValueSource(strings = {"columns", "cells"})
  void keepsEveryVersionThroughParquet(String layout, @TempDir Path directory) {
    for (String name : List.of(layout, layout + "-copy")) {
      client
          .getAdmin()
          .createTable(
              TableDefinition.create(name)
                  .withFamily(FAMILY, Retention.KEEP_ALL)
                  .withFamily("meta"));
    }
    byte[] binary = {0, -1};
    client
        .getTable(layout)
        .mutate(
            RowMutation.create(binary)
                .setCell(FAMILY, "key", 1, "old")
                .setCell(FAMILY, "key", 1_799_222_400_000_001L, "new")
                .setCell("meta", "a:b", 1, "")
                .setCell("meta", new byte[0], 2, binary));
    String path = directory.resolve("parquet").toString();

    createReader(layout).option("layout", layout).load().write().parquet(path);
    createWriter(spark.read().parquet(path), layout + "-copy").option("layout", layout).save();

    Scan scan = Scan.ALL.withSelection(Selection.NEWEST.withAllVersions());
    assertThat(client.getTable(layout + "-copy").scanToList(scan))
        .hasToString(client.getTable(layout).scanToList(scan).toString());
  }

  @Test
  void readsAbsentCellAsNullInNonNullableField() {
    Dataset<Row> rows =
        createReader(SPARSE_TABLE).schema("key STRING, speed INT NOT NULL, driver STRING").load();
    assertThat(formatRows(rows.selectExpr("min(speed)", "count(speed)"))).containsExactly("[10,2]");
  }

  @Test
  void writesImplausibleTimestampOnlyWithOption() {
    Table table = createTable("future");
    Dataset<Row> cells =
        spark.sql(
            "SELECT 'k' key, 'data' family, 'q' qualifier, timestamp(1799222400000) timestamp, 'v' value");
    var writer = createWriter(cells, "future").option("layout", "cells");
    assertThatThrownBy(writer::save).hasMessageContaining("nanoseconds");

    writer.option("allowAnyTimestamp", true).save();
    assertThat(table.get("k")).isPresent();
  }

  @ParameterizedTest
  @CsvSource({
    "DOUBLE, 72F",
    "DOUBLE, 5d",
    "DOUBLE, 0x10p0",
    "DOUBLE, 1e999",
    "FLOAT, 1e50",
    "FLOAT, 1e-60"
  })
  void failsReadOfTextThatDoesNotFitFloatingPointType(String type, String text) {
    String tableName = "unfit-" + text;
    createTable(tableName).put("k", FAMILY, "speed", text);

    Dataset<Row> rows = createReader(tableName).schema("key STRING, speed " + type).load();

    assertThatThrownBy(rows::collectAsList).hasMessageContaining("which is not a valid");
  }

  @Test
  void takesTimestampOfJobFromCluster() {
    Table table = createTable("assigned");

    for (int index = 0; index < 3; index++) {
      table.put("k", FAMILY, "q", "put");
      createWriter(spark.sql("SELECT 'k' key, 'job' q"), "assigned").save();
    }

    List<Cell> cells =
        table.get(new byte[] {'k'}, Selection.NEWEST.withAllVersions()).orElseThrow().getCells();
    assertThat(cells)
        .map(Cell::getValueAsString)
        .containsExactly("job", "put", "job", "put", "job", "put");
    // The driver's clock gives only whole milliseconds.
    assertThat(cells)
        .anyMatch(
            cell -> cell.getValueAsString().equals("job") && cell.timestampMicros() % 1000 != 0);
  }

  @Test
  void rejectsStatementThatNamesAnotherTable() {
    Table table = createTable("declared");
    createTable("other");
    spark.sql(
        "CREATE TABLE declared (key STRING, q STRING) USING regionstore OPTIONS (seeds '%s', table 'declared')"
            .formatted(cluster.formatSeeds()));

    for (String statement :
        List.of(
            "INSERT INTO declared WITH (table='other') VALUES ('k', 'v')",
            "SELECT * FROM declared WITH (table='other')")) {
      assertThatThrownBy(() -> spark.sql(statement).collectAsList())
          .hasMessageContaining("cannot change the options");
    }
    assertThat(table.get("k")).isEmpty();
  }

  @Test
  void prunesCellLayout() {
    Dataset<Row> cells = createReader(SPARSE_TABLE).option("layout", "cells").load();
    assertThat(
            formatRows(
                cells
                    .where("key = X'62'")
                    .selectExpr("unix_micros(timestamp)", "string(qualifier)")))
        .containsExactly("[2,driver]", "[3,photo]", "[3,speed]", "[1,speed]");
  }

  @Test
  void failsReadOfAllColumnsIfInferredSchemaLacksOne() {
    Table table = createTable("inferred");
    assertThat(createReader("inferred").load().count()).isZero();
    table.mutate(
        RowMutation.create("a").setCell(FAMILY, "speed", "1").setCell(FAMILY, "timestamp", "2"));
    Dataset<Row> rows = createReader("inferred").load();
    table.put("b", FAMILY, "rare", "3");

    assertThat(rows.columns()).containsExactly("key", "timestamp", "data:timestamp", "speed");
    assertThat(formatRows(rows.select("speed"))).containsExactly("[1]", "[null]");
    table.put("b", FAMILY, "speed", "4");
    assertThatThrownBy(rows.where("speed = 4")::collectAsList).hasMessageContaining("'data:rare'");
    assertThatThrownBy(rows::collectAsList)
        .hasMessageContaining("'data:rare', which the inferred schema lacks");
  }

  @Test
  void insertsAndSelectsThroughSqlTable() {
    createTable("sql");
    spark.sql(
        "CREATE TABLE vehicles (speed INT, key STRING) USING regionstore OPTIONS (table 'sql', seeds '%s')"
            .formatted(cluster.formatSeeds()));
    spark.sql("INSERT INTO vehicles (key, speed) VALUES ('van-7', 31)");
    assertThat(formatRows(spark.sql("SELECT * FROM vehicles"))).containsExactly("[31,van-7]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
      1 key, 1 a                              | needs a column 'key' of type string or binary
      'k' key, '2027' timestamp, 1 a          | needs a column 'timestamp' of type timestamp or bigint
      'k' key, 'l' KEY, 1 a                   | several columns named 'key'
      'k' key                                 | needs a column other than key and timestamp
      'k' key, array(1) a                     | to_json
      'k' key, 1 `meta:a`                     | needs one of the families [data]
      'k' key, 1 a, 2 `data:a`                | name the same column
      string(NULL) key, 1 a                   | column 'key' is null
      'k' key, timestamp(NULL) timestamp, 1 a | column 'timestamp' is null
      'k' key, -1L timestamp, 1 a             | cannot write the row 'k': timestampMicros is -1
          'k' key, 1799222400000 timestamp, 1 a   | timestamp_millis
      """)
  void rejectsInvalidWrite(String selectList, String expectedMessage) {
    assertThatThrownBy(() -> createWriter(spark.sql("SELECT " + selectList), SPARSE_TABLE).save())
        .hasMessageContaining(expectedMessage);
  }

  @Test
  void failsJobIfTableRejectsRow() {
    client
        .getAdmin()
        .createTable(
            TableDefinition.create("millis").withFamily(FAMILY).withMillisecondTimestamps());
    assertThatThrownBy(
            () -> createWriter(spark.sql("SELECT 'k' key, 1L timestamp, 1 a"), "millis").save())
        .hasMessageContaining("cannot write the row 'k'")
        .hasMessageContaining("millisecond");
  }

  /** Returns the same rows in the driver's memory, where nothing is pushed down. */
  private Dataset<Row> copyRows(Dataset<Row> rows) {
    return spark.createDataFrame(rows.collectAsList(), rows.schema());
  }

  private static List<String> formatRows(Dataset<Row> rows) {
    return rows.collectAsList().stream().map(Row::toString).toList();
  }
}
