package io.regionstore.client;

import com.google.protobuf.ByteString;
import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.AggregateInput;
import io.regionstore.protocol.ValueEncoding;

/**
 * A column, and how its values encode a number. An aggregate fails with an {@link
 * InvalidRequestException} that names the row if a value does not parse. Immutable.
 */
public final class NumericColumn {
  @InternalApi public final String family;
  // It lacks the family's id.
  @InternalApi public final AggregateInput input;

  private NumericColumn(String family, byte[] qualifier, ValueEncoding encoding, String field) {
    Arguments.checkQualifier(qualifier);
    this.family = family;
    this.input =
        AggregateInput.newBuilder()
            .setQualifier(ByteString.copyFrom(qualifier))
            .setEncoding(encoding)
            .setJsonField(field)
            .build();
  }

  private NumericColumn(String family, AggregateInput input) {
    this.family = family;
    this.input = input;
  }

  /** Returns a column in which a value with a fraction does not parse. */
  public NumericColumn withIntegersOnly() {
    return new NumericColumn(family, input.toBuilder().setRequiresIntegers(true).build());
  }

  /** Values are decimal text, such as {@code -12}, {@code 38.5} or {@code 1e-3}. */
  public static NumericColumn ofText(String family, byte[] qualifier) {
    return new NumericColumn(family, qualifier, ValueEncoding.DECIMAL_TEXT, "");
  }

  public static NumericColumn ofText(String family, String qualifier) {
    return ofText(family, Arguments.encodeUtf8(qualifier));
  }

  /** Values are 8-byte big-endian integers, as an increment writes them. */
  public static NumericColumn ofInt64(String family, byte[] qualifier) {
    return new NumericColumn(family, qualifier, ValueEncoding.BIG_ENDIAN_INT64, "");
  }

  public static NumericColumn ofInt64(String family, String qualifier) {
    return ofInt64(family, Arguments.encodeUtf8(qualifier));
  }

  /** Values are finite 8-byte big-endian doubles. Each counts as its shortest decimal form. */
  public static NumericColumn ofFloat64(String family, byte[] qualifier) {
    return new NumericColumn(family, qualifier, ValueEncoding.BIG_ENDIAN_FLOAT64, "");
  }

  public static NumericColumn ofFloat64(String family, String qualifier) {
    return ofFloat64(family, Arguments.encodeUtf8(qualifier));
  }

  /**
   * Values are JSON objects, whose first top-level member named {@code field} is a number, or a
   * string of one. A cell in which it is absent or null is left out.
   */
  public static NumericColumn ofJsonField(String family, byte[] qualifier, String field) {
    return new NumericColumn(family, qualifier, ValueEncoding.JSON_FIELD, field);
  }

  public static NumericColumn ofJsonField(String family, String qualifier, String field) {
    return ofJsonField(family, Arguments.encodeUtf8(qualifier), field);
  }
}
