package io.regionstore.cli;

import io.regionstore.bench.local.Build;
import io.regionstore.bench.local.OtherBuild;
import io.regionstore.bench.local.OwnBuild;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.workload.FleetBenchmark;
import io.regionstore.workload.FleetOptions;
import io.regionstore.workload.ProgressListener;
import io.regionstore.workload.Report;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;

/** A local cluster in a temporary directory. Closing it, or SIGINT or SIGTERM, destroys it. */
final class TemporaryCluster implements AutoCloseable {
  private final LocalCluster cluster;
  private final Build build;
  private final OutputArguments output;
  private final List<Closeable> resources = new CopyOnWriteArrayList<>();
  private final Thread shutdownHook = new Thread(this::destroyCluster, "destroy-cluster");

  /** Creates the directory under {@code TMPDIR}, which the JVM's own default ignores. */
  TemporaryCluster(Build build, OutputArguments output) throws IOException {
    String parent = System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir"));
    this.cluster =
        LocalCluster.openOrCreate(Files.createTempDirectory(Path.of(parent), "regionstore-"));
    this.build = build;
    this.output = output;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Closes {@code resource} once the cluster has been destroyed. */
  void addResource(Closeable resource) {
    resources.add(resource);
  }

  /** Starts the cluster, on free ports unless {@code arguments} name a base port. */
  LocalCluster start(ClusterArguments arguments) throws IOException {
    output.printProgress("Starting a cluster in " + cluster.getDirectory());
    long startNanos = System.nanoTime();
    arguments.reservePortsIfAbsent();
    switch (build) {
      case OwnBuild _ -> cluster.start(arguments.applyTo(new ClusterOptions()));
      case OtherBuild otherBuild -> otherBuild.startCluster(cluster, arguments.formatArguments());
    }
    int processCount = cluster.listProcesses().size();
    output.printProgress(
        "Started %d processes in %d ms"
            .formatted(
                processCount, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
    return cluster;
  }

  Report runFleetBenchmark(List<String> fleetArguments, ProgressListener listener)
      throws InterruptedException {
    try (var driver = build.connectDriver(cluster)) {
      var options = FleetOptions.parseArguments(fleetArguments.toArray(String[]::new));
      return new FleetBenchmark(driver, options, listener).run();
    }
  }

  @Override
  public void close() {
    destroyCluster();
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
  }

  private void destroyCluster() {
    try {
      cluster.destroy();
      for (Closeable resource : resources) {
        resource.close();
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
