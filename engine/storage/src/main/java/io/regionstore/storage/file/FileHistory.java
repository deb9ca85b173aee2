package io.regionstore.storage.file;

import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.FileReference;
import java.util.List;

/**
 * The cluster times of the first and the last flush whose rows a file holds, and the most
 * compactions that any of them has been through.
 */
public record FileHistory(long firstMicros, long lastMicros, int mergeCount) {
  public static FileHistory ofFlush(long nowMicros) {
    return new FileHistory(nowMicros, nowMicros, 0);
  }

  /** A file of format version 1 has no flush times, so its cell timestamps are used instead. */
  public static FileHistory ofMerge(List<FileReference> files, long nowMicros) {
    long firstMicros = nowMicros;
    long lastMicros = 0;
    int mergeCount = 0;
    for (FileReference file : files) {
      mergeCount = Math.max(mergeCount, file.getMergeCount() + 1);
      if (file.hasFirstFlushMicros()) {
        firstMicros = Math.min(firstMicros, file.getFirstFlushMicros());
        lastMicros = Math.max(lastMicros, file.getFirstFlushMicros() + file.getFlushSpanMicros());
      } else {
        for (FamilyTimeRange range : file.getFamilyTimeRangesList()) {
          firstMicros = Math.min(firstMicros, range.getMinTimestampMicros());
          lastMicros = Math.max(lastMicros, range.getMaxTimestampMicros());
        }
      }
    }
    return new FileHistory(firstMicros, Math.clamp(lastMicros, firstMicros, nowMicros), mergeCount);
  }

  public long getSpanMicros() {
    return lastMicros - firstMicros;
  }
}
