package io.regionstore.faulttest.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** One entry of a {@link History}. Rows are named by their index in the key space. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface Event {
  Interval time();

  /** Nanoseconds on the history's clock, from a call to its result. */
  record Interval(long startNanos, long endNanos) {
    public long getDurationNanos() {
      return endNanos - startNanos;
    }

    public boolean overlaps(Interval other) {
      return startNanos <= other.endNanos && other.startNanos <= endNanos;
    }
  }

  enum Outcome {
    ACKNOWLEDGED,
    /** The operation must never take effect. */
    REFUSED,
    /** The operation may take effect once, at any time after its start. */
    UNKNOWN
  }

  /**
   * An operation on one row. A failed read is not recorded.
   *
   * @param isBatched whether {@code time} is that of a call for several rows
   */
  record RowOperation(Interval time, int key, Action action, Outcome outcome, boolean isBatched)
      implements Event {}

  /** A delete of the keys in [startKey, endKey). */
  record RangeDelete(Interval time, int startKey, int endKey, Outcome outcome) implements Event {}

  /** A completed scan of the keys in [startKey, endKey), with the rows in the order received. */
  record RangeScan(
      Interval time, int startKey, int endKey, boolean isReverse, int limit, List<ScannedRow> rows)
      implements Event {}

  /**
   * A scan of a snapshot's clone.
   *
   * @param time from the request for the snapshot to the end of the scan
   * @param scan has the time of the call that took the snapshot
   */
  record SnapshotScan(Interval time, RangeScan scan) implements Event {}

  /** A dropped table had no undo snapshot. {@code time} starts with the request for the drop. */
  record MissingUndoSnapshot(Interval time, String tableName) implements Event {}

  record ScannedRow(int key, RowState state) {}

  /** One change of a row, as a consumer received it. A range delete is one for each of its keys. */
  record StreamedChange(Interval time, int key, Action action) implements Event {}

  /** The consumer has caught up after the last write. */
  record StreamEnd(Interval time) implements Event {}

  /** A row of the table's replica, at any lag. */
  record ReplicaRow(Interval time, int key, RowState state) implements Event {}

  /** One snapshot of the table's regions. */
  record Listing(Interval time, List<ListedRegion> regions) implements Event {
    boolean hasBoundary(String key) {
      return Collections.binarySearch(
              regions,
              new ListedRegion(0, key, "", 0),
              Comparator.comparing(ListedRegion::startKey))
          >= 0;
    }
  }

  /** The keys are decoded as ISO 8859-1, which preserves their order. Empty means unbounded. */
  record ListedRegion(long id, String startKey, String endKey, long epoch) {}

  record SplitRequest(Interval time, int key, boolean isAcknowledged) implements Event {}

  /** A merge that is not acknowledged may take effect at any later time. */
  record MergeRequest(Interval time, ListedRegion lower, ListedRegion upper, boolean isAcknowledged)
      implements Event {}

  /** An acknowledged move. */
  record Move(Interval time, long regionId, String serverName) implements Event {}

  /** The result of the cluster's own check, which covers missing files. */
  record ClusterCheck(Interval time, List<String> violations) implements Event {}

  /** A fault, from its injection until it was undone. */
  record Fault(Interval time, String kind, String target) implements Event {}

  /**
   * A period in which half of the clocks or more were wrong, until cluster time is correct again.
   * The offsets are the extremes over all clocks.
   */
  record WrongClocks(Interval time, long minOffsetMicros, long maxOffsetMicros) implements Event {}

  /**
   * What {@link ExpiryProbe} read back.
   *
   * @param timestampErrorMicros how far the server-assigned timestamp is ahead, or 0 without its
   *     cell
   */
  record ExpiryCheck(Interval time, List<String> qualifiers, long timestampErrorMicros)
      implements Event {}

  /** The wait, after faults have ended, for all regions to be online and the journal empty. */
  record Settling(Interval time, boolean isSettled) implements Event {}

  /** Something that is wrong whatever else happened, such as a malformed row. */
  record Anomaly(Interval time, String description) implements Event {}
}
