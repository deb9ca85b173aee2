package io.regionstore.storage;

import static io.regionstore.protocol.FileReferences.sumSizes;

import io.regionstore.protocol.FileReference;
import java.util.List;

/**
 * A choice of files to rewrite.
 *
 * @param inputs adjacent elements of the region's file list, oldest first
 * @param olderFiles the elements before them, whose cells the inputs may delete or overwrite
 * @param priority comparable across regions; the highest runs first
 * @param isRequested whether a user has asked for the rewrite
 * @param expectsEarlierRetentionVersion whether a later write may have a retention version below
 *     the schema's, as in a replica that lags behind a change of a rule
 */
public record CompactionPlan(
    List<FileReference> inputs,
    List<FileReference> olderFiles,
    double priority,
    boolean isRequested,
    boolean expectsEarlierRetentionVersion) {
  public static final double DEFERRABLE_PRIORITY = 0;
  public static final double MAX_DEFERRABLE_MERGE_PRIORITY = 0.05;

  public CompactionPlan(
      List<FileReference> inputs, List<FileReference> olderFiles, double priority) {
    this(
        inputs,
        olderFiles,
        priority,
        /* isRequested= */ false,
        /* expectsEarlierRetentionVersion= */ false);
  }

  CompactionPlan markRequested() {
    return new CompactionPlan(
        inputs, olderFiles, priority, /* isRequested= */ true, expectsEarlierRetentionVersion);
  }

  public CompactionPlan withExpectsEarlierRetentionVersion(boolean isExpected) {
    return new CompactionPlan(inputs, olderFiles, priority, isRequested, isExpected);
  }

  /** Returns a plan for the elements of {@code files} in [startIndex, endIndex). */
  public static CompactionPlan createPlan(
      List<FileReference> files, int startIndex, int endIndex, double priority) {
    return new CompactionPlan(
        List.copyOf(files.subList(startIndex, endIndex)),
        List.copyOf(files.subList(0, startIndex)),
        priority);
  }

  /** Returns whether the plan only removes references, which a later merge may do at no cost. */
  public boolean isDeferrable() {
    return priority <= DEFERRABLE_PRIORITY;
  }

  /**
   * Returns whether the plan only lowers the file count of a busy server, which may not need it.
   */
  public boolean isDeferrableMerge() {
    return priority > DEFERRABLE_PRIORITY && priority <= MAX_DEFERRABLE_MERGE_PRIORITY;
  }

  /** Returns whether no older file exists, so that deletes can be dropped. */
  public boolean includesOldestFile() {
    return olderFiles.isEmpty();
  }

  public long getInputBytes() {
    return sumSizes(inputs);
  }
}
