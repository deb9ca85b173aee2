package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A copy of all directories runs beside its original, on other ports. */
class CopiedClusterTest {
  private static final String OPTIONS = "--region-servers 1 --file-servers 3";

  private final List<TestCluster> clusters = new ArrayList<>();

  @TempDir private Path originalDirectory;
  @TempDir private Path copyDirectory;

  @AfterEach
  void stopClusters() {
    clusters.forEach(TestCluster::stop);
  }

  @Test
  void copyAndOriginalKeepSeparateRows() throws IOException {
    TestCluster original = startCluster(originalDirectory);
    original.execute("table create t --family f").expectSuccess();
    putRow(original, "common");
    original.stop();
    PathUtils.copyDirectory(originalDirectory, copyDirectory);
    Files.delete(copyDirectory.resolve("cluster.properties"));
    original.executeClusterCommand("start").expectSuccess();

    TestCluster copy = startCluster(copyDirectory);
    putRow(original, "original");
    putRow(copy, "copy");

    assertThat(scanKeys(copy)).containsExactly("common", "copy");
    copy.stop();
    assertThat(scanKeys(original)).containsExactly("common", "original");
  }

  @Test
  void stopsRenamedClusterButNotItsCopy() throws IOException {
    Path directory = originalDirectory.resolve("cluster");
    TestCluster cluster = startCluster(directory);
    ProcessHandle master = cluster.getHandle("master-1");
    Files.copy(
        directory.resolve("cluster.properties"), copyDirectory.resolve("cluster.properties"));
    Files.copy(
        directory.resolve("master-1/server.pid"),
        Files.createDirectory(copyDirectory.resolve("master-1")).resolve("server.pid"));
    Path renamedDirectory = Files.move(directory, originalDirectory.resolve("renamed"));

    try {
      assertThat(CommandResult.execute("cluster stop --directory " + copyDirectory).errors())
          .contains("Stopped 0 processes");
      CommandResult.execute("cluster stop --directory " + renamedDirectory).expectSuccess();

      assertThat(master.info().commandLine()).isEmpty();
    } finally {
      Files.move(renamedDirectory, directory);
    }
  }

  private TestCluster startCluster(Path directory) {
    clusters.add(new TestCluster(directory, OPTIONS));
    return clusters.getLast();
  }

  private static void putRow(TestCluster cluster, String key) {
    cluster.execute("put t " + key + " f:q=value --timeout 2m").expectSuccess();
  }

  private static List<String> scanKeys(TestCluster cluster) {
    return cluster.queryField("scan t --timeout 2m", "key");
  }
}
