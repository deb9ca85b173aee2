package io.regionstore.client.internal.core;

import io.regionstore.protocol.ByteText;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The immutable content of a {@code RowMutation}.
 *
 * @param packedMutations holds {@link PackedMutations} in its first {@code length} bytes. Their
 *     family ids are indexes in {@code families}, plus 1, because the schema is not known yet
 * @param roundedCellOffsets the offsets of the cells whose timestamps follow the table's
 *     granularity, or null if there are none
 * @param mayNeedExemption whether the server could take a timestamp for nanoseconds
 */
public record MutationSnapshot(
    byte[] key,
    List<String> families,
    byte[] packedMutations,
    int length,
    @Nullable BitSet roundedCellOffsets,
    boolean mayNeedExemption) {
  public long estimateHeapBytes() {
    return (long) key.length + packedMutations.length + Arguments.OPERATION_OVERHEAD_BYTES;
  }

  @Override
  public String toString() {
    return "MutationSnapshot[key=%s, families=%s, length=%d]"
        .formatted(ByteText.format(key), families, length);
  }
}
