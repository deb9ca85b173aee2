package io.regionstore.workload;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The targets of docs/performance.md, as limits on the fields of a scenario's report. */
final class ScenarioTargets {
  private record Target(String fieldName, boolean isUpperLimit, double limit) {
    boolean isMetBy(double value) {
      return isUpperLimit ? value <= limit : value >= limit;
    }
  }

  private ScenarioTargets() {}

  /** Adds the table {@code targets}. A figure that was not measured misses its target. */
  static void addTargets(Report report, Scenario scenario, boolean includesLeaders) {
    List<Map<String, @Nullable Object>> rows = new ArrayList<>();
    for (Target target : listTargets(scenario, includesLeaders)) {
      Object value = report.getFields().get(target.fieldName());
      Map<String, @Nullable Object> row = new LinkedHashMap<>();
      row.put("target", target.fieldName());
      row.put("value", value);
      row.put("comparison", target.isUpperLimit() ? "<=" : ">=");
      row.put("limit", target.limit());
      row.put("is_met", value instanceof Number number && target.isMetBy(number.doubleValue()));
      rows.add(row);
    }
    report.addTable("targets", rows);
  }

  /** A limit on a stall comes with one on failures, because a quick failure is a short stall. */
  private static List<Target> listTargets(Scenario scenario, boolean includesLeaders) {
    return switch (scenario) {
      case OVERLOAD ->
          List.of(
              requireAtLeast("event_goodput_share", 0.9),
              requireAtMost("recovery_seconds_until_p99_50_ms", 5),
              requireAtMost("event_unsent_share", 0.01));
      case BACKFILL, LARGE_PUTS, REGEX_SCANS ->
          List.of(requireAtMost("event_p99_ms", 25), requireAtLeast("heavy_rate_share", 0.5));
      case FIRST_READS -> List.of(requireAtMost("overall_worst_second_p99_ms", 100));
      case SERVER_RESTART ->
          List.of(
              requireAtMost("event_longest_stall_ms", 300),
              requireAtMost("recovery_worst_second_p99_ms", 100),
              requireAtMost("overall_failed_count", 0));
      case SLOW_SERVER, HALF_CPU -> List.of(requireAtMost("event_seconds_until_p99_50_ms", 5));
      case CPU_CONTENTION ->
          List.of(
              requireAtMost("failover_longest_stall_ms", 500),
              requireAtMost("cascaded_failover_count", 0),
              requireAtMost("overall_failed_count", 0));
      case MACHINE_LOSS, MACHINE_PAUSE, POWER_LOSS, PARTITION ->
          List.of(
              requireAtMost("event_longest_stall_ms", includesLeaders ? 1000 : 500),
              requireAtMost("event_failed_count", 0));
      case ROLLING_RESTART ->
          List.of(
              requireAtMost("overall_worst_second_p99_ms", 100),
              requireAtMost("overall_failed_count", 0));
      case CLUSTER_RESTART ->
          List.of(
              requireAtMost("longest_write_gap_ms", 6000),
              requireAtMost("overall_seconds_until_p99_50_ms", 25));
    };
  }

  private static Target requireAtMost(String fieldName, double limit) {
    return new Target(fieldName, /* isUpperLimit= */ true, limit);
  }

  private static Target requireAtLeast(String fieldName, double limit) {
    return new Target(fieldName, /* isUpperLimit= */ false, limit);
  }
}
