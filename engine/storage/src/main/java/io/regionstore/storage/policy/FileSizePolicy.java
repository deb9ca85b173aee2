package io.regionstore.storage.policy;

/**
 * Chooses the size at which a job starts its next file. A small {@code storage.max-file-size} is
 * raised as a region grows, so that its references fit one commit and its limit on files.
 *
 * @param configuredBytes the value of {@code storage.max-file-size}
 * @param maxFileCount the number of files above which a region rejects writes
 */
public record FileSizePolicy(long configuredBytes, int maxFileCount) {
  /** The size is never raised above the default of the setting. */
  private static final long MAX_RAISED_BYTES = 1L << 30;

  /** This many references of the largest size have under 4 MiB. */
  private static final int MAX_FILES_PER_JOB = 64;

  /** Leaves room for the files that earlier jobs wrote while the region was smaller. */
  private static final int FILE_COUNT_DIVISOR = 8;

  /** Returns the size for a region that has {@code regionBytes} with the job's output. */
  public long selectMaxFileBytes(long regionBytes) {
    int fileCount = Math.clamp(maxFileCount / FILE_COUNT_DIVISOR, 1, MAX_FILES_PER_JOB);
    return Math.max(configuredBytes, Math.min(regionBytes / fileCount, MAX_RAISED_BYTES));
  }
}
