package io.regionstore.storage.row;

import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.MutationType;
import io.regionstore.protocol.PackedMutations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the values that a later retention version deletes from one row whose retention versions
 * stay apart.
 *
 * <p>A retired version limit still counts a deleted cell. So a cell is dropped only if its delete
 * also covers all older versions, and otherwise remains with an empty value.
 */
final class DeletedValueEraser {
  private final List<DeltaReader> newerDeletes = new ArrayList<>();

  /**
   * Rewrites the delta from {@code offset} to the end of {@code output}, which is older than the
   * deltas of earlier calls.
   */
  void eraseDeletedValues(ByteWriter output, int offset) {
    if (!newerDeletes.isEmpty()) {
      var original = Slice.wrap(Arrays.copyOfRange(output.getArray(), offset, output.getLength()));
      output.truncate(offset);
      writeWithoutDeletedValues(original, output);
    }

    var delta = new Slice();
    delta.set(output.getArray(), offset, output.getLength() - offset);
    var reader = new DeltaReader();
    reader.reset(delta, 0, null);
    if (reader.hasDelete()) {
      newerDeletes.add(reader);
    }
  }

  private void writeWithoutDeletedValues(Slice delta, ByteWriter output) {
    newerDeletes.forEach(DeltaReader::rewindDeletes);
    var mutation = new MutationCursor();
    mutation.reset(delta.getArray(), delta.getOffset(), delta.getLength());
    while (mutation.advance()) {
      MutationCursor delete =
          mutation.getType() == MutationType.SET_CELL ? findDelete(mutation) : null;
      if (delete == null) {
        output.writeBytes(mutation.getArray(), mutation.getOffset(), mutation.getLength());
      } else if (delete.getType() == MutationType.DELETE_COLUMN
          && delete.getTimestampMicros() > 0) {
        PackedMutations.writeSetCell(
            output,
            mutation.getFamilyId(),
            mutation.copyQualifier(),
            mutation.getTimestampMicros(),
            Bytes.EMPTY);
      }
    }
  }

  private @Nullable MutationCursor findDelete(MutationCursor cell) {
    for (DeltaReader reader : newerDeletes) {
      if (reader.masksCell(cell)) {
        return reader.delete;
      }
    }

    return null;
  }
}
