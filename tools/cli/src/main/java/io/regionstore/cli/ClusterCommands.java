package io.regionstore.cli;

import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.commandsupport.ResultFormats;
import io.regionstore.launcher.AotCache;
import io.regionstore.launcher.ClusterOptions;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.ProcessStatus;
import io.regionstore.launcher.RollingRestart;
import io.regionstore.options.ParsingConverter;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "cluster",
    description = "Start, inspect, restart and stop a whole cluster on this machine.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore cluster start",
    subcommands = {
      ClusterCommands.Start.class,
      ClusterCommands.Status.class,
      ClusterCommands.Restart.class,
      ClusterCommands.Stop.class,
      ClusterCommands.RecordAotCache.class
    })
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class ClusterCommands {
  private ClusterCommands() {}

  @Command(footerHeading = "%nExample:%n")
  abstract static class DirectoryCommand implements Callable<Integer> {
    @Mixin OutputArguments output;

    @Option(
        names = "--directory",
        paramLabel = "DIRECTORY",
        description = "Holds the cluster's data, settings and logs. Default: ./regionstore-data.")
    Path directory = Path.of("regionstore-data");

    void prepareAotCache() {
      if (AotCache.isRecordedAtFirstStart()) {
        AotCache.prepareCache(output::printProgress);
      }
    }
  }

  @Command(
      name = "start",
      description = {
        "Start every process of the local cluster that is not running, and wait until it serves.",
        "The options are stored in the directory, and a later start reuses those that it does not"
            + " give. The default base port is 7400."
      },
      footer = "  regionstore cluster start --region-servers 4 --set storage.block-cache-size=1GiB")
  static final class Start extends DirectoryCommand {
    @Mixin private ClusterArguments clusterArguments;

    @Override
    public Integer call() throws IOException {
      LocalCluster cluster = LocalCluster.openOrCreate(directory);
      prepareAotCache();
      long startNanos = System.nanoTime();
      int launchedCount = cluster.start(clusterArguments.applyTo(new ClusterOptions()));
      int runningCount = cluster.listProcesses().size() - launchedCount;
      output.printProgress(
          "Started %d processes in %d ms. The cluster in %s serves."
              .formatted(
                  launchedCount,
                  TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos),
                  cluster.getDirectory()));
      output.printProgress("Console: " + cluster.formatConsoleUrl());
      if (runningCount > 0) {
        output.printProgress(
            "%d processes were running already, and keep their settings until they restart."
                .formatted(runningCount));
      }
      output.printResult(
          ClusterResult.fromCluster(cluster),
          () ->
              "export REGIONSTORE_SEEDS="
                  + cluster.formatSeeds()
                  + cluster
                      .findAdminCredential()
                      .map(
                          path ->
                              " REGIONSTORE_CREDENTIAL='"
                                  + path.toString().replace("'", "'\\''")
                                  + "'")
                      .orElse("")
                  + cluster
                      .findGateway()
                      .map(address -> "\nexport BIGTABLE_EMULATOR_HOST=" + address)
                      .orElse(""));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "record-aot-cache",
      description =
          "Record the JVM's ahead-of-time cache for all roles, unless it is current. Servers start"
              + " and warm up faster with it. It belongs to this installation, and not to a cluster.",
      footer = "  regionstore cluster record-aot-cache")
  static final class RecordAotCache extends DirectoryCommand {
    @Override
    public Integer call() throws IOException {
      AotCache.findCache()
          .orElseThrow(
              () ->
                  new StoreException(
                      ErrorCode.INVALID_ARGUMENT, "run this command through bin/regionstore"))
          .recordIfAbsent(output::printProgress);
      return ExitCode.OK;
    }
  }

  @Command(
      name = "status",
      description = "Print the seeds and the processes of the local cluster.",
      footer = "  regionstore cluster status --format json")
  static final class Status extends DirectoryCommand {
    @Override
    public Integer call() throws IOException {
      ClusterResult result = ClusterResult.fromCluster(LocalCluster.open(directory));
      output.printResult(
          result,
          () ->
              "seeds: "
                  + result.seeds()
                  + "\nconsole: "
                  + result.console()
                  + "\n"
                  + ResultFormats.formatTable(result.processes()));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "restart",
      description = {
        "Restart every process of the local cluster in turn, with this command's release.",
        "Each process stops only once 'node check-stop' allows it, so the cluster keeps serving."
      },
      footer = "  regionstore cluster restart --rolling")
  static final class Restart extends DirectoryCommand {
    @Option(
        names = "--rolling",
        required = true,
        description =
            "One process at a time. To restart all at once, use 'cluster stop' and 'cluster start'.")
    boolean isRolling;

    @Option(
        names = "--wait",
        paramLabel = "DURATION",
        converter = ParsingConverter.ToDuration.class,
        description =
            "How long to wait until a process may stop, has exited, or is ready. Default: 10m.")
    private Duration stepTimeout = Duration.ofMinutes(10);

    @Override
    public Integer call() throws IOException {
      LocalCluster cluster = LocalCluster.open(directory);
      prepareAotCache();
      long startNanos = System.nanoTime();
      new RollingRestart(cluster, stepTimeout, output::printProgress).restartProcesses();
      output.printProgress(
          "Restarted every process in %d s."
              .formatted(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos)));
      return ExitCode.OK;
    }
  }

  @Command(
      name = "stop",
      description = "Stop every process of the local cluster. The data stays.",
      footer = "  regionstore cluster stop --directory /tmp/my-cluster")
  static final class Stop extends DirectoryCommand {
    @Override
    public Integer call() throws IOException {
      output.printProgress("Stopped %d processes.".formatted(LocalCluster.open(directory).stop()));
      return ExitCode.OK;
    }
  }

  /** {@code gateway} is null if the cluster has none. */
  record ClusterResult(
      String seeds, @Nullable String gateway, String console, List<ProcessResult> processes) {
    static ClusterResult fromCluster(LocalCluster cluster) {
      return new ClusterResult(
          cluster.formatSeeds(),
          cluster.findGateway().map(Address::toString).orElse(null),
          cluster.formatConsoleUrl(),
          cluster.listProcesses().stream().map(ProcessResult::fromStatus).toList());
    }
  }

  record ProcessResult(
      String name,
      String role,
      @Nullable Long pid,
      boolean running,
      String address,
      String httpAddress,
      String dataDirectory) {
    static ProcessResult fromStatus(ProcessStatus process) {
      return new ProcessResult(
          process.name(),
          process.role().toString(),
          process.isRunning() ? process.pid().orElseThrow() : null,
          process.isRunning(),
          process.address().toString(),
          process.role().getHttpAddress(process.address()).toString(),
          process.dataDirectory().toString());
    }
  }
}
