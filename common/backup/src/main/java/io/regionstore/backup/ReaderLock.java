package io.regionstore.backup;

import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a pruning from starting while a job reads backups. No backup's safety depends on it, so a
 * job that cannot write to the location reads without it. Calls block.
 */
final class ReaderLock implements BackupStorage.Lock {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderLock.class);

  private final BackupStorage storage;
  private final String key;
  private BackupStorage.@Nullable Lock lock;

  ReaderLock(BackupStorage storage, long jobId) {
    this.storage = storage;
    key = BackupKeys.formatReaderKey(jobId);
    try {
      lock = storage.acquireLock(key, jobId);
    } catch (IOException | StoreException failure) {
      LOGGER.debug("Reading {} without a lock: {}", storage.describeLocation(), failure.toString());
    }
  }

  /** Throws if a job reads from {@code storage}, and removes the locks of those that have died. */
  static void checkNoReaders(BackupStorage storage, long jobId) throws IOException {
    var keys = new ArrayList<String>();
    storage.listObjects(BackupKeys.READER_PREFIX, object -> keys.add(object.key()));
    keys.removeIf(key -> !BackupKeys.isReaderKey(key));
    for (String key : keys) {
      storage.acquireLockForDeletion(key, jobId).close();
      storage.deleteObjects(List.of(key));
    }
  }

  @Override
  public void renewLease() throws IOException {
    if (lock != null) {
      lock.renewLease();
    }
  }

  @Override
  public void close() throws IOException {
    if (lock != null) {
      lock.close();
      storage.deleteObjects(List.of(key));
    }
  }
}
