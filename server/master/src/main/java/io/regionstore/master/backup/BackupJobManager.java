package io.regionstore.master.backup;

import static io.regionstore.runtime.StoreException.checkArgument;

import io.regionstore.backup.BackupJob;
import io.regionstore.backup.S3Location;
import io.regionstore.backup.StorageProvider;
import io.regionstore.coordination.DeploymentCheck;
import io.regionstore.master.store.BackupJobIndex;
import io.regionstore.master.store.BackupJobRecord;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRow;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.table.SchemaRules;
import io.regionstore.master.table.TableCreator;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.BackupJobId;
import io.regionstore.protocol.BackupJobList;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupJobStatus;
import io.regionstore.protocol.Empty;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Feature;
import io.regionstore.runtime.MetricSink;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts, reports, cancels and ends the backup jobs on object storage. A job is a row of the
 * metadata, and each term runs the unfinished ones, so a job outlives its client and any master.
 */
public final class BackupJobManager {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackupJobManager.class);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  /** Further unfinished jobs wait, oldest first. */
  static final int MAX_RUN_COUNT = 8;

  private static final int MAX_UNFINISHED_JOB_COUNT = 200;
  private static final int MAX_ENDED_JOB_COUNT = 200;
  private static final int MAX_REMOVALS_PER_COMMIT = 1_000;

  private final MasterTerm term;
  private final MetadataStore store;
  private final BackupJobIndex jobs;
  private final LongSupplier timeMicrosSupplier;
  private final BackupJobRun.Services services;
  private final BackupJobMemory memory;

  /** A run remains here after its job has ended, until its calls to the storage have returned. */
  private final Map<Long, BackupJobRun> runsByJobId = new LinkedHashMap<>();

  private StorageProvider storageProvider = StorageProvider.NONE;
  private @Nullable CompletableFuture<Long> cachedDeploymentId;

  public BackupJobManager(
      MetadataStore store, LongSupplier timeMicrosSupplier, BackupJobRun.Services services) {
    this.term = store.getTerm();
    this.store = store;
    this.jobs = store.getState().getBackupJobs();
    this.timeMicrosSupplier = timeMicrosSupplier;
    this.services = services;
    memory = new BackupJobMemory(term.getLoop(), term.getHeapBytes());
  }

  public void start(StorageProvider provider) {
    storageProvider = provider;
    term.runPeriodically(
        POLL_INTERVAL,
        () -> {
          startRuns();
          runsByJobId.values().forEach(BackupJobRun::writeCheckpoint);
          removeObsoleteRows();
        });
  }

  public CompletableFuture<BackupJobStatus> startJob(BackupJobSpec spec) {
    return getDeploymentId()
        .thenCompose(
            deploymentId ->
                store.transact(
                    edit ->
                        jobs.findJob(spec.getJobId())
                            .orElseGet(() -> addJob(spec, deploymentId, edit))))
        .thenApply(
            job -> {
              startRuns();
              return job.getStatus();
            });
  }

  public CompletableFuture<BackupJobStatus> getJob(BackupJobId id) {
    return store.read(() -> getStatus(jobs.getJob(id.getJobId())).build());
  }

  public CompletableFuture<BackupJobList> listJobs() {
    return store.read(
        () -> {
          var list = BackupJobList.newBuilder();
          jobs.streamJobs()
              .map(this::getStatus)
              .forEach(
                  status ->
                      list.addJobs(
                          status.setResult(status.getResult().toBuilder().clearBackups())));
          return list.build();
        });
  }

  public CompletableFuture<Empty> cancelJob(BackupJobId id) {
    return store.transact(
        edit -> {
          BackupJobRecord job = jobs.getJob(id.getJobId());
          if (job.getStatus().getState() != BackupJobStatus.State.CANCELLED) {
            checkArgument(
                BackupJobIndex.isRunning(job),
                "backup job %016x has already ended".formatted(id.getJobId()));
            checkArgument(
                !job.getIsCommitting(),
                "backup job %016x is committing, and can no longer be cancelled"
                    .formatted(id.getJobId()));
            endJob(getStatus(job).setState(BackupJobStatus.State.CANCELLED).clearFailure(), edit);
          }
          return Empty.getDefaultInstance();
        });
  }

  public void reportMetrics(MetricSink sink) {
    sink.addGauge(
        "backup.jobs.running",
        "The unfinished backup jobs on object storage",
        jobs.streamRunningSpecs().toList().size());
  }

  private CompletableFuture<Long> getDeploymentId() {
    if (cachedDeploymentId == null || cachedDeploymentId.isCompletedExceptionally()) {
      cachedDeploymentId =
          term.retry(() -> DeploymentCheck.readDeploymentId(term.getContext().coordinationStore()));
    }
    return cachedDeploymentId;
  }

  private BackupJobRecord addJob(BackupJobSpec spec, long deploymentId, MetadataEdit edit) {
    term.getContext().features().checkEnabled(Feature.BACKUP_JOBS);
    BackupJob.checkSpec(spec);
    var _ = storageProvider.openDestination(term.getContext().settings(), spec.getLocation());
    checkTable(spec);
    List<BackupJobSpec> runningSpecs = jobs.streamRunningSpecs().toList();
    checkArgument(
        runningSpecs.size() < MAX_UNFINISHED_JOB_COUNT,
        MAX_UNFINISHED_JOB_COUNT + " backup jobs are unfinished, which is the limit");
    for (BackupJobSpec other : runningSpecs) {
      if (areInConflict(spec, other)) {
        throw new StoreException(
            ErrorCode.ALREADY_EXISTS,
            "backup job %016x (%s) is running in '%s': wait for it, or cancel it"
                .formatted(
                    other.getJobId(),
                    other.getKind().name().toLowerCase(Locale.ROOT),
                    other.getLocation()));
      }
    }
    BackupJobRecord job =
        createRecord(
                BackupJobStatus.newBuilder()
                    .setSpec(spec)
                    .setStartTimeMicros(timeMicrosSupplier.getAsLong()))
            .toBuilder()
            .setDeploymentId(deploymentId)
            .setTableId(
                spec.getKind() == BackupJobSpec.Kind.CREATE
                    ? store.getState().getTable(spec.getTableName()).getSchema().getTableId()
                    : 0)
            .build();
    edit.putRow(MetadataRows.of(job));
    return job;
  }

  private BackupJobRecord createRecord(BackupJobStatus.Builder status) {
    return BackupJobRecord.newBuilder()
        .setSequence(jobs.streamJobs().mapToLong(BackupJobRecord::getSequence).max().orElse(0) + 1)
        .setStatus(status)
        .setTerm(term.getNumber())
        .build();
  }

  private void checkTable(BackupJobSpec spec) {
    String tableName = spec.getTableName();
    boolean doesTableExist = store.getState().findTable(tableName) != null;
    switch (spec.getKind()) {
      case CREATE -> {
        SchemaRules.checkTableName(tableName);
        if (!doesTableExist) {
          throw MetadataState.createMissingTableError(tableName);
        }
      }
      case RESTORE -> {
        SchemaRules.checkTableName(tableName);
        if (doesTableExist) {
          throw TableCreator.createExistingTableError(tableName);
        }
      }
      default ->
          checkArgument(tableName.isEmpty(), "kind=" + spec.getKind() + " takes no tableName");
    }
  }

  private static boolean areInConflict(BackupJobSpec first, BackupJobSpec second) {
    Set<BackupJobSpec.Kind> kinds = EnumSet.of(first.getKind(), second.getKind());
    if (kinds.equals(Set.of(BackupJobSpec.Kind.RESTORE))) {
      return first.getTableName().equals(second.getTableName());
    }
    return S3Location.parse(first.getLocation()).equals(S3Location.parse(second.getLocation()))
        && (kinds.contains(BackupJobSpec.Kind.PRUNE)
            || kinds.equals(Set.of(BackupJobSpec.Kind.CREATE)));
  }

  private BackupJobStatus.Builder getStatus(BackupJobRecord job) {
    BackupJobStatus.Builder status = job.getStatus().toBuilder();
    BackupJobRun run = runsByJobId.get(BackupJobIndex.getJobId(job));
    if (run != null && BackupJobIndex.isRunning(job)) {
      run.describeProgress(status);
    }
    return status;
  }

  private void startRuns() {
    for (BackupJobSpec spec : jobs.streamRunningSpecs().toList()) {
      long jobId = spec.getJobId();
      if (runsByJobId.size() < MAX_RUN_COUNT
          && !runsByJobId.containsKey(jobId)
          && runsByJobId.values().stream().noneMatch(run -> areInConflict(spec, run.getSpec()))) {
        var run = new BackupJobRun(store, services, storageProvider, memory.new Share(), spec);
        runsByJobId.put(jobId, run);
        term.runInBackground(
            // No job acts before its row is durable.
            store
                .awaitDurable()
                .thenCompose(_ -> getDeploymentId())
                .thenCompose(run::runToEnd)
                .thenCompose(outcome -> store.update(edit -> finishRun(jobId, outcome, edit))),
            "running a backup job");
      }
    }
  }

  private void finishRun(long jobId, BackupJobStatus outcome, MetadataEdit edit) {
    if (jobs.isJobRunning(jobId)) {
      endJob(getStatus(jobs.getJob(jobId)).clearFailure().mergeFrom(outcome), edit);
    } else {
      // The run may have created its snapshot after the cancellation.
      dropSnapshot(jobId, edit);
    }
    runsByJobId.remove(jobId);
  }

  private void endJob(BackupJobStatus.Builder status, MetadataEdit edit) {
    long jobId = status.getSpec().getJobId();
    if (status.hasFailure()) {
      LOGGER.warn(
          "Backup job {} has failed: {}",
          HexFormat.of().toHexDigits(jobId),
          status.getFailure().getMessage());
    } else {
      LOGGER.info("Backup job {} ends as {}", HexFormat.of().toHexDigits(jobId), status.getState());
    }
    edit.putRow(MetadataRows.of(createRecord(status)));
    dropSnapshot(jobId, edit);
  }

  private void dropSnapshot(long jobId, MetadataEdit edit) {
    store.getState().getSnapshots().getRecords().stream()
        .filter(snapshot -> BackupJobIndex.isSnapshotOfJob(snapshot, jobId))
        .forEach(snapshot -> edit.removeRow(MetadataRows.of(snapshot)));
  }

  private void removeObsoleteRows() {
    List<BackupJobRecord> endedJobs =
        jobs.streamJobs().filter(job -> !BackupJobIndex.isRunning(job)).toList();
    List<MetadataRow> rows =
        Stream.concat(
                endedJobs.reversed().stream().skip(MAX_ENDED_JOB_COUNT).map(MetadataRows::of),
                jobs.streamObsoleteCheckpoints().map(MetadataRows::of))
            .limit(MAX_REMOVALS_PER_COMMIT)
            .toList();
    if (!rows.isEmpty()) {
      term.runInBackground(
          store.update(edit -> rows.forEach(edit::removeRow)), "removing ended backup jobs");
    }
  }
}
