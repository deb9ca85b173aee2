package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;

/**
 * Keeps cells expired after a change to their retention rule.
 *
 * <p>Each change adds the replaced rules to the schema and starts a generation. A write carries the
 * generation in which it was applied, through the log, the memtable and the files:
 *
 * <pre>
 * storedRow = delta | (GENERATION delta)+     newest first; a bare delta has generation 0
 * </pre>
 *
 * <p>Rules that were retired apply to the deltas of their generation and the earlier ones, at the
 * time of their retirement. They never see a later write, whatever its timestamp.
 */
public final class Generations {
  private static final int LENGTH_OFFSET = PackedMutations.GENERATION_BYTES - Integer.BYTES;

  private Generations() {}

  /** Returns the generation of a write under {@code schema}. */
  public static int getCurrent(TableSchema schema) {
    return schema.getRetiredRulesCount();
  }

  static boolean hasHeader(Slice storedRow) {
    return startsWith(storedRow, PackedMutations.GENERATION_TAG);
  }

  private static boolean startsWith(Slice mutations, int tag) {
    return mutations.getLength() > 0 && mutations.getArray()[mutations.getOffset()] == tag;
  }

  /** Returns whether {@code storedRow} masks all older sources. */
  public static boolean hasRowDelete(Slice storedRow) {
    if (!hasHeader(storedRow)) {
      return startsWith(storedRow, PackedMutations.DELETE_ROW_TAG);
    }
    var delta = new Slice();
    for (int offset = storedRow.getOffset();
        offset < storedRow.getEndOffset();
        offset = delta.getEndOffset()) {
      readGeneration(storedRow.getArray(), offset, delta);
    }
    return startsWith(delta, PackedMutations.DELETE_ROW_TAG);
  }

  public static int getEarliest(Slice storedRow) {
    if (!hasHeader(storedRow)) {
      return 0;
    }
    int earliest = Integer.MAX_VALUE;
    var delta = new Slice();
    for (int offset = storedRow.getOffset();
        offset < storedRow.getEndOffset();
        offset = delta.getEndOffset()) {
      earliest = Math.min(earliest, readGeneration(storedRow.getArray(), offset, delta));
    }
    return earliest;
  }

  /** Points {@code delta} at what follows the header at {@code offset}, and returns its number. */
  static int readGeneration(byte[] array, int offset, Slice delta) {
    delta.set(
        array,
        offset + PackedMutations.GENERATION_BYTES,
        Bytes.getInt(array, offset + LENGTH_OFFSET));
    return Bytes.getInt(array, offset + 1);
  }

  /** Appends the stored form of a row whose only delta {@code deltaWriter} appends. */
  static void writeWholeRow(ByteWriter output, int generation, Runnable deltaWriter) {
    if (generation == 0) {
      deltaWriter.run();
    } else {
      writeGeneration(output, generation, deltaWriter);
    }
  }

  /** Appends a header and the delta that {@code deltaWriter} appends, unless that is empty. */
  private static void writeGeneration(ByteWriter output, int generation, Runnable deltaWriter) {
    int offset = output.getLength();
    PackedMutations.writeGeneration(output, generation, 0);
    deltaWriter.run();
    int length = output.getLength() - offset - PackedMutations.GENERATION_BYTES;
    if (length == 0) {
      output.truncate(offset);
    } else {
      Bytes.setInt(output.getArray(), offset + LENGTH_OFFSET, length);
    }
  }

  /** Replaces the earlier generations of {@code row}, which is complete, by what has survived. */
  static void applyRetiredRules(DeltaMerger row, CellFilter filter) {
    TableSchema schema = filter.retention().schema();
    while (row.getDeltaCount() > 0) {
      int startIndex = row.getDeltaCount() - 1;
      int generation = row.getGeneration(startIndex);
      if (generation >= getCurrent(schema)) {
        return;
      }
      while (startIndex > 0 && row.getGeneration(startIndex - 1) <= generation) {
        startIndex--;
      }
      RetiredRules retired = schema.getRetiredRules(generation);
      var survivors = new ByteWriter(0);
      row.selectDeltas(startIndex, row.getDeltaCount())
          .writeCells(
              survivors,
              filter.forRewriteOfSameColumns(
                  new Retention(retired.getRules(), retired.getRetiredAtMicros())));
      row.replaceOldestDeltas(startIndex, Slice.wrap(survivors), generation + 1);
    }
  }

  /**
   * Merges each generation of {@code row} by itself, because the versions that a retired rule
   * counts may lie in older sources. The present version limits skip earlier generations: a later
   * delete, logged under a rule that had no limit, may have removed the versions that they would
   * count.
   */
  static void writeEachGeneration(DeltaMerger row, ByteWriter output, CellFilter filter) {
    int endIndex = 0;
    for (int startIndex = 0; startIndex < row.getDeltaCount(); startIndex = endIndex) {
      int generation = row.getGeneration(startIndex);
      while (endIndex < row.getDeltaCount() && row.getGeneration(endIndex) == generation) {
        endIndex++;
      }
      DeltaMerger deltas = row.selectDeltas(startIndex, endIndex);
      CellFilter generationFilter = selectFilter(filter, generation);
      writeGeneration(
          output, generation, () -> deltas.writeSingleGeneration(output, generationFilter));
    }
  }

  /**
   * The rules of a generation that is newer than the schema are unknown, so it keeps everything.
   */
  private static CellFilter selectFilter(CellFilter filter, int generation) {
    int currentGeneration = getCurrent(filter.retention().schema());
    if (generation < currentGeneration) {
      return filter.forRewriteOfSameColumns(filter.retention().withoutVersionLimits());
    }
    return generation == currentGeneration ? filter : CellFilter.KEEP_ALL;
  }
}
