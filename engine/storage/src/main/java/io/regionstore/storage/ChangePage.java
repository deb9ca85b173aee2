package io.regionstore.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.PackedChanges;
import io.regionstore.protocol.RangeDeleteChange;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Collects the changes of a key range between two {@link ChangeKeys} from all sources of a region.
 * A source that stops early lowers the end key, so the page has no gap. It refers to the memory of
 * its sources, so it is valid within one task of the event loop.
 */
public final class ChangePage {
  /** {@code value} holds a row's mutations, or the end key if {@code deleteStartKey} is present. */
  private record Entry(
      Slice changeKey, long sourcePosition, Slice value, @Nullable ByteString deleteStartKey) {}

  private static final Comparator<Entry> ENTRY_ORDER =
      Comparator.comparing(Entry::changeKey)
          .thenComparing(Entry::deleteStartKey, Comparator.nullsFirst(KeyRange.KEY_ORDER));

  private final KeyRange range;
  private final KeyBounds bounds;
  private final int streamId;
  private final List<Memtable> memtables;
  private final byte[] startKey;
  private final List<Entry> entries = new ArrayList<>();
  private final MutationCursor cell = new MutationCursor();
  private byte[] endKey;

  /** {@code memtables} are those with changes of the region. */
  public ChangePage(
      KeyRange range,
      int streamId,
      List<Memtable> memtables,
      ByteString startKey,
      ByteString endKey) {
    this.range = range;
    this.bounds = KeyBounds.of(range);
    this.streamId = streamId;
    this.memtables = memtables;
    this.startKey = startKey.toByteArray();
    this.endKey = endKey.toByteArray();
  }

  KeyRange getRange() {
    return range;
  }

  List<Memtable> getMemtables() {
    return memtables;
  }

  ByteString getStartKey() {
    return UnsafeByteOperations.unsafeWrap(startKey);
  }

  /** Returns the exclusive end of this page, and the start of the next. */
  public ByteString getEndKey() {
    return UnsafeByteOperations.unsafeWrap(endKey);
  }

  public void addRangeDelete(RangeDeleteChange delete) {
    if (delete.getStreamId() != streamId || delete.getPosition() < Bytes.getLong(startKey, 0)) {
      return;
    }
    Slice changeKey = Slice.wrap(ChangeKeys.createFirstKey(delete.getPosition()).toByteArray());
    KeyRange deletedRange = range.intersect(KeyRange.of(delete));
    if (!deletedRange.isEmpty() && coversChangeKey(changeKey)) {
      entries.add(
          new Entry(
              changeKey,
              PackedChanges.NO_SOURCE_POSITION,
              Slice.wrap(deletedRange.end().toByteArray()),
              deletedRange.start()));
    }
  }

  /** Returns the changes below the end key, in order, as {@link PackedChanges}. */
  public ByteString encodeChanges() {
    entries.removeIf(entry -> !coversChangeKey(entry.changeKey));
    entries.sort(ENTRY_ORDER);
    int maxBytes = 0;
    for (Entry entry : entries) {
      maxBytes +=
          PackedChanges.MAX_OVERHEAD_BYTES + entry.changeKey.getLength() + entry.value.getLength();
    }
    var output = new ByteWriter(maxBytes);
    for (Entry entry : entries) {
      Slice key = entry.changeKey;
      long position = Bytes.getLong(key.getArray(), key.getOffset());
      if (entry.deleteStartKey == null) {
        PackedChanges.writeRowHeader(output, position, entry.sourcePosition);
        output.writeField(
            key.getArray(),
            key.getOffset() + ChangeKeys.ROW_KEY_OFFSET,
            key.getLength() - ChangeKeys.ROW_KEY_OFFSET);
      } else {
        PackedChanges.writeRangeDeleteHeader(output, position);
        output.writeField(entry.deleteStartKey.toByteArray());
      }
      entry.value.writeField(output);
    }
    return UnsafeByteOperations.unsafeWrap(output.getArray(), 0, output.getLength());
  }

  /** Lowers the end key so that the page has no change. Returns whether it had one. */
  public boolean endBeforeFirstChange() {
    Optional<Slice> firstKey =
        entries.stream()
            .map(Entry::changeKey)
            .filter(this::coversChangeKey)
            .min(Comparator.naturalOrder());
    firstKey.ifPresent(
        key ->
            endBefore(ChangeKeys.createFirstKey(Bytes.getLong(key.getArray(), key.getOffset()))));
    return firstKey.isPresent();
  }

  /** Lowers the end key to {@code changeKey}, but not below the start key. */
  void endBefore(ByteString changeKey) {
    Slice key = Slice.wrap(changeKey.toByteArray());
    if (key.compareTo(endKey) < 0) {
      endKey = key.compareTo(startKey) < 0 ? startKey : key.getArray();
    }
  }

  public boolean hasKeys() {
    return Arrays.compareUnsigned(startKey, endKey) < 0;
  }

  boolean coversChangeKey(Slice changeKey) {
    return changeKey.compareTo(startKey) >= 0 && changeKey.compareTo(endKey) < 0;
  }

  /** Adds a row of a change file, unless it has another key range or an earlier stream. */
  void addFileRow(Slice changeKey, Slice delta) {
    var rowKey = new Slice();
    rowKey.set(
        changeKey.getArray(),
        changeKey.getOffset() + ChangeKeys.ROW_KEY_OFFSET,
        changeKey.getLength() - ChangeKeys.ROW_KEY_OFFSET);
    cell.reset(delta.getArray(), delta.getOffset(), delta.getLength());
    if (bounds.contains(rowKey) && cell.advance()) {
      var mutations = new Slice();
      mutations.set(cell.getArray(), cell.getValueOffset(), cell.getValueLength());
      addRowChange(
          changeKey,
          (int) cell.getTimestampMicros(),
          cell.getQualifierLength() == 0
              ? PackedChanges.NO_SOURCE_POSITION
              : Bytes.getLong(cell.copyQualifier(), 0),
          mutations);
    }
  }

  /** Keeps both slices, unless the change belongs to an earlier stream of the table. */
  void addRowChange(Slice changeKey, int changeStreamId, long sourcePosition, Slice mutations) {
    if (changeStreamId == streamId) {
      entries.add(new Entry(changeKey, sourcePosition, mutations, null));
    }
  }
}
