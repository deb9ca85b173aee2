package io.regionstore.region.replication;

import io.regionstore.client.ChangeStreamPage;
import io.regionstore.protocol.ChangeKeys;
import io.regionstore.protocol.ChangeResult;
import io.regionstore.protocol.OriginProgress;
import io.regionstore.protocol.ReplicaClock;
import io.regionstore.protocol.ReplicaSegment;
import io.regionstore.protocol.SchemaProgress;
import io.regionstore.protocol.TableSchema;
import java.util.Optional;

/**
 * What a segment has once it has applied the changes through one page's head position. A segment
 * claims nothing else: neither a position nor a caught-up page proves a time by itself.
 *
 * @param origin absent if the source is a replica that does not report its own progress
 * @param requestTime the replica's clock before it requested the page
 */
record HeadCertificate(
    long headPosition,
    SchemaProgress schema,
    Optional<OriginProgress> origin,
    ReplicaClock requestTime) {
  static Optional<HeadCertificate> findInPage(ChangeStreamPage page, ReplicaClock requestTime) {
    ChangeResult result = page.result();
    if (!result.getIsHeadComplete() && !result.getIsCaughtUp()) {
      return Optional.empty();
    }
    TableSchema schema = page.schema().getMessage();
    Optional<OriginProgress> origin =
        schema.hasReplicaSource()
            ? Optional.of(result.getOriginProgress()).filter(_ -> result.hasOriginProgress())
            : Optional.of(
                OriginProgress.newBuilder()
                    .setCompletePosition(Long.MAX_VALUE)
                    .setMinRetentionVersion(schema.getRetiredRulesCount())
                    .build());
    return Optional.of(
        new HeadCertificate(
            result.getHeadPosition(), SchemaBarrier.describeSchema(schema), origin, requestTime));
  }

  boolean isReachedBy(ReplicaSegment.Builder segment) {
    return !segment.getCursor().hasCopyKey()
        && ChangeKeys.getWatermark(segment.getCursor()) >= headPosition;
  }

  /**
   * Records the time and position in {@code segment}, which has reached the head. The replica must
   * have adopted the schema, or a promotion would keep rules that the source had replaced by then.
   */
  void recordCompleteness(ReplicaSegment.Builder segment, OriginProgress progress) {
    long timeMicros = requestTime.nowMicros() - progress.getLagMicros();
    if (progress.getCompletePosition() > 0 && timeMicros > 0) {
      long position =
          Math.clamp(headPosition, 1, Math.min(progress.getCompletePosition(), timeMicros));
      segment
          .setCompletePosition(position)
          .setCertifiedPosition(position)
          .setSynchronizedTimeMicros(timeMicros)
          .setUptimeOffsetMicros(requestTime.nowMicros() - requestTime.uptimeMicros());
    }
  }
}
