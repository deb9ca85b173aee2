package io.regionstore.workload;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The figures of one run, as named fields in a fixed order. Not thread-safe. */
public final class Report {
  private static final String VIOLATION_COUNT = "violation_count";

  private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

  private final Map<String, String> formattedTables = new HashMap<>();

  public Report() {}

  /** Returns the fields. A null value was not measured. */
  public Map<String, @Nullable Object> getFields() {
    return Collections.unmodifiableMap(fields);
  }

  public long getViolationCount() {
    return (Long) requireNonNull(fields.get(VIOLATION_COUNT));
  }

  /** Returns one line for each field that was measured, and for each row of a table. */
  public String formatTable() {
    return fields.entrySet().stream()
        .filter(field -> field.getValue() != null)
        .map(
            field ->
                formattedTables.getOrDefault(
                    field.getKey(), "%-36s %s".formatted(field.getKey(), field.getValue())))
        .collect(Collectors.joining("\n"));
  }

  /** {@code rows} is not empty, and all of them have the same columns in the same order. */
  void addTable(String name, List<Map<String, @Nullable Object>> rows) {
    fields.put(name, rows);
    var rowFormat = new StringBuilder();
    for (String column : rows.get(0).keySet()) {
      int width =
          rows.stream()
              .mapToInt(row -> formatCell(row.get(column)).length())
              .reduce(column.length(), Math::max);
      rowFormat.append("  %-").append(width).append('s');
    }
    var lines = new StringJoiner("\n").add(formatRow(rowFormat.toString(), rows.get(0).keySet()));
    rows.forEach(row -> lines.add(formatRow(rowFormat.toString(), row.values())));
    formattedTables.put(name, lines.toString());
  }

  private static String formatRow(String rowFormat, Collection<? extends @Nullable Object> cells) {
    return rowFormat.formatted(cells.stream().map(Report::formatCell).toArray()).stripTrailing();
  }

  private static String formatCell(@Nullable Object cell) {
    return cell == null ? "-" : cell.toString();
  }

  /** Rounds {@code value} to three decimals. Returns null if it is not finite. */
  static @Nullable Double roundDecimal(double value) {
    return Double.isFinite(value) ? Math.round(value * 1000) / 1000.0 : null;
  }

  void addText(String name, String text) {
    fields.put(name, text);
  }

  void addBoolean(String name, boolean value) {
    fields.put(name, value);
  }

  void addCount(String name, long count) {
    fields.put(name, count);
  }

  /** A {@code count} of NaN was not measured. */
  public void addOptionalCount(String name, double count) {
    fields.put(name, Double.isNaN(count) ? null : Math.round(count));
  }

  /** Rounds {@code value} to three decimals. A value that is not finite was not measured. */
  void addDecimal(String name, double value) {
    fields.put(name, roundDecimal(value));
  }

  void addViolations(Violations violations) {
    fields.put("violations", violations.getDescriptions());
    addCount(VIOLATION_COUNT, violations.getCount());
  }
}
