package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * An outline is a stored row without the values of its cells. Which cells a merge outputs does not
 * depend on values, so a merge of outlines shows which large values need not be loaded.
 */
public final class CellHeaders {
  private static final int MAX_OUTLINE_BYTES = 2 << 10;

  private CellHeaders() {}

  /** Returns the outline of {@code storedRow}, or null if it has too many mutations. */
  public static @Nullable Slice createOutline(Slice storedRow) {
    return replaceValues(storedRow, Bytes.EMPTY);
  }

  /** Like {@link #createOutline}, with {@code sourceIndex} as the value of each cell. */
  public static @Nullable Slice createTaggedOutline(Slice storedRow, int sourceIndex) {
    byte[] tag = new byte[Integer.BYTES];
    Bytes.setInt(tag, 0, sourceIndex);
    return replaceValues(storedRow, tag);
  }

  /** Returns the source indexes of the cells in a merge of tagged outlines. */
  public static BitSet collectSourceIndexes(Slice mergedOutline) {
    var sourceIndexes = new BitSet();
    for (MutationCursor mutation = openMutations(mergedOutline); mutation.advance(); ) {
      // DeletedValueEraser removes the tag of a cell whose value is not needed.
      if (mutation.getType() == MutationType.SET_CELL && mutation.getValueLength() > 0) {
        sourceIndexes.set(Bytes.getInt(mutation.getArray(), mutation.getValueOffset()));
      }
    }
    return sourceIndexes;
  }

  private static @Nullable Slice replaceValues(Slice storedRow, byte[] value) {
    var output = new ByteWriter(0);
    RetentionVersions.rewriteDeltas(storedRow, output, delta -> writeDelta(delta, value, output));
    return output.getLength() <= MAX_OUTLINE_BYTES ? Slice.wrap(output) : null;
  }

  /** Stops once {@code output} exceeds {@link #MAX_OUTLINE_BYTES}. */
  private static void writeDelta(Slice delta, byte[] value, ByteWriter output) {
    MutationCursor mutation = openMutations(delta);
    while (output.getLength() <= MAX_OUTLINE_BYTES && mutation.advance()) {
      if (mutation.getType() == MutationType.SET_CELL) {
        PackedMutations.writeSetCell(
            output,
            mutation.getFamilyId(),
            mutation.copyQualifier(),
            mutation.getTimestampMicros(),
            value);
      } else {
        output.writeBytes(mutation.getArray(), mutation.getOffset(), mutation.getLength());
      }
    }
  }

  private static MutationCursor openMutations(Slice mutations) {
    var cursor = new MutationCursor();
    cursor.reset(mutations.getArray(), mutations.getOffset(), mutations.getLength());
    return cursor;
  }
}
