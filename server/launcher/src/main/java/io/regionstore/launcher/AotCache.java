package io.regionstore.launcher;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The JVM's ahead-of-time cache for lean region servers. It holds their linked classes, and names
 * the methods to compile at the start. See journal/lean-servers.md.
 */
public final class AotCache {
  private static final Duration JVM_TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final Path logFile;
  private final List<Path> classPath;

  public AotCache(Path directory) {
    this(
        directory,
        Pattern.compile(File.pathSeparator)
            .splitAsStream(LocalProcess.getAbsoluteClassPath())
            .map(Path::of)
            .toList());
  }

  AotCache(Path directory, List<Path> classPath) {
    this.directory = directory.toAbsolutePath();
    this.logFile = this.directory.resolve("aot-training.log");
    this.classPath = classPath;
  }

  /**
   * Records the cache unless one exists for this JDK and jar, and deletes the others. Calls for one
   * directory must not overlap. The servers run without a cache if it cannot be recorded.
   *
   * @return whether the cache exists
   */
  public boolean recordIfStale() throws IOException {
    Path cacheFile = computeCacheFile();
    if (cacheFile == null) {
      return false;
    }
    Files.createDirectories(directory);
    try (var files = Files.newDirectoryStream(directory, "region-server*.aot")) {
      for (Path file : files) {
        if (!file.equals(cacheFile)) {
          Files.delete(file);
        }
      }
    }
    return Files.exists(cacheFile) || runTraining(cacheFile);
  }

  List<String> getJvmOptions() throws IOException {
    Path cacheFile = computeCacheFile();
    return cacheFile != null && Files.exists(cacheFile)
        ? List.of("-XX:AOTCache=" + cacheFile)
        : List.of();
  }

  /**
   * Names the cache by the content of the jars, because JDK 25.0.3 would run the cached classes of
   * a jar that has been replaced. Returns null if the class path has a directory, which the JVM
   * cannot cache.
   */
  @Nullable Path computeCacheFile() throws IOException {
    if (!classPath.stream().allMatch(Files::isRegularFile)) {
      return null;
    }
    long sizeBytes = 0;
    try (var output = new CheckedOutputStream(OutputStream.nullOutputStream(), new CRC32C())) {
      output.write(
          (Runtime.version() + LocalProcess.getJavaExecutable() + classPath)
              .getBytes(StandardCharsets.UTF_8));
      for (Path jar : classPath) {
        sizeBytes += Files.copy(jar, output);
      }
      return directory.resolve(
          "region-server-%x-%08x.aot".formatted(sizeBytes, output.getChecksum().getValue()));
    }
  }

  private boolean runTraining(Path cacheFile) throws IOException {
    Path trainingDirectory = directory.resolve("aot-training");
    // An interrupted training can have left its cluster running.
    LocalCluster.openOrCreate(trainingDirectory).destroy();
    LocalCluster trainingCluster = LocalCluster.openOrCreate(trainingDirectory);
    Path outputFile = trainingDirectory.resolve("output.aot");
    try {
      if (!runJvm(
              JVM_TIMEOUT,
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
  boolean runJvm(Duration timeout, String... arguments) throws IOException {
    var command = new ArrayList<>(List.of(LocalProcess.getJavaExecutable()));
    command.addAll(JvmOptionFile.COMMON.readOptions());
    command.addAll(JvmOptionFile.LEAN.readOptions());
    command.addAll(List.of("-Xmx1g", "-cp", LocalProcess.getAbsoluteClassPath()));
    command.addAll(List.of(arguments));
    Process jvm =
        new ProcessBuilder(command)
            .redirectOutput(logFile.toFile())
            .redirectErrorStream(true)
            .start();
    jvm.onExit().completeOnTimeout(jvm, timeout.toSeconds(), TimeUnit.SECONDS).join();
    return jvm.destroyForcibly().onExit().join().exitValue() == 0;
  }
}
