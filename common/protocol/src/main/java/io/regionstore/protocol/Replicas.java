package io.regionstore.protocol;

import com.google.protobuf.ByteString;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Functions on the schemas and region records of replicas. See journal/decisions/replication.md.
 */
public final class Replicas {
  private Replicas() {}

  /** Returns whether the table takes changes from a source. */
  public static boolean isFollowing(TableSchema schema) {
    return schema.hasReplicaSource() && !schema.getReplicaSource().getIsStopped();
  }

  /** Throws {@code INVALID_ARGUMENT} if the table is a replica. */
  public static void checkWritable(TableSchema schema) {
    if (schema.hasReplicaSource()) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "table '%s' is a read-only replica: change its source, or run 'replication promote'"
              .formatted(schema.getName()));
    }
  }

  public static boolean hasTarget(TableSchema schema, long replicationId) {
    return findTarget(schema, replicationId).isPresent();
  }

  public static Optional<ReplicaTarget> findTarget(
      TableSchemaOrBuilder schema, long replicationId) {
    return schema.getReplicaTargetsList().stream()
        .filter(target -> target.getReplicationId() == replicationId)
        .findAny();
  }

  /** Throws if the source with {@code sourceSchema} has discarded what its replica may have. */
  public static void checkHistory(ReplicaSource source, TableSchema sourceSchema) {
    StoreException.checkArgument(
        StreamHistories.continuesHistory(sourceSchema, source.getHistory()),
        "the source cluster has returned to a copy, so the replica may have writes that the source lacks: promote the replica, or drop its table and repeat 'replication create'");
  }

  /** Returns the schema of a writable table that takes part in no replication. */
  public static TableSchema.Builder clearReplication(TableSchema schema) {
    return schema.toBuilder()
        .clearReplicaSource()
        .clearPromotedSource()
        .clearReplicaTargets()
        .clearDroppedFamilies();
  }

  /** Returns {@code segment} for the keys of {@code range}, which overlaps it. */
  public static ReplicaSegment narrowSegment(ReplicaSegment segment, KeyRange range) {
    return segment.toBuilder()
        .setCursor(ChangeCursors.narrowCursor(segment.getCursor(), range))
        .build();
  }

  /** Returns the parts of {@code segments} that lie in {@code range}. */
  public static List<ReplicaSegment> narrowSegments(List<ReplicaSegment> segments, KeyRange range) {
    return segments.stream()
        .filter(segment -> range.overlaps(KeyRange.of(segment.getCursor())))
        .map(segment -> narrowSegment(segment, range))
        .toList();
  }

  /** Returns segments that cover the record's range exactly. */
  public static List<ReplicaSegment> listSegments(RegionRecord record) {
    var segments = new ArrayList<ReplicaSegment>();
    ByteString nextKey = record.getStartKey();
    for (ReplicaSegment segment : record.getReplicaSegmentsList()) {
      if (!segment.getCursor().getStartKey().equals(nextKey)) {
        segments.add(createEmptySegment(new KeyRange(nextKey, segment.getCursor().getStartKey())));
      }
      segments.add(segment);
      nextKey = segment.getCursor().getEndKey();
    }
    if (segments.isEmpty() || !nextKey.equals(record.getEndKey())) {
      segments.add(createEmptySegment(new KeyRange(nextKey, record.getEndKey())));
    }
    return segments;
  }

  /**
   * Returns whether the region may still receive a change that was written under a retired rule.
   */
  public static boolean expectsEarlierRetentionVersion(RegionRecord record, TableSchema schema) {
    return isFollowing(schema)
        && listSegments(record).stream()
            .anyMatch(segment -> segment.getMinRetentionVersion() < schema.getRetiredRulesCount());
  }

  /**
   * Returns whether {@code progress} needs a retention version or a family that the replica's
   * {@code schema} has yet to adopt.
   */
  public static boolean isAheadOfSchema(SchemaProgress progress, TableSchema schema) {
    return progress.getRetentionVersion() > schema.getRetiredRulesCount()
        || progress.getFamilyId() > schema.getLastFamilyId();
  }

  /** Returns whether the complete position of {@code segment} refers to its chain's first table. */
  public static boolean isCertified(ReplicaSegmentOrBuilder segment) {
    return segment.hasCertifiedPosition()
        && segment.getCertifiedPosition() == segment.getCompletePosition();
  }

  /**
   * Returns whether {@code segment} may have followed a replica without knowing that one's
   * progress, because a server of release 0.4.0 has sent or applied its pages.
   */
  public static boolean lacksOriginProgress(ReplicaSegment segment, ReplicaSource source) {
    return source.getIsChained() && !isCertified(segment);
  }

  /** Returns a cursor that copies every row of {@code range}. */
  public static ChangeCursor createCopyCursor(KeyRange range) {
    return ChangeCursor.newBuilder()
        .setStartKey(range.start())
        .setEndKey(range.end())
        .setCopyKey(range.start())
        .build();
  }

  /**
   * Returns the stored form of {@code segment}. Release 0.4.0 cannot continue a copy that follows
   * uncopied keys, because it recovers only the changes below the copy key. A copy generation that
   * no schema has makes it commit a new cursor before it applies a page.
   */
  public static ReplicaSegment encodeCopyGeneration(ReplicaSegment segment) {
    return segment.getCursor().getFollowsUncopiedKeys() && segment.getCursor().hasCopyKey()
        ? complementCopyGeneration(segment)
        : segment;
  }

  /** Reverses {@link #encodeCopyGeneration}, also if a split has since removed the copy key. */
  public static ReplicaSegment decodeCopyGeneration(ReplicaSegment segment) {
    return segment.getCursor().getFollowsUncopiedKeys() && segment.getCopyGeneration() < 0
        ? complementCopyGeneration(segment)
        : segment;
  }

  private static ReplicaSegment complementCopyGeneration(ReplicaSegment segment) {
    return segment.toBuilder().setCopyGeneration(~segment.getCopyGeneration()).build();
  }

  private static ReplicaSegment createEmptySegment(KeyRange range) {
    return ReplicaSegment.newBuilder().setCursor(createCopyCursor(range)).build();
  }
}
