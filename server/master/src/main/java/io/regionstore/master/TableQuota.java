package io.regionstore.master;

import static io.regionstore.runtime.StoreException.checkArgument;

/**
 * Rejects a new table whose metadata the master could not hold. The {@link GrowthLimiter} lets
 * existing tables grow somewhat further.
 */
final class TableQuota {
  private static final double HEAP_FRACTION = 0.4;

  /** A snapshot of the cluster map and its history must fit one message of 160 MiB. */
  static final long MAX_SPLIT_KEY_BYTES = 64 << 20;

  private final MetadataState state;
  private final long maxBytes;

  TableQuota(MasterTerm term, MetadataState state) {
    this.state = state;
    maxBytes = (long) (HEAP_FRACTION * term.getHeapBytes());
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code additionalSize} would exceed a limit. */
  void checkCapacity(String tableName, MetadataSize additionalSize) {
    MetadataSize totalSize = state.getTablesSize().addSize(additionalSize);
    checkArgument(
        totalSize.splitKeyBytes() <= MAX_SPLIT_KEY_BYTES,
        "with table '%s', the split keys of all tables would have %d bytes, and the limit is %d: drop a table, or merge regions"
            .formatted(tableName, totalSize.splitKeyBytes(), MAX_SPLIT_KEY_BYTES));
    checkArgument(
        totalSize.heapBytes() <= maxBytes,
        ("with table '%s', the tables' metadata would take %d bytes of the master's heap, and the limit is %d:"
                + " drop or compact a table, merge regions, or raise the heap of every master")
            .formatted(tableName, totalSize.heapBytes(), maxBytes));
  }
}
