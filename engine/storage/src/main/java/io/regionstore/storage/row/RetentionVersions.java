package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.PackedMutations;
import io.regionstore.protocol.TableSchema;
import java.util.function.Consumer;

/**
 * Keeps cells expired after a change to their retention rule.
 *
 * <p>Each change adds the replaced rules to the schema and starts a retention version. A write
 * carries the retention version in which it was applied, through the log, the memtable and the
 * files:
 *
 * <pre>
 * storedRow = delta | (RETENTION_VERSION delta)+     newest first; a bare delta has retention version 0
 * </pre>
 *
 * <p>Rules that were retired apply to the deltas of their retention version and the earlier ones,
 * at the time of their retirement. They never see a later write, whatever its timestamp.
 */
public final class RetentionVersions {
  private static final int LENGTH_OFFSET = PackedMutations.RETENTION_VERSION_BYTES - Integer.BYTES;

  /** {@link DeltaMerger} compares all of its deltas for each cell. */
  private static final int MAX_MERGE_WIDTH = 16;

  private RetentionVersions() {}

  /** Returns the retention version of a write under {@code schema}. */
  public static int getCurrent(TableSchema schema) {
    return schema.getRetiredRulesCount();
  }

  static boolean hasHeader(Slice storedRow) {
    return startsWith(storedRow, PackedMutations.RETENTION_VERSION_TAG);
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
      readRetentionVersion(storedRow.getArray(), offset, delta);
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
      earliest = Math.min(earliest, readRetentionVersion(storedRow.getArray(), offset, delta));
    }
    return earliest;
  }

  /** Points {@code delta} at what follows the header at {@code offset}, and returns its number. */
  static int readRetentionVersion(byte[] array, int offset, Slice delta) {
    delta.set(
        array,
        offset + PackedMutations.RETENTION_VERSION_BYTES,
        Bytes.getInt(array, offset + LENGTH_OFFSET));
    return Bytes.getInt(array, offset + 1);
  }

  /** Appends the stored form of a row whose only delta {@code deltaWriter} appends. */
  static void writeWholeRow(ByteWriter output, int retentionVersion, Runnable deltaWriter) {
    if (retentionVersion == 0) {
      deltaWriter.run();
    } else {
      writeRetentionVersion(output, retentionVersion, deltaWriter);
    }
  }

  /** Appends {@code storedRow}, with each delta replaced by what {@code deltaWriter} appends. */
  static void rewriteDeltas(Slice storedRow, ByteWriter output, Consumer<Slice> deltaWriter) {
    if (!hasHeader(storedRow)) {
      deltaWriter.accept(storedRow);
      return;
    }
    var delta = new Slice();
    for (int offset = storedRow.getOffset();
        offset < storedRow.getEndOffset();
        offset = delta.getEndOffset()) {
      int retentionVersion = readRetentionVersion(storedRow.getArray(), offset, delta);
      writeRetentionVersion(output, retentionVersion, () -> deltaWriter.accept(delta));
    }
  }

  /** Appends a header and the delta that {@code deltaWriter} appends, unless that is empty. */
  static void writeRetentionVersion(ByteWriter output, int retentionVersion, Runnable deltaWriter) {
    int offset = output.getLength();
    PackedMutations.writeRetentionVersion(output, retentionVersion, 0);
    deltaWriter.run();
    int length = output.getLength() - offset - PackedMutations.RETENTION_VERSION_BYTES;
    if (length == 0) {
      output.truncate(offset);
    } else {
      Bytes.setInt(output.getArray(), offset + LENGTH_OFFSET, length);
    }
  }

  /**
   * Replaces the earlier retention versions of {@code row}, which is complete, by what has
   * survived.
   */
  static void applyRetiredRules(DeltaMerger row, CellFilter filter) {
    int startIndex = findFirstReplayedDelta(row, filter);
    if (startIndex == row.getDeltaCount()) {
      return;
    }

    TableSchema schema = filter.retention().schema();
    RetiredRuleCombiner rules = row.getRuleCombiner(schema);
    var replayer =
        new ColumnReplayer(
            row.listReaders(startIndex),
            filter,
            (column, startVersion, endVersion, versions) ->
                rules.countExpiredVersions(
                    column.getFamilyId(), startVersion, endVersion, versions));
    var survivors = new ByteWriter(0);
    while (replayer.replayNextColumn()) {
      replayer.writeSurvivors(survivors);
    }

    row.replaceOldestDeltas(startIndex, Slice.wrap(survivors), getCurrent(schema));
  }

  /**
   * Returns the index of the newest delta that {@link #applyRetiredRules} replaces, or the number
   * of deltas. A filter that lacks the retired rules can also meet one delta per retention version.
   */
  static int findFirstReplayedDelta(DeltaMerger row, CellFilter filter) {
    if (row.getDeltaCount() > MAX_MERGE_WIDTH && row.isNewerThanSchema(filter)) {
      return 0;
    }

    int currentVersion = getCurrent(filter.retention().schema());
    int index = row.getDeltaCount();
    while (index > 0 && row.getRetentionVersion(index - 1) < currentVersion) {
      index--;
    }

    return index;
  }

  /**
   * Merges each retention version of {@code row} by itself, because the versions that a retired
   * rule counts may lie in older sources. The present version limits skip earlier retention
   * versions: a later delete, logged under a rule that had no limit, may have removed the versions
   * that they would count.
   */
  static void writeEachRetentionVersion(DeltaMerger row, ByteWriter output, CellFilter filter) {
    int offset = output.getLength();
    int versionCount = 0;
    int endIndex = 0;
    for (int startIndex = 0; startIndex < row.getDeltaCount(); startIndex = endIndex) {
      int retentionVersion = row.getRetentionVersion(startIndex);
      while (endIndex < row.getDeltaCount()
          && row.getRetentionVersion(endIndex) == retentionVersion) {
        endIndex++;
      }
      DeltaMerger deltas = row.selectDeltas(startIndex, endIndex);
      CellFilter retentionVersionFilter = selectFilter(filter, retentionVersion);
      writeRetentionVersion(
          output,
          retentionVersion,
          () -> deltas.writeSingleRetentionVersion(output, retentionVersionFilter));
      versionCount++;
    }

    if (versionCount > 1) {
      DeletedValueEraser.eraseDeletedValues(output, offset);
    }
  }

  /**
   * The rules of a retention version that is newer than the schema are unknown, so it keeps
   * everything.
   */
  private static CellFilter selectFilter(CellFilter filter, int retentionVersion) {
    int currentRetentionVersion = getCurrent(filter.retention().schema());
    if (retentionVersion < currentRetentionVersion) {
      return filter.forRewriteOfSameColumns(filter.retention().withoutVersionLimits());
    }
    return retentionVersion == currentRetentionVersion ? filter : CellFilter.KEEP_ALL;
  }
}
