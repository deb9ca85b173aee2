package io.regionstore.master;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cluster time in one master term: the monotonic clock plus an offset.
 *
 * <p>A time that is ahead expires cells permanently. So the offset starts from the stored time,
 * which can only be behind, and changes only as far as needed to stay within the bounds on the
 * median clock of all {@link ClockVoters}. It rises only if a majority of the known hosts is ahead,
 * and falls only if at least half of them are behind.
 */
final class ClusterClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterClock.class);

  /** How long a new term waits for confirmation before it serves with a time that may be behind. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);
  private static final long MAX_CONFIRMED_LAG_MICROS = 1_000_000;
  private static final long STORE_INTERVAL_MICROS = 5_000_000;

  /** The states of a term, which only advance in this order. */
  private enum State {
    /** No time is stored, and no majority has responded. */
    UNKNOWN,
    /** The time may be behind, and is not used yet. */
    AWAITING_CONFIRMATION,
    /** The time is used, although it may be behind by the time during which no master ran. */
    LOWER_BOUND,
    /** The time has been within {@link #MAX_CONFIRMED_LAG_MICROS} of the median in this term. */
    CONFIRMED
  }

  private final MasterTerm term;
  private final MetadataStore store;
  private final ClockVoters voters;
  private final CompletableFuture<Void> availability = new CompletableFuture<>();
  private State state = State.UNKNOWN;
  private long offsetMicros;
  private long maxLagMicros = Long.MAX_VALUE;

  ClusterClock(MasterTerm term, MetadataStore store, ClockVoters voters) {
    this.term = term;
    this.store = store;
    this.voters = voters;
  }

  void start() {
    long storedTimeMicros = store.getState().getClusterTimeMicros();
    if (storedTimeMicros != 0) {
      initializeOffset(storedTimeMicros - getMonotonicMicros());
    }
    term.runInBackground(
        term.require(voters.initializeVoters().thenRun(this::startVoting), "listing the hosts"),
        "starting the cluster clock");
  }

  boolean isAvailable() {
    return availability.isDone();
  }

  CompletableFuture<Void> awaitAvailable() {
    return term.bind(availability);
  }

  boolean isConfirmed() {
    return state == State.CONFIRMED;
  }

  /** Returns whether the time is confirmed, and a majority of the known hosts still responds. */
  boolean hasMajority() {
    return isConfirmed() && voters.computeMedianBounds().hasMinimum();
  }

  /** Returns how far the median clock can be ahead, or 0 if {@link #isConfirmed}. */
  long getMaxLagMicros() {
    return isConfirmed() ? 0 : maxLagMicros;
  }

  /** Returns the cluster time, or throws {@code UNAVAILABLE} unless {@link #isAvailable}. */
  long getTimeMicros() {
    if (!isAvailable()) {
      throw new StoreException(ErrorCode.UNAVAILABLE, describeMissingMajority());
    }
    return getMonotonicMicros() + offsetMicros;
  }

  /** Returns the cluster time, or throws {@code UNAVAILABLE} unless {@link #isConfirmed}. */
  long getConfirmedTimeMicros() {
    if (!isConfirmed()) {
      throw new StoreException(ErrorCode.UNAVAILABLE, describeMissingMajority());
    }
    return getTimeMicros();
  }

  /** Returns the cluster time, or the stored one unless {@link #isAvailable}. It is for display. */
  long estimateTimeMicros() {
    return isAvailable() ? getTimeMicros() : store.getState().getClusterTimeMicros();
  }

  private void startVoting() {
    term.runPeriodically(term.getSetting(MasterSettings.HEARTBEAT_INTERVAL), this::runVote);
    term.schedule(
        CONFIRMATION_TIMEOUT,
        () -> term.runPeriodically(WARNING_INTERVAL, this::logMissingMajority));
  }

  private void runVote() {
    term.runInBackground(
        term.bind(voters.pollClocks()).thenRun(this::updateOffset), "the clock vote");
  }

  private void initializeOffset(long minOffsetMicros) {
    offsetMicros = minOffsetMicros;
    state = State.AWAITING_CONFIRMATION;
    term.schedule(
        CONFIRMATION_TIMEOUT,
        () -> {
          if (state == State.AWAITING_CONFIRMATION) {
            state = State.LOWER_BOUND;
            availability.complete(null);
          }
        });
  }

  private void updateOffset() {
    ClockBounds median = voters.computeMedianBounds();
    if (state == State.UNKNOWN) {
      if (!median.hasMinimum()) {
        return;
      }
      initializeOffset(median.minOffsetMicros());
    }
    offsetMicros = median.clampOffset(offsetMicros);
    storeTimeIfDue();
    maxLagMicros = median.computeMaxLagMicros(offsetMicros);
    if (maxLagMicros <= MAX_CONFIRMED_LAG_MICROS) {
      state = State.CONFIRMED;
      availability.complete(null);
    }
  }

  private void storeTimeIfDue() {
    long timeMicros = getMonotonicMicros() + offsetMicros;
    if (Math.abs(timeMicros - store.getState().getClusterTimeMicros()) >= STORE_INTERVAL_MICROS) {
      term.runInBackground(
          store.update(edit -> edit.putRow(MetadataRows.ofClusterTime(timeMicros))),
          "storing the cluster time");
    }
  }

  private void logMissingMajority() {
    if (!hasMajority()) {
      LOGGER.warn(
          "Cluster time {}: {}",
          isAvailable() ? "advances by the monotonic clock" : "is unknown",
          describeMissingMajority());
    }
  }

  private String describeMissingMajority() {
    return "no majority of the known hosts confirms the time; start the unresponsive processes %s or declare them lost"
        .formatted(voters.listUnresponsiveNames());
  }

  private long getMonotonicMicros() {
    return term.getNowNanos() / 1_000;
  }
}
