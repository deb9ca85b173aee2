package io.regionstore.master.backup;

import io.regionstore.backup.BackupSettings;
import io.regionstore.backup.TaskObserver;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.BackupFailure;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.protocol.BackupTask;
import io.regionstore.protocol.BackupTaskResult;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.PollBackupTaskRequest;
import io.regionstore.protocol.PollBackupTaskResponse;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the tasks of one backup job on all region servers, and divides the job's rate among them. A
 * failed task returns to the queue, and its server gets no task during an exponential backoff. So a
 * server that cannot reach the storage delays nothing, and a throttled job slows down.
 */
final class BackupTaskDispatcher {
  /** Enough outstanding tasks for 1,000 servers. */
  static final int MAX_TASK_COUNT = 1_000 * BackupMethods.MAX_TASKS_PER_SERVER;

  private static final Logger LOGGER = LoggerFactory.getLogger(BackupTaskDispatcher.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(250);
  private static final Duration MIN_BACKOFF = Duration.ofMillis(250);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(16);

  private record PendingTask(
      BackupTask task,
      TaskObserver observer,
      int remainingAttemptCount,
      CompletableFuture<BackupTaskResult> result) {
    PendingTask countAttempt() {
      return new PendingTask(task, observer, remainingAttemptCount - 1, result);
    }
  }

  /** The one shard of a process that runs its tasks. */
  private static final class Worker {
    final ServerRecord server;
    int attemptCount;
    long backoffNanos;
    long lastFailureNanos;
    long lastDispatchIndex;

    Worker(ServerRecord server, long nowNanos) {
      this.server = server;
      lastFailureNanos = nowNanos;
    }
  }

  private final MasterTerm term;
  private final ServerMonitor monitor;
  private final BackupJobSpec spec;
  private final BackupRetryBudget budget;
  private final IntSupplier attemptLimitSupplier;
  private final Deque<PendingTask> queue = new ArrayDeque<>();
  private final Map<Long, Worker> workersByServerId = new LinkedHashMap<>();
  private int attemptCount;
  private int attemptLimit;
  private long dispatchCount;
  private boolean isRefreshScheduled;

  BackupTaskDispatcher(
      MasterTerm term,
      ServerMonitor monitor,
      BackupJobSpec spec,
      BackupRetryBudget budget,
      IntSupplier attemptLimitSupplier) {
    this.attemptLimitSupplier = attemptLimitSupplier;
    this.term = term;
    this.monitor = monitor;
    this.spec = spec;
    this.budget = budget;
  }

  /** {@code maxAttemptCount} counts only the failures that a server reports. */
  CompletableFuture<BackupTaskResult> runTask(
      BackupTask task, TaskObserver observer, int maxAttemptCount) {
    var pending = new PendingTask(task, observer, maxAttemptCount, new CompletableFuture<>());
    queue.add(pending);
    dispatchTasks();
    return pending.result;
  }

  private void dispatchTasks() {
    if (!isRefreshScheduled && !queue.isEmpty()) {
      refreshWorkers();
    }
    while (!queue.isEmpty()) {
      if (queue.getFirst().observer.isCancelled()) {
        queue.removeFirst().result.cancel(/* mayInterruptIfRunning= */ false);
        continue;
      }
      Optional<Worker> worker = attemptCount < attemptLimit ? chooseWorker() : Optional.empty();
      if (worker.isEmpty()) {
        return;
      }
      new Attempt(queue.removeFirst(), worker.get()).startPolling();
    }
  }

  private void refreshWorkers() {
    var addresses = new HashSet<String>();
    var serverIds = new HashSet<Long>();
    for (ServerSession session : monitor.listAssignableServers()) {
      if (addresses.add(session.record.getAddress())) {
        serverIds.add(session.getId());
        workersByServerId.computeIfAbsent(
            session.getId(), _ -> new Worker(session.record, term.getNowNanos()));
      }
    }
    workersByServerId.keySet().retainAll(serverIds);
    attemptLimit = attemptLimitSupplier.getAsInt();
    isRefreshScheduled = true;
    // It also runs after the term, to cancel the queue, so that the job releases its lock.
    term.getLoop()
        .schedule(
            REFRESH_INTERVAL,
            () -> {
              isRefreshScheduled = false;
              dispatchTasks();
            });
  }

  private Optional<Worker> chooseWorker() {
    int maxAttemptCount = Math.min(spec.getParallelism(), BackupMethods.MAX_TASKS_PER_SERVER);
    long nowNanos = term.getNowNanos();
    return workersByServerId.values().stream()
        .filter(
            worker ->
                worker.attemptCount < maxAttemptCount
                    && nowNanos - worker.lastFailureNanos >= worker.backoffNanos)
        .min(
            Comparator.comparingLong((Worker worker) -> worker.backoffNanos)
                .thenComparingInt(worker -> worker.attemptCount)
                .thenComparingLong(worker -> worker.lastDispatchIndex));
  }

  /** One run of a task on one server. */
  private final class Attempt {
    private PendingTask pending;
    private final Worker worker;
    private final long attemptId = term.getContext().environment().getRandom().nextLong();
    private long reportedBytes;

    Attempt(PendingTask pending, Worker worker) {
      this.pending = pending;
      this.worker = worker;
    }

    void startPolling() {
      attemptCount++;
      worker.attemptCount++;
      worker.lastDispatchIndex = ++dispatchCount;
      // The share of the rate is known once all attempts of this turn have started.
      term.getLoop()
          .execute(
              () ->
                  sendPoll(createRequest().setLocation(spec.getLocation()).setTask(pending.task)));
    }

    private PollBackupTaskRequest.Builder createRequest() {
      long bytesPerSecond =
          spec.hasMaxBytesPerSecond()
              ? spec.getMaxBytesPerSecond() / attemptCount * worker.attemptCount
              : term.getSetting(BackupSettings.RATE_PER_SERVER);
      return PollBackupTaskRequest.newBuilder()
          .setAttemptId(attemptId)
          .setJobId(spec.getJobId())
          .setBytesPerSecond(Math.max(1, bytesPerSecond))
          .setIsCancelled(pending.observer.isCancelled());
    }

    private void sendPoll(PollBackupTaskRequest.Builder request) {
      Futures.handleOutcome(
          monitor.callServer(
              worker.server.getServerId(),
              ClusterMethods.POLL_BACKUP_TASK,
              request.build(),
              CALL_TIMEOUT),
          this::handleResponse,
          this::handleFailure);
    }

    private void handleResponse(PollBackupTaskResponse response) {
      if (response.hasFailure()) {
        pending = pending.countAttempt();
        BackupFailure failure = response.getFailure();
        handleFailure(
            new StoreException(
                ErrorCode.fromNumber(failure.getCode()),
                worker.server.getName() + ": " + failure.getMessage()));
        return;
      }
      reportProgress(response.getCompletedBytes());
      if (response.hasResult()) {
        worker.backoffNanos = 0;
        pending.result.complete(response.getResult());
        releaseWorker();
      } else {
        sendPoll(createRequest());
      }
    }

    private void handleFailure(Throwable failure) {
      reportProgress(0);
      if (!pending.observer.isCancelled()
          && budget.allowsRetry(failure)
          && pending.remainingAttemptCount > 0) {
        LOGGER.info(
            "Repeating a task of backup job {}: {}",
            HexFormat.of().toHexDigits(spec.getJobId()),
            failure.getMessage());
        if (term.getNowNanos() - worker.lastFailureNanos >= worker.backoffNanos) {
          worker.lastFailureNanos = term.getNowNanos();
          worker.backoffNanos =
              Math.clamp(2 * worker.backoffNanos, MIN_BACKOFF.toNanos(), MAX_BACKOFF.toNanos());
        }
        queue.addFirst(pending);
      } else {
        pending.result.completeExceptionally(failure);
      }
      releaseWorker();
    }

    private void reportProgress(long completedBytes) {
      pending.observer.addProgress(completedBytes - reportedBytes);
      reportedBytes = completedBytes;
    }

    private void releaseWorker() {
      attemptCount--;
      worker.attemptCount--;
      dispatchTasks();
    }
  }
}
