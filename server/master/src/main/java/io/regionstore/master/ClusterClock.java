package io.regionstore.master;

import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Cluster time in one master term: the monotonic clock plus an offset.
 *
 * <p>A time that is ahead hides live cells. So the offset starts from the stored time, which can
 * only be behind, and changes only as far as needed to stay within the bounds on the median clock
 * of all {@link ClockVoters}. It rises only if a majority of the known hosts is ahead, and falls
 * only if at least half of them are behind. A majority can be wrong too, so nothing is erased by
 * one of the {@link PendingClockSteps}.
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
    /** No time is stored, and the hosts have confirmed none. */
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
  private final BooleanSupplier hasOnlyMetadataReserve;
  private final CompletableFuture<Void> availability = new CompletableFuture<>();
  private final PendingClockSteps pendingSteps;
  private final SuspendDetector suspendDetector;
  private State state = State.UNKNOWN;
  private long offsetMicros;
  private long maxLagMicros = Long.MAX_VALUE;

  /** The lowest {@link #maxLagMicros} of this term: how far an earlier term's time can be ahead. */
  private long uncertaintyMicros = Long.MAX_VALUE;

  /** The offset after the last recorded step. Small changes add up against it. */
  private long recordedOffsetMicros;

  private long lastVoteMicros;
  private long lastSequence;
  private boolean hadTablesAtStart;
  private boolean hasStoredTime;

  /** Whether the next edit of any component must store the time. */
  private boolean isStoreDeferred;

  private boolean hasConfirmationTimedOut;

  ClusterClock(
      MasterTerm term,
      MetadataStore store,
      ClockVoters voters,
      BooleanSupplier hasOnlyMetadataReserve) {
    this.term = term;
    this.store = store;
    this.voters = voters;
    this.hasOnlyMetadataReserve = hasOnlyMetadataReserve;
    pendingSteps = new PendingClockSteps(store.getState().getClockSteps());
    suspendDetector = new SuspendDetector(term);
  }

  void start() {
    store.setEditExtender(
        edit -> {
          if (isStoreDeferred) {
            putTimeRows(edit, getMonotonicMicros() + offsetMicros);
          }
        });
    hadTablesAtStart = !store.getState().getTables().isEmpty();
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

  /** Returns the processes for whose clocks all tables wait. */
  List<String> listAwaitedProcessNames() {
    return isBlockingTables() ? voters.listUnresponsiveNames() : List.of();
  }

  /** Returns the violations that {@code check} reports. */
  List<String> listViolations() {
    return isBlockingTables()
        ? List.of("AVAILABLE: no table is served, because " + describeMissingMajority())
        : List.of();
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

  /** Returns the times, or throws {@code UNAVAILABLE} unless {@link #isConfirmed}. */
  ClusterTimes getConfirmedTimes() {
    if (!isConfirmed()) {
      throw new StoreException(ErrorCode.UNAVAILABLE, describeMissingMajority());
    }
    return pendingSteps.computeTimes(getTimeMicros());
  }

  /** Returns the cluster time, or the stored one unless {@link #isAvailable}. It may be behind. */
  long estimateTimeMicros() {
    return isAvailable() ? getTimeMicros() : store.getState().getClusterTimeMicros();
  }

  /**
   * See {@link RetirementTimes#importSchema}. If {@code schema} has a provisional time, it throws
   * {@code UNAVAILABLE} unless {@link #isConfirmed}: that time could seem to be in the future.
   */
  TableSchema importSchema(TableSchema schema) {
    if (!isConfirmed()
        && schema.getRetiredRulesList().stream().anyMatch(RetiredRules::hasMinRetiredAtMicros)) {
      throw new StoreException(ErrorCode.UNAVAILABLE, describeMissingMajority());
    }
    return createRetirementTimes(estimateTimeMicros(), /* stepMicros= */ 0, /* suspendMicros= */ 0)
        .importSchema(schema, RetirementTimes.listSchemas(store.getState()));
  }

  /**
   * Adds the times to {@code heartbeat}. It requires {@link #isAvailable}.
   *
   * @param maxMonotonicLeadMicros bounds this process's monotonic clock minus the receiver's
   */
  void attachTimes(HeartbeatRequest.Builder heartbeat, long maxMonotonicLeadMicros) {
    ClusterTimes times = pendingSteps.computeTimes(getTimeMicros());
    heartbeat
        .setClockSequence(++lastSequence)
        .setClusterTimeMicros(times.nowMicros())
        .setStableTimeMicros(times.stableMicros())
        .setMaxStableTimeLagMicros(
            Math.min(pendingSteps.computeStableTimeLagMicros(), getStepDelayMicros()))
        .setErasureTimeMicros(times.erasureMicros())
        .setLatestTimeMicros(times.latestMicros())
        .setJumpMicros(times.jumpMicros())
        .addAllFormerTimeLagsMicros(times.formerTimeLagsMicros());
    if (isConfirmed()) {
      heartbeat.setMaxClockOffsetMicros(offsetMicros + uncertaintyMicros + maxMonotonicLeadMicros);
      heartbeat.setStepHistory(pendingSteps.computeHistory(times.nowMicros()));
    }
  }

  private boolean isBlockingTables() {
    return state == State.UNKNOWN && hasConfirmationTimedOut;
  }

  private void startVoting() {
    term.runPeriodically(term.getSetting(MasterSettings.HEARTBEAT_INTERVAL), this::runVote);
    term.schedule(
        CONFIRMATION_TIMEOUT,
        () -> {
          hasConfirmationTimedOut = true;
          term.runPeriodically(WARNING_INTERVAL, this::logMissingMajority);
        });
  }

  private void runVote() {
    term.runInBackground(
        term.bind(voters.pollClocks()).thenRun(this::updateOffset), "the clock vote");
  }

  private void initializeOffset(long minOffsetMicros) {
    offsetMicros = minOffsetMicros;
    recordedOffsetMicros = minOffsetMicros;
    lastVoteMicros = getMonotonicMicros();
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
      // The minimum of wide bounds can be the clock of one wrong host.
      if (!median.hasMinimum()
          || median.computeMaxLagMicros(median.minOffsetMicros()) > MAX_CONFIRMED_LAG_MICROS) {
        return;
      }
      initializeOffset(median.minOffsetMicros());
      if (hadTablesAtStart) {
        pendingSteps.suspendErasure(getMonotonicMicros() + offsetMicros);
      }
    }
    offsetMicros = median.clampOffset(offsetMicros);
    long changeMicros = offsetMicros - recordedOffsetMicros;
    long suspendMicros = ClusterTimes.isStep(changeMicros) ? recordSuspend(changeMicros) : 0;
    storeTimeIfDue(updatePendingSteps(median), suspendMicros);
    maxLagMicros = median.computeMaxLagMicros(offsetMicros);
    uncertaintyMicros = Math.min(uncertaintyMicros, maxLagMicros);
    if (maxLagMicros <= MAX_CONFIRMED_LAG_MICROS) {
      state = State.CONFIRMED;
      availability.complete(null);
    }
  }

  /** Records and returns the part of {@code changeMicros} that a suspend explains, or 0. */
  private long recordSuspend(long changeMicros) {
    long suspendMicros = suspendDetector.consumeSuspendMicros(changeMicros);
    // Before the confirmation, the whole step counts as a downtime.
    if (suspendMicros == 0 || !isConfirmed()) {
      return 0;
    }
    recordedOffsetMicros += suspendMicros;
    pendingSteps.recordSuspend(suspendMicros);
    LOGGER.info(
        "Cluster time has stepped by {} ms after a suspend of this machine", suspendMicros / 1_000);
    return suspendMicros;
  }

  /** Returns the step that the offset has made, or 0. */
  private long updatePendingSteps(ClockBounds median) {
    long elapsedMicros = getMonotonicMicros() - lastVoteMicros;
    lastVoteMicros += elapsedMicros;
    long stepMicros = offsetMicros - recordedOffsetMicros;
    if (ClusterTimes.isStep(stepMicros)) {
      recordedOffsetMicros = offsetMicros;
      pendingSteps.recordStep(
          stepMicros, /* includesDowntime= */ !isConfirmed(), getStepDelayMicros());
      ClusterTimes times = pendingSteps.computeTimes(lastVoteMicros + offsetMicros);
      LOGGER
          .atLevel(isConfirmed() ? Level.WARN : Level.INFO)
          .log(
              "Cluster time has stepped by {} ms. Erasure by age lags by {} ms, until {} has passed",
              stepMicros / 1_000,
              (times.nowMicros() - times.erasureMicros()) / 1_000,
              MasterSettings.CLOCK_STEP_DELAY.key());
      return stepMicros;
    }
    // Without a majority at this time, the clocks may already have been corrected.
    if (median.minOffsetMicros() >= offsetMicros - MAX_CONFIRMED_LAG_MICROS) {
      pendingSteps.advanceAges(elapsedMicros, getStepDelayMicros());
    }
    return 0;
  }

  /** One edit stores a step and its effects, so that a failover neither repeats nor omits them. */
  private void storeTimeIfDue(long stepMicros, long suspendMicros) {
    long timeMicros = getMonotonicMicros() + offsetMicros;
    MetadataState metadata = store.getState();
    // The first vote of a term always counts: a correction can cancel its downtime exactly.
    if (stepMicros == 0 && suspendMicros == 0 && hasStoredTime) {
      if (Math.abs(timeMicros - metadata.getClusterTimeMicros()) < STORE_INTERVAL_MICROS) {
        return;
      }
      // Periodic commits would exhaust the disk space that a purge needs.
      if (hasOnlyMetadataReserve.getAsBoolean()) {
        isStoreDeferred = true;
        return;
      }
    }
    hasStoredTime = true;
    RetirementTimes retirementTimes = createRetirementTimes(timeMicros, stepMicros, suspendMicros);
    term.runInBackground(
        store.update(
            edit -> {
              putTimeRows(edit, timeMicros);
              retirementTimes.reviseSchemas(metadata, edit);
            }),
        "storing the cluster time");
  }

  private void putTimeRows(MetadataEdit edit, long timeMicros) {
    isStoreDeferred = false;
    edit.putRow(MetadataRows.ofClusterTime(timeMicros));
    ClockSteps steps = pendingSteps.toMessage();
    if (!steps.equals(store.getState().getClockSteps())) {
      edit.putRow(MetadataRows.of(steps));
    }
  }

  private RetirementTimes createRetirementTimes(
      long timeMicros, long stepMicros, long suspendMicros) {
    return new RetirementTimes(
        pendingSteps.computeTimes(timeMicros),
        stepMicros,
        suspendMicros,
        pendingSteps.computeUnexplainedJumpMicros(),
        /* includesDowntime= */ !isConfirmed(),
        pendingSteps.hasForwardJump(),
        getStepDelayMicros());
  }

  private long getStepDelayMicros() {
    return TimeUnit.MICROSECONDS.convert(term.getSetting(MasterSettings.CLOCK_STEP_DELAY));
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
    return "no majority of the known hosts confirms the time; correct the clocks, and start the unresponsive processes %s or declare them lost"
        .formatted(voters.listUnresponsiveNames());
  }

  private long getMonotonicMicros() {
    return term.getNowNanos() / 1_000;
  }
}
