package io.regionstore.coordination;

import io.regionstore.runtime.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;

/**
 * ZooKeeper's snapshots and transaction log, with the syncs that it omits: of most snapshots, and
 * of the directory that names a new file.
 */
final class DurableZooKeeperFiles extends FileTxnSnapLog {
  private volatile long lastAppendedZxid = -1;

  /** Whether the next append starts a log file, and whether one has since the last commit. */
  private volatile boolean isLogClosed = true;

  private volatile boolean hasUnsyncedLogName;

  DurableZooKeeperFiles(File directory) throws IOException {
    super(directory, directory);
  }

  /** Returns the last transaction that this process has logged and not truncated, or -1. */
  long getLastAppendedZxid() {
    return lastAppendedZxid;
  }

  void syncDirectory() throws IOException {
    DurableFiles.syncDirectory(getSnapDir().toPath());
  }

  /** After a log truncation, a snapshot is the only copy of some transactions. */
  @Override
  public File save(DataTree tree, ConcurrentHashMap<Long, Integer> sessions, boolean syncSnap)
      throws IOException {
    File snapshot = super.save(tree, sessions, /* syncSnap= */ true);
    syncDirectory();
    return snapshot;
  }

  @Override
  public boolean append(Request request) throws IOException {
    boolean isAppended = super.append(request);
    if (isAppended) {
      lastAppendedZxid = request.getHdr().getZxid();
      if (isLogClosed) {
        hasUnsyncedLogName = true;
      }
      isLogClosed = false;
    }
    return isAppended;
  }

  @Override
  public void commit() throws IOException {
    super.commit();
    if (hasUnsyncedLogName) {
      syncDirectory();
      hasUnsyncedLogName = false;
    }
  }

  @Override
  public void rollLog() throws IOException {
    super.rollLog();
    isLogClosed = true;
  }

  @Override
  public boolean truncateLog(long zxid) {
    lastAppendedZxid = -1;
    isLogClosed = true;
    return super.truncateLog(zxid);
  }
}
