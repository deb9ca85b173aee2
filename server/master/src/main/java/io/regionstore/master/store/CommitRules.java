package io.regionstore.master.store;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import io.regionstore.metadata.RecordDeltas;
import io.regionstore.metadata.RecordTransitions;
import io.regionstore.protocol.AppliedRetention;
import io.regionstore.protocol.CommitRequest;
import io.regionstore.protocol.CommitResponse;
import io.regionstore.protocol.FileReference;
import io.regionstore.protocol.FileReferences;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.RedoPoint;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionVersion;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Decides a region host's commit: the compare-and-set, and the rules for its replacements. */
public final class CommitRules {
  private final MetadataState state;
  private final CommitRequest request;

  private CommitRules(MetadataState state, CommitRequest request) {
    this.state = state;
    this.request = request;
  }

  /**
   * Returns the response to {@code request}, and adds its effect to {@code edit}. Throws {@code
   * FENCED} if the committer is revoked, and {@code INVALID_ARGUMENT} if it would break an
   * invariant. {@code restriction} rejects a commit that would otherwise take effect.
   */
  static CommitResponse decideCommit(
      MetadataState state,
      CommitRequest request,
      Optional<GrowthRestriction> restriction,
      MetadataEdit edit) {
    if (state.findServer(request.getCommitterId()) == null) {
      throw new StoreException(
          ErrorCode.FENCED,
          "committerId=" + request.getCommitterId() + " is not a live incarnation");
    }
    return new CommitRules(state, RecordDeltas.restoreKeptFiles(request, state::findRegion))
        .compareAndSet(restriction, edit);
  }

  private CommitResponse compareAndSet(Optional<GrowthRestriction> restriction, MetadataEdit edit) {
    var currentRecords = new ArrayList<RegionRecord>();
    boolean isMatch = true;
    boolean isMoveToCommitter = isMoveToCommitter();
    for (RegionVersion expected : request.getExpectedList()) {
      RegionRecord current = state.findRegion(expected.getRegionId());
      if (current != null) {
        currentRecords.add(current);
      }
      isMatch &=
          current != null
              && current.getVersion() == expected.getVersion()
              && (current.getOwnerId() == request.getCommitterId() || isMoveToCommitter);
    }
    if (isMatch && currentRecords.stream().anyMatch(this::isRetentionOutdated)) {
      return CommitResponse.newBuilder().setIsRetentionOutdated(true).build();
    }
    if (isMatch && restriction.isPresent()) {
      return rejectGrowth(currentRecords, restriction.get(), edit);
    }
    if (isMatch && currentRecords.size() == 2 && request.getReplacementsCount() == 1) {
      mergeRecords(currentRecords.getFirst(), currentRecords.getLast(), edit);
    } else if (isMatch) {
      replaceRecords(currentRecords, edit);
    }
    Set<Long> introducedFileIds =
        isMatch && request.getAbandonedFileIdsCount() > 0
            ? listFileIds(request.getReplacementsList())
            : Set.of();
    request.getAbandonedFileIdsList().stream()
        .filter(fileId -> !introducedFileIds.contains(fileId))
        .forEach(fileId -> state.collectFileIfUnreferenced(edit, fileId));
    return isMatch || isAppliedAlready()
        ? CommitResponse.newBuilder().setIsCommitted(true).build()
        : CommitResponse.newBuilder().addAllCurrentRecords(currentRecords).build();
  }

  /** Raises the epochs, because a delayed attempt could arrive after the restriction has ended. */
  private static CommitResponse rejectGrowth(
      List<RegionRecord> currentRecords, GrowthRestriction restriction, MetadataEdit edit) {
    List<RegionRecord> records =
        currentRecords.stream().map(RecordTransitions::raiseEpoch).toList();
    records.forEach(record -> edit.putRow(MetadataRows.of(record)));
    return CommitResponse.newBuilder()
        .addAllCurrentRecords(records)
        .setGrowthRestriction(restriction)
        .build();
  }

  /**
   * Only the target of a move may replace another server's records, at the versions it was sent.
   */
  private boolean isMoveToCommitter() {
    return request.getReplacementsList().stream()
        .allMatch(replacement -> replacement.getOwnerId() == request.getCommitterId());
  }

  /** Returns whether a compaction may have removed cells that outlived a retired age limit. */
  private boolean isRetentionOutdated(RegionRecord record) {
    if (!request.hasAppliedRetention() || !state.hasTable(record.getTableId())) {
      return false;
    }
    AppliedRetention applied = request.getAppliedRetention();
    TableSchema schema = state.getTableById(record.getTableId()).getSchema();
    return schema.getRetiredRulesList().stream()
        .skip(applied.getRetentionVersion())
        .anyMatch(retired -> retired.getRetiredAtMicros() < applied.getTimeMicros());
  }

  /** The master's own transitions keep a record's commit id, so they do not hide an attempt. */
  private boolean isAppliedAlready() {
    for (RegionRecord replacement : request.getReplacementsList()) {
      RegionRecord current = state.findRegion(replacement.getRegionId());
      if (current != null
          && current.getCommitId() == request.getCommitId()
          && current.getVersion() >= replacement.getVersion()) {
        return true;
      }
    }
    return false;
  }

  /** The parents determine all of a merged record but its id. */
  private void mergeRecords(RegionRecord lower, RegionRecord upper, MetadataEdit edit) {
    RegionRecord merged = request.getReplacements(0);
    checkRule(
        RecordTransitions.canMerge(lower, upper),
        merged,
        "TILING: a merge needs adjacent regions whose only log is that of their common owner");
    checkIdentity(lower, merged, /* changesRange= */ true);
    checkRule(
        merged.equals(
            RecordTransitions.merge(lower, upper, merged.getRegionId()).toBuilder()
                .setCommitId(request.getCommitId())
                .build()),
        merged,
        "DURABLE: it is not the merge of the expected records");
    edit.removeRow(MetadataRows.of(lower));
    edit.removeRow(MetadataRows.of(upper));
    edit.putRow(MetadataRows.of(merged));
  }

  private void replaceRecords(List<RegionRecord> predecessors, MetadataEdit edit) {
    var successorsByRegionId = new HashMap<Long, List<RegionRecord>>();
    for (RegionRecord predecessor : predecessors) {
      checkRule(
          successorsByRegionId.put(predecessor.getRegionId(), new ArrayList<>()) == null,
          predecessor,
          "it is expected twice");
    }
    var replacementIds = new HashSet<Long>();
    for (RegionRecord replacement : request.getReplacementsList()) {
      checkRule(replacementIds.add(replacement.getRegionId()), replacement, "it is written twice");
      RegionRecord predecessor =
          state.findRegionByKey(replacement.getTableId(), replacement.getStartKey());
      List<RegionRecord> successors =
          predecessor == null ? null : successorsByRegionId.get(predecessor.getRegionId());
      if (successors == null) {
        throw createViolation(replacement, "TILING: no expected record holds its start key");
      }
      successors.add(replacement);
    }
    for (RegionRecord predecessor : predecessors) {
      List<RegionRecord> successors =
          requireNonNull(successorsByRegionId.get(predecessor.getRegionId()));
      successors.sort(Comparator.comparing(RegionRecord::getStartKey, KeyRange.KEY_ORDER));
      replaceRecord(predecessor, successors, edit);
    }
  }

  private void replaceRecord(
      RegionRecord predecessor, List<RegionRecord> successors, MetadataEdit edit) {
    checkRule(
        isTiling(KeyRange.of(predecessor), successors),
        predecessor,
        "TILING: the replacements do not cover its range exactly once");
    boolean isSplit = successors.size() > 1;
    edit.removeRow(MetadataRows.of(predecessor));
    for (RegionRecord successor : successors) {
      checkIdentity(predecessor, successor, isSplit);
      checkFiles(predecessor, successor);
      if (successor.getOwnerId() == predecessor.getOwnerId()) {
        checkRedoPoints(predecessor, successor, isSplit);
      } else if (request.getIsOpening() && predecessor.getOwnerId() == request.getCommitterId()) {
        checkReassignment(predecessor, successor);
      } else {
        checkMove(predecessor, successor);
      }
      edit.putRow(MetadataRows.of(successor));
    }
    if (isSplit && hasPartialReferenceTo(predecessor, successors)) {
      edit.putRow(
          MetadataRows.of(
              SplitParent.newBuilder()
                  .setParent(predecessor)
                  .addAllDaughterIds(successors.stream().map(RegionRecord::getRegionId).toList())
                  .build()));
    }
  }

  /** Returns whether {@code records}, in key order, cover {@code range} exactly once. */
  public static boolean isTiling(KeyRange range, Collection<RegionRecord> records) {
    ByteString nextKey = range.start();
    boolean isFirst = true;
    for (RegionRecord record : records) {
      boolean isPastEnd = !isFirst && nextKey.isEmpty();
      if (isPastEnd || !record.getStartKey().equals(nextKey) || KeyRange.of(record).isEmpty()) {
        return false;
      }
      nextKey = record.getEndKey();
      isFirst = false;
    }
    return !isFirst && nextKey.equals(range.end());
  }

  private void checkIdentity(
      RegionRecord predecessor, RegionRecord successor, boolean changesRange) {
    checkRule(
        successor.getCommitId() == request.getCommitId(), successor, "it has another commit id");
    checkRule(
        changesRange
            ? state.findRegion(successor.getRegionId()) == null
            : successor.getRegionId() == predecessor.getRegionId(),
        successor,
        "a new range needs an unused id, and any other replacement keeps its id");
    checkRule(
        successor.getVersion() > predecessor.getVersion(), successor, "its version does not rise");
    boolean needsNewEpoch = changesRange || successor.getOwnerId() != predecessor.getOwnerId();
    checkRule(
        successor.getEpoch() >= predecessor.getEpoch() + (needsNewEpoch ? 1 : 0),
        successor,
        "its epoch falls, or does not rise in a split or a move");
    checkRule(
        successor.getMaxTimestampMicros() >= predecessor.getMaxTimestampMicros()
            && successor.getDiscardedOperationTimeNanos()
                >= predecessor.getDiscardedOperationTimeNanos(),
        successor,
        "its maximum timestamp or discarded operation time falls");
  }

  private void checkFiles(RegionRecord predecessor, RegionRecord successor) {
    List<FileReference> addedFiles =
        new ArrayList<>(
            RecordDeltas.listChangedFiles(
                successor, RecordDeltas.findKeptFiles(predecessor, successor)));
    addedFiles.addAll(RecordDeltas.listOwnChangeFiles(successor, predecessor));
    if (addedFiles.stream().allMatch(file -> state.isFileUnknown(file.getFileId()))) {
      return;
    }
    Set<Long> inheritedFileIds = listFileIds(List.of(predecessor));
    for (FileReference file : addedFiles) {
      if (!inheritedFileIds.contains(file.getFileId()) && !state.isFileUnknown(file.getFileId())) {
        throw createViolation(
            successor,
            "LIVE_FILES: fileId="
                + file.getFileId()
                + " is garbage or entered in an earlier commit");
      }
    }
  }

  private void checkRedoPoints(RegionRecord predecessor, RegionRecord successor, boolean isSplit) {
    List<RedoPoint> oldPoints = predecessor.getRedoPointsList();
    List<RedoPoint> newPoints = successor.getRedoPointsList();
    checkRule(
        !isSplit || newPoints.equals(oldPoints),
        successor,
        "DURABLE: a daughter must inherit its parent's redo points");
    checkRule(
        RecordTransitions.isOpenedByOwner(successor),
        successor,
        "SINGLE_OWNER: its last redo point must name its owner's log");
    if (!RecordTransitions.isOpenedByOwner(predecessor)) {
      checkRule(
          dropLast(newPoints).equals(oldPoints),
          successor,
          "DURABLE: an owner's first commit must add its redo point and keep the others");
    } else {
      checkRule(
          newPoints.getLast().getFromLsn() >= oldPoints.getLast().getFromLsn()
              && (newPoints.size() == 1 || dropLast(newPoints).equals(dropLast(oldPoints))),
          successor,
          "DURABLE: redo points may only advance");
    }
  }

  private void checkReassignment(RegionRecord predecessor, RegionRecord successor) {
    checkRule(
        successor.getOwnerId() != 0
            && RecordTransitions.canReassign(predecessor)
            && RecordTransitions.hasSameContent(
                successor, RecordTransitions.reassign(predecessor, successor.getOwnerId())),
        successor,
        "DURABLE: a reassignment must name an owner, and remove only the committer's redo point");
  }

  private void checkMove(RegionRecord predecessor, RegionRecord successor) {
    checkRule(
        successor.getOwnerId() == request.getCommitterId()
            && successor.getRedoPointsCount() == 1
            && RecordTransitions.isOpenedByOwner(successor),
        successor,
        "SINGLE_OWNER: a move must be committed by its target, with only the target's redo point");
    checkRule(
        predecessor.getRedoPointsCount() == 1
            && RecordTransitions.isOpenedByOwner(predecessor)
            && successor.getRegionId() == predecessor.getRegionId()
            && successor.getChangeHistory().equals(predecessor.getChangeHistory())
            && successor.getFilesList().equals(predecessor.getFilesList()),
        successor,
        "DURABLE: a move must keep the files of a region that needs only its owner's log");
  }

  private static boolean hasPartialReferenceTo(RegionRecord parent, List<RegionRecord> daughters) {
    Set<Long> parentFileIds = listFileIds(List.of(parent));
    return daughters.stream()
        .flatMap(daughter -> daughter.getFilesList().stream())
        .anyMatch(file -> file.getIsPartial() && parentFileIds.contains(file.getFileId()));
  }

  private static Set<Long> listFileIds(List<RegionRecord> records) {
    return records.stream()
        .flatMap(record -> FileReferences.listAllFiles(record).stream())
        .map(FileReference::getFileId)
        .collect(Collectors.toSet());
  }

  private static List<RedoPoint> dropLast(List<RedoPoint> points) {
    return points.subList(0, points.size() - 1);
  }

  private void checkRule(boolean isSatisfied, RegionRecord record, String violation) {
    if (!isSatisfied) {
      throw createViolation(record, violation);
    }
  }

  private StoreException createViolation(RegionRecord record, String violation) {
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT,
        "invalid commit by committerId=%d of regionId=%d at version=%d: %s"
            .formatted(
                request.getCommitterId(), record.getRegionId(), record.getVersion(), violation));
  }
}
