package io.regionstore.storage.policy;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.TableSchema;
import java.util.Comparator;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.stream.IntStream;

/**
 * Makes a region's compactions and splits agree on keys. A guard is a likely split key at which a
 * compaction starts a new output file, so that the split leaves no reference to that output. See
 * journal/decisions/split-guards.md.
 *
 * @param keyAtQuantile returns the key below which the given share of the region's bytes lies
 */
public record SplitGuards(List<FileReference> files, DoubleFunction<ByteString> keyAtQuantile) {
  /** Enough for the next three levels of split depth. */
  private static final int MAX_FILE_COUNT = 8;

  /** Guards give a region of the maximum size at most this many files. */
  private static final int MAX_FILES_PER_REGION = 16;

  /** A split at a guard gives each daughter at least 40% of the bytes. */
  private static final double MEDIAN_TOLERANCE = 0.1;

  /** Returns into how many files guards divide {@code outputBytes}. It is a power of two. */
  public static int selectFileCount(long outputBytes, TableSchema schema) {
    return Integer.highestOneBit(
        Math.clamp(outputBytes / getMinFileBytes(schema), 1, MAX_FILE_COUNT));
  }

  /** Returns the size from which files cannot become too many before their region splits. */
  static long getMinFileBytes(TableSchema schema) {
    long sizeBytes = schema.getMaxRegionSizeBytes() / MAX_FILES_PER_REGION;
    return sizeBytes > 0 ? sizeBytes : Long.MAX_VALUE;
  }

  ByteString selectMedian() {
    return selectKey(0.5, MEDIAN_TOLERANCE);
  }

  /** Returns the ascending keys that divide the region into {@code fileCount} similar parts. */
  List<ByteString> selectGuards(int fileCount) {
    return IntStream.range(1, fileCount)
        .mapToObj(
            index ->
                selectKey(
                    (double) index / fileCount,
                    // The tolerance of the descendant whose median this guard will be.
                    MEDIAN_TOLERANCE * 2 * Integer.lowestOneBit(index) / fileCount))
        .distinct()
        .sorted(KeyRange.KEY_ORDER)
        .toList();
  }

  /** Prefers the existing guard within {@code tolerance} that lies inside the fewest bytes. */
  private ByteString selectKey(double quantile, double tolerance) {
    ByteString minKey = keyAtQuantile.apply(quantile - tolerance);
    ByteString maxKey = keyAtQuantile.apply(quantile + tolerance);
    return files.stream()
        .filter(FileReference::getContinuesRun)
        .map(FileReference::getLowerBound)
        .filter(
            key ->
                KeyRange.KEY_ORDER.compare(minKey, key) < 0
                    && KeyRange.KEY_ORDER.compare(key, maxKey) <= 0)
        .min(Comparator.comparingLong(this::sumDividedBytes))
        .orElseGet(() -> keyAtQuantile.apply(quantile));
  }

  private long sumDividedBytes(ByteString key) {
    return files.stream()
        .filter(file -> KeyRange.of(file).contains(key) && !file.getLowerBound().equals(key))
        .mapToLong(FileReference::getSizeEstimateBytes)
        .sum();
  }
}
