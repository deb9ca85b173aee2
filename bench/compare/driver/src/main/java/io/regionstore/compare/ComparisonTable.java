package io.regionstore.compare;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;

/**
 * Prints the results of a comparison as a Markdown table.
 *
 * <p>Each input line is {@code {"system", "scenario", "metrics", "report"}}, where {@code metrics}
 * names fields of the report, separated by spaces, and the report of a run that failed is null.
 */
public final class ComparisonTable {
  private static final String OWN_SYSTEM = "regionstore";

  private ComparisonTable() {}

  public static void main(String[] arguments) throws IOException {
    System.out.print(formatTable(Files.readAllLines(Path.of(arguments[0]))));
  }

  static String formatTable(List<String> lines) throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    Set<String> systems = new LinkedHashSet<>();
    Map<String, List<JsonNode>> runsByScenario = new LinkedHashMap<>();
    for (String line : lines) {
      JsonNode run = mapper.readTree(line);
      systems.add(run.path("system").asText());
      runsByScenario
          .computeIfAbsent(run.path("scenario").asText(), name -> new ArrayList<>())
          .add(run);
    }
    StringBuilder table = new StringBuilder();
    table.append("| scenario | metric | %s | advantage |\n".formatted(String.join(" | ", systems)));
    table.append("| --- ".repeat(systems.size() + 3)).append("|\n");
    runsByScenario.forEach(
        (scenario, runs) ->
            Arrays.stream(runs.get(0).path("metrics").asText().strip().split(" +"))
                .forEach(
                    metric ->
                        table.append(
                            "| %s | %s | %s |\n"
                                .formatted(scenario, metric, formatCells(systems, runs, metric)))));
    return table.toString();
  }

  /** Formats each system's runs, then the factor by which our median beats the best other one. */
  private static String formatCells(Set<String> systems, List<JsonNode> runs, String metric) {
    List<String> cells = new ArrayList<>();
    Map<String, Double> mediansBySystem = new HashMap<>();
    for (String system : systems) {
      List<JsonNode> reports =
          runs.stream()
              .filter(run -> run.path("system").asText().equals(system))
              .map(run -> run.path("report"))
              .toList();
      double[] values =
          reports.stream()
              .filter(
                  report ->
                      report.path("violation_count").asLong() == 0
                          && report.path(metric).isNumber())
              .mapToDouble(report -> report.path(metric).asDouble())
              .sorted()
              .toArray();
      String cell = "none";
      if (values.length > 0) {
        double median = (values[(values.length - 1) / 2] + values[values.length / 2]) / 2;
        mediansBySystem.put(system, median);
        cell =
            "%s (%s to %s)"
                .formatted(
                    formatNumber(median),
                    formatNumber(values[0]),
                    formatNumber(values[values.length - 1]));
      }
      long violatingCount =
          reports.stream().filter(report -> report.path("violation_count").asLong() > 0).count();
      long failedCount = reports.stream().filter(JsonNode::isNull).count();
      cells.add(
          cell
              + (violatingCount > 0 ? "; %d with violations".formatted(violatingCount) : "")
              + (failedCount > 0 ? "; %d failed".formatted(failedCount) : ""));
    }
    cells.add(formatAdvantage(mediansBySystem, metric));
    return String.join(" | ", cells);
  }

  private static String formatAdvantage(Map<String, Double> mediansBySystem, String metric) {
    Double ownMedian = mediansBySystem.remove(OWN_SYSTEM);
    if (ownMedian == null || mediansBySystem.isEmpty() || metric.endsWith("_count")) {
      return "";
    }
    return formatNumber(
            metric.endsWith("_per_second")
                ? ownMedian / Collections.max(mediansBySystem.values())
                : Collections.min(mediansBySystem.values()) / ownMedian)
        + "x";
  }

  private static String formatNumber(double value) {
    return String.format(
        Locale.ROOT, value >= 100 || value == Math.rint(value) ? "%,.0f" : "%.2f", value);
  }
}
