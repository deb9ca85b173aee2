package io.regionstore.cli;

import io.regionstore.protocol.ByteText;

/** A value for a column. */
record CellAssignment(ColumnName column, byte[] value) {
  /** Parses {@code FAMILY:QUALIFIER=VALUE}, splitting at the first equals sign. */
  static CellAssignment parse(String text) {
    int equalsIndex = text.indexOf('=');
    if (equalsIndex < 0) {
      throw new IllegalArgumentException("expected FAMILY:QUALIFIER=VALUE, got '" + text + "'");
    }
    return new CellAssignment(
        ColumnName.parseColumn(text.substring(0, equalsIndex)),
        ByteText.parse(text.substring(equalsIndex + 1)));
  }
}
