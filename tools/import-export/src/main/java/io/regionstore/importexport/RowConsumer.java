package io.regionstore.importexport;

import java.util.List;
import java.util.function.Supplier;

/** Receives the records of a file, in order. */
interface RowConsumer {
  /**
   * Takes the record at {@code lineNumber}. {@code parser} throws {@link IllegalArgumentException}
   * with the reason if the record is bad.
   *
   * @return false if reading must stop
   */
  default boolean acceptRecord(long lineNumber, Supplier<InputRow> parser) {
    return acceptRecords(List.of(new InputRecord(lineNumber, parser)));
  }

  /** As {@link #acceptRecord}, for the records of one row. It takes all of them or none. */
  boolean acceptRecords(List<InputRecord> records);

  /** Reports a line that is not data. */
  void reportSkippedLine(long lineNumber, String text);

  /** Reports how ambiguous input was interpreted. It is not an error. */
  void reportNote(String message);
}
