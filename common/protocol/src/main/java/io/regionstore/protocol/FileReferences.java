package io.regionstore.protocol;

import java.util.List;

/** Computations on a region's list of files. */
public final class FileReferences {
  private FileReferences() {}

  /** Returns the share of its store file that lies within the bounds of {@code file}. */
  public static double getVisibleShare(FileReference file) {
    return (double) file.getSizeEstimateBytes() / Math.max(1, file.getFileSizeBytes());
  }

  /** Returns whether the physical file of {@code file} also has rows of other regions. */
  public static boolean isShared(FileReference file) {
    return file.getIsPartial() || file.hasPackedAtMicros();
  }

  /** Returns the estimated bytes of {@code files} that lie within their bounds. */
  public static long sumSizes(List<FileReference> files) {
    return files.stream().mapToLong(FileReference::getSizeEstimateBytes).sum();
  }
}
