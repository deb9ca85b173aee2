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
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes a temporary snapshot, copies the files that the storage lacks, and writes a manifest.
 *
 * <p>The job reserves the number after the newest manifest before it takes its snapshot, and
 * commits under no other number. So a backup with a higher number has a later snapshot.
 */
final class BackupCreation extends BackupJob {
  private static final int FILES_PER_MANIFEST_PART = 10_000;

  /** A store file without its checksum, and its position in the snapshot. */
  private record SourceFile(BackupFile file, int regionIndex, int fileIndex) {}

  private final Map<StoreFileId, SourceFile> sourcesById = new LinkedHashMap<>();
  private final List<BackupFile> storedFiles = new ArrayList<>();
  private final BackupManifest.Builder header = BackupManifest.newBuilder();
  private SnapshotHandle snapshot = SnapshotHandle.getDefaultInstance();
  private Set<StoreFileId> protectedFileIds = Set.of();
  private @Nullable BackupManifest newestHeader;
  private int number;
  private boolean isCommitted;
  private boolean hasUnfinishedPruning;
  private int regionCount;
  private int nextRegionIndex;
  private long sizeBytes;
  private long copiedBytes;

  BackupCreation(JobContext context, BackupJobSpec spec) {
    super(context, spec);
  }

  @Override
  CompletableFuture<Void> runSteps() {
    OptionalInt reservedNumber = state.findReservedNumber();
    return useLock(
        lock ->
            io.runTask(() -> chooseNumber(reservedNumber))
                .thenCompose(
                    unused ->
                        isCommitted || reservedNumber.isPresent()
                            ? Futures.completedVoid()
                            : checkEarlierSnapshot()
                                .thenCompose(checked -> state.reserveNumber(number)))
                .thenCompose(unused -> takeSnapshot())
                .thenCompose(unused -> host.useSnapshot(snapshot, () -> copySnapshot(lock))));
  }

  /** Also finds out whether an earlier attempt has committed. Blocks. */
  private void chooseNumber(OptionalInt reservedNumber) throws IOException {
    hasUnfinishedPruning = !listDeletionMarkers().isEmpty();
    var manifests = ManifestSummary.listManifests(storage);
    number = reservedNumber.orElse(manifests.isEmpty() ? 1 : manifests.lastKey() + 1);
    if (manifests.isEmpty()) {
      return;
    }
    ManifestSummary manifest =
        readManifest(manifests.getOrDefault(number, manifests.lastEntry().getValue()));
    BackupManifest content = manifest.content();
    protectedFileIds =
        content.getFilesList().stream()
            .map(file -> StoreFileId.of(content.getClusterId(), file))
            .collect(Collectors.toSet());
    if (content.getJobId() == spec.getJobId()) {
      isCommitted = true;
      number = manifest.getNumber();
      result.addBackups(manifest.describeBackup());
      return;
    }
    // A restore takes the newest backup, which would otherwise be that of either table.
    checkArgument(
        content.getSchema().getName().equals(spec.getTableName()),
        "%s holds backups of table '%s': use another for table '%s'"
            .formatted(
                storage.describeLocation(), content.getSchema().getName(), spec.getTableName()));
    if (manifest.getNumber() >= number) {
      throw createLaterBackupError(manifest.getNumber());
    }
    newestHeader = content.toBuilder().clearFiles().build();
  }

  /**
   * A master of 0.4.0 takes the snapshot without a reservation. The job keeps it, unless the newest
   * backup may be later. The times of two clusters prove no order.
   */
  private CompletableFuture<Void> checkEarlierSnapshot() {
    BackupManifest newest = newestHeader;
    if (newest == null || !state.hasSnapshot()) {
      return Futures.completedVoid();
    }
    return takeSnapshot()
        .thenRun(
            () -> {
              if (newest.getClusterId() != header.getClusterId()
                  || newest.getCreationTimeMicros() > header.getCreationTimeMicros()) {
                throw createLaterBackupError(number - 1);
              }
            });
  }

  private StoreException createLaterBackupError(int laterNumber) {
    return new StoreException(
        ErrorCode.ALREADY_EXISTS,
        "another job added backup %d to %s while this one was interrupted, and may have later rows"
            .formatted(laterNumber, storage.describeLocation()));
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
              state.reportFileCount(Math.max(sourcesById.size(), protectedFileIds.size()));
              startProgress(sizeBytes);
              return runInParallel(sourcesById.values(), source -> storeFile(source, inventory));
            })
        .thenCompose(
            unused ->
                isCommitted
                    ? Futures.completedVoid()
                    : io.useResource(
                        () -> new ManifestWriter(storage, number),
                        writer -> writeManifest(writer, lock)))
        // A store may let a commit and its abort both succeed. The next attempt then restores the
        // files.
        .thenCompose(unused -> io.runTask(lock::renewLease))
        .thenRun(() -> result.getBackupsBuilder(0).setCopiedBytes(copiedBytes));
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
    if (copy == null || copy.object().sizeBytes() != fileBytes || !isReusable(copy, source)) {
      return copyFile(source, inventory);
    }
    BackupFile file = source.file().toBuilder().setChecksum(copy.checksum().orElseThrow()).build();
    return verifyCopy(copy, file, isRereadDue(file))
        .handle((unused, failure) -> failure == null)
        .thenCompose(isIntact -> isIntact ? reuseCopy(copy, file) : copyFile(source, inventory));
  }

  /**
   * In an object store, a pruning that has lost its lock may still delete any copy that belongs to
   * no manifest. It has deleted that copy's checksum record first, but the write of one can arrive
   * late.
   */
  private boolean isReusable(StoredCopy copy, SourceFile source) {
    return copy.checksum().isPresent()
        && ((copy.recordKey() != null && !hasUnfinishedPruning)
            || copy.object().entityTag().isEmpty()
            || protectedFileIds.contains(getId(source.file())));
  }

  /** Selects each file for one of any {@code rereadPeriod} consecutive backup numbers. */
  private boolean isRereadDue(BackupFile file) {
    // File ids are random.
    int phase = Math.floorMod(file.getFileId() + file.getStartOffset(), context.rereadPeriod());
    return phase == number % context.rereadPeriod();
  }

  private CompletableFuture<Void> reuseCopy(StoredCopy copy, BackupFile file) {
    storedFiles.add(file);
    if (state.findResult(file).equals(OptionalLong.of(COPIED))) {
      copiedBytes += file.getSizeBytes();
    }
    return updateChecksumRecord(copy);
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
    checkNotCancelled();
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
    return io.runTask(() -> checkCopiesPresent(lock))
        .thenCompose(unused -> io.runTask(() -> writer.appendPart(content)))
        .thenCompose(unused -> forEachPage(page -> io.runTask(() -> appendRegions(writer, page))))
        .thenCompose(unused -> io.runQuery(() -> appendFiles(writer, content)))
        .thenCompose(backup -> state.beginCommit(result.addBackups(backup).build()))
        .thenCompose(
            unused ->
                io.runTask(
                    () -> {
                      storage.syncObjects(BackupKeys.formatClusterPrefix(content.getClusterId()));
                      // Commit point: the backup exists, and all its files are durable.
                      writer.commitManifest(lock);
                    }));
  }

  /** A directory that was detached and has returned lacks the copies in between. Blocks. */
  private void checkCopiesPresent(BackupStorage.Lock lock) throws IOException {
    if (storage instanceof DirectoryStorage) {
      lock.renewLease();
      CopyInventory inventory = CopyInventory.listCopies(storage, sourcesById.keySet());
      for (BackupFile file : storedFiles) {
        var unused = inventory.getCopy(getId(file), file);
      }
    }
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
