package io.regionstore.master.membership;

import io.regionstore.protocol.RegionReport;
import io.regionstore.protocol.RegionState;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** One server's last report, and its totals. */
public record ServerLoad(
    long serverId,
    Map<Long, RegionLoad> regionsById,
    long sizeBytes,
    double operationsPerSecond,
    int onlineCount,
    long maxMergeStallNanos) {
  /** The weight of the newest interval in a region's rate. */
  private static final double SMOOTHING_FACTOR = 0.3;

  public static ServerLoad of(long serverId, List<RegionLoad> regions) {
    Map<Long, RegionLoad> regionsById = LinkedHashMap.newLinkedHashMap(regions.size());
    long sizeBytes = 0;
    double operationsPerSecond = 0;
    int onlineCount = 0;
    long maxMergeStallNanos = 0;
    for (RegionLoad region : regions) {
      regionsById.put(region.getRegionId(), region);
      sizeBytes += region.report().getSizeBytes();
      operationsPerSecond += region.operationsPerSecond();
      onlineCount += region.report().getState() == RegionState.ONLINE ? 1 : 0;
      maxMergeStallNanos = Math.max(maxMergeStallNanos, region.report().getMergeStallNanos());
    }
    return new ServerLoad(
        serverId, regionsById, sizeBytes, operationsPerSecond, onlineCount, maxMergeStallNanos);
  }

  public boolean isServing(long regionId) {
    RegionLoad load = regionsById.get(regionId);
    return load != null && load.report().getState() != RegionState.OPENING;
  }

  /** Returns the load after {@code reports}, which follow this load by {@code elapsedSeconds}. */
  public ServerLoad advance(List<RegionReport> reports, double elapsedSeconds) {
    List<RegionLoad> parents = listSplitParents(reports);
    double operationsPerDaughter =
        parents.stream().mapToDouble(RegionLoad::operationsPerSecond).average().orElse(0) / 2;
    return of(
        serverId,
        reports.stream()
            .map(report -> advanceRegion(report, elapsedSeconds, operationsPerDaughter))
            .toList());
  }

  /** Returns the regions that {@code reports} lack, if it has two new ones for each of them. */
  private List<RegionLoad> listSplitParents(List<RegionReport> reports) {
    if (reports.size() <= regionsById.size()) {
      return List.of();
    }
    var absentRegionsById = new LinkedHashMap<>(regionsById);
    reports.forEach(report -> absentRegionsById.remove(report.getRegionId()));
    return reports.size() - regionsById.size() == absentRegionsById.size()
        ? List.copyOf(absentRegionsById.values())
        : List.of();
  }

  private RegionLoad advanceRegion(
      RegionReport report, double elapsedSeconds, double initialOperationsPerSecond) {
    RegionLoad previous = regionsById.get(report.getRegionId());
    if (previous == null) {
      // The time over which the count accumulated is unknown until the next report.
      return new RegionLoad(report, initialOperationsPerSecond, 0);
    }
    long operationCount = report.getOperationCount() - previous.report().getOperationCount();
    long rowCount = report.getRowCount() - previous.report().getRowCount();
    return new RegionLoad(
        report,
        smoothRate(previous.operationsPerSecond(), operationCount, elapsedSeconds),
        smoothRate(previous.rowsPerSecond(), rowCount, elapsedSeconds));
  }

  private static double smoothRate(double previousRate, long count, double elapsedSeconds) {
    double rate = Math.max(0, count) / Math.max(elapsedSeconds, 0.001);
    double weight = SMOOTHING_FACTOR * Math.min(1, elapsedSeconds);
    return previousRate == 0 ? rate : previousRate + weight * (rate - previousRate);
  }
}
