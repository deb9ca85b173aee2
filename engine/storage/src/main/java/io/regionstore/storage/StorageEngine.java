package io.regionstore.storage;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RangeTombstone;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.Throttle;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One process's storage engine: its memtable memory, block cache and file metadata. Calls are made,
 * and futures complete, on the event loop. Flushes and compactions compute in the background.
 */
public interface StorageEngine {
  Memtable createMemtable();

  ChangeStorage getChangeStorage();

  /** Returns the memory of all memtables that are still referenced. Thread-safe. */
  long getMemtableBytes();

  /** Returns an upper estimate of the size of all memtables as files. */
  long getUnflushedBytes();

  void reportMetrics(MetricSink sink);

  /**
   * Empties the block cache, and frees its slabs on and off the heap. Timers keep an engine
   * reachable for up to a minute, while its successor fills a cache of its own. The engine still
   * works.
   */
  void releaseCache();

  ReadContext createReadContext();

  /** Returns an empty reservation for a request whose encoded size is {@code requestBytes}. */
  RowReservation createRowReservation(IntSupplier requestBytes);

  /** Loads a few blocks of {@code file} into the cache, so that its first read waits less. */
  CompletableFuture<?> prefetchFile(FileReference file);

  /**
   * Returns a view of the given sources, each list oldest first, without I/O. Only the last
   * memtable is written to. The caller holds the memtables for as long as it uses the view.
   */
  RegionStore openStore(
      KeyRange range,
      List<Memtable> memtables,
      List<FileReference> files,
      List<RangeTombstone> tombstones);

  /**
   * Returns the output of each of {@code inputs}, which may be of several tables. Those of one
   * table are disjoint and in key order.
   */
  CompletableFuture<List<JobOutput>> flush(
      List<FlushInput> inputs, StorageTimes times, Throttle throttle);

  /**
   * As {@link #flush}, for a replay. It runs at full speed, may use the disk space that is kept for
   * recovery, and ignores {@code storage.max-file-size}, because one commit holds the references of
   * all spills.
   */
  CompletableFuture<List<JobOutput>> spill(List<FlushInput> inputs, StorageTimes times);

  /**
   * Writes the rows of a bulk load to files in the format for long-lived rows.
   *
   * @param rows a key field and a delta field for each row, by strictly ascending key
   * @param regionBytes the size of their region so far
   * @param throttle if it is unlimited, the job does not pause for the log either
   */
  CompletableFuture<List<FileReference>> writeSortedRows(
      ByteWriter rows, TableSchema schema, long regionBytes, StorageTimes times, Throttle throttle);

  /**
   * Returns the most useful compaction of {@code files}, if any is due. It does no I/O.
   *
   * @param isMostlyLive false if much of the physical file of a packed file or a partial reference
   *     is dead
   * @param restriction the stricter it is, the fewer files the plans leave
   */
  Optional<CompactionPlan> planCompaction(
      List<FileReference> files,
      Predicate<FileReference> isMostlyLive,
      TableSchema schema,
      StorageTimes times,
      GrowthRestriction restriction);

  /** Returns a rewrite of the first of {@code overdueFiles}, and of others that are adjacent. */
  CompactionPlan planOverdueRewrite(
      List<FileReference> files,
      List<FileReference> overdueFiles,
      TableSchema schema,
      StorageTimes times);

  /** Returns the next step of a rewrite of those {@code files} that have {@code pendingFileIds}. */
  Optional<CompactionPlan> planRequestedRewrite(
      List<FileReference> files, Set<Long> pendingFileIds, TableSchema schema, StorageTimes times);

  /** Returns whether recent flushes wrote so much that deferrable compactions should wait. */
  boolean isBusy();

  /** Sets the input size of the compactions that are running or due, which their pace follows. */
  void setCompactionBacklog(long inputBytes);

  /**
   * Sets the source of the age of the oldest log entry that is not durable. While that is high and
   * the engine {@link #isBusy}, compactions pause, unless the backlog is {@link Long#MAX_VALUE}.
   */
  void setLogDelaySource(LongSupplier logDelayNanos);

  /**
   * Merges the plan's inputs, within their bounds, into files that take their position in {@code
   * store}.
   *
   * @param hostedFiles lists the references of the table's regions on this server, in key order.
   *     Those to one file share the reading of its deduplication records
   * @param maxResultTimeNanos if an input has erasable results, those of later operations are
   *     erased
   */
  CompletableFuture<JobOutput> compact(
      RegionStore store,
      CompactionPlan plan,
      Supplier<Stream<FileReference>> hostedFiles,
      TableSchema schema,
      StorageTimes times,
      long maxResultTimeNanos);

  /**
   * Returns references to the parts of {@code files} in {@code range}, in the same order, with new
   * size estimates. A file that lies outside the range is left out.
   */
  CompletableFuture<List<FileReference>> narrowReferences(
      List<FileReference> files, KeyRange range, long nowMicros);

  /** Returns the size of the keys and mutations of {@code memtable} in {@code range}. */
  long estimateRowBytes(Memtable memtable, KeyRange range);

  /** Returns the size in a file of one byte of a table's keys and mutations. */
  double getStoredBytesRatio(long tableId);

  /** Discards the statistics of each table whose id satisfies {@code isDropped}. */
  void forgetTables(Predicate<Long> isDropped);

  /**
   * Returns a row key near the size median that is above the lowest row in {@code range}, or
   * nothing if the range holds fewer than two rows. The memtables are read before this method
   * returns.
   */
  CompletableFuture<Optional<ByteString>> findSplitKey(
      KeyRange range, List<Memtable> memtables, List<FileReference> files);
}
