package io.regionstore.region.core;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.RegionRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the regions of one host use of physical files that several regions share. */
public final class SharedFileUsage {
  /** The references to one store file. Clones and the daughters of a split share store files. */
  private static final class StoreFileUsage {
    int referenceCount;
    int wholeReferenceCount;
    long referencedBytes;
  }

  /** The counters of one physical file. Each byte counts once, however many regions use it. */
  private static final class Usage {
    final Map<Long, StoreFileUsage> storeFilesByOffset = new HashMap<>(2);
    long liveBytes;

    /** The size of the store files that have a reference which is not partial. */
    long fullyLiveBytes;

    long rewrittenBytes;

    void countReference(FileReference file, int sign) {
      StoreFileUsage storeFile =
          storeFilesByOffset.computeIfAbsent(file.getStartOffset(), _ -> new StoreFileUsage());
      countBytes(storeFile, file.getFileSizeBytes(), -1);
      storeFile.referenceCount += sign;
      storeFile.wholeReferenceCount += file.getIsPartial() ? 0 : sign;
      storeFile.referencedBytes += sign * file.getSizeEstimateBytes();
      countBytes(storeFile, file.getFileSizeBytes(), 1);
      if (storeFile.referenceCount == 0) {
        storeFilesByOffset.remove(file.getStartOffset());
      }
    }

    private void countBytes(StoreFileUsage storeFile, long sizeBytes, int sign) {
      liveBytes += sign * Math.min(storeFile.referencedBytes, sizeBytes);
      fullyLiveBytes += storeFile.wholeReferenceCount > 0 ? sign * sizeBytes : 0;
    }
  }

  private final Map<Long, Usage> usagesByFileId = new HashMap<>();
  private int referenceCount;
  private int fileCount;

  void addRecord(RegionRecord record) {
    countFiles(record, 1);
  }

  void removeRecord(RegionRecord record) {
    countFiles(record, -1);
  }

  /** Counts the {@code inputs} of a committed compaction as dead. */
  public void recordRewrite(List<FileReference> inputs) {
    for (FileReference file : inputs) {
      Usage usage = usagesByFileId.get(file.getFileId());
      if (usage != null) {
        usage.rewrittenBytes += file.getSizeEstimateBytes();
      }
    }
  }

  /** Returns the number of all files and references, shared or not. */
  public int getFileCount() {
    return fileCount;
  }

  /** Returns the number of partial references. */
  public int getReferenceCount() {
    return referenceCount;
  }

  /**
   * Returns whether the regions use at least half of a packed file, or have rewritten less than a
   * third of another file. The part of a sibling on another server thus counts as live in the
   * latter.
   */
  public boolean isMostlyLive(FileReference file) {
    Usage usage = usagesByFileId.getOrDefault(file.getFileId(), new Usage());
    return file.hasPackedAtMicros()
        ? 2 * usage.liveBytes >= file.getPackedSizeBytes()
        : 3 * usage.rewrittenBytes < file.getFileSizeBytes();
  }

  /**
   * Returns whether each store file that is packed with {@code file} has a region that uses all of
   * it. Partial references do not count, because their sizes are estimates and they may overlap.
   */
  public boolean isFullyLive(FileReference file) {
    Usage usage = usagesByFileId.get(file.getFileId());
    return usage != null && usage.fullyLiveBytes >= file.getPackedSizeBytes();
  }

  private void countFiles(RegionRecord record, int sign) {
    fileCount += sign * record.getFilesCount();
    for (FileReference file : record.getFilesList()) {
      referenceCount += file.getIsPartial() ? sign : 0;
      if (FileReferences.isShared(file)) {
        Usage usage = usagesByFileId.computeIfAbsent(file.getFileId(), _ -> new Usage());
        usage.countReference(file, sign);
        if (usage.storeFilesByOffset.isEmpty()) {
          usagesByFileId.remove(file.getFileId());
        }
      }
    }
  }
}
