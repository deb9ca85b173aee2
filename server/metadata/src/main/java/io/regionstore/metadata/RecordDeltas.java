package io.regionstore.metadata;

import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.KeptFiles;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The difference between the files of a record and of its successor. Every transition but a split
 * or merge replaces one run of adjacent files, so a commit sends, checks and indexes only that run.
 */
public final class RecordDeltas {
  private RecordDeltas() {}

  /** Costs one comparison of references for each file that the two records share. */
  public static KeptFiles findKeptFiles(RegionRecord base, RegionRecord successor) {
    List<FileReference> baseFiles = base.getFilesList();
    List<FileReference> files = successor.getFilesList();
    int maxCount = Math.min(baseFiles.size(), files.size());
    int prefixCount = countEqualFiles(baseFiles, files, maxCount);
    return KeptFiles.newBuilder()
        .setPrefixCount(prefixCount)
        .setSuffixCount(
            countEqualFiles(baseFiles.reversed(), files.reversed(), maxCount - prefixCount))
        .build();
  }

  /**
   * Returns the change files of {@code record} after the prefix that it shares with {@code other}.
   */
  public static List<FileReference> listOwnChangeFiles(RegionRecord record, RegionRecord other) {
    List<FileReference> files = FileReferences.listChangeFiles(record);
    List<FileReference> otherFiles = FileReferences.listChangeFiles(other);
    return files.subList(
        countEqualFiles(files, otherFiles, Math.min(files.size(), otherFiles.size())),
        files.size());
  }

  /** Returns the files that a base loses, or that its successor gains. */
  public static List<FileReference> listChangedFiles(RegionRecord record, KeptFiles kept) {
    return record
        .getFilesList()
        .subList(kept.getPrefixCount(), record.getFilesCount() - kept.getSuffixCount());
  }

  /**
   * Returns {@code request} without the files that its replacements keep of {@code
   * expectedRecords}.
   */
  public static CommitRequest omitKeptFiles(
      CommitRequest request, List<RegionRecord> expectedRecords) {
    var basesById = new HashMap<Long, RegionRecord>();
    expectedRecords.forEach(record -> basesById.put(record.getRegionId(), record));
    CommitRequest.Builder delta = request.toBuilder().clearReplacements();
    for (RegionRecord replacement : request.getReplacementsList()) {
      KeptFiles kept =
          findKeptFiles(
              basesById.getOrDefault(replacement.getRegionId(), RegionRecord.getDefaultInstance()),
              replacement);
      if (kept.equals(KeptFiles.getDefaultInstance())) {
        delta.addReplacements(replacement);
      } else {
        delta
            .putKeptFiles(replacement.getRegionId(), kept)
            .addReplacements(
                replacement.toBuilder()
                    .clearFiles()
                    .addAllFiles(listChangedFiles(replacement, kept)));
      }
    }
    return delta.build();
  }

  /**
   * Reverses {@link #omitKeptFiles}. A replacement stays incomplete if its region is not at the
   * expected version, so the compare-and-set must follow before any record changes.
   */
  public static CommitRequest restoreKeptFiles(
      CommitRequest delta, LongFunction<@Nullable RegionRecord> findRecord) {
    if (delta.getKeptFilesCount() == 0) {
      return delta;
    }
    var expectedVersionsById = new HashMap<Long, Long>();
    delta
        .getExpectedList()
        .forEach(it -> expectedVersionsById.put(it.getRegionId(), it.getVersion()));
    CommitRequest.Builder request = delta.toBuilder().clearKeptFiles().clearReplacements();
    for (RegionRecord replacement : delta.getReplacementsList()) {
      long regionId = replacement.getRegionId();
      KeptFiles kept = delta.getKeptFilesMap().get(regionId);
      if (kept != null && !expectedVersionsById.containsKey(regionId)) {
        throw createInvalidDeltaError(regionId, kept, "no expected record");
      }
      RegionRecord base = findRecord.apply(regionId);
      request.addReplacements(
          kept != null
                  && base != null
                  && Objects.equals(expectedVersionsById.get(regionId), base.getVersion())
              ? insertKeptFiles(replacement, base, kept)
              : replacement);
    }
    return request.build();
  }

  private static int countEqualFiles(
      List<FileReference> first, List<FileReference> second, int maxCount) {
    int count = 0;
    while (count < maxCount && first.get(count).equals(second.get(count))) {
      count++;
    }
    return count;
  }

  private static RegionRecord insertKeptFiles(
      RegionRecord replacement, RegionRecord base, KeptFiles kept) {
    List<FileReference> files = base.getFilesList();
    if (Integer.toUnsignedLong(kept.getPrefixCount())
            + Integer.toUnsignedLong(kept.getSuffixCount())
        > files.size()) {
      throw createInvalidDeltaError(
          base.getRegionId(), kept, "only %d files".formatted(files.size()));
    }
    return replacement.toBuilder()
        .clearFiles()
        .addAllFiles(files.subList(0, kept.getPrefixCount()))
        .addAllFiles(replacement.getFilesList())
        .addAllFiles(files.subList(files.size() - kept.getSuffixCount(), files.size()))
        .build();
  }

  private static StoreException createInvalidDeltaError(
      long regionId, KeptFiles kept, String finding) {
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT,
        "the commit keeps prefixCount=%d and suffixCount=%d files, but regionId=%d has %s"
            .formatted(kept.getPrefixCount(), kept.getSuffixCount(), regionId, finding));
  }
}
