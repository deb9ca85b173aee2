package io.regionstore.client;

import java.time.Instant;

/**
 * A backup that has been created, verified or restored.
 *
 * @param number counts the backups of one directory, from 1
 * @param sizeBytes the size of its files, which it may share with other backups in the directory
 * @param copiedBytes the size of the files that the operation copied
 */
public record BackupInfo(
    int number,
    String tableName,
    Instant creationTime,
    int regionCount,
    int fileCount,
    long sizeBytes,
    long copiedBytes) {}
