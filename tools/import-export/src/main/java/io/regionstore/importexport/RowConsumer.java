package io.regionstore.importexport;

import java.util.function.Supplier;

/** Receives the records of a file, in order. */
interface RowConsumer {
  /**
   * Takes the record at {@code lineNumber}. {@code parser} throws {@link IllegalArgumentException}
   * with the reason if the record is bad.
   *
   * @return false if reading must stop
   */
  boolean acceptRecord(long lineNumber, Supplier<InputRow> parser);

  /** Reports a line that is not data. */
  void reportSkippedLine(long lineNumber, String text);

  /** Reports how ambiguous input was interpreted. It is not an error. */
  void reportNote(String message);
}
