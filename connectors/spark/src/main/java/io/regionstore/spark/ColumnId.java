package io.regionstore.spark;

import java.io.Serializable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A family and qualifier, equal by content. */
record ColumnId(String family, byte[] qualifier) implements Serializable {
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ColumnId column
        && Arrays.equals(qualifier, column.qualifier)
        && family.equals(column.family);
  }

  @Override
  public int hashCode() {
    return 31 * family.hashCode() + Arrays.hashCode(qualifier);
  }
}
