package io.regionstore.region.core;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.storage.ReadContext;
import io.regionstore.storage.WouldBlockException;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One update's lock on its row, which lets a condition complete that is evaluated in the
 * background.
 *
 * <p>The first evaluation has no lock, which leaves other writes an interval between two locks. If
 * the row changes, the second evaluation excludes writes. If it changes again, because cells
 * expire, the third uses a fixed time and also excludes reads, which could observe a later time
 * before the update's mutations.
 */
public final class RowLock {
  private final ByteString key;
  private final EventLoop loop;
  private boolean isAdmitted;
  private boolean isRequired;
  private CompletableFuture<Void> acquisition = Futures.completedVoid();

  /** The locks of the region in which this lock is held or queued. */
  private @Nullable RangeLocks regionLocks;

  private @Nullable ClusterTimes readTimes;

  public RowLock(ByteString key, EventLoop loop) {
    this.key = key;
    this.loop = loop;
  }

  /**
   * Returns whether an attempt may read the row. An update that began before another one locked the
   * row queues for the lock, and gets {@link WouldBlockException} until it holds it.
   */
  public boolean admitAttempt(RangeLocks locks, ReadContext context) {
    if (!locks.equals(regionLocks)) {
      releaseLock(); // A split, merge or move has replaced the region.
    }
    if (locks.isInLockedRange(key) || (!isAdmitted && locks.hasRowLock(key))) {
      return false;
    }
    isAdmitted = true;
    if (regionLocks == null && (isRequired || locks.hasRowLock(key))) {
      regionLocks = locks;
      acquisition = new CompletableFuture<>();
      locks.addRowLock(key, this);
    }
    if (regionLocks != null && !acquisition.isDone()) {
      context.releaseBlocks(); // The holder may need their memory.
      context.releaseRowMemory();
      throw new WouldBlockException(acquisition.thenRunAsync(() -> {}, loop));
    }
    return true;
  }

  /** Returns whether an attempt has been admitted, so that the update has started. */
  public boolean isAdmitted() {
    return isAdmitted;
  }

  /** Strengthens the lock for the next attempt. Returns false if it already excludes reads. */
  public boolean escalateLock(ClusterTimes currentTimes) {
    if (readTimes != null) {
      return false;
    }
    if (isRequired) {
      readTimes = currentTimes;
    }
    isRequired = true;
    return true;
  }

  /** Returns the times at which to read the row, or null unless this lock excludes reads. */
  public @Nullable ClusterTimes getReadTimes() {
    return readTimes;
  }

  void markAcquired() {
    acquisition.complete(null);
  }

  /** Has no effect unless the lock is held or queued. */
  public void releaseLock() {
    if (regionLocks != null) {
      regionLocks.removeRowLock(key, this);
      regionLocks = null;
      readTimes = null;
    }
  }
}
