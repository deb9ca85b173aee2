package io.regionstore.storage;

import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.TableSchema;
import java.util.List;

/**
 * One region's part of a flush.
 *
 * @param memtables memtables that no longer change, oldest first. Other regions may share them.
 * @param storedBytes the size of the region's files so far
 */
public record FlushInput(
    TableSchema schema, KeyRange range, List<Memtable> memtables, long storedBytes) {
  /** Creates the input of a region without files. */
  public FlushInput(TableSchema schema, KeyRange range, List<Memtable> memtables) {
    this(schema, range, memtables, /* storedBytes= */ 0);
  }
}
