package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@code bin/regionstore} in an installation whose {@code java} prints its arguments. */
@SuppressWarnings("NullAway.Init") // JUnit injects the directory.
class AotCacheTest {
  private static final String DIRECTORY_OPTION = "-Dregionstore.aot-directory=";
  private static final String CACHE_OPTION = "-XX:AOTCache=";

  @TempDir private Path root;

  @BeforeEach
  void createInstallation() throws IOException {
    for (String name : List.of("bin", "lib", "scripts", "jdk/bin")) {
      Files.createDirectories(root.resolve(name));
    }
    Files.copy(
        Path.of("../../bin/regionstore"),
        root.resolve("bin/regionstore"),
        StandardCopyOption.COPY_ATTRIBUTES);
    writeScript("scripts/find-jdk", "echo '%s'".formatted(root.resolve("jdk")));
    writeScript("jdk/bin/java", "printf '%s\\n' \"$@\"");
    Files.writeString(root.resolve("jdk/release"), "JAVA_VERSION=25.0.3");
    Files.writeString(root.resolve("lib/regionstore.jar"), "version 1");
  }

  @Test
  void replacedJarGetsNewCacheAndOldOneIsDeleted() throws IOException {
    assertCacheIsReplacedAfterWrite("lib/regionstore.jar", "version 2");
  }

  @Test
  void upgradedJdkGetsNewCacheAndOldOneIsDeleted() throws IOException {
    assertCacheIsReplacedAfterWrite("jdk/release", "JAVA_VERSION=25.0.4");
  }

  @Test
  void recordsOnlyOnce() throws IOException {
    Path cacheFile = recordCache("first");

    assertThat(recordCache("second")).isEqualTo(cacheFile).hasContent("first");
  }

  @Test
  void failedRecordingLeavesNoCache() throws IOException {
    AotCache.Recorder failingRecorder =
        (_, outputDirectory) -> {
          Files.writeString(outputDirectory.resolve("master.aot"), "partial");
          throw new IOException("injected failure");
        };

    assertThatThrownBy(() -> resolveCache().recordIfAbsent(_ -> {}, failingRecorder))
        .hasMessage("injected failure");

    assertThat(listMasterOptionValues(CACHE_OPTION)).isEmpty();
    assertThat(root.resolve("lib/aot")).isDirectoryNotContaining(Files::isDirectory);
    assertThat(recordCache("complete")).hasContent("complete");
  }

  @Test
  void trainedMasterAndRegionServerReplayLogs() throws IOException {
    LocalCluster cluster = LocalCluster.openOrCreate(root.resolve("cluster"));
    try {
      List<ProcessStatus> processes =
          new AotTraining(cluster, /* stepCount= */ 15)
              .runTraining(List.of("-XX:TieredStopAtLevel=1"));

      assertThat(processes).map(ProcessStatus::role).containsExactly(Role.values());
      assertThat(processes).allMatch(ProcessStatus::isRunning);
      assertThat(processes)
          .filteredOn(process -> process.role().hostsRegions())
          .allSatisfy(
              process ->
                  assertThat(process.logFile())
                      .content()
                      .containsPattern("Replayed [1-9]\\d* bytes"));
    } finally {
      cluster.destroy();
    }
  }

  private void assertCacheIsReplacedAfterWrite(String path, String content) throws IOException {
    Path oldFile = recordCache("old");

    Files.writeString(root.resolve(path), content);

    assertThat(listMasterOptionValues(CACHE_OPTION)).isEmpty();
    assertThat(recordCache("new")).isNotEqualTo(oldFile).hasContent("new");
    assertThat(oldFile.getParent()).doesNotExist();
  }

  /** Returns the file that a master then gets, from the script and from a local cluster alike. */
  private Path recordCache(String content) throws IOException {
    AotCache cache = resolveCache();
    cache.recordIfAbsent(
        _ -> {},
        (_, outputDirectory) -> Files.writeString(outputDirectory.resolve("master.aot"), content));
    String cacheFile = listMasterOptionValues(CACHE_OPTION).getFirst();
    assertThat(cache.getJvmOptions(Role.MASTER)).containsExactly(CACHE_OPTION + cacheFile);
    return Path.of(cacheFile);
  }

  private AotCache resolveCache() throws IOException {
    return new AotCache(Path.of(listMasterOptionValues(DIRECTORY_OPTION).getFirst()));
  }

  private List<String> listMasterOptionValues(String prefix) throws IOException {
    Process script =
        new ProcessBuilder(root.resolve("bin/regionstore").toString(), "server", "master").start();
    try (BufferedReader output = script.inputReader()) {
      List<String> arguments = output.lines().toList();
      assertThat(arguments).endsWith("server", "master");
      return arguments.stream()
          .filter(argument -> argument.startsWith(prefix))
          .map(argument -> argument.substring(prefix.length()))
          .toList();
    }
  }

  private void writeScript(String path, String command) throws IOException {
    Files.setPosixFilePermissions(
        Files.writeString(root.resolve(path), "#!/bin/sh\n" + command + "\n"),
        PosixFilePermissions.fromString("rwx------"));
  }
}
