package io.regionstore.commandsupport;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Renders records and maps as JSON or aligned text. Field names are in snake_case. */
public final class ResultFormats {
  private static final ObjectMapper MAPPER =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
  private static final String COLUMN_SEPARATOR = "  ";

  private ResultFormats() {}

  /** Returns {@code result} as JSON on one line. */
  public static String formatJson(Object result) {
    try {
      return MAPPER.writeValueAsString(result);
    } catch (JsonProcessingException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  /** Returns one line per field of {@code result}, with its name and value. */
  public static String formatFields(Object result) {
    return alignColumns(
        streamFields(result)
            .map(field -> List.of(field.getKey(), formatValue(field.getValue())))
            .toList());
  }

  /** Returns a header and one line per element of {@code results}, which must not be empty. */
  public static String formatTable(List<?> results) {
    var rows = new ArrayList<List<String>>();
    rows.add(
        streamFields(results.getFirst())
            .map(field -> field.getKey().toUpperCase(Locale.ROOT))
            .toList());
    for (Object result : results) {
      rows.add(streamFields(result).map(field -> formatValue(field.getValue())).toList());
    }
    return alignColumns(rows);
  }

  private static Stream<Map.Entry<String, JsonNode>> streamFields(Object result) {
    JsonNode tree = MAPPER.valueToTree(result);
    return tree.propertyStream();
  }

  private static String formatValue(JsonNode value) {
    String text =
        value.isArray()
            ? value.valueStream().map(ResultFormats::formatValue).collect(Collectors.joining(", "))
            : value.isObject() ? value.toString() : value.asText("");
    return text.isEmpty() ? "-" : text;
  }

  private static String alignColumns(List<List<String>> rows) {
    int[] widths = new int[rows.stream().mapToInt(List::size).max().orElse(0)];
    for (List<String> row : rows) {
      for (int index = 0; index < row.size(); index++) {
        widths[index] = Math.max(widths[index], row.get(index).length());
      }
    }
    return rows.stream().map(row -> padCells(row, widths)).collect(Collectors.joining("\n"));
  }

  private static String padCells(List<String> row, int[] widths) {
    return IntStream.range(0, row.size())
        .mapToObj(index -> row.get(index) + " ".repeat(widths[index] - row.get(index).length()))
        .collect(Collectors.joining(COLUMN_SEPARATOR))
        .stripTrailing();
  }
}
