package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Protects the cells that a retired rule expires only at its provisional retirement time. They are
 * live again if the master lowers that time after a correction of the clocks.
 */
public final class ProvisionalRetirements {
  private final CellFilter filter;
  private final CellFilter earliestFilter;

  private ProvisionalRetirements(CellFilter filter, TableSchema earliestSchema) {
    this.filter = filter;
    earliestFilter = CellFilter.forRewrite(earliestSchema, filter.retention().nowMicros());
  }

  /**
   * Returns nothing if every retirement time in the schema of the rewrite {@code filter} is final.
   */
  public static Optional<ProvisionalRetirements> findForRewrite(CellFilter filter) {
    return findEarliestSchema(filter.retention().schema())
        .map(earliestSchema -> new ProvisionalRetirements(filter, earliestSchema));
  }

  /** Returns {@code schema} with each provisional time at its minimum, if it has such a time. */
  public static Optional<TableSchema> findEarliestSchema(TableSchema schema) {
    if (schema.getRetiredRulesList().stream().noneMatch(RetiredRules::hasMinRetiredAtMicros)) {
      return Optional.empty();
    }
    TableSchema.Builder earliest = schema.toBuilder();
    earliest.getRetiredRulesBuilderList().stream()
        .filter(RetiredRules.Builder::hasMinRetiredAtMicros)
        .forEach(rules -> rules.setRetiredAtMicros(rules.getMinRetiredAtMicros()));
    return Optional.of(earliest.build());
  }

  /**
   * As {@link DeltaMerger#writeOldestDelta}. A row whose content depends on a provisional time
   * keeps its retention versions, with only the cells that survive at either end of the interval.
   */
  public void writeOldestDelta(DeltaMerger row, ByteWriter output) {
    if (row.isNewerThanSchema(filter) || !hasRetiredVersion(row)) {
      row.writeOldestDelta(output, filter);
      return;
    }
    Slice storedRow = row.mergeToDelta(filter);
    byte[] cells = resolveCells(storedRow, filter);
    byte[] earliestCells = resolveCells(storedRow, earliestFilter);
    if (Arrays.equals(cells, earliestCells)) {
      RetentionVersions.writeWholeRow(
          output, getCurrentVersion(), () -> output.writeBytes(cells, 0, cells.length));
      return;
    }
    var survivors = new HashSet<ByteBuffer>();
    visitMutations(cells, survivors::add);
    visitMutations(earliestCells, survivors::add);
    RetentionVersions.rewriteDeltas(
        storedRow,
        output,
        delta ->
            visitMutations(
                delta.toByteArray(),
                mutation -> {
                  if (survivors.contains(mutation)) {
                    output.writeBytes(
                        mutation.array(),
                        mutation.arrayOffset() + mutation.position(),
                        mutation.remaining());
                  }
                }));
  }

  /**
   * Returns whether the cells of {@code row}, which this consumes, depend on a provisional time.
   */
  boolean affectsRow(DeltaMerger row) {
    Slice storedRow = row.mergeToDelta(filter);
    return !Arrays.equals(resolveCells(storedRow, filter), resolveCells(storedRow, earliestFilter));
  }

  private boolean hasRetiredVersion(DeltaMerger row) {
    return row.getDeltaCount() > 0
        && row.getRetentionVersion(row.getDeltaCount() - 1) < getCurrentVersion();
  }

  private int getCurrentVersion() {
    return RetentionVersions.getCurrent(filter.retention().schema());
  }

  private static byte[] resolveCells(Slice storedRow, CellFilter cellFilter) {
    var merger = new DeltaMerger();
    merger.addOlderValue(storedRow, null);
    var cells = new ByteWriter(0);
    merger.writeCells(cells, cellFilter);
    return cells.toByteArray();
  }

  private static void visitMutations(byte[] mutations, Consumer<ByteBuffer> visitor) {
    var cursor = new MutationCursor();
    for (cursor.reset(mutations, 0, mutations.length); cursor.advance(); ) {
      visitor.accept(ByteBuffer.wrap(mutations, cursor.getOffset(), cursor.getLength()));
    }
  }
}
