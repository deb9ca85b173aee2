package io.regionstore.importexport;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.core.io.JsonEOFException;
import io.regionstore.client.Cell;
import io.regionstore.protocol.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;

/** Reads one object per line: named fields, or a row as {@link Exporter} writes it. */
final class JsonLinesInput {
  private static final int MAX_NESTING_DEPTH = 1000;
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(4 * Limits.MAX_VALUE_BYTES)
                  .maxNestingDepth(MAX_NESTING_DEPTH)
                  .build())
          .build();

  private final ColumnMapping mapping;

  JsonLinesInput(ColumnMapping mapping) {
    this.mapping = mapping;
  }

  void readRecords(BufferedReader input, RowConsumer consumer) throws IOException {
    long lineCount = 0;
    for (String nextLine; (nextLine = input.readLine()) != null; ) {
      String line = nextLine;
      long lineNumber = ++lineCount;
      if (!line.isBlank()
          && !consumer.acceptRecord(lineNumber, () -> parseLine(lineNumber, line))) {
        return;
      }
    }
  }

  private InputRow parseLine(long lineNumber, String line) {
    try (JsonParser parser = FACTORY.createParser(line)) {
      parser.nextToken();
      InputRow row =
          mapping.isExported()
              ? parseExportedRow(lineNumber, parser, line)
              : parseNamedFields(lineNumber, parser, line);
      if (parser.nextToken() != null) {
        throw new IllegalArgumentException("expected one JSON object per line, and found more");
      }
      return row;
    } catch (StreamConstraintsException exception) {
      throw new IllegalArgumentException(
          "the JSON exceeds a limit: "
              + exception.getOriginalMessage().replaceFirst(", from `.*`", ""),
          exception);
    } catch (JsonEOFException exception) {
      throw new IllegalArgumentException(
          "expected one JSON object per line, but the line ends inside one: it is truncated, or the object spans lines",
          exception);
    } catch (JsonProcessingException exception) {
      throw new IllegalArgumentException(
          "expected one JSON object per line: "
              + FieldText.quoteText(
                  exception.getOriginalMessage().replaceFirst(" \\(start marker.*", "")),
          exception);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private InputRow parseNamedFields(long lineNumber, JsonParser parser, String line)
      throws IOException {
    Map<String, String> fields = readFields(parser, line);
    var cells = new ArrayList<Cell>();
    long timestampMicros = mapping.parseTimestamp(fields::get);
    Function<String, ColumnMapping.Column> resolver = mapping.createColumnResolver();
    fields.forEach(
        (name, value) -> {
          if (!mapping.getRequiredColumns().contains(name)) {
            cells.add(mapping.createCell(resolver.apply(name), timestampMicros, value));
          }
        });
    return new InputRow(lineNumber, mapping.createKey(fields::get), cells);
  }

  private InputRow parseExportedRow(long lineNumber, JsonParser parser, String line)
      throws IOException {
    checkIsObject(parser);
    String key = "";
    var cells = new ArrayList<Cell>();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String name = parser.currentName();
      JsonToken token = parser.nextToken();
      if (name.equals("key") && token == JsonToken.VALUE_STRING) {
        key = parser.getText();
      } else if (name.equals("cells") && token == JsonToken.START_ARRAY) {
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          Map<String, String> cell = readFields(parser, line);
          cells.add(
              mapping.parseExportedCell(
                  getField(cell, "family"),
                  getField(cell, "qualifier"),
                  getField(cell, "timestamp"),
                  getField(cell, "value")));
        }
      } else {
        throw new IllegalArgumentException(
            "give --key-columns, because an exported row has only the string 'key' and the array 'cells', not %s"
                .formatted(FieldText.quoteText(name)));
      }
    }
    return new InputRow(lineNumber, FieldText.encodeText(key, /* hasEscapes= */ true), cells);
  }

  /**
   * Returns an object's fields that are not null. All but strings are as {@code line} spells them.
   */
  private static Map<String, String> readFields(JsonParser parser, String line) throws IOException {
    checkIsObject(parser);
    var fields = new LinkedHashMap<String, String>();
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String name = parser.currentName();
      JsonToken token = parser.nextToken();
      if (token.isStructStart()) {
        int startIndex = (int) parser.currentTokenLocation().getCharOffset();
        fields.put(
            name,
            line.substring(
                startIndex, (int) parser.skipChildren().currentLocation().getCharOffset()));
      } else if (token != JsonToken.VALUE_NULL) {
        fields.put(name, parser.getText());
      }
    }
    return fields;
  }

  private static void checkIsObject(JsonParser parser) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw new IllegalArgumentException(
          "expected a JSON object, got " + FieldText.quoteText(parser.getText()));
    }
  }

  private static String getField(Map<String, String> cell, String name) {
    String value = cell.get(name);
    if (value == null) {
      throw new IllegalArgumentException("a cell lacks the field '%s'".formatted(name));
    }
    return value;
  }
}
