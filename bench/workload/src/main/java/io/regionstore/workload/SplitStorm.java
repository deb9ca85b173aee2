package io.regionstore.workload;

import io.regionstore.workload.StoreDriver.Region;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/** Splits every region of a table in the middle, and moves the upper daughters. Not thread-safe. */
final class SplitStorm {
  private static final int MAX_CONCURRENT_SPLITS = 32;

  private final ClusterDriver driver;
  private final String tableName;
  private final CheckedTable table;
  private int splitCount;
  private int moveCount;
  private long elapsedNanos;

  SplitStorm(ClusterDriver driver, String tableName, CheckedTable table) {
    this.driver = driver;
    this.tableName = tableName;
    this.table = table;
  }

  /** Returns the first vehicles of {@code regionCount} regions of equal width. */
  static IntStream listFirstVehicles(int vehicleCount, int regionCount) {
    return IntStream.range(0, regionCount)
        .map(index -> (int) ((long) vehicleCount * index / regionCount));
  }

  /**
   * Adds one level of split depth, and blocks until its moves have ended. Leaves out one-vehicle
   * regions.
   */
  void splitAllRegions() {
    long startNanos = System.nanoTime();
    Semaphore permits = new Semaphore(MAX_CONCURRENT_SPLITS);
    Set<byte[]> splitKeys = new TreeSet<>(Arrays::compareUnsigned);
    List<CompletableFuture<?>> splits = new ArrayList<>();
    for (Region region : driver.listRegions(tableName)) {
      VehicleRange vehicles = VehicleRange.findInRegion(region, table);
      if (vehicles.getVehicleCount() >= 2) {
        byte[] splitKey = vehicles.getMiddleKey(table);
        splitKeys.add(splitKey);
        permits.acquireUninterruptibly();
        splits.add(
            driver
                .splitRegion(tableName, region, splitKey)
                .whenComplete((result, error) -> permits.release()));
      }
    }
    splits.forEach(CompletableFuture::join);
    splitCount += splits.size();
    moveCount +=
        driver.moveRegions(
            tableName,
            driver.listRegions(tableName).stream()
                .filter(region -> splitKeys.contains(region.startKey()))
                .toList());
    elapsedNanos += System.nanoTime() - startNanos;
  }

  int getSplitCount() {
    return splitCount;
  }

  void addFigures(Report report) {
    report.addCount("split_count", splitCount);
    report.addCount("move_count", moveCount);
    report.addDecimal("split_and_move_seconds", elapsedNanos / 1e9);
  }
}
