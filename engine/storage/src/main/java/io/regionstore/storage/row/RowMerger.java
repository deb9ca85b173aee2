package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.CellSelection;
import io.regionstore.protocol.Limits;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.TableSchema;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Computes the effect of mutations on one row, outside any store. */
public final class RowMerger {
  /** Bounds the bytes that the batches of one call merge, beyond those of the first two. */
  private static final int MAX_REMERGED_BYTES = 32 << 20;

  /** The batch that takes the next mutation of one column. */
  private static final class ColumnState {
    int batchIndex;
    boolean hasCell;

    /** Only a delete can lower a cell's version number, so only it must see earlier trimming. */
    int assignBatchIndex(MutationType type) {
      if (hasCell && type == MutationType.DELETE_COLUMN) {
        batchIndex++;
      }
      hasCell = type == MutationType.SET_CELL;
      return batchIndex;
    }
  }

  private RowMerger() {}

  /**
   * Returns the packed cells that are visible after {@code packedMutations} have been applied to
   * {@code packedCells}. Retention is enforced after each mutation, so a delete never uncovers a
   * version that an earlier mutation pushed out. See also {@link
   * Retention#checkNoPendingRelaxation}.
   */
  public static byte[] applyMutations(
      byte[] packedCells, byte[] packedMutations, TableSchema schema, long nowMicros) {
    Retention.checkNoPendingRelaxation(schema);
    var filter =
        CellFilter.forRead(
            schema.toBuilder().clearRetiredRules().build(),
            nowMicros,
            CellSelection.getDefaultInstance());
    byte[] cells = applyBatch(packedCells, new Slice(), filter);
    List<ByteWriter> batches = groupIntoBatches(packedMutations);
    long remergedBytes = 0;
    for (int index = 0; index < batches.size(); index++) {
      remergedBytes += index < 2 ? 0 : cells.length;
      Limits.checkLength(
          "merge for alternating puts and deletes of one column",
          remergedBytes,
          MAX_REMERGED_BYTES);
      cells = applyBatch(cells, Slice.wrap(batches.get(index)), filter);
    }
    return cells;
  }

  /**
   * Returns whether one of {@code storedCells} that {@code visibleCells} lacks has a lifetime that
   * depends on its version number. A delete of newer versions may have extended that lifetime.
   */
  public static boolean mayRevealHiddenCell(
      byte[] storedCells, byte[] visibleCells, TableSchema schema) {
    var retention = new Retention(schema, /* nowMicros= */ 0);
    var visible = new VersionCursor(Slice.wrap(visibleCells));
    boolean hasVisibleCell = visible.advance();
    for (var stored = new VersionCursor(Slice.wrap(storedCells)); stored.advance(); ) {
      RetentionRule rule = retention.findRule(stored.cell.getFamilyId());
      if (hasVisibleCell
          && Column.compareColumns(stored.cell, visible.cell) == 0
          && stored.cell.getTimestampMicros() == visible.cell.getTimestampMicros()) {
        hasVisibleCell = visible.advance();
      } else if (rule != null
          && isWithinIntersection(rule, stored.getNewerVersionCount(), /* isOperand= */ false)) {
        return true;
      }
    }
    return hasVisibleCell;
  }

  /** {@code isOperand} is true if {@code rule} is part of an intersection. */
  private static boolean isWithinIntersection(
      RetentionRule rule, int newerVersionCount, boolean isOperand) {
    return rule.hasMaxVersions()
        ? isOperand && Integer.compareUnsigned(newerVersionCount, rule.getMaxVersions()) < 0
        : (rule.hasAnyOf() ? rule.getAnyOf() : rule.getAllOf())
            .getRulesList().stream()
                .anyMatch(
                    operand ->
                        isWithinIntersection(
                            operand, newerVersionCount, isOperand || rule.hasAllOf()));
  }

  /** Returns whether the newest version of a column has expired, if it has the given timestamp. */
  public static boolean isExpired(
      int familyId, long timestampMicros, TableSchema schema, long nowMicros) {
    return new Retention(schema, nowMicros).isFamilyExpired(familyId, timestampMicros);
  }

  /**
   * Returns the fewest batches in which no delete of a column follows a cell of it. Mutations of
   * different columns commute, once those that a later row or family delete undoes are left out.
   */
  private static List<ByteWriter> groupIntoBatches(byte[] mutations) {
    var mutation = new MutationCursor();
    int rowDeleteOffset = 0;
    var deleteOffsetsByFamilyId = new HashMap<Integer, Integer>();
    for (mutation.reset(mutations, 0, mutations.length); mutation.advance(); ) {
      if (mutation.getType() == MutationType.DELETE_ROW) {
        rowDeleteOffset = mutation.getOffset();
      } else if (mutation.getType() == MutationType.DELETE_FAMILY) {
        deleteOffsetsByFamilyId.put(mutation.getFamilyId(), mutation.getOffset());
      }
    }
    var batches = new ArrayList<ByteWriter>();
    var statesByFamilyId = new HashMap<Integer, Map<ByteBuffer, ColumnState>>();
    mutation.reset(mutations, rowDeleteOffset, mutations.length - rowDeleteOffset);
    while (mutation.advance()) {
      MutationType type = mutation.getType();
      if (type != MutationType.DELETE_ROW
          && mutation.getOffset()
              < deleteOffsetsByFamilyId.getOrDefault(mutation.getFamilyId(), 0)) {
        continue;
      }
      int batchIndex = 0;
      if (type == MutationType.SET_CELL || type == MutationType.DELETE_COLUMN) {
        batchIndex =
            statesByFamilyId
                .computeIfAbsent(mutation.getFamilyId(), _ -> new HashMap<>())
                .computeIfAbsent(ByteBuffer.wrap(mutation.copyQualifier()), _ -> new ColumnState())
                .assignBatchIndex(type);
      }
      if (batchIndex == batches.size()) {
        batches.add(new ByteWriter(0));
      }
      batches.get(batchIndex).writeBytes(mutations, mutation.getOffset(), mutation.getLength());
    }
    return batches;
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
