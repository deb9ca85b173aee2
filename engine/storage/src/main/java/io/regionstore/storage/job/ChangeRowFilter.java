package io.regionstore.storage.job;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ChangeFile;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.KeyRange;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Selects the changes of a range of row keys for one change file, and computes their bounds. */
public final class ChangeRowFilter {
  /** Keeps a file's reference small, at the cost of wider bounds for longer keys. */
  private static final int MAX_BOUND_BYTES = 256;

  private final KeyBounds range;
  private final Slice rowKey = new Slice();
  private byte @Nullable [] minPrefix;
  private byte[] maxPrefix = Bytes.EMPTY;

  public ChangeRowFilter(KeyRange range) {
    this.range = KeyBounds.of(range);
  }

  public SourceCursor filterChanges(SourceCursor changes) {
    return changes.filterEntries(this::acceptChange);
  }

  /** Sets the bounds of the changes that the cursors have returned. */
  public ChangeFile.Builder setRowBounds(ChangeFile.Builder file) {
    return file.setStartRowKey(ByteString.copyFrom(Objects.requireNonNull(minPrefix)))
        .setEndRowKey(
            ByteString.copyFrom(
                maxPrefix.length < MAX_BOUND_BYTES
                    ? Slice.wrap(maxPrefix).createSuccessor()
                    : KeyRange.computePrefixEnd(maxPrefix)));
  }

  private boolean acceptChange(Slice changeKey) {
    int offset = changeKey.getOffset() + ChangeKeys.ROW_KEY_OFFSET;
    int length = changeKey.getLength() - ChangeKeys.ROW_KEY_OFFSET;
    rowKey.set(changeKey.getArray(), offset, length);
    if (!range.contains(rowKey)) {
      return false;
    }
    rowKey.set(changeKey.getArray(), offset, Math.min(length, MAX_BOUND_BYTES));
    if (minPrefix == null || rowKey.compareTo(minPrefix) < 0) {
      minPrefix = rowKey.toByteArray();
    }
    if (rowKey.compareTo(maxPrefix) > 0) {
      maxPrefix = rowKey.toByteArray();
    }
    return true;
  }
}
