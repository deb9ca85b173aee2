package io.regionstore.importexport;

import io.regionstore.protocol.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Collects the adjacent records of one key in a file with one cell per record, so that a bad record
 * leaves no part of its row in the table.
 */
final class CellRecordBuffer {
  /** The heap of a record's fields and of its parsed cell, without their content. */
  private static final int RECORD_OVERHEAD_BYTES = 256;

  private final RowConsumer consumer;
  private List<InputRecord> records = new ArrayList<>();
  private String key = "";
  private long sizeBytes;

  CellRecordBuffer(RowConsumer consumer) {
    this.consumer = consumer;
  }

  /**
   * Adds {@code record}, whose {@code fields} have its key at {@code keyIndex}. A record that ends
   * at or before its key may be cut there, so it joins the row that it could belong to.
   *
   * @return false if reading must stop
   */
  boolean addRecord(InputRecord record, List<String> fields, int keyIndex) {
    String recordKey = keyIndex < fields.size() ? fields.get(keyIndex) : "";
    boolean mayBeCut = keyIndex == fields.size() - 1 && fields.size() < Exporter.CSV_COLUMNS.size();
    boolean continuesRow =
        keyIndex >= fields.size()
            || (mayBeCut
                ? key.startsWith(removePartialCharacter(recordKey))
                : key.equals(recordKey));
    if (!continuesRow || sizeBytes > Limits.MAX_ROW_BYTES) {
      if (!submitRow()) {
        return false;
      }
      key = recordKey;
    }
    records.add(record);
    sizeBytes += RECORD_OVERHEAD_BYTES + fields.stream().mapToLong(String::length).sum();
    return true;
  }

  private static String removePartialCharacter(String text) {
    return text.endsWith(FieldText.DECODING_ERROR_MARK)
        ? text.substring(0, text.length() - 1)
        : text;
  }

  /** Drops the collected row, and returns its first line. */
  Optional<Long> discardRow() {
    return takeRow().stream().findFirst().map(InputRecord::lineNumber);
  }

  /** Returns false if reading must stop. */
  boolean submitRow() {
    List<InputRecord> row = takeRow();
    return row.isEmpty() || consumer.acceptRecords(row);
  }

  private List<InputRecord> takeRow() {
    List<InputRecord> row = records;
    records = new ArrayList<>();
    sizeBytes = 0;
    return row;
  }
}
