package io.regionstore.master;

import io.regionstore.protocol.RegionReport;

/**
 * What a server last reported of a region, with its operation count turned into a smoothed rate.
 */
record RegionLoad(RegionReport report, double operationsPerSecond) {
  long getRegionId() {
    return report.getRegionId();
  }
}
