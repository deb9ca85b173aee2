package io.regionstore.cli;

import io.regionstore.bench.local.OwnBuild;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.launcher.LocalCluster;
import io.regionstore.launcher.Signal;
import io.regionstore.options.ParsingConverter;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.workload.ProgressListener;
import io.regionstore.workload.Report;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "demo",
    description =
        "Start a temporary cluster, run the fleet workload on small regions that keep splitting,"
            + " kill a region server halfway, audit every row, and delete the cluster.",
    footerHeading = "%nExample:%n",
    footer = "  regionstore demo --duration 1m")
@SuppressWarnings("NullAway.Init") // picocli injects the fields.
final class DemoCommand implements Callable<Integer> {
  private static final String VICTIM_NAME = "region-server-1";
  private static final int MAX_DEFAULT_ROWS_PER_SECOND = 20_000;
  private static final int DEFAULT_ROWS_PER_SECOND_PER_CPU = 1_000;

  /** The stall covers the operations in flight at the kill, and those due this long after it. */
  private static final Duration STALL_WINDOW = Duration.ofSeconds(2);

  private static final List<String> SUMMARY_FIELDS =
      List.of(
          "rows_per_second",
          "write_p99_ms",
          "read_p99_ms",
          "split_count",
          "split_stall_p99_ms",
          "audited_row_count",
          "violations",
          "violation_count");

  @Mixin private ClusterArguments clusterArguments;
  @Mixin private OutputArguments output;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      converter = ParsingConverter.ToDuration.class,
      description = "The length of the workload. Default: 30s.")
  private Duration duration = Duration.ofSeconds(30);

  @Option(
      names = "--rate",
      paramLabel = "N",
      converter = ParsingConverter.ToCount.class,
      description = "Rows written per second. Default: 1000 per CPU, at most 20000.")
  private int rowsPerSecond =
      Math.min(
          MAX_DEFAULT_ROWS_PER_SECOND,
          DEFAULT_ROWS_PER_SECOND_PER_CPU * Runtime.getRuntime().availableProcessors());

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (var temporaryCluster = new TemporaryCluster(new OwnBuild(), output)) {
      LocalCluster cluster = temporaryCluster.start(clusterArguments);
      var killer = new ServerKiller(cluster);
      Report report =
          temporaryCluster.runFleetBenchmark(
              List.of(
                  "--rate=" + rowsPerSecond,
                  "--vehicles=" + Math.max(1_000, rowsPerSecond / 2),
                  "--warmup=2s",
                  "--duration=" + duration.toMillis() + "ms"),
              killer);
      killer.kill.join();
      var summary = new LinkedHashMap<String, @Nullable Object>();
      summary.put("crash_stall_ms", TimeUnit.NANOSECONDS.toMillis(killer.longestStallNanos.get()));
      SUMMARY_FIELDS.forEach(name -> summary.put(name, report.getFields().get(name)));
      output.printProgress("The audit is complete. The latencies include the crash.");
      output.printResult(summary);
      return report.getViolationCount() == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  /** Prints the workload's progress, and kills a region server in the middle of the load. */
  private final class ServerKiller implements ProgressListener {
    private final CompletableFuture<Void> loadStart = new CompletableFuture<>();
    private final CompletableFuture<Void> kill;
    private final LongAccumulator longestStallNanos = new LongAccumulator(Math::max, 0);
    private volatile OptionalLong killNanos = OptionalLong.empty();

    ServerKiller(LocalCluster cluster) {
      kill =
          loadStart.thenRunAsync(
              () -> killRegionServer(cluster),
              CompletableFuture.delayedExecutor(duration.toMillis() / 2, TimeUnit.MILLISECONDS));
    }

    @Override
    public void printProgress(String line) {
      output.printProgress(line);
    }

    @Override
    public void onLoadStarted() {
      loadStart.complete(null);
    }

    @Override
    public void onOperationEnded(long dueNanos, long endNanos) {
      if (killNanos.isPresent() && dueNanos - killNanos.getAsLong() < STALL_WINDOW.toNanos()) {
        longestStallNanos.accumulate(endNanos - dueNanos);
      }
    }

    private void killRegionServer(LocalCluster cluster) {
      killNanos = OptionalLong.of(System.nanoTime());
      try {
        if (!cluster.signalProcess(VICTIM_NAME, Signal.KILL)) {
          throw new StoreException(ErrorCode.INTERNAL, VICTIM_NAME + " had exited by itself");
        }
        output.printProgress(">>> Killed " + VICTIM_NAME + " with SIGKILL, under load");
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }
}
