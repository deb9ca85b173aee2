package io.regionstore.protocol;

import java.util.List;

/** Computations on a region's list of files. */
public final class FileReferences {
  private FileReferences() {}

  /** Returns the estimated bytes of {@code files} that lie within their bounds. */
  public static long sumSizes(List<FileReference> files) {
    return files.stream().mapToLong(FileReference::getSizeEstimateBytes).sum();
  }
}
