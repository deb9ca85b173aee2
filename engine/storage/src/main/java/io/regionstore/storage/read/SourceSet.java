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
import io.regionstore.storage.file.StoreFile;
import io.regionstore.storage.memtable.ArenaMemtable;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import io.regionstore.storage.row.Slice;
import java.util.ArrayList;
import java.util.Arrays;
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
      return mask == null
          ? new FileCursor(loader, storeFile, query, context)
          : new MaskedFileCursor(
              mask, query, remainder -> new FileCursor(loader, storeFile, remainder, context));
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
   * Returns the rows in {@code scanBounds}, which lie within the region's. A file is not touched
   * before the merge reaches the first key that it can hold.
   */
  public MergingCursor openRows(
      KeyBounds scanBounds,
      boolean isReverse,
      int seriesPrefixLength,
      int expectedRowCount,
      RequestContext context) {
    byte[] seriesPrefix = findSeriesPrefix(scanBounds, seriesPrefixLength);
    SourceQuery.Target target =
        seriesPrefix.length > 0 ? SourceQuery.Target.SERIES : SourceQuery.Target.ROW_RANGE;
    var query = new SourceQuery(target, scanBounds, isReverse, seriesPrefix, expectedRowCount, 0);
    var cursors = new ArrayList<SourceCursor>(memtables.size());
    for (ArenaMemtable memtable : memtables) {
      cursors.add(memtable.openRows(query, context));
    }
    return new MergingCursor(cursors, new FileInputs(this, query, context), isReverse);
  }

  /** Passes the values of one row to {@code sink}, or throws {@link WouldBlockException}. */
  public void emitRow(byte[] key, ValueSink sink, RequestContext context) {
    Slice keySlice = Slice.wrap(key);
    SourceQuery query = SourceQuery.forKey(SourceQuery.Target.ROW, key);
    for (ArenaMemtable memtable : memtables) {
      emitFirstEntry(memtable.openRows(query, context), sink);
    }
    for (BoundedFile file : files) {
      if (!sink.hasRowDelete() && file.isKeyVisible(keySlice)) {
        emitFirstEntry(new FileCursor(loader, file.storeFile(), query, context), sink);
      }
    }
    context.throwIfBlocked();
  }

  private static void emitFirstEntry(SourceCursor cursor, ValueSink sink) {
    if (cursor.advance() == SourceCursor.Step.ENTRY) {
      cursor.emitValues(sink);
    }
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
    private final List<FileOrder.Candidate> candidates;
    private int nextIndex;

    FileInputs(SourceSet sources, SourceQuery query, RequestContext context) {
      this.sources = sources;
      this.query = query;
      this.context = context;
      this.candidates = sources.fileOrder.listCandidates(query, sources.loader);
    }

    @Override
    public MergingCursor.@Nullable Input pollInput() {
      while (nextIndex < candidates.size()) {
        FileOrder.Candidate candidate = candidates.get(nextIndex++);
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
