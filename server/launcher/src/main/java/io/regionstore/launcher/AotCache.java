package io.regionstore.launcher;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/**
 * The JVM's ahead-of-time cache for lean region servers. It holds their linked classes, and names
 * the methods to compile at the start. See journal/dense-machines.md.
 */
public final class AotCache {
  private static final Duration JVM_TIMEOUT = Duration.ofMinutes(2);

  private final Path cacheFile;
  private final Path logFile;
  private final Path trainingDirectory;

  public AotCache(Path directory) {
    cacheFile = directory.toAbsolutePath().resolve("region-server.aot");
    logFile = cacheFile.resolveSibling("region-server.aot.log");
    trainingDirectory = cacheFile.resolveSibling("region-server.aot.training");
  }

  /**
   * Records the cache, unless the JVM accepts the existing one for this JDK and jar. Calls for one
   * directory must not overlap. The servers run without a cache if it cannot be recorded.
   *
   * @return whether the cache exists
   */
  public boolean recordIfStale() throws IOException {
    Files.deleteIfExists(logFile);
    if (Files.exists(cacheFile)
        && runJvm("-XX:AOTMode=on", "-XX:AOTCache=" + cacheFile, "-version")) {
      return true;
    }
    Files.deleteIfExists(cacheFile);
    return !hasDirectoryOnClassPath() && runTraining();
  }

  List<String> getJvmOptions() {
    return Files.exists(cacheFile) ? List.of("-XX:AOTCache=" + cacheFile) : List.of();
  }

  private boolean runTraining() throws IOException {
    // An interrupted training can have left its cluster running.
    LocalCluster.openOrCreate(trainingDirectory).destroy();
    LocalCluster trainingCluster = LocalCluster.openOrCreate(trainingDirectory);
    Path outputFile = trainingDirectory.resolve("output.aot");
    try {
      if (!runJvm(
              "-XX:AOTCacheOutput=" + outputFile,
              AotTraining.class.getName(),
              trainingDirectory.toString())
          || !Files.exists(outputFile)) {
        return false;
      }
      // The JVM does not verify the content, so a power loss must not leave a partial file.
      try (var channel = FileChannel.open(outputFile)) {
        channel.force(true);
      }
      Files.move(outputFile, cacheFile, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } finally {
      trainingCluster.destroy();
    }
  }

  /** Runs a JVM with the options of a lean server, and returns whether it succeeded in time. */
  private boolean runJvm(String... arguments) throws IOException {
    var command = new ArrayList<>(List.of(LocalProcess.getJavaExecutable()));
    command.addAll(JvmOptionFile.COMMON.readOptions());
    command.addAll(JvmOptionFile.LEAN.readOptions());
    command.addAll(List.of("-Xmx1g", "-cp", LocalProcess.getAbsoluteClassPath()));
    command.addAll(List.of(arguments));
    Process jvm =
        new ProcessBuilder(command)
            .redirectOutput(Redirect.appendTo(logFile.toFile()))
            .redirectErrorStream(true)
            .start();
    jvm.onExit().completeOnTimeout(jvm, JVM_TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
    return jvm.destroyForcibly().onExit().join().exitValue() == 0;
  }

  /** The JVM caches only classes from jars. */
  private static boolean hasDirectoryOnClassPath() {
    return Pattern.compile(File.pathSeparator)
        .splitAsStream(LocalProcess.getAbsoluteClassPath())
        .anyMatch(entry -> Files.isDirectory(Path.of(entry)));
  }
}
