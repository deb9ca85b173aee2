package io.regionstore.region.core;

import io.regionstore.metadata.ClusterView;
import io.regionstore.protocol.AgeLimits;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Assigns cell timestamps. They never go backwards for a key, whoever owned it before. Each table
 * has its own sequence, so one that is ahead affects no other table.
 */
public final class TimestampSource {
  public static final String AWAITING_VOTE_MESSAGE =
      "a file server's clock has jumped ahead of cluster time, and the master has yet to vote on that";

  /** The next millisecond after this is still a valid timestamp. */
  private static final long MAX_LAST_TIMESTAMP_MICROS = Long.MAX_VALUE - 1001;

  private static final class Sequence {
    long lastTimestampMicros;

    /** The clock at the last assignment, rounded down to the table's granularity. */
    long lastClockMicros;
  }

  private final ClusterView cluster;
  private final Map<Long, Sequence> sequencesByTableId = new HashMap<>();

  // Spares each row of a batch its lookup.
  private long lastTableId;
  private @Nullable Sequence lastSequence;

  public TimestampSource(ClusterView cluster) {
    this.cluster = cluster;
  }

  /**
   * Returns a timestamp that is rounded down to the granularity of {@code schema}. Throws {@code
   * UNAVAILABLE} while a vote on a jump is due, or cluster time may be so far behind that the cell
   * would expire early.
   */
  public long assignTimestampMicros(TableSchema schema) {
    ClusterTimes times = cluster.getClusterTimes();
    long lagMicros = times.maxLagMicros();
    if (lagMicros > 0 && cluster.isAwaitingClockVote()) {
      throw new StoreException(ErrorCode.UNAVAILABLE, AWAITING_VOTE_MESSAGE);
    }
    if (exceedsLagLimit(schema, lagMicros)) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "table '%s' has an age limit, so no timestamp is assigned until the hosts confirm cluster time: %s"
              .formatted(schema.getName(), ClusterTimes.LAG_ADVICE));
    }
    Sequence sequence = getSequence(schema.getTableId());
    long lastMicros = sequence.lastTimestampMicros;
    if (lastMicros > MAX_LAST_TIMESTAMP_MICROS) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "table '%s' has no timestamp left to assign after timestamp=%d: use explicit timestamps"
              .formatted(schema.getName(), lastMicros));
    }
    long nowMicros = selectClockMicros(schema, times);
    long clockMicros = nowMicros - getExcessMicros(schema, nowMicros);
    // Writes in different milliseconds are different versions, also while the sequence is ahead.
    long incrementMicros =
        schema.getHasMillisecondTimestamps() && clockMicros != sequence.lastClockMicros
            ? 1000 - getExcessMicros(schema, lastMicros)
            : 1;
    sequence.lastClockMicros = clockMicros;
    sequence.lastTimestampMicros = Math.max(lastMicros + incrementMicros, nowMicros);
    return sequence.lastTimestampMicros - getExcessMicros(schema, sequence.lastTimestampMicros);
  }

  /** Returns the time that the table's assigned timestamps follow, unless they are ahead. */
  public static long selectClockMicros(TableSchema schema, ClusterTimes times) {
    // An unconfirmed step back would make the cell expire early once the clocks are corrected.
    return exceedsLagLimit(schema, times.latestMicros() - times.trustedMicros())
        ? times.latestMicros()
        : times.trustedMicros();
  }

  /**
   * Returns the part of {@code timestampMicros} that the granularity of {@code schema} excludes.
   */
  public static long getExcessMicros(TableSchema schema, long timestampMicros) {
    return schema.getHasMillisecondTimestamps() ? timestampMicros % 1000 : 0;
  }

  /**
   * Returns the position of a change or of a watermark. Positions share the sequence of the table's
   * timestamps, whose maximum passes from owner to owner.
   */
  public long assignPosition(long tableId) {
    Sequence sequence = getSequence(tableId);
    sequence.lastTimestampMicros =
        Math.max(
            Math.incrementExact(sequence.lastTimestampMicros),
            cluster.getClusterTimes().trustedMicros());
    return sequence.lastTimestampMicros;
  }

  public long getLastTimestampMicros(long tableId) {
    return getSequence(tableId).lastTimestampMicros;
  }

  public boolean isLastTimestamp(TableSchema schema, long timestampMicros) {
    long lastMicros = getLastTimestampMicros(schema.getTableId());
    return timestampMicros == lastMicros - getExcessMicros(schema, lastMicros);
  }

  /** Takes note of a timestamp that an earlier owner assigned. */
  public void advanceTo(long tableId, long timestampMicros) {
    Sequence sequence = getSequence(tableId);
    sequence.lastTimestampMicros = Math.max(sequence.lastTimestampMicros, timestampMicros);
  }

  public void forgetTables(Predicate<Long> isDropped) {
    sequencesByTableId.keySet().removeIf(isDropped);
    lastSequence = null;
  }

  private Sequence getSequence(long tableId) {
    if (lastSequence == null || tableId != lastTableId) {
      lastSequence = sequencesByTableId.computeIfAbsent(tableId, _ -> new Sequence());
      lastTableId = tableId;
    }
    return lastSequence;
  }

  /** A timestamp that is behind shortens the lifetime of its cell. */
  private static boolean exceedsLagLimit(TableSchema schema, long lagMicros) {
    return lagMicros > 0
        && lagMicros > AgeLimits.computeToleranceMicros(AgeLimits.findShortestMicros(schema));
  }
}
