package io.regionstore.backup;

import static java.util.Objects.requireNonNull;

import io.regionstore.protocol.AddRestoreRegionsRequest;
import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupObject;
import io.regionstore.protocol.BackupSummary;
import io.regionstore.protocol.BackupTask;
import io.regionstore.protocol.BeginRestoreRequest;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Loads a backup's files and region records into a temporary snapshot, and clones that. The records
 * change only in their file ids.
 */
final class BackupRestore extends BackupJob {
  private final Map<Long, Long> newFileIdsByOldId = new HashMap<>();
  private int addedRegionCount;

  BackupRestore(JobContext context, BackupJobSpec spec) {
    super(context, spec);
  }

  @Override
  CompletableFuture<Void> runSteps() {
    return useReaderLock(this::restoreSelectedBackup);
  }

  private CompletableFuture<Void> restoreSelectedBackup() {
    return io.runQuery(
            () -> {
              List<BackupStorage.StoredObject> manifests = selectManifests();
              return readManifest(manifests.get(manifests.size() - 1));
            })
        .thenCompose(
            manifest ->
                io.runQuery(() -> listFileIds(manifest))
                    .thenCompose(ids -> restoreFiles(manifest, ids)));
  }

  private static Set<StoreFileId> listFileIds(ManifestSummary manifest) {
    return manifest.content().getFilesList().stream()
        .map(file -> StoreFileId.of(manifest.content().getClusterId(), file))
        .collect(Collectors.toSet());
  }

  private CompletableFuture<Void> restoreFiles(ManifestSummary manifest, Set<StoreFileId> ids) {
    state.reportFileCount(ids.size());
    return useCopies(
        ids,
        inventory ->
            io.runQuery(() -> planTasks(manifest, inventory))
                .thenCompose(tasks -> restoreBackup(manifest, tasks)));
  }

  /**
   * Returns the store files of each physical file. Throws if one is missing or has a wrong size.
   */
  private static List<List<BackupObject>> planTasks(
      ManifestSummary manifest, CopyInventory inventory) {
    long clusterId = manifest.content().getClusterId();
    List<BackupFile> files = manifest.content().getFilesList();
    // Largest first, so that no large file remains for a single transfer at the end.
    return files.stream()
        .sorted(Comparator.comparingLong(BackupFile::getStartOffset))
        .map(file -> inventory.getCopy(StoreFileId.of(clusterId, file), file).toBackupObject(file))
        .collect(Collectors.groupingBy(object -> object.getFile().getFileId()))
        .values()
        .stream()
        .sorted(Comparator.comparingLong(objects -> -FileTransfers.getPhysicalSize(objects)))
        .toList();
  }

  private CompletableFuture<Void> restoreBackup(
      ManifestSummary manifest, List<List<BackupObject>> tasks) {
    BackupSummary.Builder backup = manifest.describeBackup();
    result.addBackups(backup.setCopiedBytes(backup.getSizeBytes()));
    BeginRestoreRequest request =
        BeginRestoreRequest.newBuilder()
            .setRequestId(spec.getJobId())
            .setSchema(manifest.content().getSchema().toBuilder().setName(spec.getTableName()))
            .setFeatureLevel(manifest.content().getFeatureLevel())
            .setRegionCount(manifest.regionCount())
            .setRegionRecordBytes(manifest.regionRecordBytes())
            .build();
    return state
        .pinNumber(manifest.getNumber())
        .thenCompose(unused -> host.beginRestore(request))
        .thenCompose(
            snapshot ->
                host.useSnapshot(snapshot, () -> loadAndCloneSnapshot(snapshot, manifest, tasks)));
  }

  private CompletableFuture<Void> loadAndCloneSnapshot(
      SnapshotHandle snapshot, ManifestSummary manifest, List<List<BackupObject>> tasks) {
    // A master of 0.4.0 neither checks nor reports a level.
    BackupFailures.checkFeatureLevel(
        manifest.content().getFeatureLevel(),
        Math.max(snapshot.getFeatureLevel(), ManifestWriter.MAX_UNCHECKED_LEVEL));
    startProgress(result.getBackups(0).getSizeBytes());
    return runInParallel(tasks, objects -> restorePhysicalFile(snapshot, objects))
        // From here on, every attempt has the same new file ids.
        .thenCompose(unused -> state.beginCommit(result.build()))
        .thenCompose(unused -> addRegions(snapshot, manifest))
        // Commit point: the table exists.
        .thenCompose(unused -> host.createTable(snapshot).thenRun(() -> {}));
  }

  private CompletableFuture<Void> restorePhysicalFile(
      SnapshotHandle snapshot, List<BackupObject> objects) {
    BackupFile firstFile = objects.get(0).getFile();
    OptionalLong earlierFileId = state.findResult(firstFile);
    if (earlierFileId.isPresent()) {
      newFileIdsByOldId.put(firstFile.getFileId(), earlierFileId.getAsLong());
      addProgress(objects.stream().mapToLong(object -> object.getFile().getSizeBytes()).sum());
      return Futures.completedVoid();
    }
    var task = BackupTask.Restore.newBuilder().setSnapshot(snapshot).addAllObjects(objects);
    return host.runTask(BackupTask.newBuilder().setRestore(task).build(), this)
        .thenAccept(
            taskResult -> {
              newFileIdsByOldId.put(firstFile.getFileId(), taskResult.getNewFileId());
              state.recordResult(firstFile, taskResult.getNewFileId());
            });
  }

  private CompletableFuture<Void> addRegions(SnapshotHandle snapshot, ManifestSummary manifest) {
    return io.useResource(
        () -> new ManifestReader(storage, manifest.object(), context.maxFileCount()),
        reader ->
            AsyncLoops.forEach(
                context.loop(),
                manifest.batchChecksums(),
                1,
                checksum ->
                    io.runQuery(() -> readBatch(reader, checksum))
                        .thenCompose(regions -> addBatch(snapshot, regions))));
  }

  private List<RegionRecord> readBatch(ManifestReader reader, long expectedChecksum)
      throws IOException {
    List<RegionRecord> regions = reader.readRegionBatch();
    if (ManifestSummary.computeBatchChecksum(regions) != expectedChecksum) {
      throw new StoreException(
          ErrorCode.CORRUPTED,
          "the manifest in " + storage.describeLocation() + " changed during the restore");
    }
    return regions.stream().map(this::replaceFileIds).toList();
  }

  private CompletableFuture<Void> addBatch(SnapshotHandle snapshot, List<RegionRecord> regions) {
    return host.addRestoreRegions(
            AddRestoreRegionsRequest.newBuilder()
                .setSnapshot(snapshot)
                .setStartIndex(addedRegionCount)
                .addAllRegions(regions)
                .build())
        .thenRun(() -> addedRegionCount += regions.size());
  }

  private RegionRecord replaceFileIds(RegionRecord source) {
    RegionRecord.Builder region = source.toBuilder();
    for (FileReference.Builder file : region.getFilesBuilderList()) {
      file.setFileId(requireNonNull(newFileIdsByOldId.get(file.getFileId())));
    }
    return region.build();
  }
}
