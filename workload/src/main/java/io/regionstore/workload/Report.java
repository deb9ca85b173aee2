package io.regionstore.workload;

import static java.util.Objects.requireNonNull;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The figures of one run, as named fields in a fixed order. Not thread-safe. */
public final class Report {
  private static final String VIOLATION_COUNT = "violation_count";

  private final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

  Report() {}

  /** Returns the fields. A null value was not measured. */
  public Map<String, @Nullable Object> getFields() {
    return Collections.unmodifiableMap(fields);
  }

  public long getViolationCount() {
    return (Long) requireNonNull(fields.get(VIOLATION_COUNT));
  }

  /** Returns one line for each field that was measured. */
  public String formatTable() {
    return fields.entrySet().stream()
        .filter(field -> field.getValue() != null)
        .map(field -> "%-36s %s".formatted(field.getKey(), field.getValue()))
        .collect(Collectors.joining("\n"));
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
