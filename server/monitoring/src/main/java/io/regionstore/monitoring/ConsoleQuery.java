package io.regionstore.monitoring;

import com.google.protobuf.ByteString;
import io.regionstore.monitoring.RegionRow.Totals;
import io.regionstore.monitoring.history.ClusterHistory;
import io.regionstore.protocol.KeyRange;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;

/**
 * The parameters of the console's page.
 *
 * @param tableName if empty, the maps show the table with most regions, and the lists all tables
 * @param search a row key in the notation of {@link ByteText}, a region id or a server name
 * @param keyTableName if not empty, {@code search} is a row key of this table
 */
record ConsoleQuery(
    String tableName,
    KeyRange range,
    Comparator<Totals> order,
    String search,
    String keyTableName,
    Duration window,
    int splitPageIndex,
    int slowPageIndex,
    int matchPageIndex,
    boolean isSlowestFirst) {

  /** Throws {@link IllegalArgumentException} if a parameter is invalid. */
  static ConsoleQuery parse(Map<String, String> parameters) {
    String order = parameters.getOrDefault("order", "load");
    int maxMinutes = (int) ClusterHistory.RETENTION.toMinutes();
    return new ConsoleQuery(
        parameters.getOrDefault("table", ""),
        new KeyRange(parseKey(parameters, "start"), parseKey(parameters, "end")),
        switch (order) {
          case "load" -> Comparator.comparingDouble(Totals::rowsPerSecond);
          case "size" -> Comparator.comparingLong(Totals::sizeBytes);
          case "references" -> Comparator.comparingLong(Totals::referenceBytes);
          default ->
              throw new IllegalArgumentException(
                  "expected order=load, size or references, got '%s'".formatted(order));
        },
        parameters.getOrDefault("search", ""),
        parameters.getOrDefault("keyTable", ""),
        Duration.ofMinutes(parseInteger(parameters, "minutes", 1, maxMinutes).orElse(maxMinutes)),
        parseInteger(parameters, "splitPage", 0, Integer.MAX_VALUE).orElse(0),
        parseInteger(parameters, "slowPage", 0, Integer.MAX_VALUE).orElse(0),
        parseInteger(parameters, "matchPage", 0, Integer.MAX_VALUE).orElse(0),
        parseInteger(parameters, "slowest", 0, 1).orElse(0) == 1);
  }

  boolean includesTable(String name) {
    return tableName.isEmpty() || tableName.equals(name);
  }

  private static Optional<Integer> parseInteger(
      Map<String, String> parameters, String name, int minValue, int maxValue) {
    String text = parameters.get(name);
    if (text == null) {
      return Optional.empty();
    }
    long value = text.matches("[0-9]{1,10}") ? Long.parseLong(text) : -1;
    if (value < minValue || value > maxValue) {
      throw new IllegalArgumentException(
          "expected %s to be an integer from %d to %d, got '%s'"
              .formatted(name, minValue, maxValue, text));
    }
    return Optional.of((int) value);
  }

  private static ByteString parseKey(Map<String, String> parameters, String name) {
    String text = parameters.getOrDefault(name, "");
    try {
      return ByteString.fromHex(text);
    } catch (NumberFormatException exception) {
      throw new IllegalArgumentException(
          "expected %s to be pairs of hexadecimal digits, got '%s'".formatted(name, text),
          exception);
    }
  }
}
