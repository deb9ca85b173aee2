package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.storage.row.ColumnCursor.ColumnDelta;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Removes the values that a later retention version deletes from one row whose retention versions
 * stay apart.
 *
 * <p>A retired version limit still counts a deleted cell. So a cell is dropped only if its delete
 * also covers all older versions, and otherwise remains with an empty value.
 */
final class DeletedValueEraser {
  private final TimestampSet undeletedVersions = new TimestampSet();
  private final MutationCursor mutation = new MutationCursor();

  /** The rewritten deltas, newest first. */
  private final List<ByteWriter> deltaOutputs = new ArrayList<>();

  private DeletedValueEraser() {}

  /** Rewrites the stored row from {@code offset} to the end of {@code output}. */
  static void eraseDeletedValues(ByteWriter output, int offset) {
    var storedRow = new Slice();
    storedRow.set(output.getArray(), offset, output.getLength() - offset);
    var row = new DeltaMerger();
    row.addOlderValue(storedRow, null);
    List<DeltaReader> readers = row.listReaders(0);
    if (readers.stream().limit(readers.size() - 1).noneMatch(DeltaReader::hasDelete)) {
      return;
    }

    Iterator<ByteWriter> deltas = new DeletedValueEraser().rewriteDeltas(readers).iterator();
    output.truncate(offset);
    for (DeltaReader reader : readers) {
      ByteWriter delta = deltas.next();
      RetentionVersions.writeRetentionVersion(
          output,
          reader.getRetentionVersion(),
          () -> output.writeBytes(delta.getArray(), 0, delta.getLength()));
    }
  }

  private List<ByteWriter> rewriteDeltas(List<DeltaReader> readers) {
    for (DeltaReader reader : readers) {
      deltaOutputs.add(reader.copyDeletes());
    }

    for (var columns = new ColumnCursor(readers, CellFilter.KEEP_ALL.spans());
        columns.advance(); ) {
      rewriteColumn(columns.getDeltas());
    }

    return deltaOutputs;
  }

  private void rewriteColumn(List<ColumnDelta> deltas) {
    undeletedVersions.reset(deltas);
    for (int slot = 0; slot < undeletedVersions.getSlotCount(); slot++) {
      undeletedVersions.addSlot(slot);
    }

    long minRetainedMicros = 0;
    for (ColumnDelta delta : deltas) {
      delta.cells.resetCursor(mutation);
      while (mutation.advance() && mutation.getTimestampMicros() >= minRetainedMicros) {
        writeCell(deltaOutputs.get(delta.deltaIndex));
      }

      undeletedVersions.applyDeletes(delta.deletes);
      for (delta.deletes.resetCursor(mutation); mutation.advance(); ) {
        if (mutation.getTimestampMicros() <= 0) {
          minRetainedMicros = Math.max(minRetainedMicros, mutation.getEndTimestampMicros());
        }
      }
    }
  }

  private void writeCell(ByteWriter output) {
    long timestampMicros = mutation.getTimestampMicros();
    if (undeletedVersions.containsSlot(undeletedVersions.findSlot(timestampMicros))) {
      output.writeBytes(mutation.getArray(), mutation.getOffset(), mutation.getLength());
    } else {
      PackedMutations.writeSetCell(
          output, mutation.getFamilyId(), mutation.copyQualifier(), timestampMicros, Bytes.EMPTY);
    }
  }
}
