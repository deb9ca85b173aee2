package io.regionstore.backup;

import io.regionstore.runtime.ErrorCode;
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
  private final long jobId;

  // Guarded by this object's monitor.
  private BackupStorage.@Nullable Lock lock;
  private boolean isClosed;

  ReaderLock(BackupStorage storage, long jobId) {
    this.storage = storage;
    this.jobId = jobId;
    key = BackupKeys.formatReaderKey(jobId);
    tryAcquireLock();
  }

  /**
   * Throws if a job reads from {@code storage}, and removes the locks of those that have died. A
   * job can start during the wait for such a lock, so only an empty listing ends the check.
   */
  static void checkNoReaders(BackupStorage storage, long jobId) throws IOException {
    for (List<String> keys = listKeys(storage); !keys.isEmpty(); keys = listKeys(storage)) {
      for (String key : keys) {
        storage.acquireLockForDeletion(key, jobId).close();
        storage.deleteObjects(List.of(key));
      }
    }
  }

  /** Also acquires the lock if that has failed before, or if a pruning has taken it. */
  @Override
  public synchronized void renewLease() throws IOException {
    if (isClosed) {
      return;
    }
    if (lock != null) {
      try {
        lock.renewLease();
        return;
      } catch (StoreException failure) {
        if (failure.getCode() != ErrorCode.FENCED) {
          throw failure;
        }
        lock = null;
      }
    }
    tryAcquireLock();
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    if (lock != null) {
      lock.close();
      storage.deleteObjects(List.of(key));
    }
  }

  private synchronized void tryAcquireLock() {
    try {
      lock = storage.acquireLock(key, jobId);
    } catch (IOException | StoreException failure) {
      LOGGER.debug("Reading {} without a lock: {}", storage.describeLocation(), failure.toString());
    }
  }

  private static List<String> listKeys(BackupStorage storage) throws IOException {
    var keys = new ArrayList<String>();
    storage.listObjects(BackupKeys.READER_PREFIX, object -> keys.add(object.key()));
    keys.removeIf(key -> !BackupKeys.isReaderKey(key));
    return keys;
  }
}
