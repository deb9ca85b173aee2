package io.regionstore.workload;

import io.regionstore.workload.LoadGenerator.Pacing;
import java.util.stream.IntStream;

/** Derives the preload, the region boundaries, the region size and the pacing from the options. */
final class FleetPlan {
  static final int ROWS_WRITTEN_PER_READ = 20;
  static final int ROWS_PER_MINUTE = 12;
  static final int ROWS_PER_HOUR = 720;

  /** One vehicle in this many, those read most, has an hour of history: 10,000 of 400,000. */
  private static final int VEHICLES_PER_LONG_HISTORY = 40;

  /** Leaves a margin over one split by size a second, since they come unevenly. */
  private static final double TARGET_SPLITS_PER_SECOND = 1.4;

  private static final long MIN_REGION_SIZE_BYTES = 1 << 20;
  private static final int MAX_IN_FLIGHT_ROW_COUNT = 200_000;
  private static final int MAX_IN_FLIGHT_OPERATION_COUNT = 20_000;

  private final FleetOptions options;

  FleetPlan(FleetOptions options) {
    this.options = options;
  }

  int getPreloadedRowCount(int rank) {
    return rank < options.vehicleCount / VEHICLES_PER_LONG_HISTORY
        ? ROWS_PER_HOUR
        : ROWS_PER_MINUTE;
  }

  long countPreloadedRows() {
    return IntStream.range(0, options.vehicleCount).mapToLong(this::getPreloadedRowCount).sum();
  }

  /**
   * Returns the first vehicle of each initial region. Widths grow geometrically over a factor of
   * two, which is the stationary distribution of regions that halve at a size limit. Equal regions
   * would all split at once.
   */
  IntStream listFirstVehicles() {
    return IntStream.range(0, options.regionCount)
        .map(index -> (int) (options.vehicleCount * getVehicleFractionBefore(index)));
  }

  private double getVehicleFractionBefore(int regionIndex) {
    return Math.pow(2, (double) regionIndex / options.regionCount) - 1;
  }

  /**
   * Returns a size limit at which regions split about once a second. Regions average ln 2 of the
   * limit, so every further ln 2 of it that is written causes one split. If that limit is so low
   * that the preloaded regions would be over five times as large, the rate does not allow it, and
   * the limit lies just above the largest of them.
   *
   * @param storedRowBytes the mean size of a preloaded row in the store's files
   */
  long getMaxRegionSizeBytes(double storedRowBytes) {
    double preloadedBytes = storedRowBytes * countPreloadedRows();
    double largestRegionBytes =
        preloadedBytes * (1 - getVehicleFractionBefore(options.regionCount - 1));
    double bytesPerSecond = options.rowsPerSecond * storedRowBytes;
    double seconds = options.warmup.plus(options.duration).toMillis() / 1000.0;
    double steadyMeanBytes = bytesPerSecond / TARGET_SPLITS_PER_SECOND;
    // Large regions reach the steady state too late for a short run on a small preload.
    double finalMeanBytes =
        (preloadedBytes + bytesPerSecond * seconds)
            / (options.regionCount + TARGET_SPLITS_PER_SECOND * seconds);
    double limitBytes = Math.min(steadyMeanBytes, finalMeanBytes) / Math.log(2);
    return Math.max(
        MIN_REGION_SIZE_BYTES,
        (long) (limitBytes < largestRegionBytes / 5 ? 1.05 * largestRegionBytes : limitBytes));
  }

  Pacing getPacing() {
    if (options.closedLoopConcurrency > 0) {
      return new Pacing(0, options.closedLoopConcurrency);
    }
    return createOpenLoopPacing(options.rowsPerSecond, options.batchSize);
  }

  static Pacing createOpenLoopPacing(int rowsPerSecond, int batchSize) {
    double operationsPerRow = 1.0 / batchSize + 1.0 / ROWS_WRITTEN_PER_READ;
    return new Pacing(
        rowsPerSecond * operationsPerRow,
        (int) Math.min(MAX_IN_FLIGHT_OPERATION_COUNT, MAX_IN_FLIGHT_ROW_COUNT * operationsPerRow));
  }

  /** Returns how many rows a sending thread writes in the 5 s by which an upload is deferred. */
  static long getUploadDelayRowCount(int rowsPerSecond, int threadCount) {
    return 5L * rowsPerSecond / threadCount;
  }
}
