package io.regionstore.fileservice.disk;

import io.regionstore.runtime.Disk;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.io.IOException;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * The disk file of one replica, or one of the journal, opened on demand. Calls block, and are
 * thread-safe.
 */
public final class ReplicaFile {
  /** An access to the open file. */
  public interface PageOperation<T> {
    T apply(ReplicaPages pages) throws IOException;
  }

  private final Disk disk;
  private final String name;
  private final long fileId;

  /** Held for reading during an operation, and for writing to close the file. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  // Guarded by this object's monitor.
  private @Nullable ReplicaPages openPages;
  private boolean isRetired;

  public ReplicaFile(Disk disk, String name, long fileId) {
    this.disk = disk;
    this.name = name;
    this.fileId = fileId;
  }

  public static StoreException createRemovedError(long fileId) {
    return new StoreException(
        ErrorCode.NOT_FOUND, "the replica of fileId=%d was removed".formatted(fileId));
  }

  public String getName() {
    return name;
  }

  public <T> T access(PageOperation<T> operation) throws IOException {
    lock.readLock().lock();
    try {
      return operation.apply(openPages());
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Closes the file until its next access. */
  public void close() throws IOException {
    lock.writeLock().lock();
    try {
      closePages();
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Closes the file and rejects every later access. */
  void retire() throws IOException {
    synchronized (this) {
      isRetired = true;
    }
    close();
  }

  private synchronized ReplicaPages openPages() throws IOException {
    if (isRetired) {
      throw createRemovedError(fileId);
    }
    if (openPages == null) {
      openPages = new ReplicaPages(disk, disk.openFile(name), fileId);
    }
    return openPages;
  }

  private synchronized void closePages() throws IOException {
    ReplicaPages pages = openPages;
    openPages = null;
    if (pages != null) {
      pages.file().close();
    }
  }
}
