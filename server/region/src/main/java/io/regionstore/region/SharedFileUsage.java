package io.regionstore.region;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.RegionRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What the regions of one host use of physical files that several regions share. */
final class SharedFileUsage {
  /** The counters of one physical file. */
  private static final class Usage {
    int userCount;
    long liveBytes;
    long rewrittenBytes;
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
  void recordRewrite(List<FileReference> inputs) {
    for (FileReference file : inputs) {
      Usage usage = usagesByFileId.get(file.getFileId());
      if (usage != null) {
        usage.rewrittenBytes += file.getSizeEstimateBytes();
      }
    }
  }

  /** Returns the number of all files and references, shared or not. */
  int getFileCount() {
    return fileCount;
  }

  /** Returns the number of partial references. */
  int getReferenceCount() {
    return referenceCount;
  }

  /**
   * Returns whether the regions use at least half of a packed file, or have rewritten less than a
   * third of another file. The part of a sibling on another server thus counts as live in the
   * latter.
   */
  boolean isMostlyLive(FileReference file) {
    Usage usage = usagesByFileId.getOrDefault(file.getFileId(), new Usage());
    return file.hasPackedAtMicros()
        ? 2 * usage.liveBytes >= file.getPackedSizeBytes()
        : 3 * usage.rewrittenBytes < file.getFileSizeBytes();
  }

  /** Returns whether the regions use every store file that is packed with {@code file}. */
  boolean isFullyLive(FileReference file) {
    Usage usage = usagesByFileId.get(file.getFileId());
    return usage != null && usage.liveBytes >= file.getPackedSizeBytes();
  }

  private void countFiles(RegionRecord record, int sign) {
    fileCount += sign * record.getFilesCount();
    for (FileReference file : record.getFilesList()) {
      referenceCount += file.getIsPartial() ? sign : 0;
      if (FileReferences.isShared(file)) {
        Usage usage = usagesByFileId.computeIfAbsent(file.getFileId(), _ -> new Usage());
        usage.liveBytes += sign * file.getSizeEstimateBytes();
        usage.userCount += sign;
        if (usage.userCount == 0) {
          usagesByFileId.remove(file.getFileId());
        }
      }
    }
  }
}
