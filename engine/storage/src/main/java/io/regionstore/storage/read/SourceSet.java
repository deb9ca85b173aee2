package io.regionstore.storage.read;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeTombstone;
import io.regionstore.protocol.SeriesBounds;
import io.regionstore.storage.Memtable;
import io.regionstore.storage.WouldBlockException;
import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.file.FileCursor;
import io.regionstore.storage.file.FileSummary;
import io.regionstore.storage.file.LastRowCursor;
import io.regionstore.storage.file.SeriesIndex;
import io.regionstore.storage.file.StoreFile;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The memtables and files of a region, each newest first, and the cursors over them.
 *
 * @param bounds the region's range, which limits what is seen of every source
 */
public record SourceSet(
    BlockLoader loader,
    KeyBounds bounds,
    List<ArenaMemtable> memtables,
    List<BoundedFile> files,
    FileOrder fileOrder) {
  /**
   * A reference with its keys as arrays. The bounds lie within the region's.
   *
   * @param age higher for an older source of the set
   * @param seriesPrefixLength 0 if the suffixes are unknown
   * @param mask null unless a range tombstone masks the file
   */
  public record BoundedFile(
      FileReference reference,
      StoreFile storeFile,
      int age,
      KeyBounds bounds,
      int seriesPrefixLength,
      byte[] minSuffix,
      byte[] endSuffix,
      @Nullable RangeMask mask) {
    static BoundedFile of(
        FileReference reference, int age, KeyBounds regionBounds, @Nullable RangeMask mask) {
      SeriesBounds series = reference.getSeriesBounds();
      return new BoundedFile(
          reference,
          new StoreFile(reference),
          age,
          KeyBounds.of(reference).intersect(regionBounds),
          series.getPrefixLength(),
          series.getMinSuffix().toByteArray(),
          Slice.wrap(series.getMaxSuffix().toByteArray()).createSuccessor(),
          mask);
    }

    boolean isKeyVisible(Slice key) {
      return bounds.contains(key) && (mask == null || !mask.findFragment(key).isMasked());
    }

    SourceCursor openRows(BlockLoader loader, SourceQuery query, RequestContext context) {
      if (mask == null && context.getAccessPattern() == AccessPattern.LAST_ROWS) {
        return new LastRowCursor(loader, storeFile, query, context);
      }
      return mask == null
          ? new FileCursor(loader, storeFile, query, context)
          : new MaskedFileCursor(
              mask, query, remainder -> new FileCursor(loader, storeFile, remainder, context));
    }

    /**
     * Returns bounds around {@code key} within which the file has no row, or null if it may have
     * that row. It starts no load.
     */
    @Nullable KeyBounds findGap(Slice key, BlockLoader loader) {
      if (!bounds.contains(key)) {
        return bounds.findGap(key);
      }
      if (seriesPrefixLength == 0 || key.getLength() < seriesPrefixLength) {
        return null;
      }
      byte[] prefix =
          Arrays.copyOfRange(key.getArray(), key.getOffset(), key.getOffset() + seriesPrefixLength);
      KeyBounds gap = getSeriesBounds(prefix).findGap(key);
      FileSummary summary = gap == null ? storeFile.findCachedSummary(loader) : null;
      if (summary != null && summary.seriesIndex() != null) {
        SeriesIndex.Extent extent = summary.seriesIndex().findExtent(prefix);
        gap = extent == null ? KeyBounds.ALL : extent.bounds().findGap(key);
      }
      return gap == null ? null : gap.intersect(KeyBounds.ofPrefix(prefix));
    }

    /** Returns false if the suffix of {@code key} is outside those of the file's rows. */
    boolean mayHaveSuffix(Slice key) {
      if (seriesPrefixLength == 0 || key.getLength() < seriesPrefixLength) {
        return true;
      }
      var suffix = new Slice();
      suffix.set(
          key.getArray(),
          key.getOffset() + seriesPrefixLength,
          key.getLength() - seriesPrefixLength);
      return suffix.compareTo(minSuffix) >= 0 && suffix.compareTo(endSuffix) < 0;
    }

    /** Returns bounds on the keys with {@code seriesPrefix}, from the reference alone. */
    KeyBounds getSeriesBounds(byte[] seriesPrefix) {
      return seriesPrefixLength != seriesPrefix.length
          ? KeyBounds.ALL
          : new KeyBounds(
              Bytes.concatenate(seriesPrefix, minSuffix),
              Bytes.concatenate(seriesPrefix, endSuffix));
    }
  }

  public SourceSet(
      BlockLoader loader,
      KeyBounds bounds,
      List<ArenaMemtable> memtables,
      List<BoundedFile> files) {
    this(loader, bounds, memtables, files, new FileOrder(files));
  }

  /** Returns the set of the given sources, each list oldest first. */
  public static SourceSet of(
      BlockLoader loader,
      KeyRange range,
      List<Memtable> memtables,
      List<FileReference> files,
      List<RangeTombstone> tombstones) {
    KeyBounds bounds = KeyBounds.of(range);
    RangeMask mask = RangeMask.fromTombstones(tombstones);
    var boundedFiles = new ArrayList<BoundedFile>(files.size());
    for (FileReference reference : files.reversed()) {
      RangeMask fileMask =
          FileReferences.isMaskedByAny(reference, tombstones) ? mask.forFile(reference) : null;
      var file =
          BoundedFile.of(reference, memtables.size() + boundedFiles.size(), bounds, fileMask);
      if (!file.bounds().isEmpty()) {
        boundedFiles.add(file);
      }
    }
    return new SourceSet(
        loader,
        bounds,
        memtables.reversed().stream().map(ArenaMemtable.class::cast).toList(),
        boundedFiles);
  }

  /**
   * Returns the rows of {@code query}, whose bounds lie within the region's. A file is not touched
   * before the merge reaches the first key that it can hold.
   */
  public MergingCursor openRows(SourceQuery query, RequestContext context) {
    var cursors = new ArrayList<SourceCursor>(memtables.size());
    for (ArenaMemtable memtable : memtables) {
      cursors.add(memtable.openRows(query, context));
    }
    return new MergingCursor(cursors, new FileInputs(this, query, context), query.isReverse());
  }

  /** Passes the values of one row to {@code sink}, or throws {@link WouldBlockException}. */
  public void emitRow(byte[] key, ValueSink sink, RequestContext context) {
    tryEmitRow(SourceQuery.forKey(SourceQuery.Target.ROW, key), sink, context);
    context.throwIfBlocked();
  }

  /**
   * Passes the values of the row {@code query.filterKey()}, at which the query's bounds start, to
   * {@code sink}. Returns false if they are incomplete, because a block is being loaded.
   */
  boolean tryEmitRow(SourceQuery query, ValueSink sink, RequestContext context) {
    Slice key = Slice.wrap(query.filterKey());
    boolean isComplete = true;
    for (ArenaMemtable memtable : memtables) {
      tryEmitEntry(memtable.openRows(query, context), key, sink);
    }
    for (BoundedFile file : files) {
      if (!sink.hasRowDelete() && file.mayHaveSuffix(key) && file.isKeyVisible(key)) {
        isComplete &=
            tryEmitEntry(new FileCursor(loader, file.storeFile(), query, context), key, sink);
      }
    }
    return isComplete;
  }

  private static boolean tryEmitEntry(SourceCursor cursor, Slice key, ValueSink sink) {
    SourceCursor.Step step = cursor.advance();
    if (step == SourceCursor.Step.ENTRY && cursor.key.compareTo(key) == 0) {
      cursor.emitValues(sink);
    }
    return step != SourceCursor.Step.BLOCKED;
  }

  /** Returns the prefix of {@code length} bytes that all keys in the bounds have, or no bytes. */
  static byte[] findSeriesPrefix(KeyBounds scanBounds, int length) {
    if (length <= 0 || scanBounds.start().length < length) {
      return Bytes.EMPTY;
    }
    byte[] prefix = Arrays.copyOf(scanBounds.start(), length);
    byte[] seriesEnd = KeyRange.computePrefixEnd(prefix);
    if (seriesEnd.length == 0) {
      return prefix;
    }
    return scanBounds.hasEnd() && Arrays.compareUnsigned(scanBounds.end(), seriesEnd) <= 0
        ? prefix
        : Bytes.EMPTY;
  }

  /** Creates the cursors of a scan's files, one at a time. */
  private static final class FileInputs implements MergingCursor.DeferredInputs {
    private final SourceSet sources;
    private final SourceQuery query;
    private final RequestContext context;
    private final Iterator<FileOrder.Candidate> candidates;

    FileInputs(SourceSet sources, SourceQuery query, RequestContext context) {
      this.sources = sources;
      this.query = query;
      this.context = context;
      this.candidates = sources.fileOrder.iterateCandidates(query, sources.loader);
    }

    @Override
    public MergingCursor.@Nullable Input pollInput() {
      while (candidates.hasNext()) {
        FileOrder.Candidate candidate = candidates.next();
        BoundedFile file = candidate.file();
        KeyBounds orderingBounds = query.bounds().intersect(candidate.bounds());
        KeyBounds fileBounds = orderingBounds.intersect(file.bounds());
        if (!fileBounds.isEmpty()) {
          byte[] openingKey = orderingBounds.getFirstBound(query.isReverse());
          return new MergingCursor.Input(
              file.openRows(
                  sources.loader,
                  query.narrowToFile(fileBounds, candidate.seriesRowCount()),
                  context),
              file.age(),
              Arrays.equals(openingKey, query.bounds().getFirstBound(query.isReverse()))
                  ? null
                  : openingKey);
        }
      }
      return null;
    }
  }
}
