package io.regionstore.regionserver;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.regionstore.backup.BackupFailures;
import io.regionstore.backup.BlockingScope;
import io.regionstore.backup.ClusterFiles;
import io.regionstore.backup.FileTransfers;
import io.regionstore.backup.StorageProvider;
import io.regionstore.backup.TaskObserver;
import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileService;
import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.BackupTask;
import io.regionstore.protocol.FileChunks;
import io.regionstore.protocol.PollBackupTaskRequest;
import io.regionstore.protocol.PollBackupTaskResponse;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.Throttle;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Transfers files between the file service and object storage for the master's backup jobs. It
 * stores nothing: the master repeats an attempt that fails or that this server no longer knows.
 */
final class BackupTaskWorker {
  private static final Duration POLL_DURATION = Duration.ofSeconds(1);

  /** An attempt that is not polled for this long belongs to a master that has failed. */
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(5);

  private record Slot(long jobId, CompletableFuture<Void> grant) {}

  private final ProcessContext process;
  private final EventLoop loop;
  private final StorageProvider storageProvider;
  private final FileService fileService;
  private final ClusterFiles.UploadTarget restoreWriter;
  private final List<Slot> waitingSlots = new ArrayList<>();
  private final List<Slot> runningSlots = new ArrayList<>();
  private final Map<Long, Attempt> attemptsById = new HashMap<>();
  private final Map<Long, JobFiles> filesByJobId = new HashMap<>();

  BackupTaskWorker(
      ProcessContext process,
      StorageProvider storageProvider,
      FileService fileService,
      ClusterFiles.UploadTarget restoreWriter) {
    this.process = process;
    this.loop = process.environment().getEventLoop();
    this.storageProvider = storageProvider;
    this.fileService = fileService;
    this.restoreWriter = restoreWriter;
  }

  CompletableFuture<PollBackupTaskResponse> pollTask(PollBackupTaskRequest request) {
    long attemptId = request.getAttemptId();
    JobFiles files = filesByJobId.computeIfAbsent(request.getJobId(), JobFiles::new);
    files.renewRate(request.getBytesPerSecond());
    if (request.getIsCancelled()) {
      attemptsById.remove(attemptId);
    } else if (request.hasTask() && !attemptsById.containsKey(attemptId)) {
      var attempt = new Attempt(attemptId);
      attemptsById.put(attemptId, attempt);
      Futures.handleOutcome(
          runInSlot(
              request.getJobId(),
              () ->
                  createTransfers(request.getLocation(), files)
                      .runTask(request.getTask(), attempt)),
          result -> attempt.sendStatus(attempt.status.setResult(result)),
          failure ->
              attempt.sendStatus(attempt.status.setFailure(BackupFailures.encodeFailure(failure))));
    }
    Attempt attempt = attemptsById.get(attemptId);
    return attempt == null
        ? Futures.fail(ErrorCode.UNAVAILABLE, process.name() + " has cancelled the task")
        : attempt.awaitStatus();
  }

  private <T> CompletableFuture<T> runInSlot(long jobId, Supplier<CompletableFuture<T>> task) {
    var slot = new Slot(jobId, new CompletableFuture<>());
    waitingSlots.add(slot);
    grantSlots();
    return slot.grant
        .thenCompose(_ -> task.get())
        .whenComplete(
            (_, _) -> {
              runningSlots.remove(slot);
              loop.execute(this::grantSlots);
            });
  }

  /**
   * Each job may run one task above the limit, because a throttled job holds its slots for long.
   */
  private void grantSlots() {
    for (Slot slot : List.copyOf(waitingSlots)) {
      if (runningSlots.size() < BackupMethods.MAX_TASKS_PER_SERVER
          || runningSlots.stream().noneMatch(other -> other.jobId == slot.jobId)) {
        waitingSlots.remove(slot);
        runningSlots.add(slot);
        slot.grant.complete(null);
      }
    }
  }

  private FileTransfers createTransfers(String location, JobFiles files) {
    return new FileTransfers(
        process.environment(),
        new BlockingScope(loop, storageProvider.getExecutor(process.environment())),
        storageProvider.openDestination(process.settings(), location),
        files,
        files.throttle,
        files.getChunkLength());
  }

  private final class Attempt implements TaskObserver {
    final PollBackupTaskResponse.Builder status = PollBackupTaskResponse.newBuilder();
    private final long attemptId;
    private CompletableFuture<PollBackupTaskResponse> response = new CompletableFuture<>();
    private EventLoop.ScheduledTask timer = () -> {};

    Attempt(long attemptId) {
      this.attemptId = attemptId;
    }

    @Override
    public void addProgress(long byteCount) {
      status.setCompletedBytes(status.getCompletedBytes() + byteCount);
    }

    @Override
    public boolean isCancelled() {
      return !attemptsById.containsKey(attemptId);
    }

    CompletableFuture<PollBackupTaskResponse> awaitStatus() {
      if (response.isDone()) {
        response = new CompletableFuture<>();
      }
      timer.cancel();
      timer =
          loop.schedule(
              status.hasResult() || status.hasFailure() ? Duration.ZERO : POLL_DURATION,
              () -> sendStatus(status));
      return response;
    }

    /** Responds to the pending poll, if there is one, and starts the lease. */
    void sendStatus(PollBackupTaskResponse.Builder currentStatus) {
      timer.cancel();
      timer = loop.schedule(LEASE_TIMEOUT, () -> attemptsById.remove(attemptId));
      response.complete(currentStatus.build());
    }
  }

  /**
   * One job's access to the cluster's files. Its throttle outlives single tasks, which can be
   * short.
   */
  private final class JobFiles implements ClusterFiles {
    private final long jobId;
    private long bytesPerSecond;
    private EventLoop.ScheduledTask expiryTimer = () -> {};
    final Throttle throttle = new Throttle(loop, () -> bytesPerSecond);

    JobFiles(long jobId) {
      this.jobId = jobId;
    }

    void renewRate(long newBytesPerSecond) {
      bytesPerSecond = newBytesPerSecond;
      expiryTimer.cancel();
      expiryTimer = loop.schedule(LEASE_TIMEOUT, () -> filesByJobId.remove(jobId));
    }

    @Override
    public int getChunkLength() {
      return Math.clamp(
          bytesPerSecond / (2 * BackupMethods.MAX_TASKS_PER_SERVER), 1, FileChunks.MAX_LENGTH);
    }

    @Override
    public CompletableFuture<ByteString> readChunk(
        BackupTask.Copy task, long offset, int length, int alternativeNumber) {
      BackupFile file = task.getFile();
      return fileService
          .readAlternative(
              file.getFileId(), file.getStartOffset() + offset, length, alternativeNumber)
          .thenApply(UnsafeByteOperations::unsafeWrap);
    }

    @Override
    public <T> CompletableFuture<T> runUpload(
        Function<ClusterFiles.UploadTarget, CompletableFuture<T>> attempt) {
      return attempt.apply(restoreWriter);
    }
  }
}
