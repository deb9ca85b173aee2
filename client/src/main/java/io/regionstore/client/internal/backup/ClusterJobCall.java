package io.regionstore.client.internal.backup;

import io.regionstore.client.BackupOptions;
import io.regionstore.client.RequestRefusedException;
import io.regionstore.client.internal.call.AdminCall;
import io.regionstore.client.internal.call.AdminCaller;
import io.regionstore.client.internal.call.MasterCall;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.protocol.BackupJobId;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.BackupJobStatus;
import io.regionstore.protocol.BackupMethods;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Polls the master until a backup job has ended. The job does not depend on this call. */
public final class ClusterJobCall implements AdminCall<BackupJobStatus> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final ClientContext context;
  private final AdminCaller admin;
  private final BackupJobId jobId;
  private final BackupOptions.ProgressListener listener;
  private final CompletableFuture<BackupJobStatus> result = new CompletableFuture<>();
  private @Nullable BackupJobSpec newJob;

  /** Waits for an existing job. */
  public ClusterJobCall(
      ClientContext context,
      AdminCaller admin,
      BackupJobId jobId,
      BackupOptions.ProgressListener listener) {
    this.context = context;
    this.admin = admin;
    this.jobId = jobId;
    this.listener = listener;
  }

  /** Starts {@code newJob}, and waits for it. */
  public ClusterJobCall(
      ClientContext context,
      AdminCaller admin,
      BackupJobSpec newJob,
      BackupOptions.ProgressListener listener) {
    this(context, admin, BackupJobId.newBuilder().setJobId(newJob.getJobId()).build(), listener);
    this.newJob = newJob;
  }

  @Override
  public CompletableFuture<BackupJobStatus> start() {
    BackupJobSpec spec = newJob;
    Futures.handleOutcome(
        spec == null
            ? fetchStatus()
            : admin.submitCall(MasterCall.Kind.WRITE, BackupMethods.START_JOB, () -> spec),
        this::handleStatus,
        result::completeExceptionally);
    return result;
  }

  @Override
  public void fail(ErrorCode code, String message) {
    result.completeExceptionally(
        Failures.createFailure(
            /* mayHaveTakenEffect= */ true,
            code,
            "%s may still be running: %s".formatted(describeJob(), message)));
  }

  private CompletableFuture<BackupJobStatus> fetchStatus() {
    return admin.submitCall(MasterCall.Kind.READ, BackupMethods.GET_JOB, () -> jobId);
  }

  private void handleStatus(BackupJobStatus status) {
    if (result.isDone()) {
      return;
    }
    listener.reportJob(BackupMessages.decodeJob(status));
    if (status.getTotalBytes() > 0) {
      listener.reportProgress(status.getCompletedBytes(), status.getTotalBytes());
    }
    switch (status.getState()) {
      case RUNNING ->
          Futures.handleOutcome(
              Futures.sleep(context.loop, POLL_INTERVAL).thenCompose(unused -> fetchStatus()),
              this::handleStatus,
              failure -> fail(StoreException.getCode(failure), Failures.getMessage(failure)));
      case SUCCEEDED -> result.complete(status);
      case CANCELLED ->
          result.completeExceptionally(
              new RequestRefusedException(describeJob() + " was cancelled"));
      default -> {
        ErrorCode code = ErrorCode.fromNumber(status.getFailure().getCode());
        result.completeExceptionally(
            Failures.createFailure(
                code == ErrorCode.OUTCOME_UNKNOWN, code, status.getFailure().getMessage()));
      }
    }
  }

  private String describeJob() {
    return "backup job %016x".formatted(jobId.getJobId());
  }
}
