package io.regionstore.master.table;

import com.google.protobuf.ByteString;
import io.regionstore.master.membership.RegionLoad;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.RegionPair;
import io.regionstore.master.store.TableRecord;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.metadata.RecordLimits;
import io.regionstore.protocol.RegionBoundary;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.TableSchema;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Settings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the adjacent regions that are to merge: their boundary is not protected, and together they
 * have been small and quiet for {@link MasterSettings#MERGE_QUIET_TIME}.
 *
 * <p>Only the cause and the time of a boundary are stored. All else is observed in this term, so a
 * failover can only delay a merge. Each call continues a rotation over all regions by a bounded
 * number of them. See journal/decisions/region-merge.md.
 */
final class MergePlanner {
  static final int MAX_REGIONS_PER_CALL = 500;

  /** A merged region must grow by this factor before it splits by size. */
  private static final int MIN_GROWTH_FACTOR = 4;

  /** Rows read or written in the quiet time. A region that fills slowly is above this. */
  private static final int MAX_QUIET_ROW_COUNT = 100;

  /** Scans of an empty range read no row, but are load too. */
  private static final double MAX_QUIET_OPERATIONS_PER_SECOND = 100;

  /** Epochs are part of the identity, because a region's counters restart when it moves. */
  private record PairId(long lowerId, long upperId, long epochSum) {}

  /** A pair has been small since {@code startNanos}, when it had served {@code rowCount} rows. */
  private record Observation(long startNanos, long rowCount) {}

  private final MetadataState state;
  private final Function<RegionRecord, @Nullable RegionLoad> findLoad;
  private final LongSupplier nanoClock;
  private final long creationNanos;
  private final Duration quietTime;
  private final Duration minBoundaryAge;
  private final int maxFileCount;

  /** The rest of the rotation. It continues at {@link #nextKey} of the first table. */
  private final Deque<String> remainingTableNames = new ArrayDeque<>();

  private ByteString nextKey = ByteString.EMPTY;

  /** An observation is dropped unless the next rotation renews it. */
  private Map<PairId, Observation> observations = new HashMap<>();

  private Map<PairId, Observation> previousObservations = Map.of();

  MergePlanner(
      MetadataState state,
      Settings settings,
      Function<RegionRecord, @Nullable RegionLoad> findLoad,
      LongSupplier nanoClock) {
    this.state = state;
    this.findLoad = findLoad;
    this.nanoClock = nanoClock;
    creationNanos = nanoClock.getAsLong();
    quietTime = settings.get(MasterSettings.MERGE_QUIET_TIME);
    minBoundaryAge = settings.get(MasterSettings.MERGE_BOUNDARY_AGE);
    maxFileCount = settings.get(RegionSettings.MAX_FILE_COUNT) / 2;
  }

  /** Returns the most files of two regions that may merge, far below where writes are rejected. */
  int getMaxFileCount() {
    return maxFileCount;
  }

  /** Examines the next regions, and returns the pairs that are due. Two may share a region. */
  List<RegionPair> findNextPairs(long erasureTimeMicros) {
    if (remainingTableNames.isEmpty()) {
      state.getTables().forEach(table -> remainingTableNames.add(table.getSchema().getName()));
      previousObservations = observations;
      observations = new HashMap<>();
    }
    var duePairs = new ArrayList<RegionPair>();
    for (int count = 0; count < MAX_REGIONS_PER_CALL && !remainingTableNames.isEmpty(); count++) {
      TableRecord table = state.findTable(remainingTableNames.getFirst());
      RegionPair pair = table == null ? null : findPairAtNextKey(table.getSchema().getTableId());
      if (table == null || pair == null) {
        remainingTableNames.removeFirst();
        nextKey = ByteString.EMPTY;
        continue;
      }
      nextKey = pair.upper().getStartKey();
      if (isDue(pair, table.getSchema(), erasureTimeMicros)) {
        duePairs.add(pair);
      }
    }
    return duePairs;
  }

  private @Nullable RegionPair findPairAtNextKey(long tableId) {
    RegionRecord lower = state.findRegionByKey(tableId, nextKey);
    if (lower == null || lower.getEndKey().isEmpty()) {
      return null;
    }
    RegionRecord upper = state.findRegionByKey(tableId, lower.getEndKey());
    return upper == null ? null : new RegionPair(lower, upper);
  }

  private boolean isDue(RegionPair pair, TableSchema schema, long erasureTimeMicros) {
    RegionLoad lower = findOnlineLoad(pair.lower());
    RegionLoad upper = findOnlineLoad(pair.upper());
    if (lower == null || upper == null) {
      return false;
    }
    long lowerBytes = lower.report().getSizeBytes();
    long upperBytes = upper.report().getSizeBytes();
    boolean hasEmptyRegion = Math.min(lowerBytes, upperBytes) == 0;
    return !isProtected(pair.upper().getStartBoundary(), hasEmptyRegion, erasureTimeMicros)
        && lowerBytes + upperBytes <= schema.getMaxRegionSizeBytes() / MIN_GROWTH_FACTOR
        && pair.sumValues(RegionRecord::getFilesCount) <= maxFileCount
        && lower.operationsPerSecond() + upper.operationsPerSecond()
            <= MAX_QUIET_OPERATIONS_PER_SECOND
        && observeQuietNanos(pair, lower.report().getRowCount() + upper.report().getRowCount())
            >= quietTime.toNanos()
        && RecordLimits.findMergeViolation(pair.lower(), pair.upper()).isEmpty();
  }

  private @Nullable RegionLoad findOnlineLoad(RegionRecord record) {
    RegionLoad load = findLoad.apply(record);
    return load != null && load.report().getState() == RegionState.ONLINE ? load : null;
  }

  private boolean isProtected(
      RegionBoundary boundary, boolean hasEmptyRegion, long erasureTimeMicros) {
    // Without a stored time, the age counts from the start of this term.
    long ageMicros =
        boundary.getCreationTimeMicros() == 0
            ? TimeUnit.NANOSECONDS.toMicros(nanoClock.getAsLong() - creationNanos)
            : erasureTimeMicros - boundary.getCreationTimeMicros();
    boolean isRecent = ageMicros < TimeUnit.MICROSECONDS.convert(minBoundaryAge);
    return switch (boundary.getCause()) {
      case SIZE -> false; // The quiet time begins after the split.
      case REQUEST -> isRecent;
      case LOAD, UNRECOGNIZED -> true;
      // It may be a split by load, unless one side has nothing to serve.
      case UNKNOWN -> isRecent || !hasEmptyRegion;
    };
  }

  /** Returns for how long {@code pair}, which has served {@code rowCount} rows, has been quiet. */
  private long observeQuietNanos(RegionPair pair, long rowCount) {
    long nowNanos = nanoClock.getAsLong();
    var id =
        new PairId(
            pair.lower().getRegionId(),
            pair.upper().getRegionId(),
            pair.sumValues(RegionRecord::getEpoch));
    Observation observation = previousObservations.get(id);
    if (observation == null || rowCount - observation.rowCount > MAX_QUIET_ROW_COUNT) {
      observation = new Observation(nowNanos, rowCount);
    }
    observations.put(id, observation);
    return nowNanos - observation.startNanos;
  }
}
