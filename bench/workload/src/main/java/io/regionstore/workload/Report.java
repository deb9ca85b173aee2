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

  Report() {}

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
  void addTable(String name, List<Map<String, Object>> rows) {
    fields.put(name, rows);
    var lines = new StringJoiner("\n").add(formatCells(rows.get(0).keySet()));
    rows.forEach(row -> lines.add(formatCells(row.values())));
    formattedTables.put(name, lines.toString());
  }

  private static String formatCells(Collection<?> cells) {
    return cells.stream()
        .map(cell -> "  %-12s".formatted(cell))
        .collect(Collectors.joining())
        .stripTrailing();
  }

  void addText(String name, String text) {
    fields.put(name, text);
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
    fields.put(name, Double.isFinite(value) ? Math.round(value * 1000) / 1000.0 : null);
  }

  void addViolations(Violations violations) {
    fields.put("violations", violations.getDescriptions());
    addCount(VIOLATION_COUNT, violations.getCount());
  }
}
