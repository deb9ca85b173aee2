package io.regionstore.client.internal.backup;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.backup.BackupJob;
import io.regionstore.backup.BlockingScope;
import io.regionstore.backup.DirectoryStorage;
import io.regionstore.backup.FileTransfers;
import io.regionstore.backup.JobContext;
import io.regionstore.backup.JobState;
import io.regionstore.client.BackupOptions;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.client.RegionStoreException;
import io.regionstore.client.internal.call.AdminCall;
import io.regionstore.client.internal.call.AdminCaller;
import io.regionstore.client.internal.core.Failures;
import io.regionstore.client.internal.routing.ClientContext;
import io.regionstore.protocol.AdminMethods;
import io.regionstore.protocol.BackupJobResult;
import io.regionstore.protocol.BackupJobSpec;
import io.regionstore.protocol.FileChunks;
import io.regionstore.protocol.TableRequest;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.LocalPaths;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.Throttle;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;

/** Runs a backup job on a local directory. All bytes pass through this client. */
public final class DirectoryJob implements AdminCall<BackupJobResult>, JobState {
  private static final long DEFAULT_CREATION_BYTES_PER_SECOND = 200 << 20;

  private final ClientContext context;
  private final BackupJobSpec spec;
  private final BackupOptions.ProgressListener listener;
  private final DirectoryStorage storage;
  private final BlockingScope io;
  private final BackupSession session;
  private final CompletableFuture<BackupJobResult> result = new CompletableFuture<>();
  private boolean hasStartedCommit;

  public DirectoryJob(
      ClientContext context,
      AdminCaller admin,
      Path root,
      BackupJobSpec spec,
      BackupOptions.ProgressListener listener) {
    this.context = context;
    this.spec = spec;
    this.listener = listener;
    storage = new DirectoryStorage(root);
    io = new BlockingScope(context.loop, context.environment.getDiskExecutor());
    long defaultBytesPerSecond = isCreation() ? DEFAULT_CREATION_BYTES_PER_SECOND : Long.MAX_VALUE;
    long bytesPerSecond =
        spec.hasMaxBytesPerSecond() ? spec.getMaxBytesPerSecond() : defaultBytesPerSecond;
    int chunkLength = (int) Math.min(FileChunks.MAX_LENGTH, bytesPerSecond / spec.getParallelism());
    var files = new RemoteClusterFiles(context, chunkLength);
    session =
        new BackupSession(
            context,
            admin,
            files,
            new FileTransfers(
                context.environment,
                io,
                storage,
                files,
                new Throttle(context.loop, bytesPerSecond),
                chunkLength));
  }

  @Override
  public CompletableFuture<BackupJobResult> start() {
    var jobContext =
        new JobContext(
            context.loop,
            io,
            storage,
            session,
            this,
            spec.getParallelism(),
            /* maxFileCount= */ Integer.MAX_VALUE,
            /* rereadPeriod= */ 1);
    try {
      LocalPaths.requireLocalPath(storage.root().toString());
    } catch (IllegalArgumentException url) {
      return failedFuture(
          new InvalidRequestException(url.getMessage() + ". Pass an s3 URL as a URI"));
    }
    // An unknown table fails before the directory is created.
    CompletableFuture<?> tableCheck =
        isCreation()
            ? session.callMaster(
                AdminMethods.DESCRIBE_TABLE,
                TableRequest.newBuilder().setTableName(spec.getTableName()).build())
            : Futures.completedVoid();
    Futures.handleOutcome(
        tableCheck.thenCompose(unused -> BackupJob.runAttempt(jobContext, spec)),
        result::complete,
        this::handleFailure);
    return result;
  }

  @Override
  public void fail(ErrorCode code, String message) {
    io.close();
    result.completeExceptionally(Failures.createFailure(hasStartedCommit, code, message));
  }

  @Override
  public boolean isCancelled() {
    return result.isDone();
  }

  @Override
  public void reportProgress(long completedBytes, long totalBytes) {
    if (!result.isDone()) {
      listener.reportProgress(completedBytes, totalBytes);
    }
  }

  @Override
  public CompletableFuture<Void> beginCommit(BackupJobResult plannedResult) {
    hasStartedCommit = true;
    return Futures.completedVoid();
  }

  private boolean isCreation() {
    return spec.getKind() == BackupJobSpec.Kind.CREATE;
  }

  private void handleFailure(Throwable failure) {
    if (failure instanceof RegionStoreException) {
      result.completeExceptionally(failure);
    } else if (failure instanceof UncheckedIOException) {
      fail(
          ErrorCode.UNAVAILABLE,
          "I/O error in backup %s: %s".formatted(storage.describeLocation(), failure.getCause()));
    } else {
      fail(StoreException.getCode(failure), Failures.getMessage(failure));
    }
  }
}
