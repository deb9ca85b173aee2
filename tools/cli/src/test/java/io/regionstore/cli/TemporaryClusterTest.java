package io.regionstore.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The commands behind {@code make demo} and {@code make bench}, in a short form. */
class TemporaryClusterTest {
  private static final Pattern CLUSTER_DIRECTORY = Pattern.compile("Starting a cluster in (.*)");

  @Test
  void demoSplitsRegionsSurvivesKillAndCleansUp() {
    CommandResult result = CommandResult.execute("demo --duration 6s --rate 1000 --format json");
    JsonNode summary = result.expectJsonLines().getFirst();
    assertThat(summary.get("violation_count").asLong(-1)).isZero();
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

  private static void assertClusterIsGone(CommandResult result) {
    String directory =
        CLUSTER_DIRECTORY.matcher(result.errors()).results().findFirst().orElseThrow().group(1);
    assertThat(Path.of(directory)).doesNotExist();
    assertThat(ProcessHandle.current().children())
        .noneMatch(child -> child.info().commandLine().orElse("").contains(directory));
  }
}
