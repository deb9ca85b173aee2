package io.regionstore.client;

import java.net.URI;
import java.time.Instant;
import java.util.Optional;

/**
 * A job that the cluster runs on object storage.
 *
 * @param tableName the table that it backs up or creates, or empty
 * @param totalBytes the size of all its files, or 0 until it has listed them
 * @param verifiedBytes the size of the stored files that a successful job has read to verify them
 * @param failureMessage what has ended the job or, while it runs, the failure that it is retrying
 */
public record BackupJobInfo(
    String id,
    Kind kind,
    URI location,
    String tableName,
    State state,
    Instant startTime,
    long completedBytes,
    long totalBytes,
    long verifiedBytes,
    Optional<String> failureMessage) {
  /** What a job does. */
  public enum Kind {
    CREATE,
    RESTORE,
    VERIFY,
    PRUNE,
    /** A kind of a later release. */
    UNRECOGNIZED
  }

  /** Only {@code RUNNING} changes. */
  public enum State {
    RUNNING,
    SUCCEEDED,
    FAILED,
    CANCELLED
  }
}
