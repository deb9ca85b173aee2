package io.regionstore.importexport;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import de.siegmar.fastcsv.writer.CsvWriter;
import de.siegmar.fastcsv.writer.LineDelimiter;
import io.regionstore.client.Cell;
import io.regionstore.client.Row;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.TimestampUnit;
import java.io.IOException;
import java.io.Writer;
import java.util.List;

/**
 * Streams rows out in a form that {@link Importer} restores byte for byte, with their timestamps.
 */
public final class Exporter {
  /** CSV has one record per cell, since a table has no fixed set of columns or versions. */
  static final List<String> CSV_COLUMNS =
      List.of("key", "family", "qualifier", "timestamp", "value");

  private interface RowWriter {
    void writeRow(Row row) throws IOException;
  }

  private Exporter() {}

  /** Returns the number of rows. */
  public static long writeCsv(Iterable<Row> rows, Writer output, Progress progress)
      throws IOException {
    CsvWriter csv =
        CsvWriter.builder().lineDelimiter(LineDelimiter.LF).build(output).writeRecord(CSV_COLUMNS);
    long rowCount =
        writeRows(
            rows,
            progress,
            row -> {
              String key = FieldText.formatForSpreadsheet(row.getKey());
              for (Cell cell : row.getCells()) {
                csv.writeRecord(
                    key,
                    cell.family(),
                    FieldText.formatForSpreadsheet(cell.qualifier()),
                    Long.toString(cell.timestampMicros()),
                    FieldText.formatForSpreadsheet(cell.value()));
              }
            });
    csv.flush();
    return rowCount;
  }

  /** Writes each row as {@code scan --format json} prints it, and returns the number of rows. */
  public static long writeJsonLines(Iterable<Row> rows, Writer output, Progress progress)
      throws IOException {
    JsonGenerator json = new JsonFactory().setRootValueSeparator("").createGenerator(output);
    long rowCount = writeRows(rows, progress, row -> writeJsonRow(json, row));
    json.flush();
    return rowCount;
  }

  /** Returns whether an import accepts {@code timestamp} only with --allow-any-timestamp. */
  static boolean needsImportOption(long timestamp) {
    return TimestampUnit.NANOSECONDS.isProbableUnitOf(timestamp);
  }

  private static void writeJsonRow(JsonGenerator json, Row row) throws IOException {
    json.writeStartObject();
    json.writeStringField("key", ByteText.format(row.getKey()));
    json.writeArrayFieldStart("cells");
    for (Cell cell : row.getCells()) {
      json.writeStartObject();
      json.writeStringField("family", cell.family());
      json.writeStringField("qualifier", ByteText.format(cell.qualifier()));
      json.writeNumberField("timestamp", cell.timestampMicros());
      json.writeStringField("value", ByteText.format(cell.value()));
      json.writeEndObject();
    }
    json.writeEndArray();
    json.writeEndObject();
    json.writeRaw('\n');
  }

  private static long writeRows(Iterable<Row> rows, Progress progress, RowWriter writer)
      throws IOException {
    long rowCount = 0;
    boolean hasPrintedNote = false;
    for (Row row : rows) {
      writer.writeRow(row);
      if (!hasPrintedNote
          && row.getCells().stream().anyMatch(cell -> needsImportOption(cell.timestampMicros()))) {
        hasPrintedNote = true;
        progress.printMessage(
            "note: the row '%s' has a timestamp that looks like nanoseconds, so 'import' needs --allow-any-timestamp"
                .formatted(ByteText.format(row.getKey())));
      }
      progress.update(++rowCount);
    }
    return rowCount;
  }
}
