package io.regionstore.protocol;

import java.util.List;

/**
 * One moment of a replica's cluster, at which its segments' progress is evaluated. A position is no
 * proof of a time, because positions stay ahead after a step of the source's clocks.
 *
 * @param uptimeMicros the cluster's uptime, or 0 if it is unknown
 */
public record ReplicaClock(long nowMicros, long uptimeMicros) {
  /** Returns 0 for a segment that has never been synchronized. */
  public long computeLagMicros(ReplicaSegment segment) {
    long timeMicros = segment.getSynchronizedTimeMicros();
    if (timeMicros == 0) {
      return 0;
    }
    // The uptime omits downtime, and the time omits a step back.
    long elapsedUptimeMicros =
        uptimeMicros == 0 ? 0 : uptimeMicros - computeSynchronizedUptimeMicros(segment);
    return Math.max(0, Math.max(nowMicros - timeMicros, elapsedUptimeMicros));
  }

  /** Exceeds every uptime for a segment that has no offset. */
  public static long computeSynchronizedUptimeMicros(ReplicaSegment segment) {
    return segment.getSynchronizedTimeMicros() - segment.getUptimeOffsetMicros();
  }

  /** Returns what all of {@code segments}, which are not empty, have of their chain's origin. */
  public OriginProgress summarizeSegments(List<ReplicaSegment> segments, ReplicaSource source) {
    long completePosition = Long.MAX_VALUE;
    long lagMicros = 0;
    int retentionVersion = Integer.MAX_VALUE;
    for (ReplicaSegment segment : segments) {
      completePosition = Math.min(completePosition, findCompletePosition(segment, source));
      lagMicros = Math.max(lagMicros, computeLagMicros(segment));
      retentionVersion = Math.min(retentionVersion, segment.getMinRetentionVersion());
    }
    return OriginProgress.newBuilder()
        .setCompletePosition(completePosition)
        .setLagMicros(lagMicros)
        .setMinRetentionVersion(retentionVersion)
        .build();
  }

  private long findCompletePosition(ReplicaSegment segment, ReplicaSource source) {
    boolean mayLackErasedCells =
        segment.getCopyGeneration() != source.getCopyGeneration()
            || (segment.getCopyGeneration() > 0 && segment.getCursor().hasCopyKey());
    return mayLackErasedCells
            || Replicas.lacksOriginProgress(segment, source)
            || segment.getSynchronizedTimeMicros() == 0
        ? 0
        : Math.max(
            0, Math.min(nowMicros - computeLagMicros(segment), segment.getCompletePosition()));
  }
}
