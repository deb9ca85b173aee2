package io.regionstore.fileservice.server;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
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

  /** The disk epoch at which each file was added, oldest first. */
  private final LinkedHashMap<Long, Long> diskEpochsByFileId = new LinkedHashMap<>();

  private long oldestRetainedDiskEpoch;

  void addFile(long fileId, long diskEpoch) {
    diskEpochsByFileId.putIfAbsent(fileId, diskEpoch);
    oldestRetainedDiskEpoch = diskEpoch - RETAINED_DISK_EPOCH_COUNT;
    while (diskEpochsByFileId.firstEntry().getValue() < oldestRetainedDiskEpoch) {
      diskEpochsByFileId.pollFirstEntry();
    }
  }

  /** Throws {@code FENCED} if {@code fileId} has a tombstone. */
  void checkNotFenced(long fileId) {
    if (diskEpochsByFileId.containsKey(fileId)) {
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
