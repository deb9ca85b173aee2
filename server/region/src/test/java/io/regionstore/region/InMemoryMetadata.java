package io.regionstore.region;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.ClusterView;
import io.regionstore.metadata.RecordDeltas;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.CommitResponse;
import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionVersion;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.commit.MetadataCommitter;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.simulation.Simulation;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** What the master provides for one table: its schema, the time, and a compare-and-set. */
final class InMemoryMetadata implements ClusterView {
  static final long TABLE_ID = 7;
  static final int FAMILY_ID = 1;

  private static final Duration COMMIT_LATENCY = Duration.ofMillis(1);
  private static final long START_TIME_MICROS = 1_800_000_000_000_000L;

  private final Simulation simulation;
  private final Map<Long, RegionRecord> recordsById = new TreeMap<>();

  /** Null once the table is dropped. */
  @Nullable TableSchema schema =
      TableSchema.newBuilder()
          .setTableId(TABLE_ID)
          .setName("table")
          .setVersion(1)
          .addFamilies(FamilySchema.newBuilder().setFamilyId(FAMILY_ID).setName("family"))
          .setLastFamilyId(FAMILY_ID)
          .setMaxRegionSizeBytes(Long.MAX_VALUE)
          .build();

  /** The number of coming commits that take effect, and then fail with an unknown outcome. */
  int lostResponseCount;

  /** Whether commits fail with no effect. */
  boolean isUnavailable;

  InMemoryMetadata(Simulation simulation) {
    this.simulation = simulation;
  }

  void putRecord(RegionRecord record) {
    recordsById.put(record.getRegionId(), record);
  }

  /** Returns the records in key order. */
  List<RegionRecord> listRecords() {
    return recordsById.values().stream()
        .sorted(Comparator.comparing(RegionRecord::getStartKey, KeyRange.KEY_ORDER))
        .toList();
  }

  MetadataCommitter createCommitter(EventLoop loop) {
    return new MetadataCommitter() {
      @Override
      public CompletableFuture<CommitResponse> commit(CommitRequest request) {
        return Futures.sleep(loop, COMMIT_LATENCY).thenApply(_ -> applyCommit(request));
      }

      @Override
      public CompletableFuture<Void> probe() {
        return Futures.completedVoid();
      }
    };
  }

  private CommitResponse applyCommit(CommitRequest delta) {
    if (isUnavailable) {
      throw new StoreException(ErrorCode.UNAVAILABLE, "injected: the master is unavailable");
    }
    CommitRequest request = RecordDeltas.restoreKeptFiles(delta, recordsById::get);
    if (request.getExpectedList().stream().allMatch(this::isCurrent)) {
      request.getExpectedList().forEach(expected -> recordsById.remove(expected.getRegionId()));
      request.getReplacementsList().forEach(this::putRecord);
    }
    if (lostResponseCount > 0) {
      lostResponseCount--;
      throw new StoreException(ErrorCode.OUTCOME_UNKNOWN, "injected: the response is lost");
    }
    if (recordsById.values().stream().anyMatch(it -> it.getCommitId() == request.getCommitId())) {
      return CommitResponse.newBuilder().setIsCommitted(true).build();
    }
    return CommitResponse.newBuilder()
        .addAllCurrentRecords(
            request.getExpectedList().stream()
                .map(expected -> recordsById.get(expected.getRegionId()))
                .filter(Objects::nonNull)
                .toList())
        .build();
  }

  private boolean isCurrent(RegionVersion expected) {
    RegionRecord record = recordsById.get(expected.getRegionId());
    return record != null && record.getVersion() == expected.getVersion();
  }

  void raiseSchemaVersion() {
    schema = requireNonNull(schema).toBuilder().setVersion(schema.getVersion() + 1).build();
  }

  @Override
  public @Nullable TableSchema findSchema(long tableId) {
    return tableId == TABLE_ID ? schema : null;
  }

  @Override
  public @Nullable RegionLocation findLocation(long tableId, ByteString key, boolean isReverse) {
    return null;
  }

  @Override
  public long getUptimeMicros() {
    return 1 + TimeUnit.NANOSECONDS.toMicros(simulation.getNowNanos());
  }

  @Override
  public long getClusterTimeMicros() {
    return START_TIME_MICROS + getUptimeMicros();
  }

  @Override
  public ClusterTimes getClusterTimes() {
    return ClusterTimes.createWithoutSteps(getClusterTimeMicros());
  }
}
