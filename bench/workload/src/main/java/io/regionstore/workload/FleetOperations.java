package io.regionstore.workload;

import io.regionstore.workload.ReadCheck.Query;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** The uploads and dashboard reads of one sending thread. */
final class FleetOperations implements OperationSource {
  private static final double WRITE_SKEW = 0.3;
  private static final double READ_SKEW = 0.99;
  private static final int LATE_PERCENT = 2;
  private static final int DUPLICATE_PERCENT = 1;

  /** A late reading, or the second upload of a reading. */
  private record DeferredUpload(long position, long dueRowCount) {}

  private final CheckedTable table;
  private final int batchSize;
  private final long uploadDelayRowCount;
  private final RandomGenerator random;
  private final Popularity writePopularity;
  private final Popularity readPopularity;
  private final Queue<DeferredUpload> deferredUploads = new ArrayDeque<>();
  private long writtenRowCount;

  /** The selected rows that no selected read accounts for yet. */
  private long unreadRowCount;

  private Kind selectedKind = Kind.WRITE;

  FleetOperations(
      CheckedTable table, int batchSize, long uploadDelayRowCount, RandomGenerator random) {
    this.table = table;
    this.batchSize = batchSize;
    this.uploadDelayRowCount = uploadDelayRowCount;
    this.random = random;
    writePopularity = new Popularity(table.getLedger().getSeriesCount(), WRITE_SKEW);
    readPopularity = new Popularity(table.getLedger().getSeriesCount(), READ_SKEW);
  }

  static CompletableFuture<Reply> readHistory(
      CheckedTable table, TableConnection connection, int vehicle, int rowCount) {
    long vehicleId = table.getFormat().getPartition().getFirstVehicleId() + vehicle;
    return table.readRows(
        Query.selectSeries(vehicle, vehicle + 1, true, rowCount),
        () -> connection.scanNewestRows(TelemetryFormat.encodePrefix(vehicleId), rowCount));
  }

  @Override
  public Kind selectNextOperation() {
    selectedKind = unreadRowCount >= FleetPlan.ROWS_WRITTEN_PER_READ ? Kind.READ : Kind.WRITE;
    unreadRowCount += selectedKind == Kind.READ ? -FleetPlan.ROWS_WRITTEN_PER_READ : batchSize;
    return selectedKind;
  }

  @Override
  public CompletableFuture<Reply> startOperation(TableConnection connection) {
    return selectedKind == Kind.READ ? startRead(connection) : startWrite(connection);
  }

  /** Returns a source of only the operations of {@code kinds}, which is not empty. */
  OperationSource selectKinds(Set<Kind> kinds) {
    if (!kinds.contains(Kind.READ)) {
      return OperationSource.repeatOperation(Kind.WRITE, this::startWrite);
    }
    return kinds.contains(Kind.WRITE)
        ? this
        : OperationSource.repeatOperation(Kind.READ, this::startRead);
  }

  private CompletableFuture<Reply> startRead(TableConnection connection) {
    return readHistory(
        table, connection, readPopularity.sampleSeries(random), sampleHistoryLength());
  }

  private CompletableFuture<Reply> startWrite(TableConnection connection) {
    long[] positions = new long[batchSize];
    Arrays.setAll(positions, index -> selectUpload());
    return table.writeRows(connection, positions);
  }

  private int sampleHistoryLength() {
    int percentile = random.nextInt(100);
    if (percentile < 50) {
      return 1;
    }
    if (percentile < 94) {
      return FleetPlan.ROWS_PER_MINUTE;
    }
    return percentile < 99 ? 5 * FleetPlan.ROWS_PER_MINUTE : FleetPlan.ROWS_PER_HOUR;
  }

  private long selectUpload() {
    Ledger ledger = table.getLedger();
    long dueRowCount = ++writtenRowCount + uploadDelayRowCount;
    DeferredUpload upload = deferredUploads.peek();
    if (upload != null && upload.dueRowCount() <= writtenRowCount) {
      ledger.releaseWithheld(deferredUploads.remove().position());
      return upload.position();
    }
    // Of 100 rows, 3 are deferred uploads, so the other 97 draws must produce them.
    int draw = random.nextInt(100 - LATE_PERCENT - DUPLICATE_PERCENT);
    int vehicle = writePopularity.sampleSeries(random);
    if (draw < LATE_PERCENT) {
      // The next reading is sent first, so the withheld one always arrives out of order.
      deferredUploads.add(new DeferredUpload(ledger.allocateWithheld(vehicle), dueRowCount));
    }
    long position = ledger.allocatePending(vehicle);
    if (draw >= LATE_PERCENT && draw < LATE_PERCENT + DUPLICATE_PERCENT) {
      deferredUploads.add(new DeferredUpload(position, dueRowCount));
    }
    return position;
  }
}
