package io.regionstore.region;

import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.RegionRecord;
import java.util.HashMap;
import java.util.Map;

/** The bytes of each packed file that the regions of one host use. */
final class PackedFileUsage {
  private final Map<Long, Long> liveBytesByFileId = new HashMap<>();

  void addRecord(RegionRecord record) {
    countFiles(record, 1);
  }

  void removeRecord(RegionRecord record) {
    countFiles(record, -1);
  }

  /** Returns whether the regions use at least half of the physical file of {@code file}. */
  boolean isMostlyLive(FileReference file) {
    return 2 * liveBytesByFileId.getOrDefault(file.getFileId(), 0L) >= file.getPackedSizeBytes();
  }

  private void countFiles(RegionRecord record, int sign) {
    for (FileReference file : record.getFilesList()) {
      if (file.hasPackedAtMicros()
          && liveBytesByFileId.merge(
                  file.getFileId(), sign * file.getSizeEstimateBytes(), Long::sum)
              == 0) {
        liveBytesByFileId.remove(file.getFileId());
      }
    }
  }
}
