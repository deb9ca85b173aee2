package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import java.util.ArrayList;
import java.util.List;

/**
 * Turns a row's mutations into a delta: the form in which every source stores a row.
 *
 * <pre>
 * delta = DELETE_ROW? (DELETE_FAMILY | DELETE_COLUMN)* SET_CELL*
 * </pre>
 *
 * <p>Deletes ascend by family; a family's own delete is first, and its column deletes follow by
 * qualifier and descending end. Cells ascend by family and qualifier, and then descend by
 * timestamp. Because deletes come first, they mask only older sources. {@link RetentionVersions}
 * describes the header that may precede a delta.
 */
public final class Canonicalizer {
  private static final int MAX_MERGE_WIDTH = 8;

  private final MutationCursor current = new MutationCursor();
  private final MutationCursor previous = new MutationCursor();

  /** Returns the delta that has the effect of {@code mutations}: that slice, if it is a delta. */
  public Slice canonicalize(Slice mutations) {
    if (!RetentionVersions.hasHeader(mutations)) {
      return sortMutations(mutations);
    }
    var content = new Slice();
    int retentionVersion =
        RetentionVersions.readRetentionVersion(
            mutations.getArray(), mutations.getOffset(), content);
    Slice delta = sortMutations(content);
    if (delta.equals(content)) {
      return mutations;
    }
    var output = new ByteWriter(PackedMutations.RETENTION_VERSION_BYTES + delta.getLength());
    PackedMutations.writeRetentionVersion(output, retentionVersion, delta.getLength());
    output.writeBytes(delta.getArray(), delta.getOffset(), delta.getLength());
    return Slice.wrap(output);
  }

  /** Drops the references to the array of the last mutations. */
  public void clearCursors() {
    current.reset(Bytes.EMPTY, 0, 0);
    previous.reset(Bytes.EMPTY, 0, 0);
  }

  private Slice sortMutations(Slice mutations) {
    int endOffset = mutations.getOffset() + mutations.getLength();
    byte[] array = mutations.getArray();
    if (findRunEnd(array, mutations.getOffset(), endOffset) == endOffset) {
      return mutations;
    }
    var runs = new ArrayList<Slice>();
    int offset = mutations.getOffset();
    for (int runCount = 1; offset < endOffset; runCount++) {
      var run = new Slice();
      run.set(array, offset, findRunEnd(array, offset, endOffset) - offset);
      offset = run.getEndOffset();
      runs.add(run);
      // Merging each full group of one level keeps the list logarithmic in runCount.
      for (int count = runCount; count % MAX_MERGE_WIDTH == 0; count /= MAX_MERGE_WIDTH) {
        List<Slice> group = runs.subList(runs.size() - MAX_MERGE_WIDTH, runs.size());
        Slice merged = mergeRuns(group);
        group.clear();
        runs.add(merged);
      }
    }
    return mergeRuns(runs);
  }

  /** Compares two mutations in the order that they have in a delta. */
  static int compareMutations(MutationCursor left, MutationCursor right) {
    int order = Integer.compare(getSectionIndex(left), getSectionIndex(right));
    if (order != 0 || left.getType() == MutationType.DELETE_ROW) {
      return order;
    }
    if (left.getType() == MutationType.DELETE_FAMILY
        || right.getType() == MutationType.DELETE_FAMILY) {
      order = Integer.compare(left.getFamilyId(), right.getFamilyId());
      return order != 0 ? order : left.getType().compareTo(right.getType());
    }
    order = Column.compareColumns(left, right);
    if (order != 0) {
      return order;
    }
    return left.getType() == MutationType.SET_CELL
        ? Long.compare(right.getTimestampMicros(), left.getTimestampMicros())
        : Long.compare(right.getEndTimestampMicros(), left.getEndTimestampMicros());
  }

  /** Returns the end offset of the longest delta that starts at {@code offset}. */
  int findRunEnd(byte[] array, int offset, int endOffset) {
    current.reset(array, offset, endOffset - offset);
    previous.reset(array, offset, endOffset - offset);
    current.advance();
    while (current.advance()) {
      previous.advance();
      if (compareMutations(previous, current) >= 0) {
        return current.getOffset();
      }
    }
    return endOffset;
  }

  private static Slice mergeRuns(List<Slice> runs) {
    if (runs.size() == 1) {
      return runs.getFirst();
    }
    var merger = new DeltaMerger();
    int groupSize = Math.ceilDiv(runs.size(), MAX_MERGE_WIDTH);
    for (int endIndex = runs.size(); endIndex > 0; endIndex -= groupSize) {
      merger.addOlderValue(
          mergeRuns(runs.subList(Math.max(0, endIndex - groupSize), endIndex)), null);
    }
    return merger.mergeToDelta(CellFilter.KEEP_ALL);
  }

  private static int getSectionIndex(MutationCursor mutation) {
    return switch (mutation.getType()) {
      case RETENTION_VERSION ->
          throw new IllegalStateException("a delta contains a retention version header");
      case DELETE_ROW -> 0;
      case DELETE_FAMILY, DELETE_COLUMN -> 1;
      case SET_CELL -> 2;
    };
  }
}
