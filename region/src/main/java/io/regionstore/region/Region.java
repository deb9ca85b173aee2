package io.regionstore.region;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionReport;
import io.regionstore.protocol.RegionState;
import io.regionstore.storage.Memtable;
import io.regionstore.storage.RegionStore;
import io.regionstore.storage.StorageEngine;
import java.util.ArrayList;
import java.util.List;

/**
 * One hosted region: its committed record, and the memtables that hold what its files lack.
 *
 * <p>A split replaces this object with two others, which inherit its frozen memtables and its
 * running jobs.
 */
final class Region {
  /** A region's life on this host. Requests are served in the first two states only. */
  enum State {
    ONLINE,
    /** Preparing a split or a move. */
    ONLINE_IN_TRANSITION,
    /** Recovering, or waiting for the commit of a split or a move. */
    OFFLINE,
    /**
     * The metadata no longer lets this host change the region. Its record may still name this
     * host's log, so its memtables go on pinning that log.
     */
    LOST,
    /** Split, moved away or dropped. */
    CLOSED
  }

  /**
   * A memtable that no longer changes.
   *
   * @param firstLsn its oldest entry in this host's log, or {@link #NO_LSN}
   * @param lastLsn the region has no entry through this LSN in any later memtable
   */
  record FrozenMemtable(Memtable memtable, long firstLsn, long lastLsn) {}

  static final long NO_LSN = Long.MAX_VALUE;

  private final StorageEngine engine;
  private final KeyRange range;
  private final List<FrozenMemtable> frozenMemtables = new ArrayList<>();
  private RegionRecord record;
  private State state = State.OFFLINE;
  private RegionState reportedState = RegionState.OPENING;
  private Memtable activeMemtable;
  private long activeFirstLsn = NO_LSN;
  private RegionStore store;
  private long operationCount;
  private Job lastFlush = Job.createEnded();
  private Job lastCompaction = Job.createEnded();
  private Job lastTransition = Job.createEnded();

  /** Creates an offline region. */
  Region(StorageEngine engine, RegionRecord record) {
    this.engine = engine;
    this.range = KeyRange.of(record);
    this.record = record;
    this.activeMemtable = engine.createMemtable();
    this.store = openStore();
  }

  /** Returns an online daughter. This region's active memtable has been frozen. */
  Region createDaughter(RegionRecord daughterRecord) {
    var daughter = new Region(engine, daughterRecord);
    frozenMemtables.forEach(frozen -> frozen.memtable().retain());
    daughter.addFrozenMemtables(frozenMemtables);
    daughter.lastFlush = lastFlush;
    daughter.lastCompaction = lastCompaction;
    daughter.goOnline();
    return daughter;
  }

  long getId() {
    return record.getRegionId();
  }

  long getTableId() {
    return record.getTableId();
  }

  KeyRange getRange() {
    return range;
  }

  RegionRecord getRecord() {
    return record;
  }

  /** Installs a committed record. */
  void setRecord(RegionRecord committedRecord) {
    record = committedRecord;
    store = openStore();
  }

  RegionStore getStore() {
    return store;
  }

  State getState() {
    return state;
  }

  boolean isServing() {
    return state == State.ONLINE || state == State.ONLINE_IN_TRANSITION;
  }

  /** Returns whether this host can still commit changes to the region. */
  boolean isOwned() {
    return state != State.LOST && state != State.CLOSED;
  }

  /** Starts an open, a split or a move, which excludes any other until {@code transition} ends. */
  void beginTransition(RegionState kind, Job transition) {
    reportedState = kind;
    lastTransition = transition;
    if (state == State.ONLINE) {
      state = State.ONLINE_IN_TRANSITION;
    }
  }

  Job getLastTransition() {
    return lastTransition;
  }

  void goOffline() {
    changeStateIfOwned(State.OFFLINE);
  }

  void goOnline() {
    reportedState = RegionState.ONLINE;
    changeStateIfOwned(State.ONLINE);
  }

  void markLost() {
    changeStateIfOwned(State.LOST);
  }

  /** Releases the memtables. */
  void close() {
    state = State.CLOSED;
    getMemtables().forEach(Memtable::release);
  }

  private void changeStateIfOwned(State newState) {
    if (isOwned()) {
      state = newState;
    }
  }

  /** Takes note that the active memtable holds an entry of {@code lsn}. */
  void recordWrite(long lsn) {
    activeFirstLsn = Math.min(activeFirstLsn, lsn);
    operationCount++;
  }

  void recordRead() {
    operationCount++;
  }

  /** Starts a new active memtable, unless the present one is empty. */
  void freezeMemtable(long lastLsn) {
    if (activeFirstLsn != NO_LSN) {
      var frozen = new FrozenMemtable(activeMemtable, activeFirstLsn, lastLsn);
      activeMemtable = engine.createMemtable();
      activeFirstLsn = NO_LSN;
      addFrozenMemtables(List.of(frozen));
    }
  }

  /** Takes over the caller's hold on each of {@code added}. */
  void addFrozenMemtables(List<FrozenMemtable> added) {
    frozenMemtables.addAll(added);
    store = openStore();
  }

  /** Installs the record whose files hold the oldest {@code memtableCount} memtables. */
  void completeFlush(RegionRecord committedRecord, int memtableCount) {
    List<FrozenMemtable> flushed = frozenMemtables.subList(0, memtableCount);
    flushed.forEach(frozen -> frozen.memtable().release());
    flushed.clear();
    setRecord(committedRecord);
  }

  /** Returns a copy of the list, oldest first. */
  List<FrozenMemtable> getFrozenMemtables() {
    return List.copyOf(frozenMemtables);
  }

  /** Returns every memtable, oldest first. */
  List<Memtable> getMemtables() {
    var memtables = new ArrayList<Memtable>(frozenMemtables.size() + 1);
    frozenMemtables.forEach(frozen -> memtables.add(frozen.memtable()));
    memtables.add(activeMemtable);
    return memtables;
  }

  boolean hasUnflushedRows() {
    return !frozenMemtables.isEmpty() || activeFirstLsn != NO_LSN;
  }

  /** Returns the oldest entry of this host's log that the region needs, or {@link #NO_LSN}. */
  long getOldestUnflushedLsn() {
    long oldestLsn = activeFirstLsn;
    for (FrozenMemtable frozen : frozenMemtables) {
      oldestLsn = Math.min(oldestLsn, frozen.firstLsn());
    }
    return oldestLsn;
  }

  /** Returns the memory of the memtables, including the parts that belong to a sibling. */
  long getMemtableBytes() {
    long sizeBytes = activeMemtable.getSizeBytes();
    for (FrozenMemtable frozen : frozenMemtables) {
      sizeBytes += frozen.memtable().getSizeBytes();
    }
    return sizeBytes;
  }

  /** Returns the stored size of the rows within the region's bounds. */
  long estimateSizeBytes() {
    return record.getFilesList().stream().mapToLong(FileReference::getSizeEstimateBytes).sum()
        + getMemtables().stream()
            .mapToLong(memtable -> engine.estimateStoredBytes(memtable, range))
            .sum();
  }

  Job getLastFlush() {
    return lastFlush;
  }

  void setLastFlush(Job flush) {
    lastFlush = flush;
  }

  Job getLastCompaction() {
    return lastCompaction;
  }

  void setLastCompaction(Job compaction) {
    lastCompaction = compaction;
  }

  RegionReport createReport() {
    return RegionReport.newBuilder()
        .setRegionId(getId())
        .setState(reportedState)
        .setSizeBytes(estimateSizeBytes())
        .setOperationCount(operationCount)
        .build();
  }

  private RegionStore openStore() {
    return engine.openStore(range, getMemtables(), record.getFilesList());
  }

  @Override
  public String toString() {
    return "region %d %s".formatted(getId(), range);
  }
}
