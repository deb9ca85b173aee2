package io.regionstore.compare;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ComparisonTableTest {
  private static String formatRun(String system, String report) {
    return "{'system':'%s','scenario':'peak','metrics':'rows_per_second write_p99_ms','report':%s}"
        .formatted(system, report)
        .replace('\'', '"');
  }

  @Test
  void comparesWithBestOtherMedianAndExcludesInvalidRuns() throws Exception {
    List<String> lines =
        List.of(
            formatRun("regionstore", "{'rows_per_second':900,'write_p99_ms':1}"),
            formatRun("regionstore", "{'rows_per_second':1100,'write_p99_ms':2}"),
            formatRun("regionstore", "{'rows_per_second':9999,'violation_count':1}"),
            formatRun("a", "{'rows_per_second':100,'write_p99_ms':6}"),
            formatRun("b", "{'rows_per_second':250,'write_p99_ms':30}"),
            formatRun("b", "null"));

    assertThat(ComparisonTable.formatTable(lines).lines().skip(2))
        .containsExactly(
            "| peak | rows_per_second | 1,000 (900 to 1,100); 1 with violations | 100 (100 to 100) | 250 (250 to 250); 1 failed | 4x |",
            "| peak | write_p99_ms | 1.50 (1 to 2); 1 with violations | 6 (6 to 6) | 30 (30 to 30); 1 failed | 4x |");
  }
}
