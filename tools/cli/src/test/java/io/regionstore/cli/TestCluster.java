package io.regionstore.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.regionstore.rpc.LocalPorts;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A cluster of real processes that a test drives through the regionstore command. */
final class TestCluster {
  /**
   * The options of a cluster in which no role or region changes its server unless the test causes
   * that, even on a loaded machine.
   */
  static final String STABLE_OPTIONS =
      "--set master.failure-timeout=15s --set coordinator.failure-timeout=15s"
          + " --set master.balancer-enabled=false";

  private final Path directory;
  private final String seeds;
  private String credentialOption = "";

  /**
   * Starts a cluster in {@code directory}, with further {@code options} of {@code cluster start}.
   */
  TestCluster(Path directory, String... options) {
    this.directory = directory;
    // The tests are too short to repay the optimizing JIT compiler's CPU time.
    String commandLine =
        "start --format json --jvm-option=-XX:TieredStopAtLevel=1 --base-port %d %s"
            .formatted(LocalPorts.reserveBlock(), String.join(" ", options));
    this.seeds =
        executeClusterCommand(commandLine.strip())
            .expectJsonLines()
            .getFirst()
            .get("seeds")
            .asText();
  }

  String getSeeds() {
    return seeds;
  }

  void setCredential(Path credentialDirectory) {
    credentialOption = " --credential " + credentialDirectory;
  }

  CommandResult executeClusterCommand(String commandLine) {
    return CommandResult.execute("cluster " + commandLine, "--directory", directory.toString());
  }

  CommandResult execute(String commandLine, String... extraArguments) {
    return CommandResult.execute(
        commandLine + " --seeds " + seeds + credentialOption, extraArguments);
  }

  List<JsonNode> executeForJson(String commandLine) {
    return execute(commandLine + " --format json").expectJsonLines();
  }

  /** Returns the field {@code fieldName} of each result of {@code commandLine}. */
  List<String> queryField(String commandLine, String fieldName) {
    return executeForJson(commandLine).stream().map(line -> line.get(fieldName).asText()).toList();
  }

  /** Returns the entries of {@code cluster status} by process name. */
  Map<String, JsonNode> getProcesses() {
    return executeClusterCommand("status --format json")
        .expectJsonLines()
        .getFirst()
        .get("processes")
        .valueStream()
        .collect(Collectors.toMap(process -> process.get("name").asText(), process -> process));
  }

  ProcessHandle getHandle(String processName) {
    return ProcessHandle.of(getProcesses().get(processName).get("pid").asLong()).orElseThrow();
  }

  void stop() {
    executeClusterCommand("stop").expectSuccess();
  }
}
