package io.regionstore.fileservice.server;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.LinkedHashMap;

/**
 * The files that were fenced or deleted on this incarnation of a file server, which must never be
 * created on it afterwards.
 *
 * <p>A create carries a disk epoch from before its file entered the catalog, and so from before any
 * fence or deletion of that file. A tombstone can therefore expire once creates of its disk epoch
 * are rejected.
 */
final class Tombstones {
  private static final int RETAINED_DISK_EPOCH_COUNT = 300;

  /** Frequent new log segments advance the disk epoch faster than clients probe it. */
  private static final Duration MIN_RETENTION = Duration.ofMinutes(10);

  private record Tombstone(long diskEpoch, long creationNanos) {}

  private final EventLoop loop;

  /** Oldest first. */
  private final LinkedHashMap<Long, Tombstone> tombstonesByFileId = new LinkedHashMap<>();

  private long oldestRetainedDiskEpoch;

  Tombstones(EventLoop loop) {
    this.loop = loop;
  }

  void addFile(long fileId, long diskEpoch) {
    tombstonesByFileId.putIfAbsent(fileId, new Tombstone(diskEpoch, loop.getMonotonicNanos()));
    while (!tombstonesByFileId.isEmpty()
        && hasExpired(tombstonesByFileId.firstEntry().getValue(), diskEpoch)) {
      oldestRetainedDiskEpoch = tombstonesByFileId.pollFirstEntry().getValue().diskEpoch() + 1;
    }
  }

  private boolean hasExpired(Tombstone tombstone, long diskEpoch) {
    return tombstone.diskEpoch() < diskEpoch - RETAINED_DISK_EPOCH_COUNT
        && loop.getMonotonicNanos() - tombstone.creationNanos() > MIN_RETENTION.toNanos();
  }

  /** Throws {@code FENCED} if {@code fileId} has a tombstone. */
  void checkNotFenced(long fileId) {
    if (tombstonesByFileId.containsKey(fileId)) {
      throw new StoreException(
          ErrorCode.FENCED, "fileId=%d is fenced or deleted".formatted(fileId));
    }
  }

  /** Throws unless a create of {@code fileId} that carries {@code diskEpoch} may proceed. */
  void checkCreatable(long fileId, long diskEpoch) {
    checkNotFenced(fileId);
    if (diskEpoch < oldestRetainedDiskEpoch) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the create of fileId=%d has expired: diskEpoch=%d is below %d"
              .formatted(fileId, diskEpoch, oldestRetainedDiskEpoch));
    }
  }
}
