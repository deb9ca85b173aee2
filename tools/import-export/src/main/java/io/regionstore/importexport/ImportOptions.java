package io.regionstore.importexport;

import java.nio.charset.Charset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to read a file.
 *
 * @param keyColumns the columns that form the key. Empty for a file that {@link Exporter} wrote
 * @param family the family of the other columns. If empty, a column is named {@code
 *     FAMILY:QUALIFIER}, or belongs to the table's only family
 * @param timestampColumn null if the server assigns the timestamps, or the file is an export
 * @param encoding applies unless the file starts with a byte order mark
 * @param hasEscapes whether {@code \xNN} is one byte. It always is in an exported file
 * @param maxErrorCount the number of bad rows after which reading stops
 */
public record ImportOptions(
    List<String> keyColumns,
    String family,
    @Nullable TimestampColumn timestampColumn,
    Charset encoding,
    boolean hasEscapes,
    int maxErrorCount) {
  /** Returns whether the records have the fields that {@link Exporter} writes. */
  boolean isExport() {
    return keyColumns.isEmpty();
  }
}
