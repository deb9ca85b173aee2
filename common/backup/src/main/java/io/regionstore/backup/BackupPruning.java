package io.regionstore.backup;

import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.runtime.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Verifies the newest backup, and removes the oldest ones and every file that no kept backup needs.
 *
 * <p>It deletes manifests, then checksum records, then copies. So each manifest that an
 * interruption leaves is complete. And a backup that takes the lock from a paused attempt reuses no
 * copy which that attempt may still delete, because such a copy has lost its checksum.
 */
final class BackupPruning extends BackupVerification {
  BackupPruning(JobContext context, BackupJobSpec spec) {
    super(context, spec);
  }

  @Override
  CompletableFuture<Void> runSteps() {
    // A wrong location fails before the lock is created in it.
    return io.runQuery(this::selectManifests)
        .thenCompose(
            unused ->
                useLock(
                    lock ->
                        io.runQuery(this::selectManifests)
                            .thenCompose(manifests -> pruneBackups(manifests, lock))));
  }

  private CompletableFuture<Void> pruneBackups(
      List<BackupStorage.StoredObject> manifests, BackupStorage.Lock lock) {
    int removedCount = Math.max(0, manifests.size() - spec.getKeepCount());
    result.setRemovedBackupCount(removedCount);
    return loadManifests(manifests.subList(removedCount, manifests.size()))
        .thenCompose(unused -> verifyNewestBackup())
        .thenCompose(unused -> state.beginCommit())
        .thenCompose(unused -> deleteUnderLock(manifests.subList(0, removedCount), lock))
        .thenCompose(unused -> deleteUnusedObjects(/* isChecksumRecord= */ true, lock))
        .thenCompose(unused -> deleteUnusedObjects(/* isChecksumRecord= */ false, lock));
  }

  /** Rereads the files whose last reread by a backup is half a period old. */
  private CompletableFuture<Void> verifyNewestBackup() {
    int number = result.getBackups(result.getBackupsCount() - 1).getNumber();
    return io.runQuery(
            () -> {
              var newestFiles = new LinkedHashMap<>(filesById);
              newestFiles.values().removeIf(listed -> listed.number() != number);
              return newestFiles;
            })
        .thenCompose(
            files ->
                verifyFiles(files, file -> isRereadDue(file, number + context.rereadPeriod() / 2)));
  }

  private CompletableFuture<Void> deleteUnusedObjects(
      boolean isChecksumRecord, BackupStorage.Lock lock) {
    return io.runQuery(() -> listUnusedObjects(isChecksumRecord))
        .thenCompose(
            objects -> {
              if (!isChecksumRecord) {
                result
                    .setRemovedFileCount(result.getRemovedFileCount() + objects.size())
                    .setRemovedBytes(
                        result.getRemovedBytes()
                            + objects.stream()
                                .mapToLong(BackupStorage.StoredObject::sizeBytes)
                                .sum());
              }
              boolean isComplete = objects.size() < context.maxFileCount();
              return deleteUnderLock(objects, lock)
                  .thenCompose(
                      unused ->
                          isComplete
                              ? Futures.completedVoid()
                              : deleteUnusedObjects(isChecksumRecord, lock));
            });
  }

  /**
   * Returns up to {@code maxFileCount} objects. It ignores every key that no backup has written.
   */
  private List<BackupStorage.StoredObject> listUnusedObjects(boolean isChecksumRecord)
      throws IOException {
    var objects = new ArrayList<BackupStorage.StoredObject>();
    storage.listObjects(
        BackupKeys.FILE_PREFIX,
        object -> {
          if (objects.size() < context.maxFileCount()
              && BackupKeys.parseFileKey(object.key())
                  .filter(key -> key.isChecksumRecord() == isChecksumRecord)
                  .filter(key -> !filesById.containsKey(key.fileId()))
                  .isPresent()) {
            objects.add(object);
          }
        });
    return objects;
  }

  /** The renewal proves that no backup has started between the manifests' listing and now. */
  private CompletableFuture<Void> deleteUnderLock(
      List<BackupStorage.StoredObject> objects, BackupStorage.Lock lock) {
    return io.runTask(lock::renewLease)
        .thenCompose(
            unused ->
                deleteObjects(objects.stream().map(BackupStorage.StoredObject::key).toList()));
  }
}
