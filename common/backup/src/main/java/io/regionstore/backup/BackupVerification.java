package io.regionstore.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupSummary;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Reads each file of the selected backups once, and reports all that differ from a manifest. */
class BackupVerification extends BackupJob {
  private static final int MAX_REPORTED_DEFECT_COUNT = 20;

  /** A file, and the number of the newest backup that needs it. */
  record ListedFile(StoreFileId id, BackupFile file, int number) {}

  /** The files of the loaded manifests. */
  final Map<StoreFileId, ListedFile> filesById = new LinkedHashMap<>();

  private final NavigableSet<String> reportedDefects = new TreeSet<>();
  private int defectCount;

  BackupVerification(JobContext context, BackupJobSpec spec) {
    super(context, spec);
  }

  @Override
  CompletableFuture<Void> runSteps() {
    return useReaderLock(this::verifySelectedBackups);
  }

  private CompletableFuture<Void> verifySelectedBackups() {
    return io.runQuery(this::selectManifests)
        .thenCompose(this::loadManifests)
        .thenRun(() -> state.reportFileCount(filesById.size()))
        .thenCompose(unused -> verifyFiles(filesById, /* isReadRequired= */ true));
  }

  /**
   * Adds {@code manifests}, which are in ascending order, to the result and to {@link #filesById}.
   */
  final CompletableFuture<Void> loadManifests(List<BackupStorage.StoredObject> manifests) {
    return AsyncLoops.forEach(
        context.loop(),
        manifests,
        1,
        object -> {
          checkNotCancelled();
          return io.runQuery(() -> addFiles(readManifest(object))).thenAccept(result::addBackups);
        });
  }

  /** Fails with {@code CORRUPTED} if any of {@code files} is defective. See {@link #verifyCopy}. */
  final CompletableFuture<Void> verifyFiles(
      Map<StoreFileId, ListedFile> files, boolean isReadRequired) {
    return useCopies(files.keySet(), inventory -> verifyCopies(files, inventory, isReadRequired));
  }

  private CompletableFuture<Void> verifyCopies(
      Map<StoreFileId, ListedFile> files, CopyInventory inventory, boolean isReadRequired) {
    startProgress(files.values().stream().mapToLong(listed -> listed.file().getSizeBytes()).sum());
    return runInParallel(files.values(), listed -> verifyFile(listed, inventory, isReadRequired))
        .thenRun(
            () -> {
              if (defectCount > 0) {
                throw new StoreException(
                    ErrorCode.CORRUPTED,
                    "%d of %d files failed verification:".formatted(defectCount, files.size())
                        + "\n  "
                        + String.join("\n  ", reportedDefects));
              }
            });
  }

  private BackupSummary addFiles(ManifestSummary manifest) {
    int number = manifest.getNumber();
    for (BackupFile file : manifest.content().getFilesList()) {
      StoreFileId id = StoreFileId.of(manifest.content().getClusterId(), file);
      filesById.put(id, new ListedFile(id, file, number));
    }
    if (filesById.size() > context.maxFileCount()) {
      throw BackupFailures.createFileCountError(
          "the selection of backups in " + storage.describeLocation(), context.maxFileCount());
    }
    return manifest.describeBackup().build();
  }

  private CompletableFuture<Void> verifyFile(
      ListedFile listed, CopyInventory inventory, boolean isReadRequired) {
    return Futures.invoke(
            () ->
                verifyWithRetries(
                    inventory.getCopy(listed.id(), listed.file()), listed.file(), isReadRequired))
        .exceptionallyCompose(
            failure -> {
              if (StoreException.getCode(failure) != ErrorCode.CORRUPTED) {
                return failedFuture(failure);
              }
              defectCount++;
              reportedDefects.add(
                  "%s (backup %d). Other backups may share this file"
                      .formatted(Futures.unwrap(failure).getMessage(), listed.number()));
              if (reportedDefects.size() > MAX_REPORTED_DEFECT_COUNT) {
                reportedDefects.pollLast();
              }
              return Futures.completedVoid();
            });
  }

  /** An unreadable copy may be part of an outage, so it gets all retries of the job. */
  private CompletableFuture<Void> verifyWithRetries(
      StoredCopy copy, BackupFile file, boolean isReadRequired) {
    return verifyCopy(copy, file, isReadRequired)
        .exceptionallyCompose(
            failure ->
                isCancelled() || StoreException.getCode(failure) == ErrorCode.CORRUPTED
                    ? failedFuture(failure)
                    : host.runTask(createVerificationTask(copy, file), this)
                        .thenRun(() -> recordVerification(file)));
  }
}
