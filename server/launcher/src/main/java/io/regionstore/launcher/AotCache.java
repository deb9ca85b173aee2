package io.regionstore.launcher;

import static java.util.Objects.requireNonNull;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * The JVM's ahead-of-time cache: for each role, a file with its linked classes and the profiles of
 * its hot methods. See journal/decisions/warm-starts.md.
 *
 * @param directory exists only when it is complete. Its siblings belong to other jars or JDKs
 */
public record AotCache(Path directory) {
  /** Writes the file of each role to {@code outputDirectory}, with a cluster that is empty. */
  interface Recorder {
    void recordFiles(LocalCluster cluster, Path outputDirectory) throws IOException;
  }

  /** {@code bin/regionstore} sets it to a path with the checksum of the jar and the JDK. */
  private static final String DIRECTORY_PROPERTY = "regionstore.aot-directory";

  private static final String INSTALLED_PROPERTY = "regionstore.installed";
  private static final String OUTPUT_FILE_NAME = "output.aot";
  private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(5);

  /** The optimizing compiler takes a method after 5,000 to 15,000 calls. */
  private static final int TRAINING_STEP_COUNT = 500;

  /** Returns the cache of this program, which may not be recorded. Empty if it runs from no jar. */
  public static Optional<AotCache> findCache() {
    return Optional.ofNullable(System.getProperty(DIRECTORY_PROPERTY))
        .map(path -> new AotCache(Path.of(path)));
  }

  /** Returns whether this program runs from a tarball. A checkout's jar changes too often. */
  public static boolean isRecordedAtFirstStart() {
    return Boolean.getBoolean(INSTALLED_PROPERTY);
  }

  /** Returns whether this JVM was given a cache, and has not rejected it. */
  static boolean isInUse() {
    var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    return !diagnostics.getVMOption("AOTCache").getValue().isEmpty()
        && System.getProperty("java.vm.info", "").contains("sharing");
  }

  /** Records this program's cache. Servers also run without it, so a failure is only reported. */
  public static void prepareCache(Consumer<String> progressListener) {
    try {
      Optional<AotCache> cache = findCache();
      if (cache.isPresent()) {
        cache.get().recordIfAbsent(progressListener);
      }
    } catch (IOException | RuntimeException failure) {
      progressListener.accept("warning: no ahead-of-time cache: " + Futures.unwrap(failure));
    }
  }

  private boolean isRecorded() {
    return Files.isDirectory(directory);
  }

  /** Records the cache unless it exists, and deletes the others. Concurrent programs take turns. */
  public void recordIfAbsent(Consumer<String> progressListener) throws IOException {
    recordIfAbsent(progressListener, AotCache::recordFiles);
  }

  void recordIfAbsent(Consumer<String> progressListener, Recorder recorder) throws IOException {
    if (isRecorded()) {
      return;
    }
    Path parent = Files.createDirectories(requireNonNull(directory.getParent()));
    try (var lock =
        FileChannel.open(
            parent.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      lock.lock();
      if (isRecorded()) {
        return;
      }
      progressListener.accept("Recording the ahead-of-time cache, once for this jar and JDK...");
      Path trainingDirectory = parent.resolve("training");
      // An interrupted training can have left its cluster running.
      LocalCluster.openOrCreate(trainingDirectory).destroy();
      try (var staleDirectories = Files.newDirectoryStream(parent, Files::isDirectory)) {
        for (Path staleDirectory : staleDirectories) {
          Directories.deleteRecursively(staleDirectory);
        }
      }
      LocalCluster cluster = LocalCluster.openOrCreate(trainingDirectory);
      try {
        Path outputDirectory = Files.createDirectory(trainingDirectory.resolve("output"));
        recorder.recordFiles(cluster, outputDirectory);
        Files.move(outputDirectory, directory, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        cluster.destroy();
      }
    }
  }

  List<String> getJvmOptions(Role role) {
    return isRecorded() ? List.of("-XX:AOTCache=" + directory.resolve(role + ".aot")) : List.of();
  }

  private static void recordFiles(LocalCluster cluster, Path outputDirectory) throws IOException {
    // The processes of a local cluster outlive this JVM.
    var shutdownHook =
        new Thread(
            () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly));
    Runtime.getRuntime().addShutdownHook(shutdownHook);
    try {
      List<ProcessStatus> processes =
          new AotTraining(cluster, TRAINING_STEP_COUNT)
              .runTraining(List.of("-XX:AOTCacheOutput=" + OUTPUT_FILE_NAME));
      for (ProcessStatus process : processes) {
        cluster.signalProcess(process.name(), Signal.TERM); // The JVM writes the file at its exit.
      }
      for (ProcessStatus process : processes) {
        Files.move(awaitOutput(cluster, process), outputDirectory.resolve(process.role() + ".aot"));
      }
    } finally {
      cluster.stop();
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    }
  }

  private static Path awaitOutput(LocalCluster cluster, ProcessStatus process) throws IOException {
    Path outputFile = cluster.getDirectory().resolve(process.name(), OUTPUT_FILE_NAME);
    if (!Polling.waitUntil(
        EXIT_TIMEOUT, () -> !cluster.getProcessStatus(process.name()).isRunning())) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "%s has not written its ahead-of-time cache after %d s"
              .formatted(process.name(), EXIT_TIMEOUT.toSeconds()));
    }
    if (!Files.exists(outputFile)) {
      throw new StoreException(ErrorCode.UNAVAILABLE, cluster.describeExit(process.name()));
    }
    // The JVM does not verify the content, so a power loss must not leave a partial file.
    try (var channel = FileChannel.open(outputFile)) {
      channel.force(true);
    }
    return outputFile;
  }
}
