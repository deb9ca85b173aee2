package io.regionstore.workload;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Writes a reading and reads it back, for random vehicles of one region, with one operation in
 * flight and no pause. It measures the gaps between successful operations. Its rows and responses
 * are checked like all others.
 *
 * <p>{@link #probeUntilStopped} runs on a thread of its own. Another thread calls the rest.
 */
final class StallProbe {
  private static final long FAILURE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  private final CheckedTable table;
  private final TableConnection connection;
  private final VehicleRange vehicles;
  private final RandomGenerator random;

  // Guarded by this.
  private long lastSuccessNanos;
  private long longestGapNanos;
  private long previousLongestGapNanos;
  private boolean hasSucceeded;
  private boolean isStopped;

  StallProbe(
      CheckedTable table,
      TableConnection connection,
      VehicleRange vehicles,
      RandomGenerator random) {
    this.table = table;
    this.connection = connection;
    this.vehicles = vehicles;
    this.random = random;
  }

  /**
   * Returns the longest gap that ended in the last two windows. After the stop it reaches both ends
   * of the range, since one daughter may serve before the other.
   */
  long probeUntilStopped() {
    while (!isStopped()) {
      probeVehicle(random.nextInt(vehicles.start(), vehicles.end()));
    }
    long deadlineNanos = System.nanoTime() + Latencies.FAILURE_NANOS;
    for (int vehicle : new int[] {vehicles.start(), vehicles.end() - 1}) {
      while (!probeVehicle(vehicle)) {
        if (System.nanoTime() - deadlineNanos > 0) {
          return Latencies.FAILURE_NANOS;
        }
      }
    }
    synchronized (this) {
      return Math.max(previousLongestGapNanos, longestGapNanos);
    }
  }

  /** Starts a new window, and forgets the gaps before the one that it ends. */
  synchronized void startWindow() {
    previousLongestGapNanos = longestGapNanos;
    longestGapNanos = 0;
  }

  synchronized boolean hasSucceeded() {
    return hasSucceeded;
  }

  synchronized void stop() {
    isStopped = true;
  }

  private synchronized boolean isStopped() {
    return isStopped;
  }

  private boolean probeVehicle(int vehicle) {
    return awaitReply(table.writeRows(connection, table.getLedger().allocatePending(vehicle)))
        && awaitReply(FleetOperations.readHistory(table, connection, vehicle, 1));
  }

  private boolean awaitReply(CompletableFuture<Reply> operation) {
    Runnable verification;
    try {
      verification = operation.join().verification();
    } catch (CompletionException exception) {
      Schedule.sleepUntil(System.nanoTime() + FAILURE_PAUSE_NANOS);
      return false;
    }
    recordSuccess();
    if (verification != null) {
      verification.run();
    }
    return true;
  }

  private synchronized void recordSuccess() {
    long nowNanos = System.nanoTime();
    if (hasSucceeded) {
      longestGapNanos = Math.max(longestGapNanos, nowNanos - lastSuccessNanos);
    }
    hasSucceeded = true;
    lastSuccessNanos = nowNanos;
  }
}
