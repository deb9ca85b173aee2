package io.regionstore.importexport;

import java.util.function.Supplier;

/**
 * One record of a file, before it is parsed.
 *
 * @param parser throws {@link IllegalArgumentException} with the reason if the record is bad
 */
record InputRecord(long lineNumber, Supplier<InputRow> parser) {
  static InputRecord createBadRecord(long lineNumber, String reason) {
    return new InputRecord(
        lineNumber,
        () -> {
          throw new IllegalArgumentException(reason);
        });
  }
}
