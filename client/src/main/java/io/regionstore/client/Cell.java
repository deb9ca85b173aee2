package io.regionstore.client;

import io.regionstore.protocol.ByteText;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One version of one column. It is equal to another by content. Do not modify its arrays.
 *
 * @param label what {@link RowFilter#applyLabel} attached to the cell, or empty
 */
public record Cell(
    String family, byte[] qualifier, long timestampMicros, byte[] value, String label) {
  /** Creates a cell without a label. */
  public Cell(String family, byte[] qualifier, long timestampMicros, byte[] value) {
    this(family, qualifier, timestampMicros, value, "");
  }

  /** Decodes the value as UTF-8. */
  public String getValueAsString() {
    return new String(value, StandardCharsets.UTF_8);
  }

  /** Decodes the value as an increment stores it: an 8-byte big-endian integer. */
  public long getValueAsLong() {
    if (value.length != Long.BYTES) {
      throw new IllegalStateException(
          "the value has %d bytes, and an integer has 8".formatted(value.length));
    }
    return ByteBuffer.wrap(value).getLong();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Cell cell
        && family.equals(cell.family)
        && Arrays.equals(qualifier, cell.qualifier)
        && timestampMicros == cell.timestampMicros
        && Arrays.equals(value, cell.value)
        && label.equals(cell.label);
  }

  @Override
  public int hashCode() {
    return Objects.hash(
        family, Arrays.hashCode(qualifier), timestampMicros, Arrays.hashCode(value), label);
  }

  @Override
  public String toString() {
    return "%s:%s@%d=%s%s"
        .formatted(
            family,
            ByteText.format(qualifier),
            timestampMicros,
            ByteText.format(value),
            label.isEmpty() ? "" : " [" + label + "]");
  }
}
