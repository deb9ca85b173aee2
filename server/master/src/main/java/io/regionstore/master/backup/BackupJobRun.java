package io.regionstore.master.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.backup.BackupFailures;
import io.regionstore.backup.BackupJob;
import io.regionstore.backup.BackupSettings;
import io.regionstore.backup.BlockingScope;
import io.regionstore.backup.JobContext;
import io.regionstore.backup.JobHost;
import io.regionstore.backup.JobState;
import io.regionstore.backup.StorageProvider;
import io.regionstore.backup.TaskObserver;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.snapshot.SnapshotAdmin;
import io.regionstore.master.store.BackupJobCheckpoint;
import io.regionstore.master.store.BackupJobIndex;
import io.regionstore.master.store.BackupJobRecord;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.SnapshotRecord;
import io.regionstore.master.table.TableAdmin;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.AddRestoreRegionsRequest;
import io.regionstore.protocol.BackupFailure;
import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupJobResult;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupJobStatus;
import io.regionstore.protocol.BackupTask;
import io.regionstore.protocol.BackupTaskResult;
import io.regionstore.protocol.BeginBackupRequest;
import io.regionstore.protocol.BeginBackupResponse;
import io.regionstore.protocol.BeginRestoreRequest;
import io.regionstore.protocol.CloneSnapshotRequest;
import io.regionstore.protocol.ReadSnapshotRequest;
import io.regionstore.protocol.SnapshotHandle;
import io.regionstore.protocol.SnapshotPage;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The attempts of one backup job in one term, and the job's durable state. */
public final class BackupJobRun implements JobState {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  private static final int MAX_TRIAL_ATTEMPT_COUNT = 3;

  /**
   * With three replicas, a file server then gets six streams, whose windows fill half its queue.
   */
  private static final int RESTORED_FILES_PER_FILE_SERVER = 2;

  /** The components that jobs call. */
  public record Services(
      BackupAdmin backupAdmin,
      SnapshotAdmin snapshotAdmin,
      TableAdmin tableAdmin,
      ServerMonitor monitor) {}

  private record FileKey(long fileId, long startOffset) {}

  private final MasterTerm term;
  private final MetadataStore store;
  private final BackupJobIndex jobs;
  private final Services services;
  private final StorageProvider storageProvider;
  private final BackupJobSpec spec;
  private final long jobId;
  private final BackupRetryBudget budget;
  private final BackupJobMemory.Share memory;
  private final BackupTaskDispatcher dispatcher;
  private final Map<FileKey, Long> resultsByFile = new HashMap<>();
  private final BackupJobCheckpoint.Builder unwrittenResults = BackupJobCheckpoint.newBuilder();
  private long completedBytes;
  private long totalBytes;

  BackupJobRun(
      MetadataStore store,
      Services services,
      StorageProvider storageProvider,
      BackupJobMemory.Share memory,
      BackupJobSpec spec) {
    this.memory = memory;
    this.term = store.getTerm();
    this.store = store;
    this.jobs = store.getState().getBackupJobs();
    this.services = services;
    this.storageProvider = storageProvider;
    this.spec = spec;
    jobId = spec.getJobId();
    budget = new BackupRetryBudget(term.getLoop());
    dispatcher =
        new BackupTaskDispatcher(term, services.monitor, spec, budget, this::computeAttemptLimit);
    if (jobs.getJob(jobId).getTerm() != term.getNumber()) {
      budget.recordStorageContact();
    }
    if (jobs.hasSucceededJob(spec.getLocation())) {
      budget.recordResponse();
    }
  }

  BackupJobSpec getSpec() {
    return spec;
  }

  /** Returns the final state, with the result or the failure. */
  CompletableFuture<BackupJobStatus> runToEnd(long deploymentId) {
    long originalId = jobs.findJob(jobId).map(BackupJobRecord::getDeploymentId).orElse(0L);
    if (originalId != 0 && originalId != deploymentId) {
      // The original may still run it, with the same lock and the same backup number.
      return CompletableFuture.completedFuture(
          describeFailure(
              new StoreException(
                  ErrorCode.UNAVAILABLE,
                  "the job belongs to deploymentId=%016x, of which this cluster is a copy: if the cluster has moved here, repeat the command"
                      .formatted(originalId))));
    }
    List<BackupJobCheckpoint> checkpoints = List.copyOf(jobs.getCheckpoints(jobId));
    return memory
        .acquire(this::isCancelled)
        .thenCompose(_ -> term.computeInBackground(() -> loadResults(checkpoints)))
        .thenCompose(
            _ ->
                Futures.retry(term.getContext().environment(), this::allowsRetry, this::runAttempt))
        .whenComplete((_, _) -> memory.release())
        .thenApply(
            result ->
                BackupJobStatus.newBuilder()
                    .setState(BackupJobStatus.State.SUCCEEDED)
                    .setResult(result)
                    .build())
        .exceptionally(this::describeFailure);
  }

  void describeProgress(BackupJobStatus.Builder status) {
    status.setCompletedBytes(completedBytes).setTotalBytes(totalBytes);
    budget.findLastFailure().map(BackupFailures::encodeFailure).ifPresent(status::setFailure);
  }

  /** Starts to store the results since the last call. */
  void writeCheckpoint() {
    if (unwrittenResults.getResultsCount() > 0 && !isCancelled()) {
      term.runInBackground(store.update(this::addCheckpoint), "writing a backup job's checkpoint");
    }
  }

  @Override
  public boolean isCancelled() {
    return !term.isActive() || !jobs.isJobRunning(jobId);
  }

  @Override
  public void reportProgress(long completedBytes, long totalBytes) {
    this.completedBytes = completedBytes;
    this.totalBytes = totalBytes;
    budget.recordProgress(completedBytes);
  }

  @Override
  public void reportFileCount(int fileCount) {
    memory.shrinkTo(fileCount);
  }

  @Override
  public CompletableFuture<Void> beginCommit(BackupJobResult plannedResult) {
    return updateRecord(job -> job.setIsCommitting(true).setPlannedResult(plannedResult));
  }

  @Override
  public Optional<BackupJobResult> findPlannedResult() {
    return jobs.findJob(jobId)
        .filter(BackupJobRecord::hasPlannedResult)
        .map(BackupJobRecord::getPlannedResult);
  }

  @Override
  public CompletableFuture<Void> reserveNumber(int number) {
    return updateRecord(job -> job.setReservedNumber(number));
  }

  @Override
  public boolean hasSnapshot() {
    return findSnapshot().isPresent();
  }

  @Override
  public OptionalInt findReservedNumber() {
    int number = jobs.getJob(jobId).getReservedNumber();
    return number == 0 ? OptionalInt.empty() : OptionalInt.of(number);
  }

  @Override
  public CompletableFuture<Void> pinNumber(int number) {
    return updateRecord(job -> job.getStatusBuilder().getSpecBuilder().setNumber(number));
  }

  @Override
  public void recordResult(BackupFile file, long result) {
    resultsByFile.put(new FileKey(file.getFileId(), file.getStartOffset()), result);
    unwrittenResults
        .addFileIds(file.getFileId())
        .addStartOffsets(file.getStartOffset())
        .addResults(result);
  }

  @Override
  public OptionalLong findResult(BackupFile file) {
    Long result = resultsByFile.get(new FileKey(file.getFileId(), file.getStartOffset()));
    return result == null ? OptionalLong.empty() : OptionalLong.of(result);
  }

  /** Returns the number of results. */
  private int loadResults(List<BackupJobCheckpoint> checkpoints) {
    for (BackupJobCheckpoint checkpoint : checkpoints) {
      for (int index = 0; index < checkpoint.getResultsCount(); index++) {
        resultsByFile.put(
            new FileKey(checkpoint.getFileIds(index), checkpoint.getStartOffsets(index)),
            checkpoint.getResults(index));
      }
    }
    return resultsByFile.size();
  }

  private CompletableFuture<BackupJobResult> runAttempt() {
    return memory
        .acquire(this::isCancelled)
        .thenCompose(_ -> runSteps())
        .exceptionallyCompose(
            failure -> {
              if (Futures.unwrap(failure) instanceof BackupFailures.FileCountException
                  && memory.tryEnlarge()) {
                return runAttempt();
              }
              return Futures.sleep(
                      term.getLoop(), allowsRetry(failure) ? RETRY_DELAY : Duration.ZERO)
                  .thenCompose(_ -> failedFuture(failure));
            });
  }

  private CompletableFuture<BackupJobResult> runSteps() {
    Optional<SnapshotHandle> loadedSnapshot = findLoadedRestore();
    Optional<BackupJobResult> plannedResult = findPlannedResult();
    if (loadedSnapshot.isPresent() && plannedResult.isPresent()) {
      // The table may exist, so the outcome must not depend on the storage any longer.
      return new Host().createTable(loadedSnapshot.get()).thenApply(_ -> plannedResult.get());
    }
    var context =
        new JobContext(
            term.getLoop(),
            new BlockingScope(
                term.getLoop(), storageProvider.getExecutor(term.getContext().environment())),
            storageProvider.openDestination(term.getContext().settings(), spec.getLocation()),
            new Host(),
            this,
            BackupTaskDispatcher.MAX_TASK_COUNT,
            memory.getMaxFileCount(),
            term.getSetting(BackupSettings.REREAD_PERIOD));
    return (budget.hasResponse()
            ? Futures.completedVoid()
            : BackupJob.probeStorage(context).thenRun(budget::recordResponse))
        .thenCompose(_ -> BackupJob.runAttempt(context, jobs.getJob(jobId).getStatus().getSpec()));
  }

  private Optional<SnapshotRecord> findSnapshot() {
    return store.getState().getSnapshots().getRecords().stream()
        .filter(snapshot -> BackupJobIndex.isSnapshotOfJob(snapshot, jobId))
        .findAny();
  }

  /** Returns the snapshot of a restore, if it has all its regions. */
  private Optional<SnapshotHandle> findLoadedRestore() {
    return findSnapshot()
        .filter(
            snapshot -> spec.getKind() == BackupJobSpec.Kind.RESTORE && !snapshot.getIsLoading())
        .map(
            snapshot ->
                SnapshotHandle.newBuilder()
                    .setSnapshotId(snapshot.getSummary().getSnapshotId())
                    .setTableName(spec.getTableName())
                    .build());
  }

  /** An overflow of a file server's queue would also drop the replicas of other tables' flushes. */
  private int computeAttemptLimit() {
    if (spec.getKind() != BackupJobSpec.Kind.RESTORE) {
      return BackupTaskDispatcher.MAX_TASK_COUNT;
    }
    long restoreCount =
        jobs.streamRunningSpecs().filter(other -> other.getKind() == spec.getKind()).count();
    int clusterLimit =
        RESTORED_FILES_PER_FILE_SERVER * services.backupAdmin.getLiveFileServerCount();
    return Math.max(1, clusterLimit / Math.clamp(restoreCount, 1, BackupJobManager.MAX_RUN_COUNT));
  }

  private boolean allowsRetry(Throwable failure) {
    return !isCancelled() && budget.allowsRetry(failure);
  }

  private BackupJobStatus describeFailure(Throwable failure) {
    if (!isCancelled() && StoreException.getCode(failure) == ErrorCode.INTERNAL) {
      Futures.logFailure(failedFuture(failure), "A backup job");
    }
    BackupFailure.Builder description = BackupFailures.encodeFailure(failure).toBuilder();
    if (mayHaveTakenEffect(failure)) {
      description.setCode(ErrorCode.OUTCOME_UNKNOWN.getNumber());
    } else if (BackupFailures.isRetryable(failure)) {
      description.setCode(ErrorCode.UNAVAILABLE.getNumber());
    }
    return BackupJobStatus.newBuilder()
        .setState(BackupJobStatus.State.FAILED)
        .setFailure(description)
        .build();
  }

  private boolean mayHaveTakenEffect(Throwable failure) {
    if (spec.getKind() != BackupJobSpec.Kind.RESTORE) {
      return jobs.findJob(jobId).filter(BackupJobRecord::getIsCommitting).isPresent();
    }
    // A clone returns its earlier attempt's table before it rejects a name or a size.
    ErrorCode code = StoreException.getCode(failure);
    return findLoadedRestore().isPresent()
        && code != ErrorCode.ALREADY_EXISTS
        && code != ErrorCode.INVALID_ARGUMENT;
  }

  private CompletableFuture<Void> updateRecord(Consumer<BackupJobRecord.Builder> change) {
    return store.update(
        edit -> {
          if (isCancelled()) {
            throw new CancellationException("the job has ended");
          }
          BackupJobRecord.Builder job = jobs.getJob(jobId).toBuilder();
          change.accept(job);
          edit.putRow(MetadataRows.of(job.build()));
          addCheckpoint(edit);
        });
  }

  private void addCheckpoint(MetadataEdit edit) {
    edit.putRow(
        MetadataRows.of(
            unwrittenResults.setJobId(jobId).setIndex(jobs.getCheckpoints(jobId).size()).build()));
    unwrittenResults.clear();
  }

  /** Calls the handlers that a client calls for a directory. A job reads its storage first. */
  private final class Host implements JobHost {
    @Override
    public CompletableFuture<BeginBackupResponse> beginBackup(BeginBackupRequest request) {
      budget.recordStorageContact();
      return term.bind(services.backupAdmin.beginBackup(request, jobs.getJob(jobId).getTableId()));
    }

    @Override
    public CompletableFuture<SnapshotPage> readSnapshot(ReadSnapshotRequest request) {
      return term.bind(services.snapshotAdmin.readSnapshot(request));
    }

    @Override
    public CompletableFuture<SnapshotHandle> beginRestore(BeginRestoreRequest request) {
      budget.recordStorageContact();
      return term.bind(services.backupAdmin.beginRestore(request));
    }

    @Override
    public CompletableFuture<?> addRestoreRegions(AddRestoreRegionsRequest request) {
      return term.bind(services.backupAdmin.addRestoreRegions(request));
    }

    /** The snapshot remains until the job ends, so that another attempt can repeat every step. */
    @Override
    public CompletableFuture<?> createTable(SnapshotHandle snapshot) {
      return term.bind(
          services.tableAdmin.cloneSnapshot(
              CloneSnapshotRequest.newBuilder()
                  .setRequestId(jobId)
                  .setSnapshot(snapshot)
                  .setNewTableName(snapshot.getTableName())
                  .build()));
    }

    @Override
    public <T> CompletableFuture<T> useSnapshot(
        SnapshotHandle snapshot, Supplier<CompletableFuture<T>> action) {
      return action.get();
    }

    @Override
    public CompletableFuture<BackupTaskResult> runTask(BackupTask task, TaskObserver observer) {
      return dispatcher.runTask(task, observer, /* maxAttemptCount= */ Integer.MAX_VALUE);
    }

    @Override
    public CompletableFuture<BackupTaskResult> tryTask(BackupTask task, TaskObserver observer) {
      return dispatcher.runTask(task, observer, MAX_TRIAL_ATTEMPT_COUNT);
    }
  }
}
