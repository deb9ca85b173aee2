package io.regionstore.faulttest;

import io.regionstore.commandsupport.CredentialArguments;
import io.regionstore.commandsupport.OutputArguments;
import io.regionstore.commandsupport.ResultFormats;
import io.regionstore.faulttest.history.Event;
import io.regionstore.faulttest.history.History;
import io.regionstore.faulttest.history.HistoryChecker;
import io.regionstore.faulttest.history.Verdict;
import io.regionstore.faulttest.injection.FaultPlan;
import io.regionstore.options.ParsingConverter;
import io.regionstore.rpc.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code regionstore fault-test}. A violation gives exit status 1. */
@Command(
    name = "fault-test",
    description = {
      "Start a cluster, inject faults while clients work and regions split, and check the history.",
      "Writes history.jsonl, verdict.json and timeline.svg to the output directory."
    },
    subcommands = {RecoveryCommand.class, SoakCommand.class},
    footer = "%nExample:%n  regionstore fault-test --duration 2m --seed 7")
public final class FaultTestCommand implements Callable<Integer> {
  @Mixin private HarnessArguments harness = new HarnessArguments();
  @Mixin private OutputArguments output = new OutputArguments();
  @Mixin private CredentialArguments credential = new CredentialArguments();

  @Option(
      names = "--duration",
      paramLabel = "TIME",
      converter = ParsingConverter.ToDuration.class,
      description = "How long faults are injected. Default: 60s.")
  private Duration duration = Duration.ofSeconds(60);

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all except coordinator-*.")
  private List<FaultKind> kinds = FaultKind.DEFAULT_KINDS;

  @Option(
      names = "--seeds",
      paramLabel = "HOST:PORT",
      split = ",",
      converter = AddressConverter.class,
      description =
          "Start no cluster and inject nothing: run the workload and the checker on a new table of"
              + " this cluster. End your own faults before the duration ends. With TLS, --credential"
              + " needs the admin right on '*'.")
  private List<Address> seeds = List.of();

  @Option(
      names = "--change-stream",
      description =
          "Give the table a change stream, and compare a consumer's changes with the writes.")
  private boolean hasChangeStream;

  @Option(
      names = "--replica",
      description =
          "As --change-stream, and also replicate the table within the cluster and check the replica's rows.")
  private boolean hasReplica;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Path directory = harness.createOutputDirectory();
    output.printProgress("Writing to " + directory);
    var history = new History(System::nanoTime);
    if (!seeds.isEmpty()) {
      runOnExistingCluster(history);
      return printVerdict(writeResults(history.getEvents(), directory), output);
    }
    try (FaultyCluster cluster = harness.startCluster(directory, FaultRun.createClusterOptions())) {
      try (var runtime = new ClientRuntime(cluster.getSeeds(), cluster::getPlan)) {
        var faults =
            new FaultRun.Faults(kinds, new SplittableRandom(harness.seed), (_, _) -> false);
        new FaultRun(cluster, runtime, history, faults, getFollowers(), output::printProgress)
            .runWithPowerLoss(duration);
      }
      int exitStatus = printVerdict(writeResults(history.getEvents(), directory), output);
      if (exitStatus == ExitCode.OK) {
        cluster.deleteData();
      }
      return exitStatus;
    }
  }

  @Command(
      name = "verify",
      description = "Check a recorded history again.",
      footer = "%nExample:%n  regionstore fault-test verify results/history.jsonl")
  int verifyHistory(@Parameters(paramLabel = "FILE") Path file, @Mixin OutputArguments verifyOutput)
      throws IOException {
    return printVerdict(HistoryChecker.checkHistory(History.readEvents(file)), verifyOutput);
  }

  private WorkloadRun.Followers getFollowers() {
    if (hasReplica) {
      return WorkloadRun.Followers.REPLICA;
    }
    return hasChangeStream ? WorkloadRun.Followers.CHANGE_STREAM : WorkloadRun.Followers.NONE;
  }

  private void runOnExistingCluster(History history) throws InterruptedException {
    try (var runtime =
        new ClientRuntime(seeds, () -> FaultPlan.NONE, credential.loadCredential())) {
      String tableName = "fault-test-" + System.currentTimeMillis();
      var workload = new WorkloadRun(runtime, history, tableName, getFollowers());
      workload.start();
      output.printProgress("Running on table " + tableName + ", which is kept afterwards");
      Thread.sleep(duration);
      workload.stop();
      workload.auditTable();
    }
  }

  /**
   * Checks {@code events}, and writes them, their timeline and the verdict to {@code directory}.
   */
  static Verdict writeResults(List<Event> events, Path directory) throws IOException {
    History.writeEvents(events, directory.resolve("history.jsonl"));
    Files.writeString(directory.resolve("timeline.svg"), Timeline.renderSvg(events));
    Verdict verdict = HistoryChecker.checkHistory(events);
    Files.writeString(directory.resolve("verdict.json"), ResultFormats.formatJson(verdict) + "\n");
    return verdict;
  }

  private static int printVerdict(Verdict verdict, OutputArguments output) {
    output.printResult(verdict);
    return verdict.isOk() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  static final class AddressConverter extends ParsingConverter<Address> {
    AddressConverter() {
      super(Address::parse);
    }
  }
}
