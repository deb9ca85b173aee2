package io.regionstore.storage;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.ChangeRecord;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.MutationCursor;
import io.regionstore.protocol.RangeDeleteChange;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.memtable.MemtableChanges;
import io.regionstore.storage.read.SourceCursor;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Collects the changes of a key range between two {@link ChangeKeys} from all sources of a region.
 * A source that stops early lowers the end key, so the page has no gap.
 */
public final class ChangePage {
  private static final int MAX_MEMTABLE_COST_BYTES = 512 << 10;
  private static final int SKIPPED_CHANGE_COST_BYTES = 16;

  private record Entry(ByteString changeKey, ChangeRecord change) {}

  private final KeyRange range;
  private final KeyBounds bounds;
  private final int streamId;
  private final ByteString startKey;
  private final List<Entry> entries = new ArrayList<>();
  private final Slice rowKey = new Slice();
  private final MutationCursor cell = new MutationCursor();
  private ByteString endKey;

  public ChangePage(KeyRange range, int streamId, ByteString startKey, ByteString endKey) {
    this.range = range;
    this.bounds = KeyBounds.of(range);
    this.streamId = streamId;
    this.startKey = startKey;
    this.endKey = endKey;
  }

  ByteString getStartKey() {
    return startKey;
  }

  /** Returns the exclusive end of this page, and the start of the next. */
  public ByteString getEndKey() {
    return endKey;
  }

  public void addMemtable(Memtable memtable, ReadContext context) {
    MemtableChanges.Cursor changes = ((ArenaMemtable) memtable).getChanges().openCursor(startKey);
    byte[] end = endKey.toByteArray();
    long costBytes = 0;
    while (changes.advance() == SourceCursor.Step.ENTRY && changes.key.compareTo(end) < 0) {
      if (costBytes >= MAX_MEMTABLE_COST_BYTES) {
        endBefore(copyBytes(changes.key));
        return;
      }
      costBytes += SKIPPED_CHANGE_COST_BYTES;
      if (containsRow(changes.key)) {
        Slice delta = changes.readDelta();
        context.reserveRowMemory(delta.getLength());
        addRowChange(changes.key, delta);
        costBytes += changes.key.getLength() + delta.getLength();
      }
    }
  }

  public void addRangeDelete(RangeDeleteChange delete) {
    if (delete.getStreamId() != streamId
        || delete.getPosition() < ChangeKeys.getPosition(startKey)) {
      return;
    }
    ByteString changeKey = ChangeKeys.createFirstKey(delete.getPosition());
    KeyRange deletedRange = range.intersect(KeyRange.of(delete));
    if (!deletedRange.isEmpty() && KeyRange.KEY_ORDER.compare(changeKey, startKey) >= 0) {
      entries.add(
          new Entry(
              changeKey,
              ChangeRecord.newBuilder()
                  .setPosition(delete.getPosition())
                  .setKey(deletedRange.start())
                  .setDeletedRangeEndKey(deletedRange.end())
                  .build()));
    }
  }

  /** Returns the changes below the end key, in order. */
  public List<ChangeRecord> listChanges() {
    return entries.stream()
        .filter(entry -> KeyRange.KEY_ORDER.compare(entry.changeKey, endKey) < 0)
        .sorted(Comparator.comparing(Entry::changeKey, KeyRange.KEY_ORDER))
        .map(Entry::change)
        .toList();
  }

  void endBefore(ByteString changeKey) {
    if (KeyRange.KEY_ORDER.compare(changeKey, endKey) < 0) {
      endKey = changeKey;
    }
  }

  boolean containsRow(Slice changeKey) {
    rowKey.set(
        changeKey.getArray(),
        changeKey.getOffset() + ChangeKeys.ROW_KEY_OFFSET,
        changeKey.getLength() - ChangeKeys.ROW_KEY_OFFSET);
    return bounds.contains(rowKey);
  }

  /** Adds a row of {@link MemtableChanges}, unless it belongs to an earlier stream of the table. */
  void addRowChange(Slice changeKey, Slice delta) {
    cell.reset(delta.getArray(), delta.getOffset(), delta.getLength());
    if (cell.advance() && cell.getTimestampMicros() == streamId) {
      ByteString key = copyBytes(changeKey);
      entries.add(
          new Entry(
              key,
              ChangeRecord.newBuilder()
                  .setPosition(ChangeKeys.getPosition(key))
                  .setKey(key.substring(ChangeKeys.ROW_KEY_OFFSET))
                  .setMutations(
                      ByteString.copyFrom(
                          cell.getArray(), cell.getValueOffset(), cell.getValueLength()))
                  .build()));
    }
  }

  private static ByteString copyBytes(Slice slice) {
    return ByteString.copyFrom(slice.getArray(), slice.getOffset(), slice.getLength());
  }
}
