package io.regionstore.backup;

import io.regionstore.runtime.EventLoop;

/**
 * What one attempt of a job is given.
 *
 * @param maxTaskCount the most outstanding calls of {@link JobHost#runTask}
 * @param maxFileCount the most files whose descriptions the process can hold in memory
 * @param rereadPeriod see {@link BackupSettings#REREAD_PERIOD}
 */
public record JobContext(
    EventLoop loop,
    BlockingScope io,
    BackupStorage storage,
    JobHost host,
    JobState state,
    int maxTaskCount,
    int maxFileCount,
    int rereadPeriod) {}
