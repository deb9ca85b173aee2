package io.regionstore.backup;

import io.regionstore.protocol.BackupJobResult;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.OptionalInt;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Verifies the newest backup, and removes the oldest ones and every file that no kept backup needs.
 *
 * <p>It deletes manifests, then checksum records, then copies. So each manifest that an
 * interruption leaves is complete. And a backup that takes the lock from a paused attempt reuses no
 * copy which that attempt may still delete, because a deletion marker precedes the first deletion
 * of a copy, and remains until some pruning has deleted all unused copies.
 */
final class BackupPruning extends BackupVerification {
  private String newestManifestKey = "";
  private final List<String> markerKeys = new ArrayList<>();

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
                            .thenCompose(
                                manifests ->
                                    countRemovedBackups(manifests)
                                        .thenCompose(
                                            count -> pruneBackups(manifests, count, lock)))));
  }

  /**
   * Ignores the backups that follow the job's first listing. The job may resume long after it, as
   * after each return to a copy of the cluster.
   */
  private CompletableFuture<Integer> countRemovedBackups(
      List<BackupStorage.StoredObject> manifests) {
    int[] numbers =
        manifests.stream()
            .mapToInt(manifest -> BackupKeys.parseManifestNumber(manifest.key()).orElseThrow())
            .toArray();
    OptionalInt storedNumber = state.findReservedNumber();
    int lastNumber = storedNumber.orElse(numbers[numbers.length - 1]);
    int backupCount = (int) Arrays.stream(numbers).filter(number -> number <= lastNumber).count();
    return (storedNumber.isPresent() ? Futures.completedVoid() : state.reserveNumber(lastNumber))
        .thenApply(unused -> Math.max(0, backupCount - spec.getKeepCount()));
  }

  private CompletableFuture<Void> pruneBackups(
      List<BackupStorage.StoredObject> manifests, int removedCount, BackupStorage.Lock lock) {
    newestManifestKey = manifests.get(manifests.size() - 1).key();
    return loadManifests(manifests.subList(removedCount, manifests.size()))
        .thenCompose(unused -> verifyNewestBackup(/* isReadRequired= */ removedCount > 0))
        .thenCompose(unused -> io.runTask(() -> markerKeys.addAll(listDeletionMarkers())))
        .thenCompose(unused -> planRemoval(removedCount))
        .thenCompose(unused -> deleteUnderLock(manifests.subList(0, removedCount), lock))
        .thenCompose(unused -> deleteUnusedObjects(/* isChecksumRecord= */ true, lock))
        .thenCompose(unused -> deleteUnusedObjects(/* isChecksumRecord= */ false, lock))
        .thenCompose(unused -> deleteObjects(markerKeys));
  }

  /** Only a read of every file proves that a backup which restores remains. */
  private CompletableFuture<Void> verifyNewestBackup(boolean isReadRequired) {
    int number = result.getBackups(result.getBackupsCount() - 1).getNumber();
    return io.runQuery(
            () -> {
              var newestFiles = new LinkedHashMap<>(filesById);
              newestFiles.values().removeIf(listed -> listed.number() != number);
              return newestFiles;
            })
        .thenCompose(files -> verifyFiles(files, isReadRequired));
  }

  /**
   * Counts before the first deletion, because a later attempt lists only the remainder. The check
   * for readers follows that listing, which can be long.
   */
  private CompletableFuture<Void> planRemoval(int backupCount) {
    return state
        .findPlannedResult()
        .map(CompletableFuture::completedFuture)
        .orElseGet(
            () -> io.runQuery(() -> countUnusedCopies().setRemovedBackupCount(backupCount).build()))
        .thenCompose(
            plan ->
                io.runTask(() -> ReaderLock.checkNoReaders(storage, spec.getJobId()))
                    .thenApply(unused -> plan))
        .thenCompose(
            plan -> {
              result.mergeFrom(plan);
              return state.beginCommit(plan);
            });
  }

  private BackupJobResult.Builder countUnusedCopies() throws IOException {
    var sizes = new LongSummaryStatistics();
    forEachUnusedObject(/* isChecksumRecord= */ false, object -> sizes.accept(object.sizeBytes()));
    return BackupJobResult.newBuilder()
        .setRemovedFileCount(Math.toIntExact(sizes.getCount()))
        .setRemovedBytes(sizes.getSum());
  }

  private CompletableFuture<Void> deleteUnusedObjects(
      boolean isChecksumRecord, BackupStorage.Lock lock) {
    return io.runQuery(() -> listUnusedObjects(isChecksumRecord))
        .thenCompose(
            objects -> {
              boolean isComplete = objects.size() < context.maxFileCount();
              // A directory has no entity tags, and no deletions in transit.
              boolean needsMarker =
                  !isChecksumRecord && !objects.isEmpty() && !objects.get(0).entityTag().isEmpty();
              return (needsMarker ? writeDeletionMarker() : Futures.completedVoid())
                  .thenCompose(unused -> deleteUnderLock(objects, lock))
                  .thenCompose(
                      unused ->
                          isComplete
                              ? Futures.completedVoid()
                              : deleteUnusedObjects(isChecksumRecord, lock));
            });
  }

  /** No key is used twice, so a delayed deletion cannot remove a later marker. */
  private CompletableFuture<Void> writeDeletionMarker() {
    String key = BackupKeys.formatDeletionMarkerKey(UUID.randomUUID().getLeastSignificantBits());
    markerKeys.add(key);
    return io.runTask(() -> FileTransfers.writeEmptyObject(storage, key));
  }

  /** Returns up to {@code maxFileCount} objects. */
  private List<BackupStorage.StoredObject> listUnusedObjects(boolean isChecksumRecord)
      throws IOException {
    var objects = new ArrayList<BackupStorage.StoredObject>();
    forEachUnusedObject(
        isChecksumRecord,
        object -> {
          if (objects.size() < context.maxFileCount()) {
            objects.add(object);
          }
        });
    return objects;
  }

  /** It ignores every key that no backup has written. */
  private void forEachUnusedObject(
      boolean isChecksumRecord, Consumer<BackupStorage.StoredObject> consumer) throws IOException {
    storage.listObjects(
        BackupKeys.FILE_PREFIX,
        object -> {
          if (BackupKeys.parseFileKey(object.key())
              .filter(key -> key.isChecksumRecord() == isChecksumRecord)
              .filter(key -> !filesById.containsKey(key.fileId()))
              .isPresent()) {
            consumer.accept(object);
          }
        });
  }

  /**
   * The renewal proves that no backup is running. In a full store, one may have come and gone since
   * the manifests' listing, so that is repeated.
   */
  private CompletableFuture<Void> deleteUnderLock(
      List<BackupStorage.StoredObject> objects, BackupStorage.Lock lock) {
    return io.runTask(
            () -> {
              lock.renewLease();
              List<BackupStorage.StoredObject> manifests = selectManifests();
              if (!manifests.get(manifests.size() - 1).key().equals(newestManifestKey)) {
                throw new StoreException(
                    ErrorCode.FENCED, "another job has added a backup during the pruning");
              }
            })
        .thenCompose(
            unused ->
                deleteObjects(objects.stream().map(BackupStorage.StoredObject::key).toList()));
  }
}
