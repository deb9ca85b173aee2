package io.regionstore.storage;

import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.TableSchema;
import java.util.List;

/**
 * One region's part of a flush.
 *
 * @param memtables memtables that no longer change, oldest first. Other regions may share them.
 */
public record FlushInput(TableSchema schema, KeyRange range, List<Memtable> memtables) {}
