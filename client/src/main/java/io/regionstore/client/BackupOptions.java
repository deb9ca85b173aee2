package io.regionstore.client;

import java.util.OptionalInt;
import java.util.OptionalLong;

/**
 * How a backup is created, verified, restored or pruned. Immutable.
 *
 * @param parallelism the number of files in progress, from 1 to 16. On object storage it applies to
 *     each region server, which runs at most 4
 * @param maxBytesPerSecond if empty, 200 MiB/s for a creation, which runs beside live traffic, and
 *     otherwise no limit. On object storage, the setting {@code backup.rate-per-server} then
 *     applies
 * @param number the backup to verify or restore. If empty, all are verified, and the newest is
 *     restored
 */
public record BackupOptions(
    int parallelism,
    OptionalLong maxBytesPerSecond,
    OptionalInt number,
    ProgressListener progressListener) {
  public static final BackupOptions DEFAULT =
      new BackupOptions(8, OptionalLong.empty(), OptionalInt.empty(), (completed, total) -> {});

  /** One region server accepts this many transfers. */
  static final int MAX_PARALLELISM = 16;

  private static final long MIN_BYTES_PER_SECOND = 1 << 10;

  /** Runs on the client's event loop after each chunk, so it must not block. */
  @FunctionalInterface
  public interface ProgressListener {
    /** Both counts include the files that a new backup reuses. */
    void reportProgress(long completedBytes, long totalBytes);

    /** Receives the status of a job on object storage at its start, and after each poll. */
    default void reportJob(BackupJobInfo job) {}
  }

  public BackupOptions {
    if (parallelism < 1 || parallelism > MAX_PARALLELISM) {
      throw new InvalidRequestException(
          "the parallelism is %d, and must be from 1 to %d"
              .formatted(parallelism, MAX_PARALLELISM));
    }
    if (maxBytesPerSecond.orElse(Long.MAX_VALUE) < MIN_BYTES_PER_SECOND) {
      throw new InvalidRequestException(
          "the maximum rate is %d bytes a second, and must be at least %d"
              .formatted(maxBytesPerSecond.orElseThrow(), MIN_BYTES_PER_SECOND));
    }
  }

  public BackupOptions withParallelism(int newParallelism) {
    return new BackupOptions(newParallelism, maxBytesPerSecond, number, progressListener);
  }

  public BackupOptions withMaxBytesPerSecond(long bytesPerSecond) {
    return new BackupOptions(
        parallelism, OptionalLong.of(bytesPerSecond), number, progressListener);
  }

  public BackupOptions withNumber(int newNumber) {
    return new BackupOptions(
        parallelism, maxBytesPerSecond, OptionalInt.of(newNumber), progressListener);
  }

  public BackupOptions withProgressListener(ProgressListener listener) {
    return new BackupOptions(parallelism, maxBytesPerSecond, number, listener);
  }
}
