package io.regionstore.protocol;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Computations on a region's list of files. */
public final class FileReferences {
  private FileReferences() {}

  /** Returns every file that {@code record} keeps alive: its store files and its change files. */
  public static List<FileReference> listAllFiles(RegionRecord record) {
    return record.hasChangeHistory()
        ? Stream.concat(record.getFilesList().stream(), listChangeFiles(record).stream()).toList()
        : record.getFilesList();
  }

  public static List<FileReference> listChangeFiles(RegionRecord record) {
    return record.hasChangeHistory()
        ? record.getChangeHistory().getFilesList().stream().map(ChangeFile::getFile).toList()
        : List.of();
  }

  /** Returns the share of its store file that lies within the bounds of {@code file}. */
  public static double getVisibleShare(FileReference file) {
    return (double) file.getSizeEstimateBytes() / Math.max(1, file.getFileSizeBytes());
  }

  /** Returns whether the physical file of {@code file} also has rows of other regions. */
  public static boolean isShared(FileReference file) {
    return file.getIsPartial() || file.hasPackedAtMicros();
  }

  /** Returns whether {@code tombstone} masks any key within the bounds of {@code file}. */
  public static boolean isMaskedBy(FileReference file, RangeTombstone tombstone) {
    return tombstone.getSequence() > file.getRangeDeleteSequence()
        && KeyRange.of(tombstone).overlaps(KeyRange.of(file));
  }

  public static boolean isMaskedByAny(FileReference file, List<RangeTombstone> tombstones) {
    return tombstones.stream().anyMatch(tombstone -> isMaskedBy(file, tombstone));
  }

  /** Returns the estimated bytes of {@code files} that lie within their bounds. */
  public static long sumSizes(List<FileReference> files) {
    return files.stream().mapToLong(FileReference::getSizeEstimateBytes).sum();
  }

  /**
   * Returns whether {@code part} is {@code file}, or is that reference with narrower bounds. A file
   * id does not identify a reference: a merged region can have several to one physical file.
   */
  public static boolean isPartOf(FileReference part, FileReference file) {
    return part.getFileId() == file.getFileId()
        && part.getStartOffset() == file.getStartOffset()
        && KeyRange.of(file).encloses(KeyRange.of(part));
  }

  /**
   * Joins the file lists of two regions. Their keys are disjoint, so only the order within each
   * list matters to reads. Files of similar age become adjacent, so that they expire together.
   */
  public static List<FileReference> interleaveByAge(
      List<FileReference> lowerFiles, List<FileReference> upperFiles) {
    var files = new ArrayList<FileReference>();
    var remainingUpperFiles = new ArrayDeque<>(upperFiles);
    for (FileReference lowerFile : lowerFiles) {
      while (!remainingUpperFiles.isEmpty()
          && getFirstFlushMicros(remainingUpperFiles.getFirst()) < getFirstFlushMicros(lowerFile)) {
        files.add(remainingUpperFiles.removeFirst());
      }
      files.add(lowerFile);
    }
    files.addAll(remainingUpperFiles);
    return files;
  }

  /** A file of format version 1 has no flush time, so its lowest cell timestamp is used. */
  private static long getFirstFlushMicros(FileReference file) {
    return file.hasFirstFlushMicros()
        ? file.getFirstFlushMicros()
        : file.getFamilyTimeRangesList().stream()
            .mapToLong(FamilyTimeRange::getMinTimestampMicros)
            .min()
            .orElse(0);
  }
}
