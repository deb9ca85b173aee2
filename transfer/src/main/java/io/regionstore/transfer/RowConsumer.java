package io.regionstore.transfer;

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

  /** Reports that the last line was accepted, although it cannot be told from a truncated one. */
  void reportUnterminatedLine(long lineNumber);
}
