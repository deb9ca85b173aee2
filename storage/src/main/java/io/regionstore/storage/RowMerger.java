package io.regionstore.storage;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.TableSchema;

/** Computes the effect of mutations on one row, outside any store. */
public final class RowMerger {
  private RowMerger() {}

  /**
   * Returns the packed cells that are visible after {@code packedMutations} have been applied to
   * {@code packedCells}. Retention is enforced after each mutation, so a delete never uncovers a
   * version that an earlier mutation pushed out.
   */
  public static byte[] applyMutations(
      byte[] packedCells, byte[] packedMutations, TableSchema schema, long nowMicros) {
    var filter =
        CellFilter.forRead(
            schema.toBuilder().clearRetiredRules().build(),
            nowMicros,
            CellSelection.getDefaultInstance());
    var mutation = new MutationCursor();
    mutation.reset(packedMutations, 0, packedMutations.length);
    var batch = new Slice();
    byte[] cells = applyBatch(packedCells, batch, filter);
    // Only a column delete can lower a cell's version number, so only it must see earlier trimming.
    int batchOffset = 0;
    boolean batchHasCell = false;
    while (mutation.advance()) {
      if (batchHasCell && mutation.getType() == MutationType.DELETE_COLUMN) {
        batch.set(packedMutations, batchOffset, mutation.getOffset() - batchOffset);
        cells = applyBatch(cells, batch, filter);
        batchOffset = mutation.getOffset();
        batchHasCell = false;
      }
      batchHasCell |= mutation.getType() == MutationType.SET_CELL;
    }
    batch.set(packedMutations, batchOffset, packedMutations.length - batchOffset);
    return applyBatch(cells, batch, filter);
  }

  /** Returns whether the newest version of a column has expired, if it has the given timestamp. */
  public static boolean isExpired(
      int familyId, long timestampMicros, TableSchema schema, long nowMicros) {
    return new Retention(schema, nowMicros).isFamilyExpired(familyId, timestampMicros);
  }

  private static byte[] applyBatch(byte[] cells, Slice mutations, CellFilter filter) {
    var merger = new DeltaMerger();
    merger.addOlderValue(new Canonicalizer().canonicalize(mutations), null);
    merger.addOlderValue(Slice.wrap(cells), null);
    var output = new ByteWriter(cells.length + mutations.getLength());
    merger.writeCells(output, filter);
    return output.toByteArray();
  }
}
