package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** The commands behind {@code make demo} and {@code make bench}, in a short form. */
class TemporaryClusterTest {
  private static final Pattern CLUSTER_DIRECTORY = Pattern.compile("Starting a cluster in (.*)");

  @Test
  void demoSplitsRegionsSurvivesKillAndCleansUp() {
    CommandResult result = CommandResult.execute("demo --duration 6s --rate 1000 --format json");
    JsonNode summary = result.expectJsonLines().getFirst();
    assertThat(summary.get("violation_count").asLong(-1)).isZero();
    assertThat(summary.get("crash_stall_ms").asLong()).isPositive();
    assertThat(summary.get("split_count").asLong()).isPositive();
    assertThat(summary.get("audited_row_count").asLong()).isGreaterThan(12_000);
    assertThat(result.errors()).contains("Killed region-server-1");
    assertClusterIsGone(result);
  }

  @Test
  void localBenchmarkReportsServerResources() {
    // The warm-up keeps the start of the cluster out of the measured rows.
    CommandResult result =
        CommandResult.execute(
            "bench local --format json -- --rate 500 --vehicles 200 --warmup 3s --duration 3s");
    JsonNode report = result.expectJsonLines().getFirst();
    assertThat(report.get("server_cpu_us_per_row").asDouble()).isPositive();
    assertThat(report.get("server_resident_mib").asLong())
        .isGreaterThan(report.get("region_server_resident_mib").asLong());
    assertClusterIsGone(result);
  }

  @Test
  void scenarioKillsActiveMasterAndCountsFailovers() {
    CommandResult result =
        CommandResult.execute(
            "bench local --scenario machine-loss --region-servers 2 --file-servers 4 --format json --"
                + " --leaders --capacity 500 --vehicles 200 --warmup 0s --baseline 1s --duration 15s --recovery 1s");
    JsonNode report = result.expectJsonLines().getFirst();
    assertThat(report.get("overall_failover_count").asLong()).isGreaterThanOrEqualTo(2);
    assertThat(report.get("log_bytes_at_fault").isNumber()).isTrue();
    assertThat(report.get("event_server_cores").asDouble()).isPositive();
    assertThat(report.get("violation_count").asLong(-1)).isZero();
    assertClusterIsGone(result);
  }

  @Test
  void formatsClusterArgumentsForAnotherBuild() {
    ClusterArguments arguments =
        CommandLine.populateCommand(
            new ClusterArguments(),
            "--secure --set a=b=c --jvm-option=-Xss2m --start-timeout 1m --file-servers 4"
                .split(" "));
    arguments.setServerCountsIfAbsent(5);

    assertThat(arguments.formatArguments())
        .containsExactlyInAnyOrder(
            "--secure=true",
            "--set=a=b=c",
            "--jvm-option=-Xss2m",
            "--start-timeout=60000ms",
            "--file-servers=4",
            "--region-servers=5");
  }

  private static void assertClusterIsGone(CommandResult result) {
    String directory =
        CLUSTER_DIRECTORY.matcher(result.errors()).results().findFirst().orElseThrow().group(1);
    assertThat(Path.of(directory)).doesNotExist();
    assertThat(ProcessHandle.current().children())
        .noneMatch(child -> child.info().commandLine().orElse("").contains(directory));
  }
}
