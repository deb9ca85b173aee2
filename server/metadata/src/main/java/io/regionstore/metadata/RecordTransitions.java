package io.regionstore.metadata;

import static io.regionstore.protocol.FileReferences.interleaveByAge;
import static io.regionstore.protocol.FileReferences.isPartOf;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteText;
import io.regionstore.protocol.ChangeHistory;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.JobOutput;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LoadedRange;
import io.regionstore.protocol.RangeTombstone;
import io.regionstore.protocol.RedoPoint;
import io.regionstore.protocol.RegionBoundary;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.protocol.Replicas;
import io.regionstore.protocol.SplitInTransition;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Every change to a {@link RegionRecord}, as a pure function. Each successor has a higher version
 * than its input, and takes effect only through a compare-and-set on the input's version.
 */
public final class RecordTransitions {
  private RecordTransitions() {}

  /** Returns the record of an empty region that {@code ownerId} has yet to open. */
  public static RegionRecord createRegion(
      long tableId, long regionId, KeyRange range, long ownerId) {
    return RegionRecord.newBuilder()
        .setTableId(tableId)
        .setRegionId(regionId)
        .setStartKey(range.start())
        .setEndKey(range.end())
        .setEpoch(1)
        .setVersion(1)
        .setOwnerId(ownerId)
        .build();
  }

  /**
   * Returns the copy of {@code record} for a snapshot: its files' rows, with no owner, log or
   * changes.
   */
  public static RegionRecord copyForSnapshot(RegionRecord record) {
    RegionRecord.Builder copy = record.toBuilder();
    LoadedRanges.resetOperationTimes(copy);
    return copy.clearOwnerId()
        .clearRedoPoints()
        .clearChangeHistory()
        .clearReplicaSegments()
        .build();
  }

  /**
   * Returns {@code emptyRegion} with the content of a snapshot's record of the same range. That
   * includes the maximum timestamp, so that new cells are newer than the cloned ones.
   */
  public static RegionRecord cloneContent(RegionRecord emptyRegion, RegionRecord source) {
    return clearHistory(source).toBuilder()
        .clearMergeParentIds()
        .clearRangeTombstones()
        .addAllRangeTombstones(RangeTombstones.narrowToRegion(source))
        .mergeFrom(emptyRegion)
        .build();
  }

  /** Gives the region to {@code newOwnerId}. The caller has fenced the present owner's log. */
  public static RegionRecord takeOver(RegionRecord record, long newOwnerId) {
    return startNextEpoch(record).setOwnerId(newOwnerId).build();
  }

  /** Returns whether the owner has claimed the region, and has not flushed the earlier logs. */
  public static boolean canReassign(RegionRecord record) {
    return isOpenedByOwner(record) && record.getRedoPointsCount() > 1;
  }

  /**
   * Undoes {@link #open}, and gives the region to {@code newOwnerId}. The present owner has never
   * served it since that claim, so its log has no entry for it.
   */
  public static RegionRecord reassign(RegionRecord record, long newOwnerId) {
    checkArgument(canReassign(record), record, "it has no claim that follows an earlier log");
    return takeOver(record, newOwnerId).toBuilder()
        .removeRedoPoints(record.getRedoPointsCount() - 1)
        .build();
  }

  /** Rolls back a split or a move: its commit, however delayed, can no longer succeed. */
  public static RegionRecord raiseEpoch(RegionRecord record) {
    return startNextEpoch(record).build();
  }

  public static RegionRecord setChangeHistory(RegionRecord record, ChangeHistory history) {
    return startNextVersion(record).setChangeHistory(history).build();
  }

  /** Obliges every later owner to assign positions above {@code position}. */
  public static RegionRecord advanceWatermark(RegionRecord record, long position) {
    return startNextVersion(record)
        .setMaxTimestampMicros(Math.max(record.getMaxTimestampMicros(), position))
        .build();
  }

  /** Later owners assign positions above the local positions of {@code segments}. */
  public static RegionRecord setReplicaSegments(
      RegionRecord record, List<ReplicaSegment> segments) {
    long position = segments.stream().mapToLong(ReplicaSegment::getLocalPosition).max().orElse(0);
    return advanceWatermark(record, position).toBuilder()
        .clearReplicaSegments()
        .addAllReplicaSegments(segments)
        .build();
  }

  public static RegionRecord setStartBoundary(RegionRecord record, RegionBoundary boundary) {
    return startNextVersion(record).setStartBoundary(boundary).build();
  }

  /** Adds the owner's log, whose entries up to {@code fromLsn} do not concern the region. */
  public static RegionRecord open(RegionRecord record, long fromLsn) {
    checkArgument(!isOpenedByOwner(record), record, "its owner has opened it before");
    return startNextVersion(record).addRedoPoints(createRedoPoint(record, fromLsn)).build();
  }

  /** Returns whether the last redo point names the owner's log. */
  public static boolean isOpenedByOwner(RegionRecord record) {
    return record.getRedoPointsCount() > 0
        && record.getRedoPointsList().getLast().getLogId() == record.getOwnerId();
  }

  /** Adds files that hold all earlier logs, and the owner's log through {@code flushedLsn}. */
  public static RegionRecord flush(
      RegionRecord record, JobOutput output, long flushedLsn, long maxTimestampMicros) {
    checkArgument(
        isOpenedByOwner(record) && flushedLsn >= record.getRedoPointsList().getLast().getFromLsn(),
        record,
        "flushedLsn=" + flushedLsn + " is not at or after a redo point of its owner");
    long sequence = record.getRangeDeleteSequence();
    RegionRecord.Builder flushed = startJobVersion(record, output);
    output.changeFiles().forEach(file -> flushed.getChangeHistoryBuilder().addFiles(file));
    return flushed
        .addAllFiles(
            output.files().stream()
                .map(file -> file.toBuilder().setRangeDeleteSequence(sequence).build())
                .toList())
        .clearRedoPoints()
        .addRedoPoints(createRedoPoint(record, flushedLsn))
        .setMaxTimestampMicros(Math.max(record.getMaxTimestampMicros(), maxTimestampMicros))
        .build();
  }

  /**
   * Puts the output in the position of the inputs. A descendant of the compacted region may hold
   * only some of the inputs; if it holds none, the output has no row for it.
   */
  public static RegionRecord compact(
      RegionRecord record, List<FileReference> inputs, JobOutput output) {
    List<FileReference> files = record.getFilesList();
    int[] inputIndexes =
        IntStream.range(0, files.size())
            .filter(index -> inputs.stream().anyMatch(input -> isPartOf(files.get(index), input)))
            .toArray();
    if (inputIndexes.length == 0) {
      return startNextVersion(record).build();
    }
    int startIndex = inputIndexes[0];
    int endIndex = inputIndexes[inputIndexes.length - 1] + 1;
    checkArgument(
        endIndex - startIndex == inputIndexes.length,
        record,
        "the inputs at indexes " + Arrays.toString(inputIndexes) + " are not adjacent");
    return startJobVersion(record, output)
        .clearFiles()
        .addAllFiles(files.subList(0, startIndex))
        .addAllFiles(output.files())
        .addAllFiles(files.subList(endIndex, files.size()))
        .build();
  }

  /**
   * Masks the range of {@code tombstone} in all present files. No log has a row in that range after
   * the region's redo points.
   */
  public static RegionRecord deleteRange(RegionRecord record, RangeTombstone tombstone) {
    long sequence = record.getRangeDeleteSequence() + 1;
    return startNextVersion(record)
        .setRangeDeleteSequence(sequence)
        .addRangeTombstones(tombstone.toBuilder().setSequence(sequence))
        .build();
  }

  /**
   * Adds the files of a bulk load as the newest. No log has a row in their bounds after the
   * region's redo points.
   */
  public static RegionRecord load(
      RegionRecord record, List<FileReference> files, LoadedRange range, long maxTimestampMicros) {
    RegionRecord.Builder loaded = advanceWatermark(record, maxTimestampMicros).toBuilder();
    // Compactions then treat the ascending files of a load as one run.
    boolean continuesLoad =
        record.getLoadedRangesList().stream()
                .anyMatch(earlier -> LoadedRanges.isContinuedBy(earlier, range))
            && record.getFilesCount() > 0
            && isBelow(record.getFilesList().getLast(), range.getStartKey());
    for (FileReference file : files) {
      loaded.addFiles(
          file.toBuilder()
              .setRangeDeleteSequence(record.getRangeDeleteSequence())
              .setContinuesRun(continuesLoad || file.getContinuesRun()));
    }
    LoadedRanges.addRange(loaded, range);
    return loaded.build();
  }

  /** Follows a merge. It is no part of it, because a master of 0.4.0 verifies the merged record. */
  public static RegionRecord joinLoadedRanges(RegionRecord record) {
    RegionRecord.Builder joined = startNextVersion(record);
    LoadedRanges.joinRanges(joined);
    return joined.build();
  }

  private static boolean isBelow(FileReference file, ByteString key) {
    return !KeyRange.of(file).overlaps(new KeyRange(key, ByteString.EMPTY));
  }

  /**
   * Returns the lower and the upper daughter. Both inherit the parent's redo points, so either one
   * recovers its part of the parent's unflushed rows.
   */
  public static List<RegionRecord> split(
      RegionRecord parent,
      SplitInTransition split,
      List<FileReference> lowerFiles,
      List<FileReference> upperFiles) {
    ByteString splitKey = split.getSplitKey();
    checkArgument(
        KeyRange.of(parent).contains(splitKey) && !splitKey.equals(parent.getStartKey()),
        parent,
        "splitKey=" + ByteText.format(splitKey.toByteArray()) + " is not inside it");
    return Stream.of(
            startDaughter(parent, split.getLowerDaughterId(), lowerFiles)
                .setEndKey(splitKey)
                .build(),
            startDaughter(parent, split.getUpperDaughterId(), upperFiles)
                .setStartKey(splitKey)
                .setStartBoundary(split.getBoundary())
                .build())
        .map(RangeTombstones::retainOverlapping)
        .map(ChangeHistories::narrowToDaughter)
        .map(LoadedRanges::narrowToDaughter)
        .map(
            daughter ->
                daughter.toBuilder()
                    .clearReplicaSegments()
                    .addAllReplicaSegments(
                        Replicas.narrowSegments(
                            daughter.getReplicaSegmentsList(), KeyRange.of(daughter)))
                    .build())
        .toList();
  }

  /** Returns whether {@code upper} directly follows {@code lower} in one table. */
  public static boolean areAdjacent(RegionRecord lower, RegionRecord upper) {
    return lower.getTableId() == upper.getTableId()
        && !lower.getEndKey().isEmpty()
        && lower.getEndKey().equals(upper.getStartKey());
  }

  /** Returns whether the regions are adjacent, have one owner, and need no other server's log. */
  public static boolean canMerge(RegionRecord lower, RegionRecord upper) {
    return areAdjacent(lower, upper)
        && lower.getOwnerId() == upper.getOwnerId()
        && Stream.of(lower, upper)
            .allMatch(parent -> parent.getRedoPointsCount() == 1 && isOpenedByOwner(parent));
  }

  /**
   * Returns the region that replaces two adjacent ones. It has the later redo point, through which
   * the owner has flushed both. Its epoch exceeds both, so that it replaces them in every cache.
   */
  public static RegionRecord merge(RegionRecord lower, RegionRecord upper, long regionId) {
    checkArgument(
        canMerge(lower, upper), lower, "it cannot merge with regionId=" + upper.getRegionId());
    long fromLsn =
        Math.max(lower.getRedoPoints(0).getFromLsn(), upper.getRedoPoints(0).getFromLsn());
    RegionRecord.Builder merged = lower.toBuilder();
    if (upper.hasChangeHistory()) {
      merged.setChangeHistory(
          ChangeHistories.mergeHistories(lower.getChangeHistory(), upper.getChangeHistory()));
    }
    return merged
        .addAllReplicaSegments(upper.getReplicaSegmentsList())
        .addAllLoadedRanges(upper.getLoadedRangesList())
        .setDiscardedLoadTimeNanos(
            Math.max(lower.getDiscardedLoadTimeNanos(), upper.getDiscardedLoadTimeNanos()))
        .setRegionId(regionId)
        .setEndKey(upper.getEndKey())
        .setEpoch(Math.max(lower.getEpoch(), upper.getEpoch()) + 1)
        .setVersion(Math.max(lower.getVersion(), upper.getVersion()) + 1)
        .setMaxTimestampMicros(
            Math.max(lower.getMaxTimestampMicros(), upper.getMaxTimestampMicros()))
        .setDiscardedOperationTimeNanos(
            Math.max(
                lower.getDiscardedOperationTimeNanos(), upper.getDiscardedOperationTimeNanos()))
        .clearFiles()
        .addAllFiles(interleaveByAge(lower.getFilesList(), upper.getFilesList()))
        .setRedoPoints(0, createRedoPoint(lower, fromLsn))
        .clearMergeParentIds()
        .addAllMergeParentIds(List.of(lower.getRegionId(), upper.getRegionId()))
        .clearRangeTombstones()
        .addAllRangeTombstones(RangeTombstones.mergeTombstones(lower, upper))
        .setRangeDeleteSequence(
            Math.max(lower.getRangeDeleteSequence(), upper.getRangeDeleteSequence()))
        .setDiscardedRangeDeleteTimeNanos(
            Math.max(
                lower.getDiscardedRangeDeleteTimeNanos(), upper.getDiscardedRangeDeleteTimeNanos()))
        .build();
  }

  /** Gives the region to a server whose log, after {@code fromLsn}, has all that the files lack. */
  public static RegionRecord move(RegionRecord record, long newOwnerId, long fromLsn) {
    return startNextEpoch(record)
        .setOwnerId(newOwnerId)
        .clearRedoPoints()
        .addRedoPoints(RedoPoint.newBuilder().setLogId(newOwnerId).setFromLsn(fromLsn))
        .build();
  }

  /** Returns whether the records differ at most by rollbacks. */
  public static boolean hasSameContent(RegionRecord first, RegionRecord second) {
    return clearHistory(first).equals(clearHistory(second));
  }

  private static RegionRecord clearHistory(RegionRecord record) {
    return record.toBuilder().clearEpoch().clearVersion().clearCommitId().build();
  }

  private static RegionRecord.Builder startNextVersion(RegionRecord record) {
    return record.toBuilder().setVersion(record.getVersion() + 1);
  }

  private static RegionRecord.Builder startNextEpoch(RegionRecord record) {
    return startNextVersion(record).setEpoch(record.getEpoch() + 1);
  }

  private static RegionRecord.Builder startJobVersion(RegionRecord record, JobOutput output) {
    return startNextVersion(record)
        .setDiscardedOperationTimeNanos(
            Math.max(
                record.getDiscardedOperationTimeNanos(), output.discardedOperationTimeNanos()));
  }

  private static RegionRecord.Builder startDaughter(
      RegionRecord parent, long regionId, List<FileReference> files) {
    return startNextEpoch(parent).setRegionId(regionId).clearFiles().addAllFiles(files);
  }

  private static RedoPoint createRedoPoint(RegionRecord record, long fromLsn) {
    return RedoPoint.newBuilder().setLogId(record.getOwnerId()).setFromLsn(fromLsn).build();
  }

  private static void checkArgument(boolean condition, RegionRecord record, String violation) {
    if (!condition) {
      throw new IllegalArgumentException(
          "invalid transition of regionId=%d at version=%d: %s"
              .formatted(record.getRegionId(), record.getVersion(), violation));
    }
  }
}
