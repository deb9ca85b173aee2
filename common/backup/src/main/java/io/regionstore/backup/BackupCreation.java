package io.regionstore.backup;

import static io.regionstore.runtime.StoreException.checkArgument;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupManifest;
import io.regionstore.protocol.BackupSummary;
import io.regionstore.protocol.BackupTask;
import io.regionstore.protocol.BackupTaskResult;
import io.regionstore.protocol.BeginBackupRequest;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.ReadSnapshotRequest;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.SnapshotFileHandle;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotPage;
import io.regionstore.protocol.SnapshotSummary;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Takes a temporary snapshot, copies the files that the storage lacks, and writes a manifest. */
final class BackupCreation extends BackupJob {
  private static final int FILES_PER_MANIFEST_PART = 10_000;

  /** A store file without its checksum, and its position in the snapshot. */
  private record SourceFile(BackupFile file, int regionIndex, int fileIndex) {}

  private final Map<StoreFileId, SourceFile> sourcesById = new LinkedHashMap<>();
  private final List<BackupFile> storedFiles = new ArrayList<>();
  private final BackupManifest.Builder header = BackupManifest.newBuilder();
  private SnapshotHandle snapshot = SnapshotHandle.getDefaultInstance();
  private int number = 1;
  private int regionCount;
  private int nextRegionIndex;
  private long sizeBytes;
  private long copiedBytes;

  BackupCreation(JobContext context, BackupJobSpec spec) {
    super(context, spec);
  }

  @Override
  CompletableFuture<Void> runSteps() {
    return useLock(
        lock ->
            io.runQuery(this::readNewestManifest).thenCompose(newest -> addBackup(newest, lock)));
  }

  private Optional<ManifestSummary> readNewestManifest() throws IOException {
    var newest = ManifestSummary.listManifests(storage).lastEntry();
    return newest == null ? Optional.empty() : Optional.of(readManifest(newest.getValue()));
  }

  private CompletableFuture<Void> addBackup(
      Optional<ManifestSummary> newest, BackupStorage.Lock lock) {
    if (newest.isPresent()) {
      BackupManifest content = newest.get().content();
      if (content.getJobId() == spec.getJobId()) {
        // An earlier attempt has committed.
        result
            .addBackups(
                newest.get().describeBackup().setCopiedBytes(sumSizesWithResult(content, COPIED)))
            .setVerifiedBytes(sumSizesWithResult(content, VERIFIED));
        return Futures.completedVoid();
      }
      // A restore takes the newest backup, which would otherwise be that of either table.
      checkArgument(
          content.getSchema().getName().equals(spec.getTableName()),
          "%s holds backups of table '%s': use another for table '%s'"
              .formatted(
                  storage.describeLocation(), content.getSchema().getName(), spec.getTableName()));
      number = newest.get().getNumber() + 1;
    }
    // Under the lock, so that a backup with a higher number has a later snapshot.
    return takeSnapshot()
        .thenCompose(unused -> host.useSnapshot(snapshot, () -> copySnapshot(lock)));
  }

  private long sumSizesWithResult(BackupManifest content, long taskResult) {
    return content.getFilesList().stream()
        .filter(file -> state.findResult(file).equals(OptionalLong.of(taskResult)))
        .mapToLong(BackupFile::getSizeBytes)
        .sum();
  }

  private CompletableFuture<Void> takeSnapshot() {
    checkNotCancelled();
    return host.beginBackup(
            BeginBackupRequest.newBuilder()
                .setRequestId(spec.getJobId())
                .setTableName(spec.getTableName())
                .build())
        .thenAccept(
            response -> {
              SnapshotSummary summary = response.getSnapshot();
              header
                  .setJobId(spec.getJobId())
                  .setClusterId(response.getClusterId())
                  .setFeatureLevel(response.getFeatureLevel())
                  .setCreationTimeMicros(summary.getCreationTimeMicros());
              regionCount = summary.getRegionCount();
              snapshot =
                  SnapshotHandle.newBuilder()
                      .setSnapshotId(summary.getSnapshotId())
                      .setTableName(summary.getTableName())
                      .build();
            });
  }

  private CompletableFuture<Void> copySnapshot(BackupStorage.Lock lock) {
    return forEachPage(this::addSourceFiles)
        .thenCompose(
            unused -> io.runQuery(() -> CopyInventory.listCopies(storage, sourcesById.keySet())))
        .thenCompose(
            inventory -> {
              startProgress(sizeBytes);
              return runInParallel(sourcesById.values(), source -> storeFile(source, inventory));
            })
        .thenCompose(
            unused ->
                io.useResource(
                    () -> new ManifestWriter(storage, number),
                    writer -> writeManifest(writer, lock)));
  }

  private CompletableFuture<Void> forEachPage(
      Function<SnapshotPage, CompletableFuture<Void>> action) {
    nextRegionIndex = 0;
    return AsyncLoops.repeatWhile(
        context.loop(),
        () -> nextRegionIndex < regionCount,
        () ->
            host.readSnapshot(
                    ReadSnapshotRequest.newBuilder()
                        .setSnapshot(snapshot)
                        .setStartIndex(nextRegionIndex)
                        .build())
                .thenCompose(
                    page ->
                        action
                            .apply(page)
                            .thenRun(() -> nextRegionIndex += page.getRegionsCount())));
  }

  private CompletableFuture<Void> addSourceFiles(SnapshotPage page) {
    header.setSchema(page.getSchema());
    int regionIndex = nextRegionIndex;
    for (RegionRecord region : page.getRegionsList()) {
      for (int fileIndex = 0; fileIndex < region.getFilesCount(); fileIndex++) {
        FileReference reference = region.getFiles(fileIndex);
        BackupFile file =
            BackupFile.newBuilder()
                .setFileId(reference.getFileId())
                .setStartOffset(reference.getStartOffset())
                .setSizeBytes(reference.getFileSizeBytes())
                .build();
        if (sourcesById.putIfAbsent(getId(file), new SourceFile(file, regionIndex, fileIndex))
            == null) {
          sizeBytes += file.getSizeBytes();
        }
      }
      regionIndex++;
    }
    return sourcesById.size() > context.maxFileCount()
        ? failedFuture(
            BackupFailures.createFileCountError(
                "table '" + spec.getTableName() + "'", context.maxFileCount()))
        : Futures.completedVoid();
  }

  private CompletableFuture<Void> storeFile(SourceFile source, CopyInventory inventory) {
    long fileBytes = source.file().getSizeBytes();
    StoredCopy copy = inventory.findCopy(getId(source.file()), fileBytes).orElse(null);
    if (copy == null || copy.checksum().isEmpty() || copy.object().sizeBytes() != fileBytes) {
      return copyFile(source, inventory);
    }
    BackupFile file = source.file().toBuilder().setChecksum(copy.checksum().orElseThrow()).build();
    return verifyCopy(copy, file, isRereadDue(file, number))
        .thenCompose(unused -> updateChecksumRecord(copy))
        .thenRun(() -> storedFiles.add(file))
        .exceptionallyCompose(
            failure ->
                isUnreadableCopy(failure) ? copyFile(source, inventory) : failedFuture(failure));
  }

  private static boolean isUnreadableCopy(Throwable failure) {
    return StoreException.getCode(failure) == ErrorCode.CORRUPTED
        || Futures.unwrap(failure) instanceof UncheckedIOException;
  }

  /** An intact copy has a new entity tag after a move to another bucket, for example. */
  private CompletableFuture<Void> updateChecksumRecord(StoredCopy copy) {
    if (copy.hasRecordedEntityTag() || copy.object().entityTag().isEmpty()) {
      return Futures.completedVoid();
    }
    return io.runTask(
            () ->
                FileTransfers.writeChecksumRecord(
                    storage, copy.object(), copy.checksum().orElseThrow()))
        .thenCompose(unused -> deleteChecksumRecord(copy));
  }

  /** The new copy also replaces the unusable ones in earlier backups. */
  private CompletableFuture<Void> copyFile(SourceFile source, CopyInventory inventory) {
    var task =
        BackupTask.Copy.newBuilder()
            .setSource(
                SnapshotFileHandle.newBuilder()
                    .setSnapshot(snapshot)
                    .setRegionIndex(source.regionIndex())
                    .setFileIndex(source.fileIndex()))
            .setClusterId(header.getClusterId())
            .setFile(source.file());
    return host.runTask(BackupTask.newBuilder().setCopy(task).build(), this)
        .thenApply(BackupTaskResult::getObject)
        .thenCompose(
            object -> {
              storedFiles.add(object.getFile());
              copiedBytes += object.getFile().getSizeBytes();
              state.recordResult(object.getFile(), COPIED);
              return deleteObjects(
                  inventory.getCopies(getId(source.file())).stream()
                      .flatMap(
                          copy ->
                              Stream.concat(copy.streamRecordKey(), Stream.of(copy.object().key())))
                      .filter(key -> !key.equals(object.getKey()))
                      .toList());
            });
  }

  private CompletableFuture<Void> writeManifest(ManifestWriter writer, BackupStorage.Lock lock) {
    BackupManifest content = header.build();
    return io.runTask(() -> writer.appendPart(content))
        .thenCompose(unused -> forEachPage(page -> io.runTask(() -> appendRegions(writer, page))))
        .thenCompose(unused -> io.runQuery(() -> appendFiles(writer, content)))
        .thenAccept(backup -> result.addBackups(backup.setCopiedBytes(copiedBytes)))
        .thenCompose(unused -> state.beginCommit())
        .thenCompose(
            unused ->
                io.runTask(
                    () -> {
                      storage.syncObjects(BackupKeys.formatClusterPrefix(content.getClusterId()));
                      // No job has pruned since the listing.
                      lock.renewLease();
                      // Commit point: the backup exists, and all its files are durable.
                      writer.commitManifest();
                    }));
  }

  private static void appendRegions(ManifestWriter writer, SnapshotPage page) throws IOException {
    writer.appendPart(BackupManifest.newBuilder().addAllRegions(page.getRegionsList()).build());
  }

  private BackupSummary.Builder appendFiles(ManifestWriter writer, BackupManifest content)
      throws IOException {
    for (List<BackupFile> files : partitionList(storedFiles, FILES_PER_MANIFEST_PART)) {
      writer.appendPart(BackupManifest.newBuilder().addAllFiles(files).build());
    }
    return ManifestSummary.describeBackup(number, content, regionCount, storedFiles);
  }

  private StoreFileId getId(BackupFile file) {
    return StoreFileId.of(header.getClusterId(), file);
  }
}
