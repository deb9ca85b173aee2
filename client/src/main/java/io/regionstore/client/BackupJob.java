package io.regionstore.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.protocol.BackupFile;
import io.regionstore.protocol.BackupManifest;
import io.regionstore.protocol.FileChunks;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.Throttle;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Objects;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What the operations on a backup directory share: parallelism, throttling, progress and errors.
 */
abstract class BackupJob<R> implements AdminCall<R> {
  /** The outstanding chunks of one file. */
  static final int WINDOW_CHUNK_COUNT = 4;

  final ClientContext context;
  final BackupDirectory directory;
  final BackupOptions options;
  final DiskScope disk;

  /** Small enough that each file advances every second, so that no server sees it as idle. */
  final int chunkLength;

  final BackupChunkSizer chunkSizer;

  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final Throttle throttle;
  private @Nullable Throwable firstFailure;
  private long completedBytes;
  private long totalBytes;

  BackupJob(ClientContext context, Path root, BackupOptions options, long defaultBytesPerSecond) {
    this.context = context;
    this.options = options;
    directory = new BackupDirectory(root);
    disk = new DiskScope(context.environment);
    long bytesPerSecond = options.maxBytesPerSecond().orElse(defaultBytesPerSecond);
    throttle = new Throttle(context.loop, bytesPerSecond);
    chunkLength = (int) Math.min(FileChunks.MAX_LENGTH, bytesPerSecond / options.parallelism());
    chunkSizer = new BackupChunkSizer(context.loop, chunkLength);
  }

  abstract CompletableFuture<R> runJob();

  /** Returns whether the step that makes the job's effect visible has started. */
  abstract boolean hasStartedCommit();

  @Override
  public final CompletableFuture<R> start() {
    Futures.handleOutcome(Futures.invoke(this::runJob), result::complete, this::handleFailure);
    return result;
  }

  @Override
  public final void fail(ErrorCode code, String message) {
    disk.close();
    result.completeExceptionally(Failures.createFailure(hasStartedCommit(), code, message));
  }

  /** Applies {@code task} to {@code items}. The first failure cancels the other tasks. */
  final <T> CompletableFuture<Void> runInParallel(
      Collection<T> items, Function<T, CompletableFuture<?>> task) {
    return AsyncLoops.forEach(
            context.loop,
            items,
            options.parallelism(),
            item -> {
              checkNotCancelled();
              return task.apply(item)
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

  /** Completes when a chunk of {@code length} bytes may be transferred. */
  final CompletableFuture<Void> awaitPermit(int length) {
    return throttle.awaitPermit(length).thenRun(this::checkNotCancelled);
  }

  final void startProgress(Collection<BackupFile> files) {
    totalBytes = sumSizes(files);
    addProgress(0);
  }

  /** {@code byteCount} is negative when a transfer starts again. */
  final void addProgress(long byteCount) {
    completedBytes += byteCount;
    options.progressListener().reportProgress(completedBytes, totalBytes);
  }

  /** Passes a stored file's chunks to {@code consumer} in order, and verifies the file. */
  final CompletableFuture<Void> readFile(
      Path path, BackupFile file, Function<byte[], CompletableFuture<Void>> consumer) {
    return readFile(path, file, () -> chunkLength, consumer);
  }

  /** {@code lengthSupplier} returns the maximum length of the next chunk. */
  final CompletableFuture<Void> readFile(
      Path path,
      BackupFile file,
      IntSupplier lengthSupplier,
      Function<byte[], CompletableFuture<Void>> consumer) {
    return disk.useResource(
        () -> new BackupFileReader(path, file),
        reader ->
            AsyncLoops.repeatWhile(
                context.loop,
                reader::hasRemaining,
                () -> {
                  int length = lengthSupplier.getAsInt();
                  return disk.runQuery(() -> reader.readChunk(length)).thenCompose(consumer);
                }));
  }

  static long sumSizes(Collection<BackupFile> files) {
    return files.stream().mapToLong(BackupFile::getSizeBytes).sum();
  }

  static BackupInfo describeBackup(int number, BackupManifest manifest, long copiedBytes) {
    return new BackupInfo(
        number,
        manifest.getSchema().getName(),
        AdminMessages.decodeTime(manifest.getCreationTimeMicros()),
        manifest.getRegionsCount(),
        manifest.getFilesCount(),
        sumSizes(manifest.getFilesList()),
        copiedBytes);
  }

  final void checkNotCancelled() {
    if (firstFailure != null || result.isDone()) {
      throw new CancellationException("the operation has failed");
    }
  }

  private void handleFailure(Throwable failure) {
    if (failure instanceof RegionStoreException) {
      result.completeExceptionally(failure);
    } else if (failure instanceof UncheckedIOException) {
      fail(
          ErrorCode.UNAVAILABLE,
          "I/O error in backup directory '%s': %s".formatted(directory.root(), failure.getCause()));
    } else {
      fail(StoreException.getCode(failure), Failures.getMessage(failure));
    }
  }
}
