package io.regionstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import io.regionstore.rpc.Address;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Every client command against one cluster of real processes. Each test has its own table. */
class ClientCommandsTest {
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster = new TestCluster(directory, TestCluster.STABLE_OPTIONS);
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @Test
  void statusListsEveryProcess() {
    Collection<JsonNode> processes = cluster.getProcesses().values();
    assertThat(
            processes.stream()
                .collect(
                    Collectors.groupingBy(
                        process -> process.get("role").asText(), Collectors.counting())))
        .isEqualTo(Map.of("coordinator", 3L, "file-server", 4L, "master", 2L, "region-server", 3L));
    assertThat(processes)
        .allSatisfy(
            process -> {
              assertThat(process.get("running").asBoolean()).isTrue();
              assertThat(process.get("address").asText()).startsWith("127.0.0.1:");
              assertThat(Path.of(process.get("data_directory").asText())).isDirectory();
            });
    assertThat(cluster.executeClusterCommand("status").expectSuccess())
        .contains(cluster.getSeeds(), "DATA_DIRECTORY", "file-server-4");
  }

  @Test
  void deletesAndCompactsKeyRanges() {
    cluster.execute("table create pruned --family f --split-key b2").expectSuccess();
    for (String key : List.of("a", "b1", "b2", "c", "d", "e")) {
      cluster.execute("put pruned " + key + " f:q=value").expectSuccess();
    }

    cluster.execute("delete-range pruned").expectError(2, "expected either --all");
    cluster.execute("delete-range pruned --prefix=").expectError(2, "expected either --all");
    cluster.execute("delete-range pruned --all --prefix a").expectError(2, "expected either --all");
    cluster.execute("delete-range pruned --start d --end a").expectError(2, "no key matches");
    cluster.execute("delete-range pruned --prefix b").expectSuccess();
    cluster.execute("delete-range pruned --start d --end e").expectSuccess();
    cluster.execute("table compact pruned --prefix b").expectSuccess();
    assertThat(cluster.queryField("scan pruned", "key")).containsExactly("a", "c", "e");

    cluster.execute("delete-range pruned --all").expectSuccess();
    assertThat(cluster.queryField("count pruned", "count")).containsExactly("0");
  }

  @Test
  void printsChangesAndResumesFromTokenFile(@TempDir Path directory) {
    String command = "changes streamed --token-file " + directory.resolve("token");
    cluster.execute("table create streamed --family f").expectSuccess();
    cluster.execute(command).expectError(1, "has no change stream");
    cluster.execute("table alter streamed --change-retention 1h").expectSuccess();
    cluster.execute("put streamed a f:q=1").expectSuccess();
    assertThat(cluster.execute(command + " --start-time 2020-01-01T00:00:00Z").exitStatus())
        .isOne();
    assertThat(cluster.queryField(command, "key")).containsExactly("a");
    cluster.execute("delete streamed b").expectSuccess();
    List<String> positions = cluster.queryField(command, "position");
    assertThat(positions).hasSize(1);
    assertThat(cluster.queryField(command, "key")).isEmpty();
    assertThat(cluster.queryField("changes streamed --start-time " + positions.getFirst(), "key"))
        .containsExactly("b");
  }

  @ParameterizedTest
  @CsvSource({
    "table create months --family f:max-age=6M, 2, months or minutes",
    "table alter ambiguous --change-retention 1M, 2, months or minutes",
    "count ambiguous --start-time 20260922, 2, date without separators",
    "scan ambiguous --end-time 20260922080000, 2, date without separators",
    "changes ambiguous --start-time 202609220800, 2, date without separators",
    "put ambiguous a f:q=1 --timestamp 20260922, 1, date without separators",
    "aggregate ambiguous --column f:q --json-field a --value-type int64, 2, expected either",
    "delete-range ambiguous --start a --end=, 2, --end is empty",
    "delete-range ambiguous --start= --end b, 2, --start is empty"
  })
  void rejectsAmbiguousArgument(String command, int expectedStatus, String expectedMessage) {
    cluster.execute(command).expectError(expectedStatus, expectedMessage);
  }

  @Test
  void namesUnusableTokenFileAndKeepsIt(@TempDir Path directory) throws IOException {
    cluster.execute("table create tokens --family f --change-retention 1h").expectSuccess();
    Path textFile =
        Files.writeString(directory.resolve("text"), "no token", StandardCharsets.UTF_16);

    for (Path file : List.of(directory, textFile, directory.resolve("missing/token"))) {
      cluster.execute("changes tokens --token-file " + file).expectError(1, "--token-file=" + file);
    }

    assertThat(textFile).content(StandardCharsets.UTF_16).isEqualTo("no token");
  }

  @Test
  void replicatesAndPromotesTable() {
    cluster.execute("table create original --family f").expectSuccess();
    cluster.execute("put original a f:q=1").expectSuccess();
    String command = "replication create original --target-seeds " + cluster.getSeeds();
    cluster.execute(command).expectError(1, "already has a table");
    cluster.execute(command + " --target-table mirror").expectSuccess();
    cluster.execute("put original b f:q=2").expectSuccess();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () -> {
              assertThat(cluster.queryField("scan mirror", "key")).containsExactly("a", "b");
              assertThat(cluster.queryField("replication status", "state"))
                  .containsExactly("following", "following");
              assertThat(scrapeMasters())
                  .contains(
                      "regionstore_replication_lag_seconds{",
                      "regionstore_replication_failing{",
                      "regionstore_replication_copying_regions{");
            });
    cluster.execute("put mirror c f:q=3").expectError(1, "read-only replica");

    assertThat(cluster.queryField("replication promote mirror", "state"))
        .containsExactly("promoted");
    cluster.execute("put mirror c f:q=3").expectSuccess();
    cluster.execute("replication drop original").expectSuccess();
    cluster.execute("replication drop mirror").expectSuccess();
    cluster.execute("replication drop mirror").expectError(1, "has no replication");
  }

  @Test
  void benchReplacesOnlyItsOwnTable() {
    String command = "bench workload ycsb-a --records 10 --clients 1 --warmup 0s --duration 200ms";
    assertThat(cluster.queryField(command + " --keep-table", "audited_row_count"))
        .containsExactly("10");
    assertThat(cluster.queryField(command + " --seed 2", "violation_count")).containsExactly("0");

    cluster.execute("table create not_bench --family f").expectSuccess();
    cluster.execute("put not_bench row f:q=value").expectSuccess();
    cluster
        .execute(command + " --table not_bench")
        .expectError(1, "was not created by a benchmark");
    assertThat(cluster.queryField("scan not_bench", "key")).containsExactly("row");
  }

  @Test
  void benchStampedeServesEveryClient() {
    JsonNode report = runScaleBenchmark("stampede --regions 4 --cold");

    assertThat(report.get("split_count").asInt()).isEqualTo(4);
    assertThat(report.get("stampede_failed_count").asInt()).isZero();
    // Each client writes a preloaded row, 5 warm-up rows and one row in each of 2 releases.
    assertThat(report.get("audited_row_count").asInt()).isEqualTo(32 * 8);
  }

  @Test
  void benchmarksShareOneTableByPartition() {
    String options = " --table shared --vehicles 32 --regions 4 --clients 1 --partition ";
    String fleet = "bench fleet --rate 200 --warmup 0s --duration 300ms --no-splits" + options;

    JsonNode lastReport = cluster.executeForJson(fleet + "3/3").getFirst();
    JsonNode firstReport = cluster.executeForJson(fleet + "1/3").getFirst();
    JsonNode stampedeReport = cluster.executeForJson("bench stampede" + options + "2/3").getFirst();

    assertThat(lastReport.get("initial_region_count").asInt()).isEqualTo(4);
    assertThat(firstReport.get("initial_region_count").asInt()).isEqualTo(4);
    assertThat(stampedeReport.get("split_count").asInt()).isEqualTo(4);
    assertThat(stampedeReport.get("audited_row_count").asInt()).isEqualTo(32 * 8);
    assertThat(cluster.executeForJson("region list shared")).hasSize(3 * 4 + 4);
    cluster.execute(fleet + "1/3").expectError(1, "partition 1 of table shared has rows");
    cluster.execute(fleet + "4/3").expectError(2, "expected NUMBER/COUNT");
    cluster.execute("table drop shared --yes").expectSuccess();
  }

  @Test
  void benchDebtDrainsEveryReference() {
    JsonNode report =
        runScaleBenchmark("debt --regions 1 --generations 2 --rate 100 --duration 100ms");

    assertThat(report.get("split_count").asInt()).isEqualTo(3);
    assertThat(report.get("reference_count_end").asInt()).isZero();
  }

  @Test
  void benchMovesProbesEachMove() {
    JsonNode report = runScaleBenchmark("moves --regions 3 --rate 100 --warmup 100ms");

    assertThat(report.get("move_count").asInt()).isEqualTo(3);
    assertThat(report.get("move_stall_p99_ms").asDouble()).isPositive();
  }

  /** Runs a benchmark of 32 vehicles, which must find no violation. */
  private static JsonNode runScaleBenchmark(String arguments) {
    return cluster
        .executeForJson("bench " + arguments + " --table scale --vehicles 32 --clients 1")
        .getFirst();
  }

  @Test
  void createsVerifiesAndRestoresBackup(@TempDir Path directory) throws IOException {
    run("table create archived --family f");
    run("backup create archived " + directory);
    run("put archived row f:q=saved");
    assertThat(cluster.queryField("backup create archived " + directory, "number"))
        .containsExactly("2");
    assertThat(cluster.queryField("backup verify " + directory, "file_count"))
        .containsExactly("0", "1");
    run("backup restore " + directory + " unarchived");
    assertThat(getValues("unarchived row")).containsExactly("saved");

    try (var channel = FileChannel.open(directory.resolve("lock"), StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      cluster
          .execute("backup create archived " + directory)
          .expectError(1, "another backup is writing");
    }
    cluster
        .execute("backup verify " + directory + " --parallelism 0")
        .expectError(2, "from 1 to 16");
    cluster
        .execute("backup verify " + directory + " --number 3")
        .expectError(1, "no backup number 3");
  }

  @Test
  void clonesSnapshotAndUndoesChanges() {
    run("table create source --family f g");
    run("put source row f:q=old");
    run("snapshot create source saved");
    run("put source row f:q=new");
    run("snapshot clone saved cloned");
    assertThat(getValues("cloned row")).containsExactly("old");
    assertThat(cluster.queryField("snapshot list", "name")).contains("saved");
    run("snapshot drop saved");
    cluster.execute("snapshot clone saved other").expectError(1, "'saved' does not exist");

    assertThat(cluster.execute("table drop source").errors())
        .contains("regionstore table undrop source");
    run("table undrop source");
    String advice = cluster.execute("table alter source --drop-family f").errors();
    run(advice.substring(advice.indexOf("snapshot clone")).strip().replace("NEW_TABLE", "undone"));
    assertThat(getValues("undone row")).containsExactly("new");

    assertThat(cluster.execute("table drop cloned --purge").errors()).isEmpty();
    cluster.execute("table undrop cloned").expectError(1, "no dropped table 'cloned'");
  }

  @Test
  void concurrentAlterationsPrintOnlyTheirOwnUndoSnapshots() {
    run("table create concurrent --family a b c d kept");

    var alterations =
        Stream.of("a", "b", "c", "d")
            .map(
                family ->
                    CompletableFuture.supplyAsync(
                        () ->
                            cluster
                                .execute("table alter concurrent --drop-family " + family)
                                .errors(),
                        task -> new Thread(task).start()))
            .toList();

    assertThat(alterations.stream().map(CompletableFuture::join))
        .allSatisfy(advice -> assertThat(advice).containsOnlyOnce("undo-"))
        .extracting(advice -> advice.substring(advice.indexOf("undo-")))
        .doesNotHaveDuplicates();
    run("table drop concurrent --yes --purge");
    cluster.executeForJson("snapshot list").stream()
        .filter(snapshot -> snapshot.get("table").asText().equals("concurrent"))
        .forEach(snapshot -> run("snapshot drop --yes " + snapshot.get("name").asText()));
  }

  @Test
  void secondStartLaunchesNothing() {
    Map<String, JsonNode> expectedProcesses = cluster.getProcesses();
    cluster.executeClusterCommand("start").expectSuccess();
    assertThat(cluster.getProcesses()).isEqualTo(expectedProcesses);
  }

  @Test
  void createsAltersAndDropsTable() {
    run("table create schema --family a b:max-versions=3:max-age=100d --max-region-size 1GiB");
    cluster.execute("table create schema --family a").expectError(1, "schema", "exists");
    assertThat(run("table list").lines()).contains("schema");
    assertThat(run("table describe schema"))
        .contains("a:max-versions=1 b:max-versions=3:max-age=100d", "1073741824");

    run("put schema row a:q=dropped b:q=kept");
    run(
        "table alter schema --drop-family a --add-family c:max-versions=all"
            + " --update-family b:max-age=90m --max-region-size 2GiB --series-prefix-length 2");
    assertThat(run("table describe schema --format json"))
        .isEqualToIgnoringNewLines(
            """
            {"name":"schema","families":[{"name":"b","retention":"max-age=90m"},
            {"name":"c","retention":"max-versions=all"}],
            "max_region_size_bytes":2147483648,"series_prefix_length":2,
            "millisecond_timestamps":false,"change_retention":null}
            """);
    assertThat(getValues("schema row")).containsExactly("kept");
    cluster.execute("table alter schema --series-prefix-length 99999").expectError(1, "prefix");
    cluster.execute("table alter schema").expectError(2, "--add-family");

    run("table drop schema --yes");
    assertThat(cluster.queryField("table list", "name")).doesNotContain("schema");
    cluster.execute("get schema row").expectError(1, "schema");
  }

  @Test
  void createsEveryDefinitionThatDescribePrints() {
    String family = "f:max-age=100d:(max-versions=3&(max-age=1h:max-versions=9))";
    run(
        "table create restored --millisecond-timestamps --family "
            + family
            + " g:max-versions=all:max-age=1d h:max-versions=all&max-age=1d");
    assertThat(run("table describe restored"))
        .contains(family + " g:max-age=1d h:max-versions=all\n", "millisecond_timestamps  true");
    cluster
        .execute("put restored row h:q=value --timestamp 1001")
        .expectError(1, "multiple of 1000");
    cluster
        .execute("table create unclosed --family f:(max-age=1d:max-versions=1")
        .expectError(2, "expected max-versions=N");
  }

  @Test
  void printsCellsAsTextAndJson() {
    run("table create cells --family f");
    run("put cells @grüße\\xff f:a:b=x=y f:=\\x00\\x09€ --timestamp 1000");
    assertThat(run("get cells @grüße\\xff"))
        .isEqualTo("@grüße\\xff\tf:\t1000\t\\x00\\x09€\n@grüße\\xff\tf:a:b\t1000\tx=y\n");
    assertThat(run("get cells @grüße\\xff --column f:a:b --format json"))
        .isEqualToIgnoringNewLines(
            """
            {"key":"@grüße\\\\xff","cells":
            [{"family":"f","qualifier":"a:b","timestamp":1000,"value":"x=y"}]}
            """);
    assertThat(run("get cells absent --format json")).isEmpty();
  }

  @Test
  void readsVersionsAndDeletes() {
    run("table create versions --family f:max-versions=2 g");
    for (int version = 1; version <= 3; version++) {
      run("put versions row f:q=v" + version + " f:r=r g:q=g --timestamp " + version);
    }
    assertThat(getValues("versions row --column f:q --versions 9")).containsExactly("v3", "v2");
    run("delete versions row f:q");
    assertThat(getValues("versions row")).containsExactly("r", "g");
    run("delete versions row f");
    assertThat(getValues("versions row")).containsExactly("g");
    run("delete versions row");
    assertThat(run("get versions row")).isEmpty();
  }

  @Test
  void incrementPrintsNewValue() {
    run("table create counters --family f");
    assertThat(run("increment counters row f:n")).isEqualTo("1\n");
    assertThat(cluster.queryField("increment counters row f:n --by -5", "value"))
        .containsExactly("-4");
    run("put counters row f:text=abc");
    cluster.execute("increment counters row f:text").expectError(1, "8");
  }

  @Test
  void scansAndCountsAcrossRegions() {
    run("table create ranges --family f --split-key b --split-key b2");
    List.of("a1", "b1", "b2", "b3", "c1").forEach(key -> run("put ranges " + key + " f:q=v"));
    assertThat(scanKeys("ranges")).containsExactly("a1", "b1", "b2", "b3", "c1");
    assertThat(scanKeys("ranges --prefix b --reverse")).containsExactly("b3", "b2", "b1");
    assertThat(scanKeys("ranges --start b1 --end c1 --limit 2")).containsExactly("b1", "b2");
    assertThat(scanKeys("ranges --prefix b --start c")).isEmpty();
    assertThat(run("count ranges")).isEqualTo("5\n");
    assertThat(cluster.queryField("count ranges --prefix b", "count")).containsExactly("3");
    cluster.execute("scan ranges --start z --end a").expectError(1, "start key");
    cluster.execute("scan ranges --limit -1").expectError(2, "--limit");
  }

  @Test
  void mergesAdjacentRegions() {
    run("table create merged --family f --split-key h --split-key q");
    List.of("a", "n", "z").forEach(key -> run("put merged " + key + " f:q=v"));
    List<String> ids = cluster.queryField("region list merged", "id");
    cluster.execute("region merge " + ids.get(0) + " " + ids.get(2)).expectError(1, "not adjacent");
    run("region merge " + ids.get(0) + " " + ids.get(1));
    assertThat(cluster.queryField("region list merged", "start_key")).containsExactly("", "q");
    assertThat(cluster.queryField("scan merged", "key")).containsExactly("a", "n", "z");
  }

  @Test
  void splitsMovesAndCompactsRegions() {
    run("table create regions --family f");
    List.of("a", "n", "z").forEach(key -> run("put regions " + key + " f:q=v"));
    run("table flush regions");
    run("region split regions --key m");
    assertThat(cluster.queryField("region list regions", "start_key")).containsExactly("", "m");
    assertThat(cluster.queryField("region list regions", "end_key")).containsExactly("m", "");

    JsonNode upperRegion = cluster.executeForJson("region list regions").getLast();
    String targetServer =
        upperRegion.get("server").asText().endsWith("1") ? "region-server-2" : "region-server-1";
    run("region move " + upperRegion.get("id") + " --to " + targetServer);
    assertThat(cluster.queryField("region list regions", "server")).endsWith(targetServer);
    cluster.execute("region move " + upperRegion.get("id") + " --to x9").expectError(1, "x9");
    cluster.execute("region move 987654 --to region-server-1").expectError(1, "987654");

    run("table compact regions");
    assertThat(cluster.queryField("region list regions", "reference_count")).containsOnly("0");
    assertThat(cluster.queryField("region list regions", "state")).containsOnly("online");
    assertThat(scanKeys("regions")).containsExactly("a", "n", "z");
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(
                        run("check --format json").replaceAll("_bytes\":[1-9][0-9]*", "_bytes\":N"))
                    .isEqualToIgnoringNewLines(
                        """
                        {"ok":true,"violations":[],"warnings":[],"splits_in_transition":0,
                        "under_replicated_files":0,"garbage_files":0,"erasure_coded_files":0,
                        "logical_bytes":N,"disk_bytes":N,"pending_files":[]}
                        """));
  }

  @Test
  void showsAndConfirmsClusterTime() {
    assertThat(cluster.queryField("clock status", "has_majority")).containsExactly("true");
    cluster.execute("clock confirm").expectError(2, "--yes is required");

    assertThat(cluster.execute("clock confirm --yes --time 2020-01-01T00:00:00Z").errors())
        .contains("differs from the stated time");
    assertThat(cluster.queryField("clock confirm --yes", "confirmed")).containsExactly("true");
  }

  @Test
  void invalidRequestsNameTheirCauseAndChangeNothing() {
    run("table create limits --family f");
    cluster.execute("put nonexistent row f:q=v").expectError(1, "nonexistent");
    cluster.execute("put limits row f:q=v unknown:q=v").expectError(1, "family", "unknown");
    cluster.execute("put limits " + "k".repeat(4097) + " f:q=v").expectError(1, "4097", "4096");
    cluster.execute("put limits row f:q=" + "v".repeat((16 << 20) + 1)).expectError(1, "16777216");
    cluster.execute("get limits", "").expectError(1, "empty");
    assertThat(run("count limits")).isEqualTo("0\n");
  }

  @Test
  void malformedFrameClosesOnlyItsConnection() throws IOException {
    run("table create frames --family f");
    for (Address seed : Address.parseList(cluster.getSeeds())) {
      try (var socket = new Socket(seed.host(), seed.port())) {
        socket.setSoTimeout(60_000);
        socket
            .getOutputStream()
            .write("GET / HTTP/1.1\r\n\r\n".repeat(4).getBytes(StandardCharsets.UTF_8));
        socket.getInputStream().readAllBytes();
      }
    }
    run("put frames row f:q=v");
    assertThat(getValues("frames row")).containsExactly("v");
  }

  private static String run(String commandLine) {
    return cluster.execute(commandLine).expectSuccess();
  }

  private static List<String> scanKeys(String arguments) {
    return cluster.queryField("scan " + arguments, "key");
  }

  private static List<String> getValues(String arguments) {
    return cluster.executeForJson("get " + arguments).getFirst().findValuesAsText("value");
  }

  /** The HTTP port of a master follows its RPC port. */
  private static String scrapeMasters() throws IOException {
    var metrics = new StringBuilder();
    for (JsonNode process : cluster.getProcesses().values()) {
      if (process.get("role").asText().equals("master")) {
        Address address = Address.parse(process.get("address").asText());
        URI uri = URI.create("http://%s:%d/metrics".formatted(address.host(), address.port() + 1));
        try (InputStream response = uri.toURL().openStream()) {
          metrics.append(new String(response.readAllBytes(), UTF_8));
        }
      }
    }
    return metrics.toString();
  }
}
