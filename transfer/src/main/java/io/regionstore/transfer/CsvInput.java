package io.regionstore.transfer;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifiers;
import io.regionstore.client.Cell;
import io.regionstore.protocol.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Reads CSV that has one row per record, or one cell per record as {@link Exporter} writes it. */
final class CsvInput {
  private static final int MAX_TITLE_LINE_COUNT = 50;

  /** The largest cell with every byte escaped. This bounds what an unclosed quote can buffer. */
  private static final int MAX_RECORD_LENGTH = 4 * (Limits.MAX_VALUE_BYTES + (1 << 20));

  private final ColumnMapping mapping;
  private final CsvHeader header;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final List<ValueColumn> valueColumns = new ArrayList<>();

  private record ValueColumn(int index, ColumnMapping.Column column) {}

  private CsvInput(ColumnMapping mapping, CsvHeader header) {
    this.mapping = mapping;
    this.header = header;
    for (int index = 0; index < header.names().size(); index++) {
      String name = header.names().get(index);
      if (name.isEmpty()) {
        continue;
      }
      if (indexesByName.put(name, index) != null) {
        throw new IllegalArgumentException(
            "the header names the column %s twice".formatted(FieldText.quoteText(name)));
      }
      if (!isExported() && !mapping.getKeyColumns().contains(name)) {
        valueColumns.add(new ValueColumn(index, mapping.resolveColumn(name)));
      }
    }
    if (isExported() && indexesByName.size() != Exporter.CSV_COLUMNS.size()) {
      throw new IllegalArgumentException(
          "expected only the columns %s, or --key-columns".formatted(Exporter.CSV_COLUMNS));
    }
  }

  /** Throws {@link IllegalArgumentException} if the header or the quoting is wrong. */
  static void readRecords(BufferedReader input, ColumnMapping mapping, RowConsumer consumer)
      throws IOException {
    CsvHeader header = findHeader(input, mapping.getKeyColumns(), consumer);
    new CsvInput(mapping, header).readBody(input, consumer);
  }

  private static CsvHeader findHeader(
      BufferedReader input, List<String> keyColumns, RowConsumer consumer) throws IOException {
    List<String> requiredNames = keyColumns.isEmpty() ? Exporter.CSV_COLUMNS : keyColumns;
    var titlesByLineNumber = new TreeMap<Long, String>();
    long lineNumber = 0;
    for (String line;
        titlesByLineNumber.size() <= MAX_TITLE_LINE_COUNT && (line = input.readLine()) != null; ) {
      lineNumber++;
      if (CsvHeader.isEmptyRow(line)) {
        continue;
      }
      Optional<CsvHeader> header =
          CsvHeader.parseLine(lineNumber, line, requiredNames)
              .filter(
                  found ->
                      found.names().stream().filter(name -> !name.isEmpty()).count()
                          > keyColumns.size());
      if (header.isPresent()) {
        FieldText.checkEncoding(line);
        titlesByLineNumber.forEach(consumer::reportSkippedLine);
        return header.get();
      }
      titlesByLineNumber.put(lineNumber, line);
    }
    String expectation =
        keyColumns.isEmpty()
            ? "give --key-columns, because no header has the columns %s of an exported file"
                .formatted(requiredNames)
            : "found no header with the key columns %s and a value column, separated by commas, semicolons, tabs or |"
                .formatted(requiredNames);
    throw new IllegalArgumentException(
        titlesByLineNumber.isEmpty()
            ? "the input is empty"
            : "%s. Line %d is %s"
                .formatted(
                    expectation,
                    titlesByLineNumber.firstKey(),
                    FieldText.quoteText(titlesByLineNumber.firstEntry().getValue())));
  }

  private void readBody(BufferedReader input, RowConsumer consumer) throws IOException {
    long lineNumber = header.lineNumber();
    try (CsvReader<CsvRecord> reader = createReader(input)) {
      for (CsvRecord record : reader) {
        lineNumber = header.lineNumber() + record.getStartingLineNumber();
        long startLineNumber = lineNumber;
        List<String> fields = record.getFields();
        if (!fields.stream().allMatch(String::isBlank)
            && !consumer.acceptRecord(lineNumber, () -> parseRecord(startLineNumber, fields))) {
          return;
        }
      }
    } catch (CsvParseException exception) {
      throw new IllegalArgumentException(
          "the record after line %d has an unclosed or misplaced quote, or is too long. Nothing from there on was imported"
              .formatted(lineNumber),
          exception);
    }
  }

  private CsvReader<CsvRecord> createReader(BufferedReader input) {
    return CsvReader.builder()
        .fieldSeparator(header.delimiter())
        .allowUnclosedQuote(false)
        .trimWhitespacesAroundQuotes(header.isPadded())
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .maxBufferSize(MAX_RECORD_LENGTH)
        .build(
            CsvRecordHandler.builder()
                .maxRecordSize(MAX_RECORD_LENGTH)
                .maxFieldSize(MAX_RECORD_LENGTH)
                .fieldModifier(header.isPadded() ? FieldModifiers.STRIP : FieldModifiers.NOP)
                .build(),
            input);
  }

  private InputRow parseRecord(long lineNumber, List<String> fields) {
    checkShape(fields);
    Function<String, String> getField = name -> fields.get(requireNonNull(indexesByName.get(name)));
    if (isExported()) {
      return new InputRow(
          lineNumber,
          FieldText.encodeText(getField.apply("key"), /* hasEscapes= */ true),
          List.of(
              mapping.parseExportedCell(
                  getField.apply("family"),
                  getField.apply("qualifier"),
                  getField.apply("timestamp"),
                  getField.apply("value"))));
    }
    var cells = new ArrayList<Cell>(valueColumns.size());
    for (ValueColumn column : valueColumns) {
      cells.add(mapping.createCell(column.column(), fields.get(column.index())));
    }
    return new InputRow(lineNumber, mapping.createKey(getField), cells);
  }

  /** Columns without a name are allowed, as spreadsheets save them, only while they are empty. */
  private void checkShape(List<String> fields) {
    List<String> names = header.names();
    if (fields.equals(names)) {
      throw new IllegalArgumentException("it repeats the header");
    }
    for (int index = 0; index < Math.max(fields.size(), names.size()); index++) {
      boolean isNamed = index < names.size() && !names.get(index).isEmpty();
      if (isNamed && index >= fields.size()) {
        throw new IllegalArgumentException(
            "it has %d of the header's %d fields, and lacks the column %s"
                .formatted(fields.size(), names.size(), FieldText.quoteText(names.get(index))));
      }
      if (!isNamed && index < fields.size() && !fields.get(index).isBlank()) {
        throw new IllegalArgumentException(
            "the header has no name for field %d, which holds %s"
                .formatted(index + 1, FieldText.quoteText(fields.get(index))));
      }
    }
  }

  private boolean isExported() {
    return mapping.getKeyColumns().isEmpty();
  }
}
