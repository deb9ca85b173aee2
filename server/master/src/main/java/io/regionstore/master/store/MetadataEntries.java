package io.regionstore.master.store;

import io.regionstore.coordination.StoredMessages;
import io.regionstore.protocol.ByteReader;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.protocol.RuleInterner;
import io.regionstore.protocol.ScanResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * The row entries of the metadata table. Each row has the key that {@link MetadataRows} derives,
 * and one cell, {@code metadata:row}, with a {@link MetadataRow}.
 */
public final class MetadataEntries {
  static final int FAMILY_ID = 1;
  private static final byte[] QUALIFIER = "row".getBytes(StandardCharsets.UTF_8);

  private MetadataEntries() {}

  /** Returns one row entry for each of {@code changes}. */
  public static ByteWriter encodeChanges(List<RowChange> changes) {
    var entries = new ByteWriter(1024);
    var mutations = new ByteWriter(1024);
    for (RowChange change : changes) {
      mutations.truncate(0);
      PackedMutations.writeDeleteRow(mutations);
      if (!change.isRemoval()) {
        PackedMutations.writeSetCell(
            mutations,
            FAMILY_ID,
            QUALIFIER,
            /* timestampMicros= */ 0,
            change.newRow().toByteArray());
      }
      RowEntryCursor.writeEntry(
          entries,
          change.key().getBytes(StandardCharsets.UTF_8),
          RowEntryCursor.NO_CLIENT_ID,
          /* operationTimeNanos= */ 0,
          new byte[0],
          mutations);
    }
    return entries;
  }

  /** Returns the combined effect of the remaining {@code entries}. */
  public static MetadataEdit decodeEdit(RowEntryCursor entries) {
    var edit = new MetadataEdit();
    var mutations = new MutationCursor();
    while (entries.advance()) {
      var key = new String(entries.copyKey(), StandardCharsets.UTF_8);
      mutations.reset(
          entries.getArray(), entries.getMutationsOffset(), entries.getMutationsLength());
      while (mutations.advance()) {
        if (mutations.getType() == MutationType.DELETE_ROW) {
          edit.getRowsByKey().put(key, RowChange.ABSENT);
        } else if (mutations.getType() == MutationType.SET_CELL) {
          edit.putRow(parseRow(mutations));
        }
      }
    }
    return edit;
  }

  /** Returns the rows of a scan of the metadata table. */
  public static List<MetadataRow> decodeRows(ScanResponse page) {
    byte[] rows = page.getRows().toByteArray();
    var decodedRows = new ArrayList<MetadataRow>();
    var reader = new ByteReader();
    var cells = new MutationCursor();
    reader.reset(rows, 0, rows.length);
    while (reader.hasRemaining()) {
      reader.skipBytes(reader.readVarint()); // The key follows from the value.
      int cellsLength = reader.readVarint();
      cells.reset(rows, reader.skipBytes(cellsLength), cellsLength);
      while (cells.advance()) {
        decodedRows.add(parseRow(cells));
      }
    }
    return decodedRows;
  }

  private static MetadataRow parseRow(MutationCursor cell) {
    MetadataRow row =
        StoredMessages.parse(MetadataRow.parser(), cell.copyValue(), "a metadata row");
    // A snapshot shares its table's schema in the master that has admitted it, so a load must too.
    if (row.getSnapshot().hasSchema()) {
      return MetadataRows.of(
          row.getSnapshot().toBuilder()
              .setSchema(RuleInterner.internSchema(row.getSnapshot().getSchema()))
              .build());
    }
    return row.hasTable()
        ? MetadataRows.of(
            row.getTable().toBuilder()
                .setSchema(RuleInterner.internSchema(row.getTable().getSchema()))
                .build())
        : row;
  }
}
