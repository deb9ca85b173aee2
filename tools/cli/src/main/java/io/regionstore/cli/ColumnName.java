package io.regionstore.cli;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.ByteText;
import org.jspecify.annotations.Nullable;

/** A column, or a whole family if {@code qualifier} is null. */
record ColumnName(String family, byte @Nullable [] qualifier) {
  /** Parses {@code FAMILY} or {@code FAMILY:QUALIFIER}. */
  static ColumnName parseFamilyOrColumn(String text) {
    return text.contains(":") ? parseColumn(text) : new ColumnName(text, null);
  }

  /** Parses {@code FAMILY:QUALIFIER}. The qualifier may be empty or hold further colons. */
  static ColumnName parseColumn(String text) {
    int colonIndex = text.indexOf(':');
    if (colonIndex < 1) {
      throw new IllegalArgumentException("expected FAMILY:QUALIFIER, got '" + text + "'");
    }
    return new ColumnName(
        text.substring(0, colonIndex), ByteText.parse(text.substring(colonIndex + 1)));
  }

  /** Returns the qualifier of a name that {@link #parseColumn} returned. */
  byte[] requireQualifier() {
    return requireNonNull(qualifier);
  }
}
