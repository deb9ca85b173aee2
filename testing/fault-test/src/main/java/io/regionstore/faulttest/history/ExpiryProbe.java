package io.regionstore.faulttest.history;

import io.regionstore.client.AsyncTable;
import io.regionstore.client.Cell;
import io.regionstore.client.RowMutation;
import io.regionstore.client.TableDefinition;
import io.regionstore.runtime.Environment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Compares the cluster's time with this process's, as a client observes it: writes one cell on each
 * side of an age limit and one with a server-assigned timestamp, and reads them back.
 */
final class ExpiryProbe {
  /** Exceeds the 2 hours by which the simulation may step a majority of the clocks. */
  static final long TOLERANCE_MICROS = TimeUnit.HOURS.toMicros(3);

  static final String ASSIGNED = "assigned";
  static final String EXPIRED = "expired";
  static final String LIVE = "live";

  private static final String KEY = "probe";
  private static final String FAMILY = "f";

  private final AsyncTable table;
  private final History history;

  /** The wall clock is read once, so that a later step of this machine's clock has no effect. */
  private final long wallClockOffsetMicros;

  ExpiryProbe(Environment environment, AsyncTable table, History history) {
    this.table = table;
    this.history = history;
    wallClockOffsetMicros = environment.getWallClockMicros() - history.getNanos() / 1_000;
  }

  static TableDefinition defineTable(String tableName) {
    return TableDefinition.create(tableName).withFamily(FAMILY, RowFormat.limitAgeAndVersions(1));
  }

  /** Records the cells that are read back, for {@link ExpiryRules}. */
  CompletableFuture<Void> checkExpiry() {
    long startNanos = history.getNanos();
    long nowMicros = wallClockOffsetMicros + startNanos / 1_000;
    long limitMicros = nowMicros - TimeUnit.MICROSECONDS.convert(RowFormat.MAX_AGE);
    return table
        .mutate(
            RowMutation.create(KEY)
                .setCell(FAMILY, ASSIGNED, "")
                .setCell(FAMILY, EXPIRED, limitMicros - TOLERANCE_MICROS, "")
                .setCell(FAMILY, LIVE, limitMicros + TOLERANCE_MICROS, ""))
        .thenCompose(_ -> table.get(KEY))
        .thenAccept(
            row ->
                recordCells(
                    row.isEmpty() ? List.of() : row.get().getCells(), startNanos, nowMicros));
  }

  private void recordCells(List<Cell> cells, long startNanos, long nowMicros) {
    List<String> qualifiers =
        cells.stream().map(cell -> RowFormat.decodeText(cell.qualifier())).toList();
    int index = qualifiers.indexOf(ASSIGNED);
    long errorMicros = index < 0 ? 0 : cells.get(index).timestampMicros() - nowMicros;
    history.add(new Event.ExpiryCheck(history.measureSince(startNanos), qualifiers, errorMicros));
  }
}
