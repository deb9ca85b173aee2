package io.regionstore.storage.read;

import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.file.FileSummary;
import io.regionstore.storage.file.SeriesIndex;
import io.regionstore.storage.read.SourceSet.BoundedFile;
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
  private final List<BoundedFile> byMinSuffix;
  private final List<BoundedFile> byEndSuffix;

  /** Whether all suffix bounds are for one prefix length, and so can be compared. */
  private final boolean hasComparableSuffixes;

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
            .toList();
    byEndSuffix =
        files.stream()
            .sorted(byPrefixLength.thenComparing(BoundedFile::endSuffix, keyOrder.reversed()))
            .toList();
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
   * bounds could precede the next candidate, so a read of recent rows ignores the older files.
   */
  private final class SeriesCandidates implements Iterator<Candidate> {
    private final byte[] prefix;
    private final BlockLoader loader;
    private final Comparator<Candidate> order;
    private final Iterator<BoundedFile> files;
    private final PriorityQueue<Candidate> narrowedCandidates;

    /** The first file that has not been narrowed, with its suffix bounds. */
    private @Nullable Candidate nextFile;

    SeriesCandidates(byte[] prefix, boolean isReverse, BlockLoader loader) {
      this.prefix = prefix;
      this.loader = loader;
      order = isReverse ? BY_END_KEY_DESCENDING : BY_START_KEY;
      files = (isReverse ? byEndSuffix : byMinSuffix).iterator();
      narrowedCandidates = new PriorityQueue<>(order);
      advanceFile();
    }

    @Override
    public boolean hasNext() {
      while (nextFile != null
          && (narrowedCandidates.isEmpty()
              || !hasComparableSuffixes
              || order.compare(nextFile, narrowedCandidates.element()) < 0)) {
        narrowCandidate(nextFile);
        advanceFile();
      }
      return !narrowedCandidates.isEmpty();
    }

    @Override
    public Candidate next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return narrowedCandidates.remove();
    }

    private void advanceFile() {
      BoundedFile file = files.hasNext() ? files.next() : null;
      nextFile = file == null ? null : new Candidate(file, file.getSeriesBounds(prefix), 0);
    }

    private void narrowCandidate(Candidate candidate) {
      FileSummary summary = candidate.file().storeFile().findCachedSummary(loader);
      SeriesIndex seriesIndex =
          summary != null && summary.seriesPrefixLength() == prefix.length
              ? summary.seriesIndex()
              : null;
      if (seriesIndex == null) {
        narrowedCandidates.add(candidate);
        return;
      }
      SeriesIndex.Extent extent = seriesIndex.findExtent(prefix);
      if (extent != null) {
        narrowedCandidates.add(
            new Candidate(
                candidate.file(),
                extent.bounds().intersect(candidate.bounds()),
                extent.rowCount()));
      }
    }
  }
}
