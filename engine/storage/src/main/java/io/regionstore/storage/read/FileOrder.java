package io.regionstore.storage.read;

import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.file.BloomFilter;
import io.regionstore.storage.file.FileSummary;
import io.regionstore.storage.file.SeriesIndex;
import io.regionstore.storage.read.SourceSet.BoundedFile;
import io.regionstore.storage.row.Bytes;
import io.regionstore.storage.row.KeyBounds;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Lists a region's files in the order in which a scan reaches them, so that it opens none beyond
 * its last row.
 */
final class FileOrder {
  private static final Comparator<Candidate> BY_START_KEY =
      (left, right) -> Arrays.compareUnsigned(left.bounds().start(), right.bounds().start());

  private static final Comparator<Candidate> BY_END_KEY_DESCENDING =
      (left, right) ->
          left.bounds().hasEnd() && right.bounds().hasEnd()
              ? Arrays.compareUnsigned(right.bounds().end(), left.bounds().end())
              : Boolean.compare(left.bounds().hasEnd(), right.bounds().hasEnd());

  /**
   * A file that may have rows for a scan.
   *
   * @param bounds contains those rows
   * @param seriesRowCount the file's rows in the scanned series, or 0 if that is unknown
   */
  record Candidate(BoundedFile file, KeyBounds bounds, int seriesRowCount) {}

  private final List<Candidate> byStartKey;
  private final List<Candidate> byEndKey;

  // The files without suffix bounds come first.
  private final BoundedFile[] byMinSuffix;
  private final BoundedFile[] byEndSuffix;

  /** Whether all suffix bounds are for one prefix length, and so can be compared. */
  private final boolean hasComparableSuffixes;

  /** Keeps the compiler from removing the loads of {@link SeriesIndex#touchSlots}. */
  @SuppressWarnings("UnusedVariable")
  private int touchedSum;

  FileOrder(List<BoundedFile> files) {
    List<Candidate> candidates =
        files.stream().map(file -> new Candidate(file, file.bounds(), 0)).toList();
    byStartKey = candidates.stream().sorted(BY_START_KEY).toList();
    byEndKey = candidates.stream().sorted(BY_END_KEY_DESCENDING).toList();
    Comparator<BoundedFile> byPrefixLength =
        Comparator.comparingInt(BoundedFile::seriesPrefixLength);
    Comparator<byte[]> keyOrder = Arrays::compareUnsigned;
    byMinSuffix =
        files.stream()
            .sorted(byPrefixLength.thenComparing(BoundedFile::minSuffix, keyOrder))
            .toArray(BoundedFile[]::new);
    byEndSuffix =
        files.stream()
            .sorted(byPrefixLength.thenComparing(BoundedFile::endSuffix, keyOrder.reversed()))
            .toArray(BoundedFile[]::new);
    hasComparableSuffixes =
        files.stream()
                .mapToInt(BoundedFile::seriesPrefixLength)
                .filter(length -> length > 0)
                .distinct()
                .count()
            <= 1;
  }

  /** Returns the candidates, sorted by the bound at which the scan starts. It starts no load. */
  Iterator<Candidate> iterateCandidates(SourceQuery query, BlockLoader loader) {
    if (query.target() != SourceQuery.Target.SERIES) {
      return (query.isReverse() ? byEndKey : byStartKey).iterator();
    }
    return new SeriesCandidates(query.filterKey(), query.isReverse(), loader);
  }

  /**
   * The candidates of one series. A file's {@link SeriesIndex} is consulted only when its suffix
   * bounds could precede the next candidate, so a read of recent rows ignores the older windows.
   */
  private final class SeriesCandidates implements Iterator<Candidate> {
    private final byte[] prefix;
    private final boolean isReverse;
    private final BlockLoader loader;
    private final BoundedFile[] files;
    private final PriorityQueue<Candidate> candidates;

    /** The first of {@link #files} whose index has not been consulted. */
    private int nextIndex;

    SeriesCandidates(byte[] prefix, boolean isReverse, BlockLoader loader) {
      this.prefix = prefix;
      this.isReverse = isReverse;
      this.loader = loader;
      files = isReverse ? byEndSuffix : byMinSuffix;
      candidates = new PriorityQueue<>(isReverse ? BY_END_KEY_DESCENDING : BY_START_KEY);
    }

    @Override
    public boolean hasNext() {
      while (candidates.isEmpty() && nextIndex < files.length) {
        addCandidates(nextIndex + 1);
      }
      int endIndex = nextIndex;
      while (endIndex < files.length && mayPrecede(files[endIndex], candidates.element())) {
        endIndex++;
      }
      addCandidates(endIndex);
      return !candidates.isEmpty();
    }

    @Override
    public Candidate next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return candidates.remove();
    }

    /**
     * Returns false only if neither {@code file} nor a later one has a row before the candidate.
     */
    private boolean mayPrecede(BoundedFile file, Candidate candidate) {
      byte[] bound = candidate.bounds().getFirstBound(isReverse);
      if (bound.length == 0) {
        return false;
      }
      int length = prefix.length;
      if (!hasComparableSuffixes || file.seriesPrefixLength() != length || bound.length < length) {
        return true;
      }
      byte[] suffix = isReverse ? file.endSuffix() : file.minSuffix();
      int order =
          Bytes.compareRanges(suffix, 0, suffix.length, bound, length, bound.length - length);
      return isReverse ? order > 0 : order < 0;
    }

    /** Each step is taken for all files before the next, so that their CPU cache misses overlap. */
    private void addCandidates(int endIndex) {
      if (endIndex == nextIndex) {
        return;
      }
      long hash = BloomFilter.hashKey(prefix, 0, prefix.length);
      @Nullable SeriesIndex[] seriesIndexes = new SeriesIndex[endIndex - nextIndex];
      for (int index = 0; index < seriesIndexes.length; index++) {
        FileSummary summary = files[nextIndex + index].storeFile().findCachedSummary(loader);
        if (summary != null && summary.seriesPrefixLength() == prefix.length) {
          seriesIndexes[index] = summary.seriesIndex();
        }
      }
      for (SeriesIndex seriesIndex : seriesIndexes) {
        touchedSum += seriesIndex == null ? 0 : seriesIndex.touchSlots(hash);
      }
      for (SeriesIndex seriesIndex : seriesIndexes) {
        BoundedFile file = files[nextIndex++];
        SeriesIndex.Extent extent =
            seriesIndex != null
                ? seriesIndex.findExtent(prefix, hash)
                : new SeriesIndex.Extent(file.getSeriesBounds(prefix), 0);
        if (extent != null) {
          candidates.add(new Candidate(file, extent.bounds(), extent.rowCount()));
        }
      }
    }
  }
}
