package io.regionstore.workload;

import java.util.Arrays;

/** The vehicles {@code [start, end)} whose rows all lie in one region. It may be empty. */
record VehicleRange(int start, int end) {
  static VehicleRange findInRegion(StoreDriver.Region region, CheckedTable table) {
    int vehicleCount = table.getLedger().getSeriesCount();
    return new VehicleRange(
        countVehiclesBelow(region.startKey(), 0, table),
        region.endKey().length == 0
            ? vehicleCount
            : countVehiclesBelow(region.endKey(), Integer.MAX_VALUE, table));
  }

  /** Counts the vehicles whose key for {@code sequence} is less than {@code key}. */
  private static int countVehiclesBelow(byte[] key, int sequence, CheckedTable table) {
    int low = 0;
    int high = table.getLedger().getSeriesCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (Arrays.compareUnsigned(table.getFormat().encodeKey(Positions.pack(middle, sequence)), key)
          < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the key that divides the vehicles in half. */
  byte[] getMiddleKey(CheckedTable table) {
    return table.getFormat().encodeKey(Positions.pack((start + end) / 2, 0));
  }

  int getVehicleCount() {
    return end - start;
  }
}
