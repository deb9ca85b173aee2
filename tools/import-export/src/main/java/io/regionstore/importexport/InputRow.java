package io.regionstore.importexport;

import io.regionstore.client.Cell;
import java.util.List;

/** The cells that one record of a file holds for one key, and the line at which it starts. */
record InputRow(long lineNumber, byte[] key, List<Cell> cells) {
  /** The timestamp of a cell to which the server assigns one. */
  static final long NO_TIMESTAMP = -1;

  /** Parses a timestamp, or throws {@link IllegalArgumentException}. */
  static long parseTimestamp(String text) {
    try {
      long timestampMicros = Long.parseLong(text);
      if (timestampMicros >= 0) {
        return timestampMicros;
      }
    } catch (NumberFormatException notAnInteger) {
      // The message below names the expected form.
    }
    throw new IllegalArgumentException(
        "expected a timestamp in whole microseconds since 1970, got %s. For another form, give --timestamp-unit, --timestamp-format or --time-zone"
            .formatted(FieldText.quoteText(text)));
  }
}
