package io.regionstore.launcher;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AotCacheTest {
  private static final Duration HANG_TIMEOUT = Duration.ofMinutes(10);

  @Test
  void ignoresCacheOfReplacedJar(@TempDir Path directory) throws IOException {
    Path jar = Files.writeString(directory.resolve("regionstore.jar"), "version 1");
    var cache = new AotCache(directory, List.of(jar));
    Path oldFile = Files.createFile(requireNonNull(cache.computeCacheFile()));
    assertThat(cache.getJvmOptions()).containsExactly("-XX:AOTCache=" + oldFile);

    Files.writeString(jar, "version 2");

    assertThat(cache.getJvmOptions()).isEmpty();
    Files.createFile(requireNonNull(cache.computeCacheFile()));
    assertThat(cache.recordIfStale()).isTrue();
    assertThat(oldFile).doesNotExist();
  }

  @Test
  void recordsNothingForClassDirectory(@TempDir Path directory) throws IOException {
    assertThat(new AotCache(directory, List.of(directory)).recordIfStale()).isFalse();
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void trainingReplaysLogInItsOwnJvm(@TempDir Path directory) throws IOException {
    LocalCluster cluster = LocalCluster.openOrCreate(directory.resolve("cluster"));
    try {
      boolean hasSucceeded =
          new AotCache(directory)
              .runJvm(HANG_TIMEOUT, AotTraining.class.getName(), cluster.getDirectory().toString());

      String log = Files.readString(directory.resolve("aot-training.log"));
      assertThat(log).contains("Replayed");
      assertThat(hasSucceeded).withFailMessage("the training failed:%n%s", log).isTrue();
    } finally {
      cluster.destroy();
    }
  }
}
