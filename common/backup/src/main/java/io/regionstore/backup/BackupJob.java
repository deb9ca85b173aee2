package io.regionstore.backup;

import static io.regionstore.runtime.StoreException.checkArgument;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupJobResult;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupTask;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of a job on a {@link BackupStorage}. An attempt may stop at any step, and the next
 * one continues from what the storage, the cluster and the {@link JobState} hold.
 *
 * <p>It is confined to the event loop. Passes over all files run in the {@link BlockingScope},
 * while no task is outstanding.
 */
public abstract class BackupJob implements TaskObserver {
  /** A sixth of the time after which another job takes an object store's lock. */
  private static final Duration LOCK_RENEWAL_INTERVAL = Duration.ofSeconds(10);

  // The results of tasks, in the JobState. That of a restore is a file id.
  static final long VERIFIED = 0;
  static final long COPIED = 1;

  final JobContext context;
  final BackupJobSpec spec;
  final BackupStorage storage;
  final BlockingScope io;
  final JobHost host;
  final JobState state;
  final BackupJobResult.Builder result = BackupJobResult.newBuilder();

  private @Nullable Throwable firstFailure;
  private long completedBytes;
  private long totalBytes;

  BackupJob(JobContext context, BackupJobSpec spec) {
    this.context = context;
    this.spec = spec;
    storage = context.storage();
    io = context.io();
    host = context.host();
    state = context.state();
  }

  /** Runs one attempt. It completes after its tasks have ended and its lock is released. */
  public static CompletableFuture<BackupJobResult> runAttempt(
      JobContext context, BackupJobSpec spec) {
    return Futures.invoke(
        () -> {
          checkSpec(spec);
          BackupJob job =
              switch (spec.getKind()) {
                case CREATE -> new BackupCreation(context, spec);
                case RESTORE -> new BackupRestore(context, spec);
                case PRUNE -> new BackupPruning(context, spec);
                default -> new BackupVerification(context, spec);
              };
          return job.runSteps().thenApply(unused -> job.result.build());
        });
  }

  /** Completes if the storage responds to a listing. */
  public static CompletableFuture<Void> probeStorage(JobContext context) {
    return context.io().runTask(() -> ManifestSummary.listManifests(context.storage()));
  }

  /** Throws {@code INVALID_ARGUMENT} for a job that no storage and no cluster could run. */
  public static void checkSpec(BackupJobSpec spec) {
    BackupJobSpec.Kind kind = spec.getKind();
    checkArgument(
        kind != BackupJobSpec.Kind.UNRECOGNIZED, "kind=" + spec.getKindValue() + " is unknown");
    checkArgument(spec.getJobId() != 0, "jobId is 0");
    checkArgument(
        spec.getParallelism() > 0, "parallelism=" + spec.getParallelism() + " is not positive");
    checkArgument(
        !spec.hasMaxBytesPerSecond() || spec.getMaxBytesPerSecond() > 0,
        "maxBytesPerSecond=" + spec.getMaxBytesPerSecond() + " is not positive");
    checkArgument(
        kind != BackupJobSpec.Kind.CREATE || !spec.hasNumber(),
        "the number of a new backup cannot be chosen");
    if (kind == BackupJobSpec.Kind.PRUNE) {
      checkArgument(!spec.hasNumber(), "pruning keeps the newest backups, and takes no number");
      checkArgument(
          spec.getKeepCount() > 0,
          "keepCount is " + spec.getKeepCount() + ", and must be at least 1");
    }
  }

  /** Fills {@link #result}. */
  abstract CompletableFuture<Void> runSteps();

  @Override
  public final void addProgress(long byteCount) {
    completedBytes += byteCount;
    state.reportProgress(completedBytes, totalBytes);
  }

  @Override
  public final boolean isCancelled() {
    return firstFailure != null || state.isCancelled();
  }

  final void startProgress(long sizeBytes) {
    totalBytes = sizeBytes;
    addProgress(0);
  }

  /** Applies {@code task} to {@code items}. The first failure cancels the other tasks. */
  final <T> CompletableFuture<Void> runInParallel(
      Collection<T> items, Function<T, CompletableFuture<Void>> task) {
    return AsyncLoops.forEach(
            context.loop(),
            items,
            context.maxTaskCount(),
            item -> {
              checkNotCancelled();
              return Futures.invoke(() -> task.apply(item))
                  .whenComplete(
                      (value, failure) -> {
                        if (firstFailure == null) {
                          firstFailure = failure;
                        }
                      });
            })
        .exceptionallyCompose(
            failure -> failedFuture(Objects.requireNonNullElse(firstFailure, failure)));
  }

  /** Runs {@code action} under the storage's lock, after it has discarded interrupted uploads. */
  final CompletableFuture<Void> useLock(
      Function<BackupStorage.Lock, CompletableFuture<Void>> action) {
    return io.useResource(
        () ->
            spec.getKind() == BackupJobSpec.Kind.PRUNE
                ? storage.acquireLockForDeletion(BackupStorage.WRITER_LOCK_KEY, spec.getJobId())
                : storage.acquireLock(spec.getJobId()),
        lock ->
            renewLeaseDuring(
                lock,
                io.runTask(this::deleteIncompleteObjects)
                    .thenCompose(unused -> action.apply(lock))));
  }

  /**
   * Runs {@code action} under a lock of this job's own, which makes a pruning fail. It runs without
   * one if the location is not writable.
   */
  final CompletableFuture<Void> useReaderLock(Supplier<CompletableFuture<Void>> action) {
    // A wrong location fails before the lock is created in it.
    return io.runQuery(this::selectManifests)
        .thenCompose(
            unused ->
                io.useResource(
                    () -> new ReaderLock(storage, spec.getJobId()),
                    lock -> renewLeaseDuring(lock, action.get())));
  }

  private CompletableFuture<Void> renewLeaseDuring(
      BackupStorage.Lock lock, CompletableFuture<Void> outcome) {
    PeriodicTasks.repeatWithDelay(
        context.loop(),
        "renewing the lock of " + storage.describeLocation(),
        () -> LOCK_RENEWAL_INTERVAL,
        () -> !outcome.isDone() && !isCancelled(),
        () -> io.runTask(lock::renewLease));
    return outcome;
  }

  /**
   * Returns the manifest with the job's number, or else all, oldest first. Throws {@code NOT_FOUND}
   * in place of none. Blocks.
   */
  final List<BackupStorage.StoredObject> selectManifests() throws IOException {
    Map<Integer, BackupStorage.StoredObject> manifests = ManifestSummary.listManifests(storage);
    if (spec.hasNumber()) {
      manifests.keySet().retainAll(Set.of(spec.getNumber()));
    }
    if (manifests.isEmpty()) {
      throw new StoreException(
          ErrorCode.NOT_FOUND,
          storage.describeLocation()
              + (spec.hasNumber()
                  ? " has no backup number " + spec.getNumber()
                  : " has no manifest, so it holds no complete backup"));
    }
    return List.copyOf(manifests.values());
  }

  /** Returns the keys of the markers that unfinished prunings have left. Blocks. */
  final List<String> listDeletionMarkers() throws IOException {
    var keys = new ArrayList<String>();
    storage.listObjects(BackupKeys.DELETION_MARKER_PREFIX, object -> keys.add(object.key()));
    keys.removeIf(key -> !BackupKeys.isDeletionMarkerKey(key));
    return keys;
  }

  /** Blocks. */
  final ManifestSummary readManifest(BackupStorage.StoredObject object) throws IOException {
    return ManifestSummary.readManifest(storage, object, context.maxFileCount());
  }

  /**
   * Fails with {@code CORRUPTED} unless {@code copy} has the checksum of {@code file}. It reads the
   * copy if {@code isReadRequired}, or if the storage's own checksum does not prove it unchanged. A
   * read that fails a few times fails the call, and no later backup reuses the copy. A replacement
   * that is merely unreadable keeps its record, which may be the only source of its checksum.
   */
  final CompletableFuture<Void> verifyCopy(
      StoredCopy copy, BackupFile file, boolean isReadRequired) {
    boolean isUnchanged =
        copy.hasRecordedEntityTag() && copy.checksum().orElseThrow() == file.getChecksum();
    OptionalLong earlierResult = state.findResult(file);
    boolean wasVerified = earlierResult.equals(OptionalLong.of(VERIFIED));
    if (wasVerified || (isUnchanged && (!isReadRequired || earlierResult.isPresent()))) {
      addVerifiedBytes(wasVerified ? file.getSizeBytes() : 0);
      addProgress(file.getSizeBytes());
      return Futures.completedVoid();
    }
    return host.tryTask(createVerificationTask(copy, file), this)
        .thenRun(() -> recordVerification(file))
        .exceptionallyCompose(
            failure ->
                isCancelled()
                        || (copy.isReplacementOf(file)
                            && StoreException.getCode(failure) != ErrorCode.CORRUPTED)
                    ? failedFuture(failure)
                    : discardCopy(copy, failure));
  }

  /**
   * Runs {@code action} on the copies of {@code ids}. A backup may replace one meanwhile, so a
   * defect is retryable if the copies of a file have changed.
   */
  final CompletableFuture<Void> useCopies(
      Set<StoreFileId> ids, Function<CopyInventory, CompletableFuture<Void>> action) {
    return io.runQuery(() -> CopyInventory.listCopies(storage, ids))
        .thenCompose(inventory -> addLaterChecksums(inventory).thenApply(unused -> inventory))
        .thenCompose(
            inventory ->
                Futures.invoke(() -> action.apply(inventory))
                    .exceptionallyCompose(failure -> checkForNewCopies(ids, inventory, failure)));
  }

  /**
   * A copy that has replaced one with a wrong block can lose its checksum record. The newest
   * manifest with that file then has its checksum, as in a verification of all backups.
   */
  private CompletableFuture<Void> addLaterChecksums(CopyInventory inventory) {
    if (!spec.hasNumber()) {
      return Futures.completedVoid();
    }
    return io.runQuery(
            () ->
                inventory.hasFileWithoutChecksum()
                    ? List.copyOf(
                        ManifestSummary.listManifests(storage)
                            .tailMap(spec.getNumber(), /* inclusive= */ false)
                            .descendingMap()
                            .values())
                    : List.<BackupStorage.StoredObject>of())
        .thenCompose(
            manifests ->
                AsyncLoops.forEach(
                    context.loop(), manifests, 1, manifest -> addChecksums(inventory, manifest)));
  }

  private CompletableFuture<Void> addChecksums(
      CopyInventory inventory, BackupStorage.StoredObject manifest) {
    checkNotCancelled();
    return io.runTask(
            () -> {
              if (inventory.hasFileWithoutChecksum()) {
                inventory.addMissingChecksums(readManifest(manifest).content());
              }
            })
        // An earlier backup is the remedy for an unreadable manifest, so the job continues. It then
        // rejects a replacement.
        .exceptionally(failure -> null);
  }

  private CompletableFuture<Void> checkForNewCopies(
      Set<StoreFileId> ids, CopyInventory inventory, Throwable failure) {
    if (StoreException.getCode(failure) != ErrorCode.CORRUPTED) {
      return failedFuture(failure);
    }
    return io.runQuery(() -> CopyInventory.listCopies(storage, ids).hasOtherCopiesThan(inventory))
        .thenCompose(
            hasNewCopy ->
                hasNewCopy
                    ? Futures.fail(
                        ErrorCode.UNAVAILABLE, "a backup has replaced a file during the job")
                    : failedFuture(failure));
  }

  static BackupTask createVerificationTask(StoredCopy copy, BackupFile file) {
    return BackupTask.newBuilder().setVerify(copy.toBackupObject(file)).build();
  }

  final void recordVerification(BackupFile file) {
    addVerifiedBytes(file.getSizeBytes());
    state.recordResult(file, VERIFIED);
  }

  /** The next backup replaces a copy without a record. Fails with {@code readFailure}. */
  private CompletableFuture<Void> discardCopy(StoredCopy copy, Throwable readFailure) {
    return deleteChecksumRecord(copy)
        .handle(
            (unused, deletionFailure) ->
                deletionFailure == null
                        || StoreException.getCode(readFailure) != ErrorCode.CORRUPTED
                    ? readFailure
                    : new StoreException(
                        ErrorCode.CORRUPTED,
                        "%s. This job could not delete its checksum record, so only a backup with %s=1 is sure to replace it"
                            .formatted(
                                Futures.unwrap(readFailure).getMessage(),
                                BackupSettings.REREAD_PERIOD.key())))
        .thenCompose(CompletableFuture::failedFuture);
  }

  final CompletableFuture<Void> deleteChecksumRecord(StoredCopy copy) {
    return deleteObjects(copy.streamRecordKey().toList());
  }

  /** Deletes {@code keys} in batches, in order. */
  final CompletableFuture<Void> deleteObjects(List<String> keys) {
    return AsyncLoops.forEach(
        context.loop(),
        partitionList(keys, BackupStorage.MAX_DELETION_COUNT),
        1,
        batch -> {
          checkNotCancelled();
          return io.runTask(() -> storage.deleteObjects(batch));
        });
  }

  static <T> List<List<T>> partitionList(List<T> items, int maxLength) {
    return IntStream.iterate(0, start -> start < items.size(), start -> start + maxLength)
        .mapToObj(start -> items.subList(start, Math.min(items.size(), start + maxLength)))
        .toList();
  }

  private void addVerifiedBytes(long byteCount) {
    result.setVerifiedBytes(result.getVerifiedBytes() + byteCount);
  }

  private void deleteIncompleteObjects() throws IOException {
    storage.deleteIncompleteObjects(
        BackupKeys.FILE_PREFIX, key -> BackupKeys.parseFileKey(key).isPresent());
    storage.deleteIncompleteObjects(
        BackupKeys.MANIFEST_PREFIX, key -> BackupKeys.parseManifestNumber(key).isPresent());
  }
}
