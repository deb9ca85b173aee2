package io.regionstore.operations;

import com.google.protobuf.ByteString;
import io.regionstore.fileservice.FileHealthReport;
import io.regionstore.fileservice.FileServerSummary;
import io.regionstore.master.ClusterSnapshot;
import io.regionstore.master.RegionLoad;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionReport;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.SplitInTransition;
import io.regionstore.protocol.SplitReport;
import io.regionstore.protocol.SplitStep;
import io.regionstore.protocol.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Snapshots of clusters that are too large, or too damaged, to start in a test. */
final class Snapshots {
  private static final long TABLE_ID = 1;

  private Snapshots() {}

  /**
   * Returns one table whose regions each hold a reference of 1 MiB, and are dealt to the servers in
   * turn.
   */
  static ClusterSnapshot createSnapshot(
      int regionCount, int serverCount, String keyPrefix, List<ClusterSnapshot.Split> splits) {
    List<ClusterSnapshot.Server> servers =
        IntStream.range(0, serverCount)
            .mapToObj(
                id ->
                    new ClusterSnapshot.Server(
                        id, "server-" + id, "127.0.0.1:1", false, Duration.ZERO, new HashMap<>()))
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
            .regionsById()
            .put((long) index, new RegionLoad(report, 0, index / 100.0));
      }
    }
    return new ClusterSnapshot(
        1,
        List.of(
            new ClusterSnapshot.Table(
                TableSchema.newBuilder().setTableId(TABLE_ID).setName("readings").build(),
                regions)),
        servers,
        splits,
        Duration.ZERO,
        0,
        List.of(
            new FileServerSummary(
                "file-server-1", "127.0.0.1:1", "", FileServerSummary.State.UNREACHABLE, 0, 0)),
        Optional.of(new FileHealthReport(10, 3, List.of(), List.of())));
  }

  /** Returns a split with a stall of 12.5 ms, whose daughters are numbered as in a binary heap. */
  static ClusterSnapshot.Split createSplit(long parentId, String key, SplitStep step) {
    SplitInTransition.Builder plan =
        SplitInTransition.newBuilder()
            .setTableId(TABLE_ID)
            .setParentId(parentId)
            .setSplitKey(ByteString.copyFromUtf8(key))
            .setLowerDaughterId(2 * parentId)
            .setUpperDaughterId(2 * parentId + 1);
    return new ClusterSnapshot.Split(
        "server-0",
        SplitReport.newBuilder().setSplit(plan).setStep(step).setStallNanos(12_500_000).build(),
        Duration.ZERO);
  }

  private static ByteString createKey(String prefix, int index) {
    return ByteString.copyFromUtf8(prefix + "%06d".formatted(index));
  }
}
