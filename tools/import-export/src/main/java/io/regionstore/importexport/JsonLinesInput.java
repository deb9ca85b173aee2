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
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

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

  /** The parts of Jackson's messages that refer to its API. */
  private static final Pattern API_REFERENCE =
      Pattern.compile(
          " \\((start marker|for \\w+ starting at|not recognized as one since|consider enabling).*|: enable `.*");

  private static final Pattern NON_FINITE_NUMBER_ERROR =
      Pattern.compile("[\\w-]+ token '([-+]?(?:NaN|Inf|Infinity))'", Pattern.CASE_INSENSITIVE);

  private final ColumnMapping mapping;
  private final Set<String> unmatchedSkippedColumns;

  JsonLinesInput(ColumnMapping mapping) {
    this.mapping = mapping;
    this.unmatchedSkippedColumns = new LinkedHashSet<>(mapping.getSkippedColumns());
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
    if (!unmatchedSkippedColumns.isEmpty()) {
      consumer.reportNote("no record has the skipped column(s) " + unmatchedSkippedColumns);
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
          describeSyntaxError(exception.getOriginalMessage()), exception);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static String describeSyntaxError(String parserMessage) {
    Matcher number = NON_FINITE_NUMBER_ERROR.matcher(parserMessage);
    return number.lookingAt()
        ? "it has the number %1$s, which JSON does not allow. Write null for a missing value, or \"%1$s\" in quotes to store that text"
            .formatted(number.group(1))
        : "expected one JSON object per line: "
            + FieldText.quoteText(API_REFERENCE.matcher(parserMessage).replaceFirst(""));
  }

  private InputRow parseNamedFields(long lineNumber, JsonParser parser, String line)
      throws IOException {
    Map<String, String> fields = readFields(parser, line);
    for (String name : mapping.getSkippedColumns()) {
      if (fields.containsKey(name)) {
        unmatchedSkippedColumns.remove(name);
      } else if (findNestedField(line, name) != null) {
        throw new IllegalArgumentException(
            "--skip-columns cannot skip the nested field '%s', because nested JSON is stored whole. Skip its top-level field"
                .formatted(name));
      }
    }
    for (String name : mapping.getRequiredColumns()) {
      String nestedValue = fields.containsKey(name) ? null : findNestedField(line, name);
      if (nestedValue != null) {
        fields.put(name, nestedValue);
      }
    }
    var cells = new ArrayList<Cell>();
    long timestampMicros = mapping.parseTimestamp(fields::get);
    Function<String, ColumnMapping.Column> resolver = mapping.createColumnResolver();
    fields.forEach(
        (name, value) -> {
          if (mapping.isValueColumn(name)) {
            cells.add(mapping.createCell(resolver.apply(name), timestampMicros, value));
          }
        });
    return new InputRow(lineNumber, mapping.createKey(fields::get), cells);
  }

  /**
   * Returns the scalar at {@code path} in {@code line}, or null. The path consists of field names
   * and array indexes, joined with dots.
   */
  private static @Nullable String findNestedField(String line, String path) throws IOException {
    if (!path.contains(".")) {
      return null;
    }
    try (JsonParser parser = FACTORY.createParser(line)) {
      parser.nextToken();
      return findScalar(parser, path);
    }
  }

  /** Searches the object or array that starts at the current token. A name may contain dots. */
  private static @Nullable String findScalar(JsonParser parser, String path) throws IOException {
    for (int index = 0; !parser.nextValue().isStructEnd(); index++) {
      String name = parser.currentName() == null ? Integer.toString(index) : parser.currentName();
      JsonToken token = parser.currentToken();
      if (token.isScalarValue() && path.equals(name)) {
        return token == JsonToken.VALUE_NULL ? null : parser.getText();
      }
      if (token.isStructStart() && path.startsWith(name + ".")) {
        String value = findScalar(parser, path.substring(name.length() + 1));
        if (value != null) {
          return value;
        }
      }
      parser.skipChildren();
    }
    return null;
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
      } else if (mapping.getSkippedColumns().contains(name)) {
        unmatchedSkippedColumns.remove(name);
        parser.skipChildren();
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
