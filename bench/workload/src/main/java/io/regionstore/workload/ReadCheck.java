package io.regionstore.workload;

import io.regionstore.workload.Violations.Kind;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The check of one read of the positions {@code [start, end)}. Create it before the read starts.
 *
 * <p>The rows must be in strict order, within the range and the limit, sent, and of the exact
 * value. Completeness then follows from a count: up to the last row returned, or to the end of the
 * range if the limit was not reached, the result must hold as many previously acknowledged
 * positions as the ledger did. Pending positions may be present or absent.
 */
final class ReadCheck {
  /** A read of at most {@code limit} rows in {@code [start, end)}. */
  record Query(long start, long end, boolean isReverse, int limit) {
    static Query selectSeries(int firstSeries, int endSeries, boolean isReverse, int limit) {
      return new Query(
          Positions.pack(firstSeries, 0), Positions.pack(endSeries, 0), isReverse, limit);
    }

    /** Returns the part of this query that remains after the row at {@code position}. */
    Query resumeAfter(long position) {
      return isReverse
          ? new Query(start, position, true, limit)
          : new Query(position + 1, end, false, limit);
    }
  }

  private final Ledger ledger;
  private final RowFormat format;
  private final Query query;
  private final int firstSeries;
  private final Ledger.Snapshot[] snapshots;
  private final RowFormat.ValueCheck[] valueChecks;

  ReadCheck(Ledger ledger, RowFormat format, Query query) {
    this.ledger = ledger;
    this.format = format;
    this.query = query;
    firstSeries = Positions.getSeries(query.start());
    snapshots = new Ledger.Snapshot[Positions.getSeries(query.end() - 1) - firstSeries + 1];
    Arrays.setAll(snapshots, index -> ledger.takeSnapshot(firstSeries + index));
    valueChecks = new RowFormat.ValueCheck[snapshots.length];
    Arrays.setAll(valueChecks, index -> format.createValueCheck(firstSeries + index));
  }

  /** Returns whether {@code rows} is a correct result, and else adds its first violation. */
  boolean verifyRows(List<Row> rows, Violations violations) {
    Query remainder = query;
    long previousPosition = Positions.INVALID;
    long acknowledgedCount = 0;
    for (Row row : rows) {
      long position = format.decodeKey(row.key());
      Kind kind = findViolation(row, position, previousPosition, remainder);
      if (kind != null) {
        return reject(violations, kind, "key=" + HexFormat.of().formatHex(row.key()));
      }
      acknowledgedCount +=
          getSnapshot(position).isAcknowledged(Positions.getSequence(position)) ? 1 : 0;
      previousPosition = position;
      remainder = query.resumeAfter(position);
    }
    if (rows.size() > query.limit()) {
      return reject(violations, Kind.UNEXPECTED_ROW, "rowCount=" + rows.size());
    }
    long expectedCount =
        countAcknowledged(query)
            - (rows.size() == query.limit() ? countAcknowledged(remainder) : 0);
    return acknowledgedCount == expectedCount
        || reject(
            violations,
            Kind.MISSING_ROW,
            "%d of %d acknowledged rows".formatted(acknowledgedCount, expectedCount));
  }

  private @Nullable Kind findViolation(
      Row row, long position, long previousPosition, Query remainder) {
    if (position < query.start() || position >= query.end() || !isSent(position)) {
      return Kind.UNEXPECTED_ROW;
    }
    if (position == previousPosition) {
      return Kind.DUPLICATE_ROW;
    }
    if (position < remainder.start() || position >= remainder.end()) {
      return Kind.OUT_OF_ORDER;
    }
    RowFormat.ValueCheck valueCheck = valueChecks[Positions.getSeries(position) - firstSeries];
    return valueCheck.acceptsValues(position, row.values()) ? null : Kind.WRONG_VALUE;
  }

  /** A write that was sent while the read was in flight may be visible too. */
  private boolean isSent(long position) {
    int sequence = Positions.getSequence(position);
    return getSnapshot(position).isSent(sequence)
        || ledger.takeSnapshot(Positions.getSeries(position)).isSent(sequence);
  }

  private Ledger.Snapshot getSnapshot(long position) {
    return snapshots[Positions.getSeries(position) - firstSeries];
  }

  private long countAcknowledged(Query range) {
    long count = 0;
    for (int index = 0; index < snapshots.length; index++) {
      long seriesStart = Positions.pack(firstSeries + index, 0);
      count +=
          snapshots[index].countAcknowledged(
              clampSequence(range.start() - seriesStart), clampSequence(range.end() - seriesStart));
    }
    return count;
  }

  private static int clampSequence(long sequence) {
    return (int) Math.max(0, Math.min(Integer.MAX_VALUE, sequence));
  }

  private boolean reject(Violations violations, Kind kind, String details) {
    violations.add(
        kind,
        "%s in the read of [%s, %s) with isReverse=%b limit=%d"
            .formatted(
                details,
                Positions.format(query.start()),
                Positions.format(query.end()),
                query.isReverse(),
                query.limit()));
    return false;
  }
}
