package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.regionstore.objectstore.SeaweedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** The backup commands against real processes and a real S3-compatible server. */
@EnabledIf("io.regionstore.objectstore.SeaweedServer#isAvailable")
class ObjectStoreBackupTest {
  private static final String DESTINATION = "s3://" + SeaweedServer.BUCKET + "/allowed";
  private static SeaweedServer objectStore;
  private static TestCluster cluster;

  @TempDir static Path clusterDirectory;

  @BeforeAll
  static void startServers(@TempDir Path storeDirectory) throws Exception {
    objectStore = new SeaweedServer(storeDirectory);
    // The SDK ignores this malformed line with a warning that quotes it.
    Files.writeString(
        objectStore.getCredentialsFile(),
        "\naws_session_token: " + SeaweedServer.SECRET_KEY + "==\n",
        StandardOpenOption.APPEND);
    cluster =
        new TestCluster(
            clusterDirectory,
            TestCluster.STABLE_OPTIONS,
            "--region-servers 2 --file-servers 3",
            "--set backup.destinations=" + DESTINATION,
            "--set backup.s3-endpoint=" + objectStore.getEndpoint(),
            "--set backup.s3-credential-source=" + objectStore.getCredentialsFile());
  }

  @AfterAll
  static void stopServers() {
    objectStore.close();
    cluster.stop();
  }

  @Test
  void backupSurvivesKilledMastersAndRestoresEveryRow(@TempDir Path directory) throws IOException {
    String location = DESTINATION + "/readings";
    cluster.execute("table create readings --family f --split-key 5").expectSuccess();
    cluster
        .execute("import readings %s --key-columns key".formatted(writeRows(directory)))
        .expectSuccess();
    CompletableFuture<CommandResult> cancelled =
        CompletableFuture.supplyAsync(
            () -> cluster.execute("backup create readings --max-rate 1KiB " + location));
    cluster.execute("backup cancel " + waitForRunningJob()).expectSuccess();
    assertJobFailed(cancelled.join(), "was cancelled");

    CompletableFuture<CommandResult> backup =
        CompletableFuture.supplyAsync(
            () ->
                cluster.execute("backup create readings --max-rate 2MiB --timeout 2m " + location));
    String jobId = waitForRunningJob();
    for (String name : List.of("master-1", "master-2", "region-server-1")) {
      ProcessHandle process = cluster.getHandle(name);
      process.destroyForcibly();
      await().until(() -> !cluster.getProcesses().get(name).get("running").asBoolean());
    }
    cluster.executeClusterCommand("start").expectSuccess();
    assertThat(cluster.queryField("backup wait " + jobId, "state")).containsExactly("succeeded");
    backup.join().expectSuccess();

    cluster.execute("table compact readings").expectSuccess();
    assertThat(cluster.queryField("backup create readings " + location, "number"))
        .containsExactly("2");
    assertThat(cluster.queryField("backup prune --keep 1 " + location, "removed_backup_count"))
        .containsExactly("1");
    assertThat(cluster.queryField("backup verify " + location, "number")).containsExactly("2");
    cluster.execute("backup restore " + location + " restored").expectSuccess();
    assertThat(cluster.executeForJson("scan restored"))
        .hasSize(200)
        .isEqualTo(cluster.executeForJson("scan readings"));
    // The servers delete files in their data directories, which are below the logs.
    try (Stream<Path> paths = Files.walk(clusterDirectory, /* maxDepth= */ 2)) {
      assertThat(paths.filter(path -> path.toString().endsWith(".log")))
          .isNotEmpty()
          .allSatisfy(
              log ->
                  assertThat(log)
                      .content()
                      .doesNotContain(SeaweedServer.ACCESS_KEY, SeaweedServer.SECRET_KEY));
    }
  }

  @Test
  void rejectsWrongLocations() {
    cluster.execute("backup verify s3://backups/other").expectError(1, "backup.destinations");
    assertJobFailed(
        cluster.execute("backup verify " + DESTINATION + "/empty"), "no complete backup");
    cluster.execute("backup verify s3://key:secret@backups").expectError(2, "without credentials");
    cluster.execute("backup verify gs://backups/readings").expectError(2, "URL");
    cluster.execute("backup verify", "").expectError(2, "LOCATION is empty");
    cluster.execute("backup prune --keep 0 " + DESTINATION).expectError(2, "at least 1");
  }

  /** The job's id and progress precede the error. */
  private static void assertJobFailed(CommandResult result, String expectedText) {
    assertThat(result.errors().lines())
        .last()
        .asString()
        .startsWith("error: ")
        .contains(expectedText);
    assertThat(result.exitStatus()).isEqualTo(1);
  }

  private static String waitForRunningJob() {
    return await()
        .until(
            () ->
                cluster.executeForJson("backup jobs").stream()
                    .filter(
                        job ->
                            job.get("state").asText().equals("running")
                                && job.get("completed_bytes").asLong() > 0)
                    .findAny(),
            Optional::isPresent)
        .orElseThrow()
        .get("id")
        .asText();
  }

  /** The lower region's file needs a multipart upload. */
  private static Path writeRows(Path directory) throws IOException {
    var random = new Random(1);
    var lines = new ArrayList<>(List.of("key,value"));
    for (int index = 0; index < 200; index++) {
      var value = new byte[100_000];
      random.nextBytes(value);
      lines.add(index + "," + Base64.getEncoder().encodeToString(value));
    }
    return Files.write(directory.resolve("rows.csv"), lines);
  }
}
