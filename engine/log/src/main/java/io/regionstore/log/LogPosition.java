package io.regionstore.log;

/**
 * The point after the entry {@code lsn} of a log, and where a replay of later entries can start.
 *
 * @param segmentId the segment in which to start, or 0 if the replay must search for it
 * @param batchOffset a batch boundary in that segment, with no dictionary fragment before it
 * @param batchLsn the first LSN after that boundary, at most {@code lsn + 1}
 */
public record LogPosition(long lsn, long segmentId, long batchOffset, long batchLsn) {
  /** The point before the first entry of every log. */
  public static final LogPosition START = new LogPosition(0, 0, 0, 1);

  LogPosition withLsn(long laterLsn) {
    return new LogPosition(laterLsn, segmentId, batchOffset, batchLsn);
  }
}
