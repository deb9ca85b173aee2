package io.regionstore.importexport;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * How to read a file.
 *
 * @param keyColumns the columns that form the key. Empty for a file that {@link Exporter} wrote
 * @param skippedColumns the columns that are not stored
 * @param family the family of the other columns. If empty, a column is named {@code
 *     FAMILY:QUALIFIER}, or belongs to the table's only family
 * @param timestampColumn empty if the server assigns the timestamps, or the file is an export
 * @param encoding applies unless the file starts with a byte order mark
 * @param hasEscapes whether {@code \xNN} is one byte. It always is in an exported file
 * @param hasSingleHeader whether a CSV record that resembles another header is a row
 * @param maxErrorCount the number of bad rows after which reading stops
 */
public record ImportOptions(
    List<String> keyColumns,
    List<String> skippedColumns,
    String family,
    String timestampColumn,
    TimestampOptions timestamps,
    Charset encoding,
    boolean hasEscapes,
    boolean hasSingleHeader,
    int maxErrorCount) {
  public static final int DEFAULT_MAX_ERROR_COUNT = 100;

  /** Returns the defaults of all other options. */
  public static ImportOptions forKeyColumns(List<String> keyColumns) {
    return new ImportOptions(
        keyColumns,
        List.of(),
        "",
        "",
        TimestampOptions.DEFAULT,
        StandardCharsets.UTF_8,
        /* hasEscapes= */ false,
        /* hasSingleHeader= */ false,
        DEFAULT_MAX_ERROR_COUNT);
  }

  /** Returns whether the records have the fields that {@link Exporter} writes. */
  boolean isExport() {
    return keyColumns.isEmpty();
  }
}
