package io.regionstore.master.backup;

import static io.regionstore.runtime.StoreException.checkArgument;

import com.google.protobuf.ByteString;
import io.regionstore.backup.BackupFailures;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.snapshot.SnapshotAdmin;
import io.regionstore.master.store.IdCounters;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataSize;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.SnapshotIndex;
import io.regionstore.master.store.SnapshotQuota;
import io.regionstore.master.store.SnapshotRecord;
import io.regionstore.master.store.SnapshotRegion;
import io.regionstore.master.store.SnapshotWriter;
import io.regionstore.master.store.TableQuota;
import io.regionstore.master.table.TableCreator;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.AddRestoreRegionsRequest;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.BeginBackupRequest;
import io.regionstore.protocol.BeginBackupResponse;
import io.regionstore.protocol.BeginRestoreRequest;
import io.regionstore.protocol.CreateSnapshotRequest;
import io.regionstore.protocol.Empty;
import io.regionstore.protocol.FileCreator;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotFileHandle;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.runtime.AsyncLoops;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The master's part of backups and restores. File content does not pass through it.
 *
 * <p>A backup reads a temporary snapshot. A restore loads one: it begins empty, region servers
 * write files with its creator id, the client adds the regions, and a clone then creates the table.
 * Until that clone commits there is no table, and a drop of the snapshot releases every file.
 */
public final class BackupAdmin {
  private static final int MAX_CONCURRENT_CATALOG_READS = 32;

  private final MasterTerm term;
  private final MetadataStore store;
  private final MetadataState state;
  private final SnapshotIndex snapshots;
  private final SnapshotAdmin snapshotAdmin;
  private final ClusterClock clock;
  private final FileServiceClient fileService;
  private final SnapshotQuota quota;
  private final TableQuota tableQuota;

  public BackupAdmin(
      MasterTerm term,
      MetadataStore store,
      SnapshotAdmin snapshotAdmin,
      ClusterClock clock,
      FileServiceClient fileService) {
    this.term = term;
    this.store = store;
    this.state = store.getState();
    this.snapshots = state.getSnapshots();
    this.snapshotAdmin = snapshotAdmin;
    this.clock = clock;
    this.fileService = fileService;
    quota = new SnapshotQuota(term, snapshots);
    tableQuota = new TableQuota(term, state);
  }

  public CompletableFuture<BeginBackupResponse> beginBackup(BeginBackupRequest request) {
    return beginBackup(request, /* expectedTableId= */ 0);
  }

  /**
   * Takes no snapshot of a table with another id than {@code expectedTableId}, unless that is 0.
   */
  CompletableFuture<BeginBackupResponse> beginBackup(
      BeginBackupRequest request, long expectedTableId) {
    CreateSnapshotRequest creation =
        CreateSnapshotRequest.newBuilder()
            .setRequestId(request.getRequestId())
            .setTableName(request.getTableName())
            .setTableId(expectedTableId)
            .setSnapshotName("backup-%016x".formatted(request.getRequestId()))
            .build();
    return fileService
        .getCatalog()
        .establishClusterId(term.getContext().environment().getRandom().nextLong())
        .thenCombine(
            snapshotAdmin.createSnapshot(creation, SnapshotSummary.Cause.BACKUP),
            (clusterId, snapshot) ->
                BeginBackupResponse.newBuilder()
                    .setSnapshot(snapshot)
                    .setClusterId(clusterId)
                    .setFeatureLevel(term.getContext().features().getLevel())
                    .build());
  }

  /** A deposed master may lack the snapshot, or have an uncommitted one with the same id. */
  public CompletableFuture<FileReference> getSnapshotFile(SnapshotFileHandle handle) {
    return store.read(() -> resolveFileHandle(handle));
  }

  private FileReference resolveFileHandle(SnapshotFileHandle handle) {
    long snapshotId = snapshots.getByHandle(handle.getSnapshot()).getSummary().getSnapshotId();
    SnapshotRegion region = snapshots.getRegions(snapshotId).get(handle.getRegionIndex());
    List<FileReference> files =
        region == null ? List.of() : MetadataRows.parseRecord(region).getFilesList();
    checkArgument(
        handle.getFileIndex() >= 0 && handle.getFileIndex() < files.size(),
        "the snapshot has no file at regionIndex=%d and fileIndex=%d"
            .formatted(handle.getRegionIndex(), handle.getFileIndex()));
    return files.get(handle.getFileIndex());
  }

  public CompletableFuture<SnapshotHandle> beginRestore(BeginRestoreRequest request) {
    int featureLevel = term.getContext().features().getLevel();
    BackupFailures.checkFeatureLevel(request.getFeatureLevel(), featureLevel);
    RestoreRules.checkSchema(clock.importSchema(request.getSchema()));
    String name = "restore-%016x".formatted(request.getRequestId());
    return store
        .transact(
            edit ->
                snapshots.findByName(name).orElseGet(() -> addEmptySnapshot(name, request, edit)))
        .thenApply(
            snapshot ->
                SnapshotHandle.newBuilder()
                    .setSnapshotId(snapshot.getSummary().getSnapshotId())
                    .setTableName(request.getSchema().getName())
                    .setFeatureLevel(featureLevel)
                    .build());
  }

  int getLiveFileServerCount() {
    return fileService.getLiveFileServerCount();
  }

  public CompletableFuture<FileCreator> getFileCreator(SnapshotHandle handle) {
    return store.read(
        () -> FileCreator.newBuilder().setCreatorId(getRestore(handle).getFileCreatorId()).build());
  }

  public CompletableFuture<Empty> addRestoreRegions(AddRestoreRegionsRequest request) {
    checkArgument(
        request.getRegionsCount() > 0
            && request.getRegionsCount() <= BackupMethods.MAX_BATCH_REGION_COUNT,
        "expected 1 to %d regions, got %d"
            .formatted(BackupMethods.MAX_BATCH_REGION_COUNT, request.getRegionsCount()));
    return getFileCreator(request.getSnapshot())
        .thenCompose(creator -> checkRestoreFiles(request, creator.getCreatorId()))
        .thenCompose(_ -> store.update(edit -> addRegions(request, edit)))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  private CompletableFuture<Void> checkRestoreFiles(
      AddRestoreRegionsRequest request, long creatorId) {
    return AsyncLoops.forEach(
        term.getLoop(),
        request.getRegionsList().stream()
            .flatMap(region -> region.getFilesList().stream())
            .toList(),
        MAX_CONCURRENT_CATALOG_READS,
        reference ->
            fileService
                .getCache()
                .getFile(reference.getFileId())
                .thenAccept(file -> RestoreRules.checkFile(reference, file, creatorId)));
  }

  private SnapshotRecord addEmptySnapshot(
      String name, BeginRestoreRequest request, MetadataEdit edit) {
    String tableName = request.getSchema().getName();
    if (state.findTable(tableName) != null) {
      throw TableCreator.createExistingTableError(tableName);
    }
    quota.checkCapacity(
        SnapshotSummary.Cause.RESTORE, request.getRegionCount(), request.getRegionRecordBytes());
    // A lower bound, before any file is sent. The clone checks the records themselves.
    tableQuota.checkCapacity(
        tableName,
        MetadataSize.estimateMinSize(request.getRegionCount(), request.getRegionRecordBytes()));
    IdCounters counters =
        state.getCounters().toBuilder()
            .setLastSnapshotId(state.getCounters().getLastSnapshotId() + 1)
            .setLastServerId(state.getCounters().getLastServerId() + 1)
            .build();
    SnapshotRecord snapshot =
        SnapshotRecord.newBuilder()
            .setSummary(
                SnapshotSummary.newBuilder()
                    .setSnapshotId(counters.getLastSnapshotId())
                    .setName(name)
                    .setTableName(tableName)
                    .setCause(SnapshotSummary.Cause.RESTORE)
                    .setCreationTimeMicros(clock.estimateTimeMicros()))
            .setSchema(clock.importSchema(request.getSchema()))
            .setFileCreatorId(counters.getLastServerId())
            .setIsLoading(true)
            .build();
    edit.putRow(MetadataRows.of(counters));
    edit.putRow(MetadataRows.of(snapshot));
    return snapshot;
  }

  private void addRegions(AddRestoreRegionsRequest request, MetadataEdit edit) {
    // LIVE_FILES: the snapshot still exists, so OrphanSweeper has collected none of its files.
    SnapshotRecord.Builder snapshot = getRestore(request.getSnapshot()).toBuilder();
    SnapshotSummary.Builder summary = snapshot.getSummaryBuilder();
    if (Integer.toUnsignedLong(request.getStartIndex()) + request.getRegionsCount()
        <= summary.getRegionCount()) {
      return; // An earlier attempt has added them.
    }
    checkArgument(
        snapshot.getIsLoading() && request.getStartIndex() == summary.getRegionCount(),
        "startIndex=%d does not continue the %d regions of the restore"
            .formatted(request.getStartIndex(), summary.getRegionCount()));
    RestoreRules.checkRanges(
        snapshots
            .streamRegionRecords(summary.getSnapshotId(), summary.getRegionCount() - 1)
            .map(RegionRecord::getEndKey)
            .findFirst()
            .orElse(ByteString.EMPTY),
        request.getRegionsList());
    quota.checkCapacity(SnapshotSummary.Cause.RESTORE, request.getRegionsList());
    for (RegionRecord region : request.getRegionsList()) {
      SnapshotWriter.appendRegion(
          summary,
          RestoreRules.expireOperationIds(
              RecordTransitions.copyForSnapshot(region), clock.getUptimeMicros()),
          edit);
    }
    snapshot.setIsLoading(!request.getRegionsList().getLast().getEndKey().isEmpty());
    edit.putRow(MetadataRows.of(snapshot.build()));
  }

  private SnapshotRecord getRestore(SnapshotHandle handle) {
    SnapshotRecord snapshot = snapshots.getByHandle(handle);
    checkArgument(
        snapshot.getSummary().getCause() == SnapshotSummary.Cause.RESTORE,
        "snapshot '" + snapshot.getSummary().getName() + "' does not belong to a restore");
    return snapshot;
  }
}
