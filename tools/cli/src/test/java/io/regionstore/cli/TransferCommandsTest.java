package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.client.Cell;
import io.regionstore.client.LoadFileBuilder;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Row;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.importexport.BulkOptions;
import io.regionstore.importexport.ImportOptions;
import io.regionstore.importexport.Importer;
import io.regionstore.importexport.Progress;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Signal;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.PackedMutations;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.SequenceInputStream;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransferCommandsTest {
  private static final String EXPORT_HEADER = "key,family,qualifier,timestamp,value\n";

  private static TestCluster cluster;

  @TempDir Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path clusterDirectory) {
    cluster = new TestCluster(clusterDirectory, TestCluster.STABLE_OPTIONS);
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @ParameterizedTest
  @CsvSource({"csv,''", "json,''", "csv,--bulk"})
  void exportThenImportKeepsBytesVersionsAndTimestamps(String format, String option)
      throws IOException {
    String source = "source-" + format + option;
    String copy = "copy-" + format + option;
    for (String name : List.of(source, copy)) {
      cluster
          .execute(
              "table create %s --family a:max-versions=all --family b --split-key m"
                  .formatted(name))
          .expectSuccess();
    }
    try (var client = RegionStoreClient.connect(cluster.getSeeds())) {
      var random = new Random(1);
      try (var writer = client.getTable(source).newBulkWriter()) {
        for (int index = 0; index < 9_000; index++) {
          RowMutation mutation = RowMutation.create(createBytes(random, 8));
          for (long timestamp : List.of(0L, 7L, 1L << 60)) {
            mutation.setCell("a", new byte[0], timestamp, createBytes(random, random.nextInt(6)));
          }
          writer.add(
              mutation.setCell(
                  "b",
                  createBytes(random, 2),
                  "=1,\"\\x41\"\r\n é ".getBytes(StandardCharsets.UTF_8)));
        }
      }
      Path file =
          writeFile(
              cluster.execute("export %s --format %s".formatted(source, format)).expectSuccess());

      assertThat(
              cluster.queryField(
                  "import %s %s %s".formatted(copy, file, option).strip(), "row_count"))
          .containsExactly("9000");

      Scan scan = Scan.forPrefix("").withSelection(Selection.NEWEST.withAllVersions());
      List<Row> expectedRows = client.getTable(source).scanToList(scan);
      assertThat(client.getTable(copy).scanToList(scan))
          .hasSize(9_000)
          .zipSatisfy(
              expectedRows,
              (row, expectedRow) -> {
                assertThat(row.getKey()).isEqualTo(expectedRow.getKey());
                assertThat(row.getCells()).hasSize(4).isEqualTo(expectedRow.getCells());
              });
    }
  }

  @Test
  void bulkImportAppliesOncePerLoadIdAndInput() throws IOException {
    cluster
        .execute("table create loaded --family f:max-versions=all --split-key m")
        .expectSuccess();
    String command = "import loaded %s --key-columns van --bulk --load-id first";
    String rows = "van,state\nz,replaced\na,idle\nz,moving\n";

    assertThat(
            cluster.execute(command.formatted(writeFile(rows)) + " --format json").expectSuccess())
        .containsPattern("row_count.: ?3");
    CommandResult repetition =
        cluster.execute(command.formatted(writeFile(rows)) + " --format json");
    assertThat(repetition.expectSuccess()).containsPattern("row_count.: ?0");
    assertThat(repetition.errors()).contains("3 row(s) were skipped");
    String nextCommand = command.formatted(writeFile("van,state\nz,parked\n"));
    cluster.execute(nextCommand).expectError(1, "had other rows");
    cluster.execute(nextCommand.replace("first", "second")).expectSuccess();
    cluster
        .execute(command.formatted(writeFile("van,state\nb,idle\nc,\"unclosed\n")))
        .expectError(1, "No row was loaded");

    assertThat(cluster.execute("export loaded").expectSuccess().lines().skip(1))
        .map(line -> line.replaceAll(",.*,", "="))
        .containsExactly("a=idle", "z=parked", "z=moving");
  }

  @Test
  void bulkImportAppliesOnceAfterChangeOfFamilies() throws IOException {
    cluster.execute("table create altered --family a --family b --family c").expectSuccess();
    String command =
        "import altered %s --key-columns van --bulk --load-id first"
            .formatted(writeFile("van,b:q,c:q\nz,1,2\n"));
    cluster.execute(command).expectSuccess();
    cluster.execute("delete altered z").expectSuccess();

    for (String change : List.of("--drop-family a", "--drop-family b", "--add-family b")) {
      cluster.execute("table alter altered " + change).expectSuccess();
    }

    assertThat(cluster.execute(command).errors()).contains("1 row(s) were skipped");
    assertThat(cluster.queryField("scan altered", "key")).isEmpty();
  }

  @Test
  void bulkImportAppliesOnceInAnyOrderOfRows() throws IOException {
    cluster.execute("table create reordered --family f").expectSuccess();
    String command = "import reordered %s --key-columns van --bulk --load-id first";
    cluster.execute(command.formatted(writeFile("van,q\na,1\nz,2\n"))).expectSuccess();
    cluster.execute("delete reordered z").expectSuccess();

    cluster.execute(command.formatted(writeFile("q,van\n2,z\n1,a\n"))).expectSuccess();
    assertThat(cluster.queryField("scan reordered", "key")).containsExactly("a");

    cluster
        .execute(command.formatted(writeFile("van,q\na,2\nz,1\n")))
        .expectError(1, "had other rows");
    assertThat(cluster.queryField("scan reordered", "key")).containsExactly("a");
  }

  @Test
  void bulkImportRejectsRepetitionWithAnotherLastRecordOfKey() throws IOException {
    cluster.execute("table create swapped --family f").expectSuccess();
    String command = "import swapped %s --key-columns van --bulk --load-id first";
    cluster.execute(command.formatted(writeFile("van,q\na,new\na,old\n"))).expectSuccess();

    cluster
        .execute(command.formatted(writeFile("van,q\na,old\na,new\n")))
        .expectError(1, "had other rows");

    assertThat(cluster.execute("export swapped").expectSuccess()).contains(",old");
  }

  @Test
  void bulkImportSkipsSameRowsInAnotherText() throws IOException {
    cluster.execute("table create edited --family f").expectSuccess();
    String command =
        "import edited %s --key-columns van --skip-columns note --bulk --load-id first";
    cluster.execute(command.formatted(writeFile("van,q,note\na,1,x\n"))).expectSuccess();
    cluster.execute("delete edited a").expectSuccess();

    String repetition = command.formatted(writeFile("van,q,note\na,1,y\n"));

    assertThat(cluster.execute(repetition).toString()).contains("1 row(s) were skipped");
    assertThat(cluster.queryField("scan edited", "key")).isEmpty();
    cluster.execute(repetition.replace("first", "second")).expectSuccess();
    assertThat(cluster.queryField("scan edited", "key")).containsExactly("a");
  }

  @Test
  void bulkImportRejectsRepetitionWithAnotherEncoding() throws IOException {
    cluster.execute("table create recoded --family f").expectSuccess();
    String command =
        "import recoded %s --key-columns van --bulk --load-id first"
            .formatted(writeFile("van,q\na,1\nb,é\n"));
    cluster.execute(command).expectSuccess();
    cluster.execute("delete recoded a").expectSuccess();

    cluster.execute(command + " --encoding windows-1252").expectError(1, "had other rows");

    assertThat(cluster.queryField("scan recoded", "key")).containsExactly("b");
  }

  @Test
  void bulkImportAcceptsReusedIdOnlyOutsideItsKeyRange() throws IOException {
    cluster.execute("table create reused --family f --split-key c --split-key m").expectSuccess();
    String command = "import reused %s --key-columns van --bulk --load-id nightly";
    cluster.execute(command.formatted(writeFile("van,p,q\nn,1,2\n"))).expectSuccess();

    for (String rows : List.of("n,2,1\n", "a,1,2\nn,1,2\n", "a,1,2\nz,1,2\n")) {
      CommandResult result = cluster.execute(command.formatted(writeFile("van,p,q\n" + rows)));
      result.expectError(1, "give a new --load-id");
    }
    cluster.execute(command.formatted(writeFile("van,p,q\no,2,1\n"))).expectSuccess();

    assertThat(cluster.queryField("scan reused", "key")).containsOnly("n", "o");
  }

  /** The region of "h" gets no row of the first load, so it has no range with that id. */
  @Test
  @Tag("expected-failure")
  void bulkImportRejectsReusedIdInRegionWithoutItsRows() throws IOException {
    cluster.execute("table create sparse --family f --split-key g --split-key p").expectSuccess();
    String command = "import sparse %s --key-columns van --bulk --load-id nightly";
    cluster.execute(command.formatted(writeFile("van,q\nb,1\nx,1\n"))).expectSuccess();

    cluster.execute(command.formatted(writeFile("van,q\nh,2\n"))).expectSuccess();

    assertThat(cluster.queryField("scan sparse", "key")).containsExactly("b", "h", "x");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void bulkImportRepeatsLoadAfterReuseOfIdInRegionWithoutItsRows(boolean isMerged)
      throws IOException {
    String name = "sparse-" + isMerged;
    cluster
        .execute("table create " + name + " --family f --split-key g --split-key p")
        .expectSuccess();
    String command = "import " + name + " %s --key-columns van --bulk --load-id nightly";
    List<String> inputs = List.of("van,q\nb,1\nx,1\n", "van,q\nh,2\n");
    for (String rows : inputs) {
      cluster.execute(command.formatted(writeFile(rows))).expectSuccess();
    }
    cluster.execute("delete " + name + " h").expectSuccess();
    cluster.execute("delete " + name + " x").expectSuccess();
    if (isMerged) {
      List<String> ids = cluster.queryField("region list " + name, "id");
      cluster.execute("region merge " + ids.get(0) + " " + ids.get(1)).expectSuccess();
    }

    for (String rows : inputs) {
      cluster.execute(command.formatted(writeFile(rows))).expectSuccess();
    }

    // The second input has no row inside a loaded range, but encloses one.
    for (String otherRows : List.of("van,q\nh,3\n", "van,q\ng,3\ni,3\n")) {
      cluster.execute(command.formatted(writeFile(otherRows))).expectError(1, "had other rows");
    }
    assertThat(cluster.queryField("scan " + name, "key")).containsExactly("b");
  }

  @Test
  void bulkImportLoadsNoFileBeforeItRejectsReusedId() throws IOException {
    cluster.execute("table create preflight --family f --split-key m").expectSuccess();
    String command = "import preflight %s --key-columns van --bulk --load-id nightly";
    cluster.execute(command.formatted(writeFile("van,q\nn,1\n"))).expectSuccess();
    String largeValue = "x".repeat(9 << 20);

    // The first two rows fill a file of their own.
    cluster
        .execute(
            command.formatted(
                writeFile("van,q\na,%s\nb,%s\nc,1\nn,1\n".formatted(largeValue, largeValue))))
        .expectError(1, "had other rows");

    assertThat(cluster.queryField("scan preflight", "key")).containsExactly("n");
  }

  @Test
  void bulkImportResumesLoadOfEarlierRelease() throws IOException {
    resumeLoadOfEarlierRelease("upgraded", "van,q\nz,1\na,1\n", "--add-family g").expectSuccess();

    assertThat(cluster.queryField("scan upgraded", "key")).containsExactly("z");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--add-family", "--drop-family"})
  void bulkImportRejectsRepetitionThatAcceptsOtherRecords(String change) throws IOException {
    String name = "records" + change;
    String families =
        change.equals("--add-family") ? "--family e --family f" : "--family f --family g";
    cluster.execute("table create %s %s".formatted(name, families)).expectSuccess();
    String rows = "{'k':'a','g:q':1}\n{'k':'b','f:q':1}\n{'k':'c','g:q':1}\n{'k':'d','f:q':1}\n";
    String command =
        "import %s %s --key-columns k --bulk --load-id first"
            .formatted(name, writeFile(rows.replace('\'', '"')));
    cluster.execute(command);
    cluster.execute("delete %s b".formatted(name)).expectSuccess();
    cluster.execute("table alter %s %s g".formatted(name, change)).expectSuccess();

    assertThat(cluster.execute(command).errors()).contains("had other rows");
    assertThat(cluster.queryField("scan " + name, "key")).containsExactly("d");
  }

  @Test
  void bulkImportRejectsGeneratedLoadIdWithAnotherInput() throws IOException {
    cluster.execute("table create corrected --family f").expectSuccess();
    String command = "import corrected %s --key-columns van --bulk";
    String rows = "van,q\na,1\nz,1\n";
    String errors = cluster.execute(command.formatted(writeFile(rows))).errors();
    command += errors.replaceAll("(?s).*( --load-id \\S+).*", "$1");
    cluster.execute("delete corrected a").expectSuccess();

    assertThat(cluster.execute(command.formatted(writeFile(rows))).errors())
        .contains("2 row(s) were skipped");
    cluster.execute(command.formatted(writeFile(rows + "m,1\n"))).expectError(1, "had other rows");
    assertThat(cluster.queryField("scan corrected", "key")).containsExactly("z");
  }

  @Test
  void bulkImportRejectsLoadOfEarlierReleaseAfterChangeOfRowsOrFamilies() throws IOException {
    List<CommandResult> results =
        List.of(
            resumeLoadOfEarlierRelease("upgraded-rows", "van,q\na,1\nz,1\n"),
            resumeLoadOfEarlierRelease("upgraded-bad", "van,q\na,1\nz,1,\n"),
            resumeLoadOfEarlierRelease(
                "upgraded-families",
                "van,q\nz,1\na,1\n",
                "--add-family g",
                "--drop-family f",
                "--add-family f"));

    assertThat(results).allMatch(result -> result.errors().contains("a load of release 0.4.0"));
    for (String name : List.of("upgraded-rows", "upgraded-bad", "upgraded-families")) {
      assertThat(cluster.queryField("scan " + name, "key")).isEmpty();
    }
  }

  @Test
  void bulkImportInsideLoadOfEarlierReleaseIsRejectedOnlyWithBadRecord() throws IOException {
    cluster.execute("table create upgraded-inside --family f").expectSuccess();
    try (var client = RegionStoreClient.connect(cluster.getSeeds())) {
      var builder = new LoadFileBuilder(1, List.of("f"), client.getTable("upgraded-inside")::load);
      for (byte key : new byte[] {'b', 'y'}) {
        builder.addPackedCells(new byte[] {key}, packCell(), packCell().length);
      }
      builder.finish();
    }
    String command = "import upgraded-inside %s --key-columns van --bulk --load-id second";

    assertThat(cluster.execute(command.formatted(writeFile("van,q\ny,1\nb,1,\n"))).errors())
        .contains("a load of release 0.4.0");
    cluster.execute(command.formatted(writeFile("van,q\nc,1\n"))).expectSuccess();
  }

  /** The record of the key 0 was bad when the earlier release began the load. */
  @Test
  void bulkImportRecognizesLoadOfEarlierReleaseAfterLowestRecordTurnsValid() throws IOException {
    resumeLoadOfEarlierRelease("upgraded-lowest", "van,q\nz,1\na,1\n0,1\n")
        .expectError(1, "a load of release 0.4.0");

    assertThat(cluster.queryField("scan upgraded-lowest", "key")).isEmpty();
  }

  @Test
  void bulkImportAcceptsNewIdAtSplitKeyOfLoadOfEarlierRelease() throws IOException {
    loadWithEarlierRelease("upgraded-split", 1, "b", "m", "y");

    cluster
        .execute(
            "import upgraded-split %s --key-columns van --bulk --load-id second"
                .formatted(writeFile("van,q\nm,2\nn,2\n")))
        .expectSuccess();

    assertThat(cluster.queryField("scan upgraded-split", "key")).contains("n");
  }

  @Test
  void bulkImportRejectsPrintedIdOfEarlierReleaseWithoutItsLowestRecord() throws IOException {
    String loadId = "0b0e7c52-6f0c-4d0e-9a55-3f1d2c4b5a69";

    resumeWithoutLowestRecord("upgraded-printed", loadId).expectError(1, "a load of release 0.4.0");

    assertThat(cluster.queryField("scan upgraded-printed", "key")).containsExactly("b");
  }

  @Test
  @Tag("expected-failure")
  void bulkImportRejectsOwnIdOfEarlierReleaseWithoutItsLowestRecord() throws IOException {
    resumeWithoutLowestRecord("upgraded-own", "first").expectSuccess();

    assertThat(cluster.queryField("scan upgraded-own", "key")).containsExactly("b", "y");
  }

  /** Release 0.4.0 has forgotten the load in the region of its lowest key. */
  @Test
  void bulkImportRejectsLoadOfEarlierReleaseThatOnlyLaterRegionRemembers() throws IOException {
    cluster.execute("table create upgraded-later --family f --split-key m").expectSuccess();
    try (var client = RegionStoreClient.connect(cluster.getSeeds())) {
      long loadId = computeIdOfEarlierRelease("first", "b", "y");
      var builder =
          new LoadFileBuilder(loadId, List.of("f"), client.getTable("upgraded-later")::load);
      builder.addPackedCells(new byte[] {'m'}, packCell(), packCell().length);
      builder.finish();
    }

    cluster
        .execute(
            "import upgraded-later %s --key-columns van --bulk --load-id first"
                .formatted(writeFile("van,q\nb,1\ny,1\n")))
        .expectError(1, "a load of release 0.4.0");
  }

  private CommandResult resumeWithoutLowestRecord(String name, String loadId) throws IOException {
    loadWithEarlierRelease(name, computeIdOfEarlierRelease(loadId, "b", "y"), "b", "y");
    cluster.execute("delete %s y".formatted(name)).expectSuccess();
    return cluster.execute(
        "import %s %s --key-columns van --bulk --load-id %s"
            .formatted(name, writeFile("van,q\ny,1\n"), loadId));
  }

  private static void loadWithEarlierRelease(String name, long loadId, String... keys) {
    cluster.execute("table create %s --family f --split-key m".formatted(name)).expectSuccess();
    try (var client = RegionStoreClient.connect(cluster.getSeeds())) {
      var builder = new LoadFileBuilder(loadId, List.of("f"), client.getTable(name)::load);
      for (String key : keys) {
        builder.addPackedCells(key.getBytes(StandardCharsets.UTF_8), packCell(), packCell().length);
      }
      builder.finish();
    }
  }

  private static long computeIdOfEarlierRelease(String loadId, String... keys) {
    var checksum = new CRC32C();
    for (String key : keys) {
      checksum.update(key.getBytes(StandardCharsets.UTF_8));
      checksum.update(packCell());
    }
    String identity = "%d %d %s".formatted(checksum.getValue(), keys.length, loadId);
    UUID hash = UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }

  /** The row that the first attempt has loaded is deleted in between. */
  private CommandResult resumeLoadOfEarlierRelease(String name, String rows, String... changes)
      throws IOException {
    cluster.execute("table create %s --family f".formatted(name)).expectSuccess();
    try (var client = RegionStoreClient.connect(cluster.getSeeds())) {
      // Release 0.4.0 derives this id, and is interrupted after the lowest key.
      var builder =
          new LoadFileBuilder(
              computeIdOfEarlierRelease("first", "z", "a"),
              List.of("f"),
              client.getTable(name)::load);
      builder.addPackedCells(new byte[] {'a'}, packCell(), packCell().length);
      builder.finish();
    }
    cluster.execute("delete %s a".formatted(name)).expectSuccess();
    for (String change : changes) {
      cluster.execute("table alter %s %s".formatted(name, change)).expectSuccess();
    }
    return cluster.execute(
        "import %s %s --key-columns van --family f --bulk --load-id first"
            .formatted(name, writeFile(rows)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void importFailsIfTableIsReplacedAfterItsStart(boolean isBulk) throws IOException {
    String name = "replaced-" + isBulk;
    cluster.execute("table create %s --family f".formatted(name)).expectSuccess();
    var options = ImportOptions.forKeyColumns(List.of("k"));
    var progress = new Progress(new PrintWriter(new StringWriter()), false, () -> Double.NaN);
    var input =
        new SequenceInputStream(
            new InputStream() {
              @Override
              public int read(byte[] buffer, int offset, int length) {
                return read();
              }

              @Override
              public int read() {
                cluster.execute("table drop " + name).expectSuccess();
                cluster.execute("table create %s --family f".formatted(name)).expectSuccess();
                return -1;
              }
            },
            new ByteArrayInputStream("k,v\na,1\n".getBytes(StandardCharsets.UTF_8)));

    try (var client = RegionStoreClient.connect(cluster.getSeeds())) {
      if (isBulk) {
        var bulkOptions = new BulkOptions("", directory);
        assertThatThrownBy(
                () -> Importer.loadRows(client, name, input, options, bulkOptions, progress))
            .hasMessageContaining("was dropped");
      } else {
        assertThat(Importer.importRows(client, name, input, options, progress))
            .isEqualTo(new Importer.Result(0, 1, 0, 0));
      }
    }

    assertThat(cluster.queryField("scan " + name, "key")).isEmpty();
  }

  @Test
  void bulkImportPrunesLargeRowByVersionLimitThatWasRaisedAfterItsStart() throws IOException {
    cluster.execute("table create raised --family f:max-versions=1").expectSuccess();
    String records =
        IntStream.rangeClosed(1, 4)
            .mapToObj(index -> "a,f,q,179922240000000%d,%s\n".formatted(index, "x".repeat(9 << 20)))
            .collect(Collectors.joining());
    var input =
        new ByteArrayInputStream((EXPORT_HEADER + records).getBytes(StandardCharsets.UTF_8)) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            if (pos < count && pos + length >= count) {
              cluster
                  .execute("table alter raised --update-family f:max-versions=2")
                  .expectSuccess();
            }
            return super.read(buffer, offset, length);
          }
        };
    var progress = new Progress(new PrintWriter(new StringWriter()), false, () -> Double.NaN);

    try (var client = RegionStoreClient.connect(cluster.getSeeds())) {
      Importer.loadRows(
              client,
              "raised",
              input,
              ImportOptions.forKeyColumns(List.of()),
              new BulkOptions("", directory),
              progress)
          .throwIfIncomplete();

      Scan scan = Scan.ALL.withSelection(Selection.NEWEST.withAllVersions());
      assertThat(client.getTable("raised").scanToList(scan))
          .flatMap(Row::getCells)
          .map(Cell::timestampMicros)
          .containsExactly(1799222400000004L, 1799222400000003L);
    }
  }

  private static byte[] packCell() {
    var cells = new ByteWriter(0);
    PackedMutations.writeSetCell(
        cells, 1, new byte[] {'q'}, PackedMutations.SERVER_TIMESTAMP, new byte[] {'1'});
    return Arrays.copyOf(cells.getArray(), cells.getLength());
  }

  @Test
  void bulkImportSkipsRecordsWithInvalidTimestamps() throws IOException {
    cluster
        .execute("table create bulk-aged --family f:max-age=100d --millisecond-timestamps")
        .expectSuccess();
    Path file =
        writeFile(
            "van,time,state\na,2090-01-01T00:00:00Z,idle\nb,2090-01-01T00:00:00.0005Z,idle\nc,1970-01-20T00:00:00Z,idle\n");

    CommandResult result =
        cluster.execute(
            "import bulk-aged %s --key-columns van --timestamp-column time --bulk".formatted(file));

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.errors())
        .contains("line 3: the table has millisecond", "line 4: timestamp=", "2 row(s)");
    assertThat(cluster.queryField("scan bulk-aged", "key")).containsExactly("a");
  }

  @Test
  void rejectsTimestampInWrongUnitOnEveryPath() throws IOException {
    cluster.execute("table create units --family f:max-versions=1:max-age=100d").expectSuccess();
    Path file = writeFile("van,time,state\nvan-1,1799222400000,stale\n");

    assertThat(
            cluster
                .execute(
                    "import units --key-columns van --timestamp-column time --timestamp-unit s "
                        + file)
                .errors())
        .contains(
            "1 row(s) were not imported",
            "line 2",
            "probably in milliseconds",
            "--timestamp-unit ms");
    assertThat(
            cluster
                .execute("import units " + writeFile(EXPORT_HEADER + "van-1,f,q,1799222400000,v\n"))
                .errors())
        .contains("1 row(s) were not imported", "line 2", "probably in milliseconds");
    cluster
        .execute("put units van-1 f:q=v --timestamp 1799222400000000000")
        .expectError(1, "probably in nanoseconds");
    try (var client = RegionStoreClient.connect(cluster.getSeeds())) {
      Map.of(
              1799222400L,
              "seconds",
              1799222400000L,
              "milliseconds",
              1799222400000000000L,
              "nanoseconds")
          .forEach(
              (timestamp, expectedUnit) ->
                  assertThatThrownBy(
                          () ->
                              client
                                  .getTable("units")
                                  .mutate(
                                      RowMutation.create("van-1")
                                          .setCell("f", "q", timestamp, "v")))
                      .hasMessageContaining("probably in %s (2027-01-06T08:00:00Z)", expectedUnit));
    }

    assertThat(cluster.execute("export units").expectSuccess()).isEqualTo(EXPORT_HEADER);
  }

  @Test
  void storesAndRestoresDeliberateTimestamps() throws IOException {
    cluster.execute("table create deliberate --family f").expectSuccess();
    cluster.execute("table create deliberate-copy --family f").expectSuccess();
    cluster.execute("put deliberate a f:q=v --timestamp 9223372036854775806").expectSuccess();
    cluster
        .execute("put deliberate b f:q=v --timestamp 1799222400000000000 --allow-any-timestamp")
        .expectSuccess();
    cluster
        .execute(
            "import deliberate --key-columns k --timestamp-column t --timestamp-unit us --allow-any-timestamp "
                + writeFile("k,t,q\nc,1799222400,v\n"))
        .expectSuccess();
    String expectedExport =
        EXPORT_HEADER
            + "a,f,q,9223372036854775806,v\nb,f,q,1799222400000000000,v\nc,f,q,1799222400,v\n";

    CommandResult export = cluster.execute("export deliberate");
    assertThat(export.errors()).containsOnlyOnce("'import' needs --allow-any-timestamp");

    CommandResult restore =
        cluster.execute(
            "import deliberate-copy --allow-any-timestamp " + writeFile(export.expectSuccess()));

    restore.expectSuccess();
    assertThat(restore.errors())
        .containsOnlyOnce("note: ")
        .contains("line 3 is probably in nanoseconds");

    assertThat(cluster.execute("export deliberate-copy").expectSuccess()).isEqualTo(expectedExport);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "bb,absent,q,1,v\nbb,f,r,1,v\n",
        "bb,f,q\n",
        "bb,f,r,1,cut valu",
        "b",
        "bb,f,r,1,\"cut, valu"
      })
  void writesNoCellOfExportedCsvRowWithBadRecord(String badRecords) throws IOException {
    String name = "partial" + badRecords.length();
    cluster.execute("table create " + name + " --family f").expectSuccess();
    String intactRow = EXPORT_HEADER + "a,f,q,1,v\n";
    String command = "import " + name + " " + writeFile(intactRow + "bb,f,p,1,v\n" + badRecords);

    for (String options : List.of(" --bulk", "")) {
      assertThat(cluster.execute(command + options).exitStatus()).isEqualTo(1);
      assertThat(cluster.execute("export " + name).expectSuccess()).doesNotContain("bb,");
    }
    assertThat(cluster.execute("export " + name).expectSuccess()).isEqualTo(intactRow);
  }

  @Test
  void rejectsNanosecondsInExportForm() throws IOException {
    cluster.execute("table create hidden --family f:max-versions=1:max-age=100d").expectSuccess();
    String json =
        "{'key':'a','cells':[{'family':'f','qualifier':'q','timestamp':1799222400000000000,'value':'stale'}]}\n";

    for (String content :
        List.of(EXPORT_HEADER + "a,f,q,1799222400000000000,stale\n", json.replace('\'', '"'))) {
      for (String command : List.of("import hidden ", "import hidden --bulk ")) {
        CommandResult result = cluster.execute(command + writeFile(content));
        assertThat(result.exitStatus()).isEqualTo(1);
        assertThat(result.errors()).contains("probably in nanoseconds", "--allow-any-timestamp");
      }
    }
    cluster.execute("put hidden a f:q=later").expectSuccess();

    assertThat(cluster.execute("export hidden").expectSuccess()).endsWith(",later\n");
  }

  @Test
  void convertsTimestampsOfOneCellPerLine() throws IOException {
    cluster.execute("table create migrated --family f").expectSuccess();

    cluster
        .execute(
            "import migrated --timestamp-unit ms "
                + writeFile(EXPORT_HEADER + "a,f,q,1799222400001,v\n"))
        .expectSuccess();
    cluster
        .execute(
            "import migrated --timestamp-format dd/MM/yyyy --time-zone UTC "
                + writeFile(EXPORT_HEADER + "b,f,q,06/01/2027,v\n"))
        .expectSuccess();

    assertThat(cluster.execute("export migrated").expectSuccess())
        .isEqualTo(EXPORT_HEADER + "a,f,q,1799222400001000,v\nb,f,q,1799193600000000,v\n");
  }

  @Test
  void badRowsAreReportedAndOthersAreWritten() throws IOException {
    cluster.execute("table create mixed --family f").expectSuccess();
    Path file =
        writeFile("van,time,speed\nv1,1,50\nv2,2\n%s,3,70\nv4,4,80\n".formatted("k".repeat(5_000)));

    CommandResult result = cluster.execute("import mixed --key-columns van,time " + file);

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.errors())
        .contains(
            "line 3: ", "line 4: the row key", "Imported 2 rows", "2 row(s) were not imported");
    assertThat(cluster.queryField("scan mixed", "key")).containsExactly("v1#1", "v4#4");
    assertThat(
            cluster.execute("import mixed --key-columns van,time --max-errors 1 " + file).errors())
        .contains("stopped the import before line 4");
  }

  @Test
  void missingFinalLineBreakFailsOnlyAnExport() throws IOException {
    cluster.execute("table create truncated --family f").expectSuccess();

    CommandResult truncated =
        cluster.execute(
            "import truncated "
                + writeFile("key,family,qualifier,timestamp,value\na,f,q,7,12345\nb,f,q,7,12"));
    CommandResult handMade =
        cluster.execute("import truncated --key-columns k " + writeFile("k,v\nc,12"));

    assertThat(truncated.exitStatus()).isEqualTo(1);
    assertThat(truncated.errors()).contains("line 3: the export seems truncated");
    assertThat(handMade.exitStatus()).isZero();
    assertThat(handMade.errors()).contains("line 2 was taken as complete");
    assertThat(cluster.queryField("scan truncated", "key")).containsExactly("a", "c");
  }

  @Test
  void emptyExportIsImportedWithNote() throws IOException {
    cluster.execute("table create empty --family f").expectSuccess();

    CommandResult result = cluster.execute("import empty " + writeFile(""));

    assertThat(result.exitStatus()).isZero();
    assertThat(result.errors()).contains("note: the input is empty");
  }

  @Test
  void ageLimitCountsFromTimestampColumn() throws IOException {
    cluster.execute("table create aged --family f:max-age=100d").expectSuccess();
    Instant recentTime = Instant.now().minus(Duration.ofDays(1)).truncatedTo(ChronoUnit.SECONDS);
    Instant expiredTime = recentTime.minus(Duration.ofDays(365));
    String command = "import aged --timestamp-column time --key-columns ";

    cluster
        .execute(
            command
                + "van,time "
                + writeFile(
                    "van,time,speed\nv1,%s,50\nv1,%s,60\n".formatted(expiredTime, recentTime)))
        .expectSuccess();
    cluster
        .execute(
            command
                + "van --timestamp-unit ms "
                + writeFile(
                    "{\"van\":\"v2\",\"time\":%d,\"speed\":70}"
                        .formatted(recentTime.toEpochMilli())))
        .expectSuccess();

    long expectedMicros = recentTime.toEpochMilli() * 1000;
    assertThat(cluster.execute("export aged").expectSuccess().lines().skip(1))
        .containsExactly(
            "v1#%s,f,speed,%d,60".formatted(recentTime, expectedMicros),
            "v2,f,speed,%d,70".formatted(expectedMicros));
  }

  @Test
  void missingFileTableOrFamilyIsNamed() throws IOException {
    cluster.execute("table create named --family f").expectSuccess();

    cluster.execute("import named absent.csv").expectError(1, "cannot read absent.csv");
    cluster.execute("export absent").expectError(1, "absent");
    cluster
        .execute("import named --key-columns k --family g " + writeFile("k,v\n1,2\n"))
        .expectError(1, "no family 'g'");
  }

  @Test
  void everyRecordOfAKeyIsAVersionInAMillisecondTable() throws IOException {
    cluster
        .execute("table create coarse --family f:max-versions=all --millisecond-timestamps")
        .expectSuccess();
    List<String> values = IntStream.range(0, 1_000).mapToObj(Integer::toString).toList();
    Path file = writeFile("k,v\nkey," + String.join("\nkey,", values) + "\n");

    cluster.execute("import coarse --key-columns k " + file).expectSuccess();

    try (var client = RegionStoreClient.connect(cluster.getSeeds())) {
      Scan scan = Scan.ALL.withSelection(Selection.NEWEST.withAllVersions());
      assertThat(client.getTable("coarse").scanToList(scan))
          .flatMap(Row::getCells)
          .map(Cell::getValueAsString)
          .isEqualTo(values.reversed());
    }
  }

  /** During an outage, each attempt would take a whole timeout. */
  @Test
  void attemptsNoQueuedRecordOfAKeyAfterItsWriteHasFailed() throws IOException {
    cluster.execute("table create dropped --family f --millisecond-timestamps").expectSuccess();
    var input =
        new ByteArrayInputStream(
            ("k,v\n" + "key,1\n".repeat(50)).getBytes(StandardCharsets.UTF_8)) {
          @Override
          public synchronized int read(byte[] buffer, int offset, int length) {
            if (pos == 0) {
              cluster.execute("table drop dropped").expectSuccess();
            }
            return super.read(buffer, offset, length);
          }

          @Override
          public synchronized int read() {
            var buffer = new byte[1];
            return read(buffer, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(buffer[0]);
          }
        };
    var messages = new StringWriter();

    try (var client = RegionStoreClient.connect(cluster.getSeeds())) {
      assertThat(
              Importer.importRows(
                  client,
                  "dropped",
                  input,
                  ImportOptions.forKeyColumns(List.of("k")),
                  new Progress(new PrintWriter(messages), false, () -> Double.NaN)))
          .isEqualTo(new Importer.Result(0, 50, 0, 0));
    }

    assertThat(messages.toString().lines())
        .hasSize(50)
        .filteredOn(message -> !message.contains("an earlier record of the same row failed"))
        .hasSizeBetween(1, 2);
  }

  @Test
  void writesNoPartOfARowThatIsReportedAsNotWritten() throws IOException {
    cluster.execute("table create whole --family f --millisecond-timestamps").expectSuccess();
    String value = "x".repeat(9 << 20);

    CommandResult oversized =
        cluster.execute(
            "import whole --key-columns k "
                + writeFile("k,a,b,c,d\nkey" + ("," + value).repeat(4) + "\n"));
    CommandResult invalidTimestamp =
        cluster.execute(
            "import whole "
                + writeFile(EXPORT_HEADER + "key,f,a,1000," + value + "\nkey,f,b,1001,x\n"));

    assertThat(cluster.execute("count whole").expectSuccess().strip()).isEqualTo("0");
    assertThat(List.of(oversized.errors(), invalidTimestamp.errors()))
        .allSatisfy(errors -> assertThat(errors).contains("line 2: ", "Imported 0 rows"));
  }

  @Test
  void reportsTheWrittenPartOfAnExportedRowAboveTheLimitOfOneMutation() throws IOException {
    cluster.execute("table create divided --family f").expectSuccess();
    String records =
        IntStream.range(0, 4)
            .mapToObj(index -> "key,f,%d,1,%s\n".formatted(index, "x".repeat(9 << 20)))
            .collect(Collectors.joining());

    CommandResult result =
        cluster.execute("import divided " + writeFile(EXPORT_HEADER + records + "next,f,q,1,x\n"));

    assertThat(result.errors())
        .contains(
            "line 2: after its first 3 cells, the row 'key' is not written", "Imported 1 rows");
  }

  @Test
  void importAndExportNeedNoMaster(@TempDir Path clusterDirectory) throws IOException {
    var masterless =
        new TestCluster(
            clusterDirectory, TestCluster.STABLE_OPTIONS, "--region-servers 1 --file-servers 3");
    try {
      masterless.execute("table create served --family f").expectSuccess();
      for (String name : List.of("master-1", "master-2")) {
        LocalCluster.open(clusterDirectory).signalProcess(name, Signal.KILL);
      }
      String content = EXPORT_HEADER + "key,f,q,1,value\n";

      masterless.execute("import served " + writeFile(content)).expectSuccess();

      assertThat(masterless.execute("export served").expectSuccess()).isEqualTo(content);
    } finally {
      masterless.stop();
    }
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(directory.resolve("input"), content);
  }

  private static byte[] createBytes(Random random, int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }
}
