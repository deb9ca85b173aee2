package io.regionstore.bench.local;

import io.regionstore.bench.RegionStoreDriver;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.RollingRestart;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * A built checkout or an unpacked tarball, of release 0.3.0 or later. Its own {@code cluster start}
 * launches its servers, so they have its JVM options and default settings.
 */
public final class OtherBuild implements Build {
  private final Path executable;
  private final ClassLoader classLoader;

  public OtherBuild(Path directory) throws IOException {
    executable = directory.resolve("bin/regionstore").toAbsolutePath();
    StoreException.checkArgument(
        Files.isExecutable(executable),
        "--build expects a checkout or an unpacked tarball, but %s is no executable file"
            .formatted(executable));
    Commands.runCommand(List.of(executable.toString(), "--version")); // Builds a stale checkout.
    Path tarballJar = directory.resolve("lib/regionstore.jar");
    classLoader =
        new BuildClassLoader(
            Files.exists(tarballJar) ? tarballJar : directory.resolve(".build/regionstore.jar"));
  }

  /** Runs {@code cluster start} with the further {@code arguments}. */
  public void startCluster(LocalCluster cluster, List<String> arguments) throws IOException {
    var command =
        new ArrayList<>(
            List.of(
                executable.toString(),
                "cluster",
                "start",
                "--directory=" + cluster.getDirectory()));
    command.addAll(arguments);
    Commands.runCommand(command);
  }

  @Override
  public void startProcesses(LocalCluster cluster) throws IOException {
    startCluster(cluster, List.of());
  }

  @Override
  public void runRollingRestart(LocalCluster cluster, Consumer<String> stepListener)
      throws IOException {
    boolean hasRestartCommand =
        Commands.runCommand(List.of(executable.toString(), "cluster", "--help")).stream()
            .anyMatch(line -> line.startsWith("  restart "));
    if (hasRestartCommand) {
      Commands.runCommand(
          List.of(
              executable.toString(),
              "cluster",
              "restart",
              "--rolling",
              "--directory=" + cluster.getDirectory()),
          stepListener);
      return;
    }
    try (BuildDriver driver = connectDriver(cluster)) {
      new RollingRestart(cluster, RESTART_STEP_TIMEOUT, stepListener)
          .restartProcesses(new ManualRestartSteps(this, cluster, driver));
    }
  }

  @Override
  public BuildDriver connectDriver(LocalCluster cluster) {
    try {
      return (BuildDriver)
          classLoader
              .loadClass(RegionStoreDriver.class.getName())
              .getMethod("connectToSeeds", String.class, Path.class)
              .invoke(null, cluster.formatSeeds(), cluster.findAdminCredential().orElse(null));
    } catch (ReflectiveOperationException exception) {
      Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "cannot connect with the client of %s: %s".formatted(executable, cause),
          cause);
    }
  }
}
