package io.regionstore.storage.read;

import io.regionstore.storage.cache.BlockLoader;
import io.regionstore.storage.file.BloomFilter;
import io.regionstore.storage.file.FileSummary;
import io.regionstore.storage.file.SeriesIndex;
import io.regionstore.storage.file.StoreFile;
import io.regionstore.storage.read.SourceSet.BoundedFile;
import io.regionstore.storage.row.KeyBounds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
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

  private final BoundedFile[] files;
  private final StoreFile[] storeFiles;
  private final List<Candidate> byStartKey;
  private final List<Candidate> byEndKey;

  /** Keeps the compiler from removing the loads of {@link SeriesIndex#touchSlots}. */
  @SuppressWarnings("UnusedVariable")
  private int touchedSum;

  FileOrder(List<BoundedFile> files) {
    this.files = files.toArray(BoundedFile[]::new);
    storeFiles = files.stream().map(BoundedFile::storeFile).toArray(StoreFile[]::new);
    List<Candidate> candidates =
        files.stream().map(file -> new Candidate(file, file.bounds(), 0)).toList();
    byStartKey = candidates.stream().sorted(BY_START_KEY).toList();
    byEndKey = candidates.stream().sorted(BY_END_KEY_DESCENDING).toList();
  }

  /** Returns the candidates, sorted by the bound at which the scan starts. It starts no load. */
  List<Candidate> listCandidates(SourceQuery query, BlockLoader loader) {
    if (query.target() != SourceQuery.Target.SERIES) {
      return query.isReverse() ? byEndKey : byStartKey;
    }
    byte[] prefix = query.filterKey();
    long hash = BloomFilter.hashKey(prefix, 0, prefix.length);
    // Each step is taken for all files before the next, so that their CPU cache misses overlap.
    @Nullable SeriesIndex[] seriesIndexes = new SeriesIndex[files.length];
    for (int index = 0; index < files.length; index++) {
      FileSummary summary = storeFiles[index].findCachedSummary(loader);
      if (summary != null && summary.seriesPrefixLength() == prefix.length) {
        seriesIndexes[index] = summary.seriesIndex();
      }
    }
    for (SeriesIndex seriesIndex : seriesIndexes) {
      touchedSum += seriesIndex == null ? 0 : seriesIndex.touchSlots(hash);
    }
    var candidates = new ArrayList<Candidate>(files.length);
    for (int index = 0; index < files.length; index++) {
      SeriesIndex seriesIndex = seriesIndexes[index];
      SeriesIndex.Extent extent =
          seriesIndex != null
              ? seriesIndex.findExtent(prefix)
              : new SeriesIndex.Extent(files[index].getSeriesBounds(prefix), 0);
      if (extent != null) {
        candidates.add(new Candidate(files[index], extent.bounds(), extent.rowCount()));
      }
    }
    candidates.sort(query.isReverse() ? BY_END_KEY_DESCENDING : BY_START_KEY);
    return candidates;
  }
}
