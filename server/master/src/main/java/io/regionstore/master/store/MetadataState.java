package io.regionstore.master.store;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RedoPoint;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.pcollections.TreePMap;

/**
 * The rows of the metadata table, or of the root record, with their indexes. The cost of an edit is
 * proportional to its size. Getters return live views, which the next edit changes. Only the rows
 * and each table's regions are persistent maps, so that other threads can visit a version of them.
 *
 * <p>LIVE_FILES depends on {@link #applyEdit}: the edit that drops the last reference to a file, or
 * of a revoked incarnation's log, also writes its garbage row.
 */
public final class MetadataState {
  private static final TreePMap<ByteString, RegionRecord> NO_REGIONS =
      TreePMap.empty(KeyRange.KEY_ORDER);

  private final long minServerId;
  private TreePMap<String, MetadataRow> rowsByKey = TreePMap.empty();
  private final Map<String, TableRecord> tablesByName = new TreeMap<>();
  private final Map<Long, TableRecord> tablesById = new HashMap<>();

  /** The tables whose regions this term is writing ahead of their rows. It is never stored. */
  private final Set<Long> pendingTableIds = new HashSet<>();

  private final Map<Long, ServerRecord> serversById = new TreeMap<>();
  private final Map<Long, RegionRecord> regionsById = new HashMap<>();
  private final Map<Long, TreePMap<ByteString, RegionRecord>> regionsByTableId = new HashMap<>();
  private final Map<Long, Map<Long, RegionRecord>> regionsByOwnerId = new TreeMap<>();

  /** Includes every dead owner: the ids that have lost their row, or gained their first region. */
  private final Set<Long> possiblyDeadOwnerIds = new TreeSet<>();

  private final Map<Long, Map<String, MetadataRow>> parentRowsByFileId = new HashMap<>();
  private final Set<Long> garbageFileIds = new HashSet<>();
  private final Set<Long> garbageLogIds = new HashSet<>();
  private final BackupJobIndex backupJobs = new BackupJobIndex();
  private final ReferenceCounts referenceCounts = new ReferenceCounts();
  private final Map<String, ClockVoter> clockVotersByName = new TreeMap<>();
  private final SnapshotIndex snapshots = new SnapshotIndex(referenceCounts);
  private MetadataSize tablesSize = MetadataSize.ZERO;
  private long clusterTimeMicros;
  private ClockSteps clockSteps = ClockSteps.getDefaultInstance();
  private ClockState clockState = ClockState.getDefaultInstance();
  private IdCounters counters = IdCounters.getDefaultInstance();

  /** Creates an empty state that is responsible for the incarnations from {@code minServerId}. */
  public MetadataState(long minServerId) {
    this.minServerId = minServerId;
  }

  /** Captures the present rows. The result indexes a copy of them, on any thread. */
  public Supplier<MetadataState> prepareCopy() {
    Collection<MetadataRow> rows = getRows();
    return () -> {
      var copy = new MetadataState(minServerId);
      rows.forEach(copy::loadRow);
      return copy;
    };
  }

  /** Adds a stored row. */
  public void loadRow(MetadataRow row) {
    rowsByKey = rowsByKey.plus(MetadataRows.getKey(row), row);
    referenceCounts.replaceRegion(RegionRecord.getDefaultInstance(), row.getRegion());
    addToIndexes(row);
  }

  /**
   * Applies {@code edit}, and returns its changes and those that follow from removed references.
   */
  List<RowChange> applyEdit(MetadataEdit edit) {
    List<RowChange> changes = writeRows(edit);
    var derivedEdit = new MetadataEdit();
    for (RowChange change : changes) {
      MetadataRow oldRow = change.oldRow();
      for (FileReference file : change.listRemovedFiles()) {
        collectFileIfUnreferenced(derivedEdit, file.getFileId());
        collectSplitParents(derivedEdit, file.getFileId());
      }
      for (RedoPoint redo : oldRow.getRegion().getRedoPointsList()) {
        collectLogIfUnreferenced(derivedEdit, redo.getLogId());
      }
      if (oldRow.hasServer()) {
        collectLogIfUnreferenced(derivedEdit, oldRow.getServer().getServerId());
      }
    }
    changes.addAll(writeRows(derivedEdit));
    return changes;
  }

  /** Applies an edit from the log, which already includes its garbage rows. */
  public List<RowChange> applyLoggedEdit(MetadataEdit edit) {
    return writeRows(edit);
  }

  /** Adds a garbage row unless the file is referenced. No later commit may introduce the file. */
  public void collectFileIfUnreferenced(MetadataEdit edit, long fileId) {
    if (isFileUnknown(fileId)) {
      edit.putRow(MetadataRows.ofGarbageFile(fileId));
    }
  }

  /** Adds a garbage row if the log is not referenced and its writer is revoked. */
  public void collectLogIfUnreferenced(MetadataEdit edit, long logId) {
    if (isRevoked(logId)
        && !referenceCounts.isLogReferenced(logId)
        && !garbageLogIds.contains(logId)) {
      edit.putRow(MetadataRows.ofGarbageLog(logId));
    }
  }

  /** Returns the next unused incarnation id. It is revoked unless {@code edit} adds its server. */
  public long allocateServerId(MetadataEdit edit) {
    long serverId = counters.getLastServerId() + 1;
    edit.putRow(MetadataRows.of(counters.toBuilder().setLastServerId(serverId).build()));
    return serverId;
  }

  /** Returns whether {@code serverId} was assigned and can never commit again. */
  public boolean isRevoked(long serverId) {
    return serverId >= minServerId
        && serverId <= counters.getLastServerId()
        && !serversById.containsKey(serverId);
  }

  /** Returns whether neither a region record nor a garbage row names the file. */
  public boolean isFileUnknown(long fileId) {
    return !referenceCounts.isFileReferenced(fileId) && !garbageFileIds.contains(fileId);
  }

  public ReferenceCounts getReferenceCounts() {
    return referenceCounts;
  }

  public BackupJobIndex getBackupJobs() {
    return backupJobs;
  }

  public SnapshotIndex getSnapshots() {
    return snapshots;
  }

  public IdCounters getCounters() {
    return counters;
  }

  /** Returns an immutable snapshot in key order, in constant time. */
  public Collection<MetadataRow> getRows() {
    return rowsByKey.values();
  }

  /** Returns the tables in name order. */
  public Collection<TableRecord> getTables() {
    return tablesByName.values();
  }

  public @Nullable TableRecord findTable(String name) {
    return tablesByName.get(name);
  }

  public boolean hasTable(long tableId) {
    return tablesById.containsKey(tableId);
  }

  /** Returns the table, or throws {@code NOT_FOUND}. */
  public TableRecord getTableById(long tableId) {
    TableRecord table = tablesById.get(tableId);
    if (table == null) {
      throw createDroppedTableError(tableId);
    }
    return table;
  }

  public static StoreException createDroppedTableError(long tableId) {
    return new StoreException(ErrorCode.NOT_FOUND, "the table with id " + tableId + " was dropped");
  }

  /** Keeps the table's regions from counting as dropped until its row is added. */
  public void beginTableCreation(long tableId) {
    pendingTableIds.add(tableId);
  }

  public boolean isTableDropped(long tableId) {
    return !hasTable(tableId) && !pendingTableIds.contains(tableId);
  }

  /** Returns a dropped table whose region records have not all been removed yet. */
  public Optional<Long> findPartlyRemovedTableId() {
    return regionsByTableId.keySet().stream().filter(this::isTableDropped).findFirst();
  }

  /** Returns the table, or throws {@code NOT_FOUND}. */
  public TableRecord getTable(String name) {
    TableRecord table = findTable(name);
    if (table == null) {
      throw createMissingTableError(name);
    }
    return table;
  }

  public static StoreException createMissingTableError(String name) {
    return new StoreException(ErrorCode.NOT_FOUND, "table '" + name + "' does not exist");
  }

  public Collection<ServerRecord> getServers() {
    return serversById.values();
  }

  public @Nullable ServerRecord findServer(long serverId) {
    return serversById.get(serverId);
  }

  public Collection<ClockVoter> getClockVoters() {
    return clockVotersByName.values();
  }

  public @Nullable ClockVoter findClockVoter(String name) {
    return clockVotersByName.get(name);
  }

  /** Returns the stored cluster time, or 0 if there is none. */
  public long getClusterTimeMicros() {
    return clusterTimeMicros;
  }

  /** Returns the row of 0.3.0, if this state was loaded with it. */
  public ClockSteps getClockSteps() {
    return clockSteps;
  }

  public ClockState getClockState() {
    return clockState;
  }

  /** Returns the size of the rows of all tables, without their snapshots. */
  MetadataSize getTablesSize() {
    return tablesSize;
  }

  public int getRegionCount() {
    return regionsById.size();
  }

  public @Nullable RegionRecord findRegion(long regionId) {
    return regionsById.get(regionId);
  }

  public @Nullable RegionRecord findRegionByKey(long tableId, ByteString key) {
    Map.Entry<ByteString, RegionRecord> entry = getRegionsByStartKey(tableId).floorEntry(key);
    return entry == null ? null : entry.getValue();
  }

  /** Returns an immutable snapshot of a table's regions, in constant time. */
  public NavigableMap<ByteString, RegionRecord> getRegionsByStartKey(long tableId) {
    return regionsByTableId.getOrDefault(tableId, NO_REGIONS);
  }

  /** Returns the values of {@link #getRegionsByStartKey}. */
  public Collection<RegionRecord> getTableRegions(long tableId) {
    return getRegionsByStartKey(tableId).values();
  }

  /** Returns the ids that own at least one region, alive or not. */
  public Set<Long> getOwnerIds() {
    return regionsByOwnerId.keySet();
  }

  /** Returns the ids of the revoked servers that still own a region. */
  public List<Long> listDeadOwnerIds() {
    possiblyDeadOwnerIds.removeIf(
        id -> serversById.containsKey(id) || !regionsByOwnerId.containsKey(id));
    return List.copyOf(possiblyDeadOwnerIds);
  }

  public Set<Long> getOwnedRegionIds(long ownerId) {
    return regionsByOwnerId.getOrDefault(ownerId, Map.of()).keySet();
  }

  public Collection<RegionRecord> getOwnedRegions(long ownerId) {
    return regionsByOwnerId.getOrDefault(ownerId, Map.of()).values();
  }

  public Stream<MetadataRow> streamGarbageRows() {
    return Stream.concat(
        garbageLogIds.stream().map(MetadataRows::ofGarbageLog),
        garbageFileIds.stream().map(MetadataRows::ofGarbageFile));
  }

  public Set<Long> getGarbageLogIds() {
    return garbageLogIds;
  }

  /** Returns the number of garbage rows, of files and of logs. */
  public int getGarbageCount() {
    return garbageFileIds.size() + garbageLogIds.size();
  }

  public Stream<String> describeGarbage() {
    return Stream.concat(
        garbageLogIds.stream().map(id -> "logId=" + id + " is garbage"),
        garbageFileIds.stream().map(id -> "fileId=" + id + " is garbage"));
  }

  private void collectSplitParents(MetadataEdit edit, long fileId) {
    if (referenceCounts.hasPartialReference(fileId)) {
      return;
    }
    for (MetadataRow row : parentRowsByFileId.getOrDefault(fileId, Map.of()).values()) {
      if (row.getSplitParent().getParent().getFilesList().stream()
          .noneMatch(file -> referenceCounts.hasPartialReference(file.getFileId()))) {
        edit.removeRow(row);
      }
    }
  }

  private List<RowChange> writeRows(MetadataEdit edit) {
    var changes = new ArrayList<RowChange>();
    edit.getRowsByKey()
        .forEach(
            (key, row) ->
                changes.add(
                    new RowChange(key, rowsByKey.getOrDefault(key, RowChange.ABSENT), row)));
    // All removals precede all additions, because a lower daughter has its parent's start key.
    for (RowChange change : changes) {
      tablesSize = tablesSize.subtractSize(MetadataSize.estimateRowSize(change.oldRow()));
      if (!change.keepsRegionIndexKeys()) {
        removeFromIndexes(change.oldRow());
      }
    }
    for (RowChange change : changes) {
      referenceCounts.replaceRegion(change.oldRow().getRegion(), change.newRow().getRegion());
      if (change.isRemoval()) {
        rowsByKey = rowsByKey.minus(change.key());
      } else {
        rowsByKey = rowsByKey.plus(change.key(), change.newRow());
        addToIndexes(change.newRow());
      }
    }
    return changes;
  }

  private void addToIndexes(MetadataRow row) {
    tablesSize = tablesSize.addSize(MetadataSize.estimateRowSize(row));
    switch (row.getContentCase()) {
      case COUNTERS -> counters = row.getCounters();
      case TABLE -> {
        tablesByName.put(row.getTable().getSchema().getName(), row.getTable());
        tablesById.put(row.getTable().getSchema().getTableId(), row.getTable());
        pendingTableIds.remove(row.getTable().getSchema().getTableId());
      }
      case BACKUP_JOB -> backupJobs.addJob(row.getBackupJob());
      case BACKUP_JOB_CHECKPOINT -> backupJobs.addCheckpoint(row.getBackupJobCheckpoint());
      case SNAPSHOT -> snapshots.addSnapshot(row.getSnapshot());
      case SNAPSHOT_REGION -> snapshots.addRegion(row.getSnapshotRegion());
      case CLUSTER_TIME_MICROS -> clusterTimeMicros = row.getClusterTimeMicros();
      case CLOCK_STEPS -> clockSteps = row.getClockSteps();
      case CLOCK_STATE -> clockState = row.getClockState();
      case CLOCK_VOTER -> clockVotersByName.put(row.getClockVoter().getName(), row.getClockVoter());
      case SERVER -> serversById.put(row.getServer().getServerId(), row.getServer());
      case GARBAGE_FILE_ID -> garbageFileIds.add(row.getGarbageFileId());
      case GARBAGE_LOG_ID -> garbageLogIds.add(row.getGarbageLogId());
      case REGION -> {
        RegionRecord region = row.getRegion();
        regionsById.put(region.getRegionId(), region);
        regionsByTableId.put(
            region.getTableId(),
            regionsByTableId
                .getOrDefault(region.getTableId(), NO_REGIONS)
                .plus(region.getStartKey(), region));
        regionsByOwnerId
            .computeIfAbsent(
                region.getOwnerId(),
                id -> {
                  possiblyDeadOwnerIds.add(id);
                  return new TreeMap<>();
                })
            .put(region.getRegionId(), region);
      }
      case SPLIT_PARENT -> {
        for (FileReference file : row.getSplitParent().getParent().getFilesList()) {
          parentRowsByFileId
              .computeIfAbsent(file.getFileId(), id -> new TreeMap<>())
              .put(MetadataRows.getKey(row), row);
        }
      }
      case CONTENT_NOT_SET -> {}
    }
  }

  private void removeFromIndexes(MetadataRow row) {

    switch (row.getContentCase()) {
      case TABLE -> {
        tablesByName.remove(row.getTable().getSchema().getName());
        tablesById.remove(row.getTable().getSchema().getTableId());
      }
      case BACKUP_JOB -> backupJobs.removeJob(row.getBackupJob());
      case BACKUP_JOB_CHECKPOINT -> backupJobs.removeCheckpoint(row.getBackupJobCheckpoint());
      case SNAPSHOT -> snapshots.removeSnapshot(row.getSnapshot());
      case SNAPSHOT_REGION -> snapshots.removeRegion(row.getSnapshotRegion());
      case CLOCK_VOTER -> clockVotersByName.remove(row.getClockVoter().getName());
      case SERVER -> {
        serversById.remove(row.getServer().getServerId());
        possiblyDeadOwnerIds.add(row.getServer().getServerId());
      }
      case GARBAGE_FILE_ID -> garbageFileIds.remove(row.getGarbageFileId());
      case GARBAGE_LOG_ID -> garbageLogIds.remove(row.getGarbageLogId());
      case REGION -> {
        RegionRecord region = row.getRegion();
        regionsById.remove(region.getRegionId());
        regionsByTableId.computeIfPresent(
            region.getTableId(),
            (_, regions) -> {
              var remaining = regions.minus(region.getStartKey());
              return remaining.isEmpty() ? null : remaining;
            });
        removeFromGroup(regionsByOwnerId, region.getOwnerId(), region.getRegionId());
      }
      case SPLIT_PARENT -> {
        for (FileReference file : row.getSplitParent().getParent().getFilesList()) {
          removeFromGroup(parentRowsByFileId, file.getFileId(), MetadataRows.getKey(row));
        }
      }
      case COUNTERS, CLUSTER_TIME_MICROS, CLOCK_STEPS, CLOCK_STATE, CONTENT_NOT_SET -> {}
    }
  }

  static <K> void removeFromGroup(Map<Long, ? extends Map<K, ?>> groups, long groupId, K key) {
    Map<K, ?> group = groups.get(groupId);
    if (group != null && group.remove(key) != null && group.isEmpty()) {
      groups.remove(groupId);
    }
  }
}
