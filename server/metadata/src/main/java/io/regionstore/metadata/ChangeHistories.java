package io.regionstore.metadata;

import io.regionstore.protocol.ChangeFile;
import io.regionstore.protocol.ChangeHistory;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.FamilyTimeRange;
import io.regionstore.protocol.KeyRange;
import io.regionstore.protocol.LifetimeExtensions;
import io.regionstore.protocol.RangeDeleteChange;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.TableSchema;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The transitions of a region's {@link ChangeHistory}, as pure functions. See
 * journal/decisions/change-streams.md.
 */
public final class ChangeHistories {
  /**
   * Changes outlive their retention period by this fraction, so that a new consumer can read the
   * oldest.
   */
  private static final int GRACE_DIVISOR = 8;

  /**
   * A write time that is further ahead came from a wrong clock or a lag, and would delay the
   * expiry.
   */
  private static final long MAX_CLOCK_LEAD_MICROS = 60_000_000;

  private ChangeHistories() {}

  public static RegionRecord addRangeDelete(RegionRecord record, RangeDeleteChange change) {
    return record.toBuilder()
        .setMaxTimestampMicros(Math.max(record.getMaxTimestampMicros(), change.getPosition()))
        .setChangeHistory(record.getChangeHistory().toBuilder().addRangeDeletes(change))
        .build();
  }

  /** Returns the position after which a new consumer starts. */
  public static long findStartPosition(
      ChangeHistory history, TableSchema schema, ClusterTimes times) {
    return discardBefore(
            discardEarlierStreams(history, schema.getChangeStreamId()),
            computeMinWriteTimeMicros(schema, times, /* graceMicros= */ 0))
        .getExpiredPosition();
  }

  /** Returns {@code history} without what has expired. All of a disabled stream has. */
  public static ChangeHistory applyRetention(
      ChangeHistory history, TableSchema schema, ClusterTimes times) {
    if (findMaxStreamId(history) > schema.getVersion()) {
      return history; // The schema is older than the stream.
    }
    long retentionMicros = schema.getChangeRetentionMicros();
    ChangeHistory.Builder retained =
        discardBefore(
            discardEarlierStreams(history, schema.getChangeStreamId()),
            retentionMicros == 0
                ? Long.MAX_VALUE
                : computeMinWriteTimeMicros(schema, times, retentionMicros / GRACE_DIVISOR));
    long maxTimeMicros = times.getMaxTimeMicros();
    for (int index = 0; index < retained.getFilesCount(); index++) {
      if (retained.getFiles(index).getWriteTimeMicros() - MAX_CLOCK_LEAD_MICROS > maxTimeMicros) {
        retained.getFilesBuilder(index).setWriteTimeMicros(maxTimeMicros);
      }
    }
    for (int index = 0; index < retained.getRangeDeletesCount(); index++) {
      if (retained.getRangeDeletes(index).getWriteTimeMicros() - MAX_CLOCK_LEAD_MICROS
          > maxTimeMicros) {
        retained.getRangeDeletesBuilder(index).setWriteTimeMicros(maxTimeMicros);
      }
    }
    return retained.build();
  }

  /** Replaces the inputs of a concatenation, unless one of them has changed meanwhile. */
  public static ChangeHistory replaceFiles(
      ChangeHistory history, List<ChangeFile> inputs, List<ChangeFile> outputs) {
    if (!history.getFilesList().containsAll(inputs)) {
      return history;
    }
    return history.toBuilder()
        .clearFiles()
        .addAllFiles(
            history.getFilesList().stream().filter(file -> !inputs.contains(file)).toList())
        .addAllFiles(outputs)
        .build();
  }

  /** Returns those of an ancestor's {@code files} that may have a change in {@code range}. */
  public static List<ChangeFile> narrowFiles(List<ChangeFile> files, KeyRange range) {
    return files.stream()
        .filter(file -> range.overlaps(KeyRange.of(file)))
        .map(
            file ->
                range.encloses(KeyRange.of(file))
                    ? file
                    : file.toBuilder().setIsShared(true).build())
        .toList();
  }

  /** Adapts the history that {@code daughter} has inherited. */
  static RegionRecord narrowToDaughter(RegionRecord daughter) {
    if (!daughter.hasChangeHistory()) {
      return daughter;
    }
    ChangeHistory.Builder history =
        daughter.getChangeHistory().toBuilder()
            .clearRangeDeletes()
            .clearFiles()
            .addAllFiles(
                narrowFiles(daughter.getChangeHistory().getFilesList(), KeyRange.of(daughter)));
    for (RangeDeleteChange change : daughter.getChangeHistory().getRangeDeletesList()) {
      KeyRange range = KeyRange.of(change).intersect(KeyRange.of(daughter));
      if (!range.isEmpty()) {
        history.addRangeDeletes(
            change.toBuilder().setStartKey(range.start()).setEndKey(range.end()));
      }
    }
    return daughter.toBuilder().setChangeHistory(history).build();
  }

  /** A file that both regions have inherited occurs once. */
  static ChangeHistory mergeHistories(ChangeHistory lower, ChangeHistory upper) {
    return lower.toBuilder()
        .clearFiles()
        .addAllFiles(
            Stream.concat(lower.getFilesList().stream(), upper.getFilesList().stream())
                .distinct()
                .toList())
        .addAllRangeDeletes(upper.getRangeDeletesList())
        .setExpiredPosition(Math.max(lower.getExpiredPosition(), upper.getExpiredPosition()))
        .build();
  }

  private static long computeMinWriteTimeMicros(
      TableSchema schema, ClusterTimes times, long graceMicros) {
    return LifetimeExtensions.lowerCutoff(
        schema.getLifetimeExtensionsList(),
        times.erasureMicros() - schema.getChangeRetentionMicros() - graceMicros);
  }

  private static ChangeHistory.Builder discardBefore(
      ChangeHistory history, long minWriteTimeMicros) {
    ChangeHistory.Builder retained = ChangeHistory.newBuilder();
    long expiredPosition = history.getExpiredPosition();
    for (ChangeFile file : history.getFilesList()) {
      if (file.getWriteTimeMicros() >= minWriteTimeMicros) {
        retained.addFiles(file);
      } else {
        expiredPosition = Math.max(expiredPosition, file.getMaxPosition());
      }
    }
    for (RangeDeleteChange change : history.getRangeDeletesList()) {
      if (change.getWriteTimeMicros() >= minWriteTimeMicros) {
        retained.addRangeDeletes(change);
      } else {
        expiredPosition = Math.max(expiredPosition, change.getPosition());
      }
    }
    return retained.setExpiredPosition(expiredPosition);
  }

  /** No cursor of {@code streamId} reads those changes, so none expires with them. */
  private static ChangeHistory discardEarlierStreams(ChangeHistory history, int streamId) {
    return history.toBuilder()
        .clearFiles()
        .addAllFiles(
            history.getFilesList().stream()
                .filter(file -> listStreamIds(file).max().orElse(streamId) >= streamId)
                .toList())
        .clearRangeDeletes()
        .addAllRangeDeletes(
            history.getRangeDeletesList().stream()
                .filter(change -> change.getStreamId() >= streamId)
                .toList())
        .build();
  }

  /** The timestamp of a cell in a change file is its stream id. */
  private static LongStream listStreamIds(ChangeFile file) {
    return file.getFile().getFamilyTimeRangesList().stream()
        .mapToLong(FamilyTimeRange::getMaxTimestampMicros);
  }

  private static long findMaxStreamId(ChangeHistory history) {
    return LongStream.concat(
            history.getFilesList().stream().flatMapToLong(ChangeHistories::listStreamIds),
            history.getRangeDeletesList().stream().mapToLong(RangeDeleteChange::getStreamId))
        .reduce(0, Math::max);
  }
}
