package io.regionstore.storage;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.SeriesBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The memtables and files of a region, each newest first, and the cursors over them.
 *
 * @param bounds the region's range, which limits what is seen of every source
 */
record SourceSet(
    BlockLoader loader, KeyBounds bounds, List<ArenaMemtable> memtables, List<BoundedFile> files) {
  /** A reference with its keys as arrays. The bounds lie within the region's. */
  record BoundedFile(
      FileReference reference, KeyBounds bounds, byte[] minSuffix, byte[] endSuffix) {
    static BoundedFile of(FileReference reference, KeyBounds regionBounds) {
      SeriesBounds series = reference.getSeriesBounds();
      return new BoundedFile(
          reference,
          KeyBounds.of(reference).intersect(regionBounds),
          series.getMinSuffix().toByteArray(),
          Slice.wrap(series.getMaxSuffix().toByteArray()).createSuccessor());
    }

    /** Returns bounds on the keys with {@code seriesPrefix}, or on all keys if that is empty. */
    KeyBounds getBounds(byte[] seriesPrefix) {
      if (seriesPrefix.length == 0
          || reference.getSeriesBounds().getPrefixLength() != seriesPrefix.length) {
        return bounds;
      }
      return bounds.intersect(
          new KeyBounds(
              Bytes.concatenate(seriesPrefix, minSuffix),
              Bytes.concatenate(seriesPrefix, endSuffix)));
    }
  }

  /** Returns the set of the given sources, each list oldest first. */
  static SourceSet of(
      BlockLoader loader, KeyRange range, List<Memtable> memtables, List<FileReference> files) {
    KeyBounds bounds = KeyBounds.of(range);
    return new SourceSet(
        loader,
        bounds,
        memtables.reversed().stream().map(ArenaMemtable.class::cast).toList(),
        files.reversed().stream()
            .map(file -> BoundedFile.of(file, bounds))
            .filter(file -> !file.bounds().isEmpty())
            .toList());
  }

  /**
   * Returns the rows in {@code scanBounds}, which lie within the region's. A file is not touched
   * before the merge reaches the first key that it can hold.
   */
  MergingCursor openRows(
      KeyBounds scanBounds,
      boolean isReverse,
      int seriesPrefixLength,
      int expectedRowCount,
      RequestContext context) {
    var cursors = new ArrayList<SourceCursor>(memtables.size() + files.size());
    for (ArenaMemtable memtable : memtables) {
      cursors.add(memtable.openRows(scanBounds, isReverse, context));
    }
    byte[] seriesPrefix = findSeriesPrefix(scanBounds, seriesPrefixLength);
    FileQuery.Target target =
        seriesPrefix.length > 0 ? FileQuery.Target.SERIES : FileQuery.Target.ROW_RANGE;
    for (BoundedFile file : files) {
      KeyBounds fileBounds = scanBounds.intersect(file.getBounds(seriesPrefix));
      if (!fileBounds.isEmpty()) {
        boolean isDeferred =
            isReverse
                ? !Arrays.equals(fileBounds.end(), scanBounds.end())
                : !Arrays.equals(fileBounds.start(), scanBounds.start());
        var query =
            new FileQuery(
                target, fileBounds, isReverse, seriesPrefix, expectedRowCount, isDeferred);
        cursors.add(new FileCursor(loader, file.reference(), query, context));
      }
    }
    return new MergingCursor(cursors, isReverse);
  }

  /** Returns the prefix of {@code length} bytes that all keys in the bounds have, or no bytes. */
  static byte[] findSeriesPrefix(KeyBounds scanBounds, int length) {
    if (length <= 0 || scanBounds.start().length < length) {
      return Bytes.EMPTY;
    }
    byte[] prefix = Arrays.copyOf(scanBounds.start(), length);
    int endLength = length;
    while (endLength > 0 && prefix[endLength - 1] == (byte) 0xff) {
      endLength--;
    }
    if (endLength == 0) {
      return prefix;
    }
    byte[] seriesEnd = Arrays.copyOf(prefix, endLength);
    seriesEnd[endLength - 1]++;
    return scanBounds.hasEnd() && Arrays.compareUnsigned(scanBounds.end(), seriesEnd) <= 0
        ? prefix
        : Bytes.EMPTY;
  }
}
