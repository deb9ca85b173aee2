package io.regionstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Commands as processes, whose standard streams are pipes, terminals and devices. */
class StandardStreamsTest {
  private static TestCluster cluster;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster(@TempDir Path directory) {
    cluster =
        new TestCluster(
            directory, TestCluster.STABLE_OPTIONS, "--region-servers 1 --file-servers 3");
  }

  @AfterAll
  static void stopCluster() {
    cluster.stop();
  }

  @Test
  void tokenPassesOnlyChangesThatConsumerHasRead() throws Exception {
    createTableWithChange("piped");
    String command = formatCommand("changes piped --token-file token");

    // The consumer exits once the pipe has the change.
    String status =
        runShell(command + " | until read -t 0; do sleep 0.1; done; echo ${PIPESTATUS[0]}");

    assertThat(status).isEqualTo("141\n");
    assertThat(runShell(command + " | cat")).contains("van-7");
    assertThat(runShell(command + " | cat")).isEmpty();
  }

  @Test
  @Tag("expected-failure")
  void repeatsChangesThatConsumerReadBeforeItFailed() throws Exception {
    createTableWithChange("failed");
    String command = formatCommand("changes failed --token-file token");

    runShell(command + " | (cat >/dev/null; exit 1)");

    assertThat(runShell(command)).isEmpty();
  }

  @Test
  void keepsNewTokenFileIfTokenExpiresBeforeCatchUp() throws Exception {
    createTableWithChange("expired");
    String position = cluster.queryField("changes expired", "position").getFirst();
    Path input =
        Files.writeString(
            directory.resolve("input"),
            IntStream.range(0, 400)
                .mapToObj(index -> "a%d,%s\n".formatted(index, "v".repeat(10_000)))
                .collect(Collectors.joining("", "key,q\n", "")));
    cluster.execute("import expired --key-columns key " + input).expectSuccess();
    String command = formatCommand("changes expired --token-file token --start-time " + position);

    // The first batch exceeds the pipe, so the command waits while the stream is replaced.
    String output =
        runShell(
            "%s | (head -c 1; %s; %s; cat) >/dev/null"
                .formatted(
                    command,
                    formatCommand("table alter expired --change-retention 0s"),
                    formatCommand("table alter expired --change-retention 1h")));

    assertThat(output).contains("the change token cannot resume");
    assertThat(directory.resolve("token")).exists();
  }

  @Test
  void syncsOutputFileBeforeToken() throws Exception {
    createTableWithChange("synced");

    runShell(formatCommand("changes synced --token-file token") + " >>output");
    // A file of /proc is regular and writable, but the kernel cannot sync it.
    String errors =
        runShell(formatCommand("changes synced --token-file unsynced") + " >/proc/self/comm");

    assertThat(directory.resolve("output")).content(UTF_8).contains("van-7");
    assertThat(errors).contains("sync failed");
    assertThat(directory.resolve("unsynced")).doesNotExist();
  }

  @Test
  void leavesTokenToConsumerWithPrintedTokens() throws IOException {
    createTableWithChange("acknowledged");
    Path tokenFile = directory.resolve("token");
    String command = "changes acknowledged --print-tokens --token-file " + tokenFile;

    cluster.execute(command).expectSuccess();
    List<JsonNode> lines = cluster.executeForJson(command);
    assertThat(lines).filteredOn(line -> line.has("key")).hasSize(1);

    Files.writeString(tokenFile, lines.getLast().get("token").asText());
    assertThat(cluster.executeForJson(command)).isNotEmpty().noneMatch(line -> line.has("key"));
  }

  @Test
  void asksOnTerminalAlthoughOutputIsPiped() throws Exception {
    createTableWithChange("dropped");
    Files.writeString(
        directory.resolve("drop"), formatCommand("table drop dropped --purge") + " | cat");
    String command = " | script --quiet --command 'bash drop' /dev/null";

    assertThat(runShell("echo n" + command)).contains("[y/N]", "not confirmed");
    assertThat(cluster.queryField("scan dropped", "key")).containsExactly("van-7");

    runShell("echo y" + command);
    cluster.execute("scan dropped").expectError(1, "dropped");
  }

  @Test
  void exportStopsAtFullDiskAndNamesCause() throws Exception {
    cluster.execute("table create exported --family f").expectSuccess();
    // Exporting the last row prints a note.
    Path input =
        Files.writeString(
            directory.resolve("input"),
            IntStream.range(0, 2000)
                .mapToObj(index -> "a%d,f,q,1,%s\n".formatted(index, "v".repeat(100)))
                .collect(
                    Collectors.joining(
                        "",
                        "key,family,qualifier,timestamp,value\n",
                        "z,f,q,1799222400000000000,v\n")));
    cluster.execute("import exported --allow-any-timestamp " + input).expectSuccess();

    for (String command :
        List.of("export exported", "export exported --format json", "scan exported")) {
      assertThat(runShell("LC_ALL=C " + formatCommand(command) + " >/dev/full; echo $?"))
          .contains("cannot write to standard output: No space left on device")
          .doesNotContain("note:")
          .endsWith("1\n");
    }
  }

  private static void createTableWithChange(String name) {
    cluster
        .execute("table create %s --family f --change-retention 1h".formatted(name))
        .expectSuccess();
    cluster.execute("put %s van-7 f:q=1".formatted(name)).expectSuccess();
  }

  private static String formatCommand(String arguments) {
    return "\"$JAVA\" -XX:TieredStopAtLevel=1 --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow %s %s --seeds %s"
        .formatted(Main.class.getName(), arguments, cluster.getSeeds());
  }

  /** Returns the standard output and error of {@code script}. */
  private String runShell(String script) throws IOException, InterruptedException {
    var builder =
        new ProcessBuilder("bash", "-c", script)
            .directory(directory.toFile())
            .redirectErrorStream(true);
    builder
        .environment()
        .put("JAVA", Path.of(System.getProperty("java.home"), "bin", "java").toString());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    process.waitFor();
    return output;
  }
}
