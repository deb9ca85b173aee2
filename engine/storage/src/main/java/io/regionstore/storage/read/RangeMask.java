package io.regionstore.storage.read;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeTombstone;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The keys that a region's range tombstones mask in one of its files. Immutable. */
public final class RangeMask {
  /** Consecutive keys that are all masked or all visible. */
  record Fragment(KeyBounds bounds, boolean isMasked) {}

  /** The highest tombstone sequence from each key to the next. All files of a region share it. */
  private final NavigableMap<byte[], Long> sequencesByStartKey;

  private final long fileSequence;

  private RangeMask(NavigableMap<byte[], Long> sequencesByStartKey, long fileSequence) {
    this.sequencesByStartKey = sequencesByStartKey;
    this.fileSequence = fileSequence;
  }

  /** Returns the mask of a file that precedes all {@code tombstones}, whose sequences ascend. */
  static RangeMask fromTombstones(List<RangeTombstone> tombstones) {
    var sequences = new TreeMap<byte[], Long>(Arrays::compareUnsigned);
    sequences.put(Bytes.EMPTY, 0L);
    for (RangeTombstone tombstone : tombstones) {
      KeyBounds bounds = KeyBounds.of(KeyRange.of(tombstone));
      if (bounds.hasEnd()) {
        sequences.put(bounds.end(), requireNonNull(sequences.floorEntry(bounds.end())).getValue());
        sequences.subMap(bounds.start(), bounds.end()).clear();
      } else {
        sequences.tailMap(bounds.start()).clear();
      }
      sequences.put(bounds.start(), tombstone.getSequence());
    }
    return new RangeMask(sequences, 0);
  }

  /** Returns the mask of {@code file} under the same tombstones. */
  RangeMask forFile(FileReference file) {
    return new RangeMask(sequencesByStartKey, file.getRangeDeleteSequence());
  }

  /** Returns whether a single tombstone masks all of {@code bounds}. */
  public boolean encloses(KeyBounds bounds) {
    Fragment fragment = findFragment(Slice.wrap(bounds.start()));
    return fragment.isMasked
        && Arrays.equals(bounds.intersect(fragment.bounds).end(), bounds.end());
  }

  /** Returns the visible part of {@code rows}, for a compaction, whose cursors cannot seek. */
  public SourceCursor filterRows(SourceCursor rows) {
    return rows.filterEntries(
        new Predicate<>() {
          private Fragment fragment = findFragment(Slice.wrap(Bytes.EMPTY));

          @Override
          public boolean test(Slice key) {
            if (!fragment.bounds.contains(key)) {
              fragment = findFragment(key);
            }
            return !fragment.isMasked;
          }
        });
  }

  Fragment findFragment(Slice key) {
    Map.Entry<byte[], Long> entry =
        requireNonNull(sequencesByStartKey.floorEntry(key.toByteArray()));
    byte[] endKey = sequencesByStartKey.higherKey(entry.getKey());
    return new Fragment(
        new KeyBounds(entry.getKey(), endKey == null ? Bytes.EMPTY : endKey),
        entry.getValue() > fileSequence);
  }
}
