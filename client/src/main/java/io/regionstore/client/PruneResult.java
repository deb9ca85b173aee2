package io.regionstore.client;

import java.util.List;

/**
 * What {@link AsyncAdmin#pruneBackups} has kept and removed.
 *
 * @param keptBackups oldest first
 */
public record PruneResult(
    List<BackupInfo> keptBackups,
    int removedBackupCount,
    int removedFileCount,
    long removedBytes) {}
