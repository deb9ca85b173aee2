package io.regionstore.importexport;

import static java.util.Objects.requireNonNull;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import de.siegmar.fastcsv.reader.FieldModifier;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads CSV that has one row per record, or one cell per record as {@link Exporter} writes it. */
final class CsvInput {
  private static final int MAX_TITLE_LINE_COUNT = 50;

  /** The characters of a header or title after its first quoted line break. */
  private static final int MAX_HEADER_CONTINUATION_LENGTH = 1 << 16;

  /** The largest cell with every byte escaped. This bounds what an unclosed quote can buffer. */
  private static final int MAX_RECORD_LENGTH = 4 * (Limits.MAX_VALUE_BYTES + (1 << 20));

  private static final FieldModifier STRIP_UNQUOTED_FIELDS =
      new FieldModifier() {
        @Override
        public String modify(long lineNumber, int fieldIndex, boolean isQuoted, String field) {
          return isQuoted ? field : field.strip();
        }
      };

  private final ColumnMapping mapping;
  private final CsvHeader header;
  private final LaterHeaderDetector laterHeaders;
  private final CellRecordBuffer cellRecords;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final List<ValueColumn> valueColumns = new ArrayList<>();

  /** The number of leading columns without a name, which hold the row labels of pandas or R. */
  private final int indexColumnCount;

  private boolean hasSkippedIndexValue;

  /** The number of fields up to the last column that has a name. */
  private final int namedFieldCount;

  /**
   * The fewest fields of a complete record that has been read, and the first such record's line.
   */
  private int minFieldCount = Integer.MAX_VALUE;

  private long minFieldCountLineNumber;

  /** The first record that was taken as complete, with its number of fields. */
  private long firstLineNumber;

  private int firstFieldCount;

  private record ValueColumn(int index, ColumnMapping.Column column) {}

  private CsvInput(ColumnMapping mapping, CsvHeader header, RowConsumer consumer) {
    this.cellRecords = new CellRecordBuffer(consumer);
    this.mapping = mapping;
    this.header = header;
    this.laterHeaders = new LaterHeaderDetector(header, listFieldNames(mapping));
    this.indexColumnCount = (int) header.names().stream().takeWhile(String::isEmpty).count();
    this.namedFieldCount =
        (int) header.names().reversed().stream().dropWhile(String::isEmpty).count();
    Function<String, ColumnMapping.Column> resolver = mapping.createColumnResolver();
    for (int index = 0; index < header.names().size(); index++) {
      String name = header.names().get(index);
      if (name.isEmpty()) {
        continue;
      }
      if (mapping.getSkippedColumns().contains(name) && !listFieldNames(mapping).contains(name)) {
        continue;
      }
      if (indexesByName.put(name, index) != null) {
        throw new IllegalArgumentException(
            "the header names the column %s twice".formatted(FieldText.quoteText(name)));
      }
      if (!mapping.isExported() && mapping.isValueColumn(name)) {
        valueColumns.add(new ValueColumn(index, resolver.apply(name)));
      }
    }
    if (mapping.isExported() && indexesByName.size() != Exporter.CSV_COLUMNS.size()) {
      throw new IllegalArgumentException(
          "expected only the columns %s. Name the others in --skip-columns, or give --key-columns"
              .formatted(Exporter.CSV_COLUMNS));
    }
  }

  /** Throws {@link IllegalArgumentException} if the header or the quoting is wrong. */
  static void readRecords(
      BufferedReader input, LineEndTracker lineEnd, ColumnMapping mapping, RowConsumer consumer)
      throws IOException {
    var csv = new CsvInput(mapping, findHeader(input, mapping, consumer), consumer);
    try {
      csv.readBody(input, lineEnd, consumer);
    } catch (IllegalArgumentException unreadable) {
      csv.cellRecords.submitRow();
      throw unreadable;
    }
    csv.cellRecords.submitRow();
    if (csv.hasSkippedIndexValue) {
      consumer.reportNote(
          "the first %d column(s) have no name, and were skipped as an index. Options can name the first one %s"
              .formatted(csv.indexColumnCount, CsvHeader.formatPositionalName(0)));
    }
  }

  /** Returns the columns that are read by name. */
  private static List<String> listFieldNames(ColumnMapping mapping) {
    return mapping.isExported() ? Exporter.CSV_COLUMNS : mapping.getRequiredColumns();
  }

  private static CsvHeader findHeader(
      BufferedReader input, ColumnMapping mapping, RowConsumer consumer) throws IOException {
    List<String> requiredColumns = mapping.getRequiredColumns();
    List<String> requiredNames =
        Stream.concat(listFieldNames(mapping).stream(), mapping.getSkippedColumns().stream())
            .toList();
    var titlesByLineNumber = new TreeMap<Long, String>();
    long lineNumber = 0;
    for (String line;
        titlesByLineNumber.size() <= MAX_TITLE_LINE_COUNT && (line = input.readLine()) != null; ) {
      long firstLineNumber = ++lineNumber;
      int lineBreakCount =
          line.contains("\"")
              ? CsvHeader.countQuotedLineBreaks(
                  line, Importer.peekPrefix(input, MAX_HEADER_CONTINUATION_LENGTH), requiredNames)
              : 0;
      var record = new StringBuilder(line);
      for (; lineNumber < firstLineNumber + lineBreakCount; lineNumber++) {
        record.append('\n').append(input.readLine());
      }
      String text = record.toString();
      if (CsvHeader.isEmptyRow(text)) {
        continue;
      }
      Optional<CsvHeader> header =
          CsvHeader.parseLine(lineNumber, text, requiredNames)
              .filter(
                  found ->
                      found.names().stream().filter(name -> !name.isEmpty()).count()
                          > requiredColumns.size());
      if (header.isPresent()) {
        FieldText.checkEncoding(text);
        if (CsvHeader.endsInsideQuotes(text, header.get().delimiter())) {
          throw new IllegalArgumentException(
              "the header in line %d has an unclosed or misplaced quote"
                  .formatted(firstLineNumber));
        }
        titlesByLineNumber.forEach(consumer::reportSkippedLine);
        return header.get();
      }
      titlesByLineNumber.put(firstLineNumber, text);
    }
    String expectation =
        requiredColumns.isEmpty()
            ? "give --key-columns, because no header has the columns %s of an exported file"
                .formatted(requiredNames)
            : "found no header with the columns %s and a value column, separated by commas, semicolons, tabs or |"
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

  /** Submits each record when the next has been read, because only the last can be truncated. */
  private void readBody(BufferedReader input, LineEndTracker lineEnd, RowConsumer consumer)
      throws IOException {
    CsvRecord lastRecord = null;
    try (CsvReader<CsvRecord> reader = createReader(input)) {
      for (CsvRecord record : reader) {
        countFields(record);
        if (!submitRecord(lastRecord, consumer)) {
          return;
        }
        checkRecordSequence(record);
        lastRecord = record;
      }
    } catch (CsvParseException exception) {
      if (!submitRecord(lastRecord, consumer)) {
        return;
      }
      // The unreadable record may belong to the row before it.
      String firstSkipped = cellRecords.discardRow().map(line -> "line " + line).orElse("there");
      throw new IllegalArgumentException(
          "the record after line %d has an unclosed or misplaced quote, is truncated, or is too long. Nothing from %s on was imported"
              .formatted(getLineNumber(lastRecord), firstSkipped),
          exception);
    }
    if (lineEnd.isLastLineUnterminated()) {
      handleUnterminatedRecord(lastRecord, consumer);
    } else {
      submitRecord(lastRecord, consumer);
    }
  }

  private void countFields(CsvRecord record) {
    int fieldCount = record.getFieldCount();
    if (fieldCount >= namedFieldCount
        && fieldCount < minFieldCount
        && !header.isRepeatedBy(record.getFields())
        && !record.getFields().stream().allMatch(String::isBlank)) {
      minFieldCount = fieldCount;
      minFieldCountLineNumber = getLineNumber(record);
    }
  }

  /** Throws if {@code record} shows that the records before or after it have other columns. */
  private void checkRecordSequence(CsvRecord record) {
    if (firstFieldCount > minFieldCount) {
      throw new IllegalArgumentException(
          "line %d has %d fields, but the records from line %d on were read with %d. An unquoted delimiter may have shifted their values, so check them. Nothing from line %d on was imported"
              .formatted(
                  minFieldCountLineNumber,
                  minFieldCount,
                  firstLineNumber,
                  firstFieldCount,
                  getLineNumber(record)));
    }
    if (!mapping.hasSingleHeader() && !laterHeaders.acceptRecord(record.getFields())) {
      throw new IllegalArgumentException(
          "line %d is a header with the columns in another order, or with other columns. Nothing from there on was imported: import that part as a file of its own, or give --single-header if the line is a row"
              .formatted(getLineNumber(record)));
    }
  }

  /** {@link Exporter} terminates every record. Other programs often omit the last terminator. */
  private void handleUnterminatedRecord(@Nullable CsvRecord record, RowConsumer consumer) {
    if (header.delimiter() == ',' && header.names().equals(Exporter.CSV_COLUMNS)) {
      passRecord(
          InputRecord.createBadRecord(
              getLineNumber(record),
              "the export seems truncated, because this line has no line break at its end. Export again, or add the line break if the line is complete"),
          record == null ? List.of() : record.getFields(),
          consumer);
    } else if (submitRecord(record, consumer)) {
      consumer.reportNote(
          "the input ends without a line break, and line %d was taken as complete"
              .formatted(getLineNumber(record)));
    }
  }

  /** Ignores an absent or blank {@code record}. Returns false if reading must stop. */
  private boolean submitRecord(@Nullable CsvRecord record, RowConsumer consumer) {
    List<String> fields = record == null ? List.of() : record.getFields();
    long lineNumber = getLineNumber(record);
    return fields.stream().allMatch(String::isBlank)
        || passRecord(
            new InputRecord(lineNumber, () -> parseRecord(lineNumber, fields)), fields, consumer);
  }

  private boolean passRecord(InputRecord record, List<String> fields, RowConsumer consumer) {
    return mapping.isExported()
        ? cellRecords.addRecord(record, fields, requireNonNull(indexesByName.get("key")))
        : consumer.acceptRecords(List.of(record));
  }

  /** Returns the header's line number if {@code record} is null. */
  private long getLineNumber(@Nullable CsvRecord record) {
    return header.lineNumber() + (record == null ? 0 : record.getStartingLineNumber());
  }

  private CsvReader<CsvRecord> createReader(BufferedReader input) {
    return CsvReader.builder()
        .fieldSeparator(header.delimiter())
        .allowUnclosedQuote(false)
        .skipEmptyLines(false)
        .trimWhitespacesAroundQuotes(header.isPadded() || header.hasPaddedQuotes())
        .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
        .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
        .maxBufferSize(MAX_RECORD_LENGTH)
        .build(
            CsvRecordHandler.builder()
                .maxRecordSize(MAX_RECORD_LENGTH)
                .maxFieldSize(MAX_RECORD_LENGTH)
                .fieldModifier(header.isPadded() ? STRIP_UNQUOTED_FIELDS : FieldModifiers.NOP)
                .build(),
            input);
  }

  private InputRow parseRecord(long lineNumber, List<String> fields) {
    checkShape(fields);
    // An empty surplus field may be the last column, which an unquoted delimiter has shifted.
    if (fields.size() > minFieldCount) {
      throw new IllegalArgumentException(
          "it has %d fields, and line %d has %d. Quote a value that contains the delimiter, or remove the surplus delimiter"
              .formatted(fields.size(), minFieldCountLineNumber, minFieldCount));
    }
    if (firstFieldCount == 0) {
      firstLineNumber = lineNumber;
      firstFieldCount = fields.size();
    }
    Function<String, String> getField = name -> fields.get(requireNonNull(indexesByName.get(name)));
    if (mapping.isExported()) {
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
    long timestampMicros = mapping.parseTimestamp(getField);
    for (ValueColumn column : valueColumns) {
      cells.add(mapping.createCell(column.column(), timestampMicros, fields.get(column.index())));
    }
    return new InputRow(lineNumber, mapping.createKey(getField), cells);
  }

  /**
   * After the index, columns without a name are allowed, as spreadsheets save them, only while they
   * are empty.
   */
  private void checkShape(List<String> fields) {
    List<String> names = header.names();
    if (header.isRepeatedBy(fields)) {
      throw new IllegalArgumentException("it repeats the header");
    }
    for (int index = 0; index < Math.max(fields.size(), names.size()); index++) {
      boolean isNamed = index < names.size() && !names.get(index).isEmpty();
      if (isNamed && index >= fields.size()) {
        throw new IllegalArgumentException(
            "it has %d of the header's %d fields, and lacks the column %s"
                .formatted(fields.size(), names.size(), FieldText.quoteText(names.get(index))));
      }
      boolean hasUnnamedValue = !isNamed && index < fields.size() && !fields.get(index).isBlank();
      if (index < indexColumnCount) {
        hasSkippedIndexValue |= hasUnnamedValue;
      } else if (hasUnnamedValue) {
        throw new IllegalArgumentException(
            "the header has no name for field %d, which holds %s. Quote a value that contains the delimiter, or give --skip-columns %s for an unnamed column"
                .formatted(
                    index + 1,
                    FieldText.quoteText(fields.get(index)),
                    CsvHeader.formatPositionalName(index)));
      }
    }
  }
}
