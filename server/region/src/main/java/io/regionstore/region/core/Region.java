package io.regionstore.region.core;

import static java.util.Objects.requireNonNull;

import io.regionstore.metadata.RecordLimits;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionReport;
import io.regionstore.protocol.RegionState;
import io.regionstore.protocol.RowEntryCursor;
import io.regionstore.storage.Memtable;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.StorageEngine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One hosted region: its committed record, and the memtables that hold what its files lack.
 *
 * <p>All regions of a table on one host share their memtables, and each sees only its own key range
 * of them. A split replaces this object with two others, which inherit its memtables and its
 * running jobs. A merge replaces two with one.
 */
public final class Region {
  /**
   * A memtable that no longer changes.
   *
   * @param firstLsn its oldest entry in this host's log, or {@link #NO_LSN}
   * @param lastLsn the region has no entry through this LSN in any later memtable
   * @param rowBytes the size of the region's keys and mutations in it
   */
  public record FrozenMemtable(Memtable memtable, long firstLsn, long lastLsn, long rowBytes) {
    /** Adds what another region has in the same memtable. */
    FrozenMemtable addRows(FrozenMemtable other) {
      return new FrozenMemtable(
          memtable, Math.min(firstLsn, other.firstLsn), lastLsn, rowBytes + other.rowBytes);
    }
  }

  public static final long NO_LSN = Long.MAX_VALUE;

  private final StorageEngine engine;
  private final SharedFileUsage fileUsage;
  private final KeyRange range;
  private final RegionLoad load = new RegionLoad();
  private final RangeLocks rangeLocks = new RangeLocks();
  private final List<FrozenMemtable> frozenMemtables = new ArrayList<>();
  private RegionRecord record;
  private long compactableRecordBytes;
  private RegionLifecycle state;
  private Memtable activeMemtable;
  private long activeFirstLsn = NO_LSN;
  private long activeRowBytes;

  /** Present while the region moves away. */
  private @Nullable EntryCopy entryCopy;

  /** Created on demand after each change of the record or the memtables. */
  private @Nullable RegionStore store;

  /** Created before the first write, when the replay is complete. Daughters share it. */
  private long maxExplicitTimestampMicros = -1;

  private long skippedRowCountOffset;

  private Job lastFlush = Job.createEnded();
  private Job lastCompaction = Job.createEnded();

  /** The new file references for which {@code CommitBatches} reserves bytes in a commit. */
  private int reservedReferenceCount = 1;

  /** Empty unless the region has split. */
  private final List<Region> daughters = new ArrayList<>(0);

  /** When the region first rejected a request since it was last online. */
  private OptionalLong firstRejectionNanos = OptionalLong.empty();

  /**
   * Creates a region that {@code openJob} is opening. {@code activeMemtable} has no rows of an
   * earlier ownership epoch here.
   */
  public Region(
      StorageEngine engine,
      SharedFileUsage fileUsage,
      RegionRecord record,
      Memtable activeMemtable,
      Job openJob) {
    this.engine = engine;
    this.fileUsage = fileUsage;
    this.range = KeyRange.of(record);
    this.record = record;
    compactableRecordBytes = RecordLimits.measureCompactableBytes(record);
    this.activeMemtable = activeMemtable;
    state = new RegionLifecycle.Opening(openJob);
    activeMemtable.retain();
    fileUsage.addRecord(record);
  }

  /** Returns an online daughter. It pins the log as this region does. */
  public Region createDaughter(RegionRecord daughterRecord) {
    var daughter = new Region(engine, fileUsage, daughterRecord, activeMemtable, Job.createEnded());
    for (FrozenMemtable frozen : frozenMemtables) {
      frozen.memtable().retain();
      daughter.addFrozenMemtable(frozen.memtable(), frozen.firstLsn(), frozen.lastLsn());
    }
    daughter.activeFirstLsn = activeFirstLsn;
    daughter.activeRowBytes = engine.estimateRowBytes(activeMemtable, daughter.range);
    daughter.maxExplicitTimestampMicros = maxExplicitTimestampMicros;
    daughter.lastFlush = lastFlush;
    daughter.lastCompaction = lastCompaction;
    daughter.markOnline();
    daughters.add(daughter);
    return daughter;
  }

  public List<Region> getDaughters() {
    return daughters;
  }

  /**
   * Returns whether only splits have replaced this region and its descendants. A move, a merge or a
   * loss discards the output of a running compaction.
   */
  public boolean hasContinuousOwnership() {
    return daughters.isEmpty()
        ? isOwned()
        : daughters.stream().allMatch(Region::hasContinuousOwnership);
  }

  /** Returns the online successor of two regions with no running flush. It pins what both do. */
  public static Region createMerged(Region lower, Region upper, RegionRecord mergedRecord) {
    var merged =
        new Region(
            lower.engine, lower.fileUsage, mergedRecord, lower.activeMemtable, Job.createEnded());
    var frozenByMemtable = new LinkedHashMap<Memtable, FrozenMemtable>();
    Stream.concat(lower.frozenMemtables.stream(), upper.frozenMemtables.stream())
        .sorted(Comparator.comparingLong(FrozenMemtable::lastLsn))
        .forEach(
            frozen -> frozenByMemtable.merge(frozen.memtable, frozen, FrozenMemtable::addRows));
    frozenByMemtable.keySet().forEach(Memtable::retain);
    merged.frozenMemtables.addAll(frozenByMemtable.values());
    merged.activeFirstLsn = Math.min(lower.activeFirstLsn, upper.activeFirstLsn);
    merged.activeRowBytes = lower.activeRowBytes + upper.activeRowBytes;
    merged.markOnline();
    return merged;
  }

  public long getId() {
    return record.getRegionId();
  }

  public long getTableId() {
    return record.getTableId();
  }

  public KeyRange getRange() {
    return range;
  }

  public RegionRecord getRecord() {
    return record;
  }

  /**
   * Returns the LSN of the last redo point, which is this host's once it has claimed the region.
   */
  public long getRedoLsn() {
    return record.getRedoPointsList().getLast().getFromLsn();
  }

  long getCompactableRecordBytes() {
    return compactableRecordBytes;
  }

  /** Installs a committed record. */
  public void setRecord(RegionRecord committedRecord) {
    if (!isClosed()) {
      fileUsage.addRecord(
          committedRecord); // First, so that the remaining files keep their counters.
      fileUsage.removeRecord(record);
    }
    record = committedRecord;
    compactableRecordBytes = RecordLimits.measureCompactableBytes(record);
    discardStore();
  }

  /** Installs in each of {@code regions} the committed record at the same index. */
  public static void setRecords(List<Region> regions, List<RegionRecord> committedRecords) {
    for (int index = 0; index < regions.size(); index++) {
      regions.get(index).setRecord(committedRecords.get(index));
    }
  }

  /** Returns how many deleted rows scans have skipped since the last reset. */
  public long getSkippedRowCount() {
    return skippedRowCountOffset + (store == null ? 0 : store.getSkippedRowCount());
  }

  public void resetSkippedRowCount() {
    skippedRowCountOffset -= getSkippedRowCount();
  }

  private void discardStore() {
    skippedRowCountOffset = getSkippedRowCount();
    store = null;
  }

  public RegionStore getStore() {
    if (store == null) {
      store =
          engine.openStore(
              range, getMemtables(), record.getFilesList(), record.getRangeTombstonesList());
    }
    return store;
  }

  /** Returns a bound on the timestamps that this host has not assigned. */
  public long getMaxExplicitTimestampMicros() {
    if (maxExplicitTimestampMicros < 0) {
      maxExplicitTimestampMicros = getStore().computeMaxExplicitTimestampMicros();
    }
    return maxExplicitTimestampMicros;
  }

  public void setMaxExplicitTimestampMicros(long timestampMicros) {
    maxExplicitTimestampMicros = timestampMicros;
  }

  /** Returns whether the region serves, and may start a transition. */
  public boolean isOnline() {
    return state instanceof RegionLifecycle.Online;
  }

  public boolean isServing() {
    return state.isServing();
  }

  public boolean isOpening() {
    return state instanceof RegionLifecycle.Opening;
  }

  public boolean isOwned() {
    return state.isOwned();
  }

  public boolean isLost() {
    return state instanceof RegionLifecycle.Lost;
  }

  boolean isClosed() {
    return state instanceof RegionLifecycle.Closed;
  }

  /** Starts a split, merge or move, which excludes any other until {@code transition} ends. */
  public void beginTransition(RegionState kind, Job transition) {
    state = state.transitionToPreparing(kind, transition);
  }

  public Job getLastTransition() {
    return state.getTransitionJob();
  }

  public void markOffline() {
    state = state.transitionToCommitting();
  }

  /** Notes a rejection, and returns the time since the first one of this offline period. */
  public Duration recordRejection(long nowNanos) {
    firstRejectionNanos = OptionalLong.of(firstRejectionNanos.orElse(nowNanos));
    return Duration.ofNanos(nowNanos - firstRejectionNanos.getAsLong());
  }

  public void markOnline() {
    firstRejectionNanos = OptionalLong.empty();
    state = state.transitionToOnline();
  }

  public void markLost() {
    state = state.transitionToLost();
  }

  /** Releases the memtables. */
  void close() {
    state = state.transitionToClosed();
    fileUsage.removeRecord(record);
    getMemtables().forEach(Memtable::release);
  }

  public RangeLocks getRangeLocks() {
    return rangeLocks;
  }

  /** Takes note that the active memtable holds the current entry of {@code entry}. */
  public void recordWrite(long lsn, RowEntryCursor entry) {
    activeRowBytes += entry.getKeyLength() + entry.getMutationsLength();
    activeFirstLsn = Math.min(activeFirstLsn, lsn);
    rangeLocks.recordWrite(entry);
    if (entryCopy != null) {
      entryCopy.addEntry(entry);
    }
  }

  /** Keeps a copy of up to {@code maxBytes} of the entries in each active memtable. */
  public void startEntryCopy(int maxBytes) {
    entryCopy = new EntryCopy(getTableId(), maxBytes);
    if (!hasActiveRows()) {
      entryCopy.restart();
    }
  }

  public void stopEntryCopy() {
    entryCopy = null;
  }

  /** Returns whether each of the region's entries is in its files or in its copy. */
  public boolean hasCopyOfUnflushedEntries() {
    return frozenMemtables.isEmpty() && getEntryCopy().isComplete();
  }

  public EntryCopy getEntryCopy() {
    return requireNonNull(entryCopy);
  }

  public RegionLoad getLoad() {
    return load;
  }

  public Memtable getActiveMemtable() {
    return activeMemtable;
  }

  /** Freezes the active memtable if it has rows of this region, and releases it otherwise. */
  public void replaceActiveMemtable(Memtable successor, long lastLsn) {
    if (hasActiveRows()) {
      frozenMemtables.add(
          new FrozenMemtable(activeMemtable, activeFirstLsn, lastLsn, activeRowBytes));
    } else {
      activeMemtable.release();
    }
    successor.retain();
    activeMemtable = successor;
    activeFirstLsn = NO_LSN;
    activeRowBytes = 0;
    discardStore();
    if (entryCopy != null) {
      entryCopy.restart();
    }
  }

  /** Takes over the caller's hold on {@code memtable}. See {@link FrozenMemtable}. */
  public void addFrozenMemtable(Memtable memtable, long firstLsn, long lastLsn) {
    frozenMemtables.add(
        new FrozenMemtable(memtable, firstLsn, lastLsn, engine.estimateRowBytes(memtable, range)));
    discardStore();
  }

  /** Installs the record whose files hold the oldest {@code memtableCount} memtables. */
  public void completeFlush(RegionRecord committedRecord, int memtableCount) {
    List<FrozenMemtable> flushed = frozenMemtables.subList(0, memtableCount);
    flushed.forEach(frozen -> frozen.memtable().release());
    flushed.clear();
    setRecord(committedRecord);
  }

  /** Returns a copy of the list, oldest first. */
  public List<FrozenMemtable> getFrozenMemtables() {
    return List.copyOf(frozenMemtables);
  }

  public int getFrozenMemtableCount() {
    return frozenMemtables.size();
  }

  /** Returns every memtable, oldest first. */
  public List<Memtable> getMemtables() {
    var memtables = new ArrayList<Memtable>(frozenMemtables.size() + 1);
    frozenMemtables.forEach(frozen -> memtables.add(frozen.memtable()));
    memtables.add(activeMemtable);
    return memtables;
  }

  /**
   * Returns a position that every later change of the range exceeds, under any owner, once the log
   * is durable. The record has it, or a log entry that the region pins until a flush or move passes
   * it on.
   */
  public long computeChangeWatermark() {
    long watermark = record.getMaxTimestampMicros();
    for (FrozenMemtable frozen : frozenMemtables) {
      if (frozen.firstLsn() != NO_LSN) {
        watermark = Math.max(watermark, frozen.memtable().getMaxChangePosition());
      }
    }
    return hasActiveRows() ? Math.max(watermark, activeMemtable.getMaxChangePosition()) : watermark;
  }

  /** The watermark passes recovered changes only with the next write or commit. */
  public boolean hasChangesAbove(long watermark) {
    return frozenMemtables.stream()
        .anyMatch(frozen -> frozen.memtable().getMaxChangePosition() > watermark);
  }

  /** As {@link #getMemtables}, without an active memtable that only other regions have written. */
  public List<Memtable> listMemtablesWithRows() {
    return getMemtables().subList(0, frozenMemtables.size() + (hasActiveRows() ? 1 : 0));
  }

  public boolean hasActiveRows() {
    return activeFirstLsn != NO_LSN;
  }

  /** Returns the oldest entry of this host's log that the region needs, or {@link #NO_LSN}. */
  public long getOldestUnflushedLsn() {
    long oldestLsn = activeFirstLsn;
    for (FrozenMemtable frozen : frozenMemtables) {
      oldestLsn = Math.min(oldestLsn, frozen.firstLsn());
    }
    return oldestLsn;
  }

  /** Returns whether a memtable has entries through {@code lsn}, or from another host's log. */
  public boolean hasUnflushedEntriesThrough(long lsn) {
    return getOldestUnflushedLsn() <= lsn
        || frozenMemtables.stream().anyMatch(frozen -> frozen.firstLsn() == NO_LSN);
  }

  /** Returns whether the region has only empty recovered memtables, whose flush adds no file. */
  public boolean hasOnlyEmptyMemtablesToFlush() {
    return !frozenMemtables.isEmpty()
        && getOldestUnflushedLsn() == NO_LSN
        && frozenMemtables.stream().noneMatch(frozen -> frozen.memtable().hasRowIn(range));
  }

  /** Returns the size of the keys and mutations in the memtables. */
  public long getUnflushedBytes() {
    long rowBytes = activeRowBytes;
    for (FrozenMemtable frozen : frozenMemtables) {
      rowBytes += frozen.rowBytes();
    }
    return rowBytes;
  }

  /** Returns the stored size of the rows within the region's bounds. */
  public long estimateSizeBytes() {
    long sizeBytes = Math.round(getUnflushedBytes() * engine.getStoredBytesRatio(getTableId()));
    for (FileReference file : record.getFilesList()) {
      sizeBytes += file.getSizeEstimateBytes();
    }
    return sizeBytes;
  }

  public Job getLastFlush() {
    return lastFlush;
  }

  public void setLastFlush(Job flush) {
    lastFlush = flush;
  }

  public int getReservedReferenceCount() {
    return reservedReferenceCount;
  }

  public void reserveReferences(int referenceCount) {
    reservedReferenceCount = Math.max(reservedReferenceCount, referenceCount);
  }

  public Job getLastCompaction() {
    return lastCompaction;
  }

  public void setLastCompaction(Job compaction) {
    lastCompaction = compaction;
  }

  public RegionReport createReport() {
    return RegionReport.newBuilder()
        .setRegionId(getId())
        .setState(state.getReportedState())
        .setSizeBytes(estimateSizeBytes())
        .setOperationCount(load.getOperationCount())
        .setRowCount(load.getRowCount())
        .build();
  }

  @Override
  public String toString() {
    return "region %d %s".formatted(getId(), range);
  }
}
