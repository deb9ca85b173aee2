package io.regionstore.monitoring;

import com.google.protobuf.ByteString;
import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.status.ClusterStatusView;
import io.regionstore.protocol.ClusterEvent;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.HistoryInterval;
import io.regionstore.protocol.HotKey;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionReport;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.RequestTotals;
import io.regionstore.protocol.SampledKey;
import io.regionstore.protocol.SlowRequest;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.protocol.SplitReport;
import io.regionstore.protocol.SplitStep;
import io.regionstore.protocol.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.stream.IntStream;

/** Snapshots of clusters that are too large, or too damaged, to start in a test. */
final class Snapshots {
  private static final long TABLE_ID = 1;

  private Snapshots() {}

  /**
   * Returns one table whose regions each hold a reference of 1 MiB, and are dealt to the servers in
   * turn. Without servers, three files are also under-replicated.
   */
  static ClusterStatusView createSnapshot(
      int regionCount, int serverCount, String keyPrefix, List<ClusterStatusView.Split> splits) {
    List<ClusterStatusView.Server> servers =
        IntStream.range(0, serverCount)
            .mapToObj(
                id ->
                    new ClusterStatusView.Server(
                        "server-" + id,
                        "127.0.0.1:1",
                        false,
                        Duration.ZERO,
                        Map.of((long) id, new HashMap<>())))
            .toList();
    var regions = new ArrayList<RegionRecord>();
    for (int index = 0; index < regionCount; index++) {
      int ownerId = index % Math.max(1, serverCount);
      regions.add(
          RegionRecord.newBuilder()
              .setTableId(TABLE_ID)
              .setRegionId(index)
              .setOwnerId(ownerId)
              .setStartKey(index == 0 ? ByteString.EMPTY : createKey(keyPrefix, index))
              .setEndKey(
                  index == regionCount - 1 ? ByteString.EMPTY : createKey(keyPrefix, index + 1))
              .addFiles(FileReference.newBuilder().setIsPartial(true).setSizeEstimateBytes(1 << 20))
              .build());
      if (serverCount > 0) {
        RegionReport report =
            RegionReport.newBuilder()
                .setRegionId(index)
                .setState(RegionState.ONLINE)
                .setSizeBytes(5L << 30)
                .build();
        servers
            .get(ownerId)
            .regionsByServerId()
            .get((long) ownerId)
            .put((long) index, new RegionLoad(report, 0, index / 100.0));
      }
    }
    return new ClusterStatusView(
        1,
        List.of(
            new ClusterStatusView.Table(
                TableSchema.newBuilder().setTableId(TABLE_ID).setName("readings").build(),
                regions)),
        servers,
        splits,
        Duration.ZERO,
        0,
        List.of(),
        Optional.of(
            new FileHealthReport(
                10,
                serverCount == 0 ? 3 : 0,
                List.of(),
                List.of(),
                List.of(),
                new FileHealthReport.Usage(4, 2_000_000, 3_300_000, OptionalDouble.of(41.5)))),
        GrowthRestriction.NO_RESTRICTION,
        List.of(),
        List.of());
  }

  /** Adds a table with one region of 5,000 rows a second to the first server. */
  static ClusterStatusView addBusyTable(ClusterStatusView snapshot, String tableName) {
    long regionId = 1_000_000;
    RegionReport report =
        RegionReport.newBuilder().setRegionId(regionId).setState(RegionState.ONLINE).build();
    snapshot
        .servers()
        .getFirst()
        .regionsByServerId()
        .get(0L)
        .put(regionId, new RegionLoad(report, 0, 5_000));
    var tables = new ArrayList<>(snapshot.tables());
    tables.add(
        new ClusterStatusView.Table(
            TableSchema.newBuilder().setTableId(TABLE_ID + 1).setName(tableName).build(),
            List.of(
                RegionRecord.newBuilder().setTableId(TABLE_ID + 1).setRegionId(regionId).build())));
    return new ClusterStatusView(
        snapshot.term(),
        tables,
        snapshot.servers(),
        snapshot.splits(),
        Duration.ZERO,
        0,
        List.of(),
        snapshot.fileHealth(),
        GrowthRestriction.NO_RESTRICTION,
        List.of(),
        List.of());
  }

  /** Returns a split with a stall of 12.5 ms, whose daughters are numbered as in a binary heap. */
  static ClusterStatusView.Split createSplit(long parentId, String key, SplitStep step) {
    SplitInTransition.Builder plan =
        SplitInTransition.newBuilder()
            .setTableId(TABLE_ID)
            .setParentId(parentId)
            .setSplitKey(ByteString.copyFromUtf8(key))
            .setLowerDaughterId(2 * parentId)
            .setUpperDaughterId(2 * parentId + 1);
    return new ClusterStatusView.Split(
        "server-0",
        SplitReport.newBuilder().setSplit(plan).setStep(step).setStallNanos(12_500_000).build(),
        Duration.ZERO);
  }

  /**
   * Returns an hour of 80,000 writes a second on the keys van-000000 to van-039999. It has a hot
   * key, a slow scan in each interval, a split storm and a failure.
   */
  static List<HistoryInterval> createHistory(long endMillis) {
    var intervals = new ArrayList<HistoryInterval>();
    for (int index = 0; index < 360; index++) {
      long startMillis = endMillis - (360 - index) * 10_000L;
      HistoryInterval.Builder interval =
          HistoryInterval.newBuilder()
              .setStartMillis(startMillis)
              .setReportedMillis(10_000)
              .putTableNamesById(TABLE_ID, "readings")
              .setWrites(
                  RequestTotals.newBuilder()
                      .setRowCount(800_000)
                      .setRejectionCount(70)
                      .addAllLatencyCounts(List.of(0L, 0L, 0L, 0L, 100L)))
              .setSplitCount(index / 3 == 50 ? 40 : 1)
              .addHotKeys(
                  HotKey.newBuilder()
                      .setTableId(TABLE_ID)
                      .setKey(createKey("van-", 777))
                      .setReadCount(1_000))
              .addSlowRequests(
                  SlowRequest.newBuilder()
                      .setNumber(index / 2)
                      .setKind(SlowRequest.Kind.SCAN)
                      .setClient("dashboard@127.0.0.1:5")
                      .setTableId(TABLE_ID)
                      .setFirstKey(createKey("van-", index / 2))
                      .setDurationNanos(index == 101 ? 16_000_000_000L : 300_000_000)
                      .setStorageNanos(200_000_000));
      for (int keyIndex = 0; keyIndex < 40_000; keyIndex += 80) {
        interval.addSampledKeys(
            SampledKey.newBuilder()
                .setTableId(TABLE_ID)
                .setKey(createKey("van-", keyIndex))
                .setRowCount(1_600));
      }
      if (index == 200) {
        interval.addEvents(
            ClusterEvent.newBuilder()
                .setTimeMillis(startMillis)
                .setDescription("server-7 went down")
                .setIsFailure(true));
      }
      intervals.add(interval.build());
    }
    return intervals;
  }

  private static ByteString createKey(String prefix, int index) {
    return ByteString.copyFromUtf8(prefix + "%06d".formatted(index));
  }
}
