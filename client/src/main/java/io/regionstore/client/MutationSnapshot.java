package io.regionstore.client;

import java.util.List;

/**
 * The immutable content of a {@link RowMutation}.
 *
 * @param packedMutations holds {@link PackedMutations} in its first {@code length} bytes. Their
 *     family ids are indexes in {@code families}, plus 1, because the schema is not known yet
 */
record MutationSnapshot(byte[] key, List<String> families, byte[] packedMutations, int length) {
  long estimateHeapBytes() {
    return (long) key.length + packedMutations.length + ClientContext.OPERATION_OVERHEAD_BYTES;
  }
}
