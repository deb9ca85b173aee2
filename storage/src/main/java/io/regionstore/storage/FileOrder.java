package io.regionstore.storage;

import io.regionstore.storage.SourceSet.BoundedFile;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A region's files in the orders in which scans reach them, so that a scan spends nothing on the
 * files beyond its last row.
 */
final class FileOrder {
  private static final Comparator<byte[]> ASCENDING = Arrays::compareUnsigned;
  private static final Comparator<byte[]> DESCENDING = ASCENDING.reversed();

  /** A file without series bounds may hold the first key of any series. */
  private static final Comparator<BoundedFile> UNBOUNDED_SERIES_FIRST =
      Comparator.comparing(file -> file.seriesPrefixLength() > 0);

  private final BoundedFile[] byStartKey;
  private final BoundedFile[] byEndKey;
  private final BoundedFile[] byMinSuffix;
  private final BoundedFile[] byEndSuffix;

  /** The prefix length of all series bounds, or 0 if there are none or they differ. */
  private final int seriesPrefixLength;

  FileOrder(List<BoundedFile> files) {
    byStartKey = sortFiles(files, Comparator.comparing(file -> file.bounds().start(), ASCENDING));
    byEndKey =
        sortFiles(
            files,
            Comparator.comparing((BoundedFile file) -> file.bounds().hasEnd())
                .thenComparing(file -> file.bounds().end(), DESCENDING));
    byMinSuffix =
        sortFiles(files, UNBOUNDED_SERIES_FIRST.thenComparing(BoundedFile::minSuffix, ASCENDING));
    byEndSuffix =
        sortFiles(files, UNBOUNDED_SERIES_FIRST.thenComparing(BoundedFile::endSuffix, DESCENDING));
    int[] lengths =
        files.stream()
            .mapToInt(BoundedFile::seriesPrefixLength)
            .filter(length -> length > 0)
            .distinct()
            .toArray();
    seriesPrefixLength = lengths.length == 1 ? lengths[0] : 0;
  }

  /** Returns the files, sorted by the end of {@link #getBounds} at which the scan starts. */
  BoundedFile[] getFiles(byte[] seriesPrefix, boolean isReverse) {
    if (usesSeriesBounds(seriesPrefix)) {
      return isReverse ? byEndSuffix : byMinSuffix;
    }
    return isReverse ? byEndKey : byStartKey;
  }

  /** Returns bounds on a file's keys with {@code seriesPrefix}, or on all if that is empty. */
  KeyBounds getBounds(BoundedFile file, byte[] seriesPrefix) {
    if (!usesSeriesBounds(seriesPrefix)) {
      return file.bounds();
    }
    return file.seriesPrefixLength() == 0
        ? KeyBounds.ALL
        : new KeyBounds(
            Bytes.concatenate(seriesPrefix, file.minSuffix()),
            Bytes.concatenate(seriesPrefix, file.endSuffix()));
  }

  private boolean usesSeriesBounds(byte[] seriesPrefix) {
    return seriesPrefixLength > 0 && seriesPrefix.length == seriesPrefixLength;
  }

  private static BoundedFile[] sortFiles(List<BoundedFile> files, Comparator<BoundedFile> order) {
    BoundedFile[] sortedFiles = files.toArray(BoundedFile[]::new);
    Arrays.sort(sortedFiles, order);
    return sortedFiles;
  }
}
