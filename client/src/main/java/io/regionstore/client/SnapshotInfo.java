package io.regionstore.client;

import java.time.Instant;
import java.util.Optional;

/**
 * A snapshot of a table.
 *
 * @param expiryTime empty for a requested snapshot, and until the hosts have confirmed cluster time
 * @param sizeBytes the stored size of its rows in one replica, which it may share with tables and
 *     other snapshots
 * @param isComplete false only for an undo snapshot that an earlier release took while regions were
 *     unavailable. It may lack their unflushed writes
 */
public record SnapshotInfo(
    long id,
    String name,
    String tableName,
    Cause cause,
    Instant creationTime,
    Optional<Instant> expiryTime,
    int regionCount,
    long sizeBytes,
    boolean isComplete) {
  /** Why a snapshot was taken. */
  public enum Cause {
    /** {@link AsyncAdmin#createSnapshot}. */
    REQUEST,
    /** The table was dropped. */
    DROP,
    /** A family was dropped, or a retention rule was shortened. */
    ALTER,
    /** A running {@link AsyncAdmin#createBackup} reads it. */
    BACKUP,
    /** A running {@link AsyncAdmin#restoreBackup} loads it. */
    RESTORE
  }
}
