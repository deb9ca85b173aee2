package io.regionstore.region.core;

import io.regionstore.log.WriteAheadLog;
import io.regionstore.metadata.ClusterView;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.Environment;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.Memtable;
import io.regionstore.storage.StorageEngine;
import io.regionstore.storage.StorageSettings;
import io.regionstore.storage.StorageTimes;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** What the parts of one {@code RegionHost} share. */
public record HostContext(
    Environment environment,
    Settings settings,
    ProcessBudgets processBudgets,
    WriteAheadLog log,
    StorageEngine engine,
    ClusterView cluster,
    RegionIndex regions,
    TimestampSource timestamps,
    RequestStatistics statistics,
    List<CheckTimer> checkTimers,
    List<EntryListener> entryListeners) {
  /** Observes each {@link LogEntry} of the host, right after its append. */
  public interface EntryListener {
    /** The entry is in the first {@code length} bytes of {@code entry}, only during the call. */
    void handleEntry(long lsn, Memtable memtable, byte[] entry, int length);
  }

  /** Returns this host's part of {@code processLimitBytes}, which all shards divide equally. */
  public long getShardLimitBytes(long processLimitBytes) {
    return processLimitBytes / settings.get(RegionSettings.SHARD_COUNT).orElse(1);
  }

  /** Returns the host's incarnation id. */
  public long getServerId() {
    return log.getLogId();
  }

  /** Returns whether the host may still act. Once false, it stays false. */
  public boolean isRunning() {
    return !log.awaitFenced().isDone();
  }

  /** Returns whether the master's present restriction includes {@code restriction}. */
  public boolean hasRestriction(GrowthRestriction restriction) {
    return cluster.getGrowthRestriction().compareTo(restriction) >= 0;
  }

  /** Returns the schema of a table, or throws {@code NOT_FOUND} if it was dropped. */
  public TableSchema getSchema(long tableId) {
    TableSchema schema = cluster.findSchema(tableId);
    if (schema == null) {
      throw new StoreException(ErrorCode.NOT_FOUND, "tableId=" + tableId + " does not exist");
    }
    return schema;
  }

  /** Returns the operation time below which deduplication records may be discarded. */
  public long getMinOperationTimeNanos() {
    return TimeUnit.MICROSECONDS.toNanos(cluster.getUptimeMicros())
        - settings.get(StorageSettings.DEDUPLICATION_RETENTION).toNanos();
  }

  /**
   * Returns the highest operation time that a region admits. A client's ids are ahead after a
   * downtime that the uptime omits. Their deduplication records would outlast their retention, and
   * every later write would have to search them.
   *
   * @param discardedTimeNanos the time that the region's ids must exceed
   */
  public long getMaxOperationTimeNanos(long discardedTimeNanos) {
    return Math.max(discardedTimeNanos, TimeUnit.MICROSECONDS.toNanos(cluster.getUptimeMicros()))
        + settings.get(StorageSettings.DEDUPLICATION_RETENTION).toNanos();
  }

  public StorageTimes getStorageTimes() {
    ClusterTimes times = cluster.getClusterTimes();
    return new StorageTimes(times.nowMicros(), times.erasureMicros(), cluster.getUptimeMicros());
  }

  /** Runs {@code task} every {@code interval} for as long as the host runs. */
  public void repeatWhileRunning(Duration interval, Runnable task) {
    PeriodicTasks.repeatAtInterval(environment.getEventLoop(), interval, this::isRunning, task);
  }

  /** Runs {@code check} with a {@link CheckTimer} for as long as the host runs. */
  public void startCheckTimer(Duration delay, LongSupplier check) {
    var timer = new CheckTimer(environment.getEventLoop(), delay, this::isRunning, check);
    checkTimers.add(timer);
    timer.start();
  }

  public void scheduleChecks() {
    checkTimers.forEach(CheckTimer::scheduleCheck);
  }

  /**
   * Appends the first {@code length} bytes of {@code entry} to the log. The hosted regions have the
   * entry's rows in {@code memtable}.
   */
  public void appendLogEntry(Memtable memtable, byte[] entry, int length) {
    long lsn = log.append(entry, 0, length);
    for (EntryListener listener : entryListeners) {
      listener.handleEntry(lsn, memtable, entry, length);
    }
    for (CheckTimer timer : checkTimers) {
      timer.recordWrite(length);
    }
  }

  /** Repeats an idempotent {@code attempt} while its failure is transient and the host runs. */
  public <T> CompletableFuture<T> retryWhileRunning(Supplier<CompletableFuture<T>> attempt) {
    return Futures.retry(
        environment, failure -> isRunning() && Futures.isTransient(failure), attempt);
  }
}
