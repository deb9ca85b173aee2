package io.regionstore.cli;

import com.fasterxml.jackson.databind.JsonNode;
import io.regionstore.rpc.LocalPorts;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A cluster of real processes that a test drives through the regionstore command. */
final class TestCluster {
  private final Path directory;
  private final String seeds;

  /** Starts a cluster in {@code directory}, on free ports. */
  TestCluster(Path directory) {
    this.directory = directory;
    this.seeds =
        executeClusterCommand(createStartCommand() + " --format json")
            .expectJsonLines()
            .getFirst()
            .get("seeds")
            .asText();
  }

  /**
   * Starts a cluster on reserved ports. The tests are too short to repay the optimizing compiler.
   */
  static String createStartCommand() {
    return "start --jvm-option=-XX:TieredStopAtLevel=1 --base-port " + LocalPorts.reserveBlock();
  }

  String getSeeds() {
    return seeds;
  }

  CommandResult executeClusterCommand(String commandLine) {
    return CommandResult.execute("cluster " + commandLine, "--directory", directory.toString());
  }

  CommandResult execute(String commandLine, String... extraArguments) {
    return CommandResult.execute(commandLine + " --seeds " + seeds, extraArguments);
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
