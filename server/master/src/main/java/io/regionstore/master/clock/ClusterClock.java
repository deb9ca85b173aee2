package io.regionstore.master.clock;

import io.regionstore.master.store.BootClockSample;
import io.regionstore.master.store.ClockState;
import io.regionstore.master.store.IdCounters;
import io.regionstore.master.store.LifetimeExtensionState;
import io.regionstore.master.store.MetadataEdit;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.AgeLimits;
import io.regionstore.protocol.ClockStatus;
import io.regionstore.protocol.ClusterTimes;
import io.regionstore.protocol.ConfirmClockRequest;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.LifetimeExtension;
import io.regionstore.protocol.LifetimeExtensions;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.WallClockJumpDetector;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cluster time in one master term: the monotonic clock plus an offset.
 *
 * <p>A time that is ahead hides live cells. So the offset starts from the stored time, which can
 * only be behind, and changes only as far as needed to stay within the bounds on the median clock
 * of all {@link ClockVoters}. It rises only if a majority of the known hosts is ahead, and falls
 * only if at least half of them are behind. A majority can be wrong too, so each step is
 * unconfirmed at first: see {@link PreviousClockOffsets}. A downtime that {@link BootClocks} prove
 * is no step.
 *
 * <p>The <b>uptime</b> dates operation ids. It starts at the first cluster time, and then advances
 * only with the masters' monotonic clocks and with proved downtimes.
 */
public final class ClusterClock {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterClock.class);

  /** How long a new term waits for a majority before it serves with a time that may be behind. */
  private static final Duration MAJORITY_TIMEOUT = Duration.ofSeconds(3);

  private static final Duration EARLY_VOTE_INTERVAL = Duration.ofMillis(15);
  private static final int EARLY_VOTE_COUNT = 6;
  private static final Duration WARNING_INTERVAL = Duration.ofSeconds(30);
  private static final long MAX_SYNCHRONIZED_LAG_MICROS = 1_000_000;
  private static final long STORE_INTERVAL_MICROS = 5_000_000;

  /** How long the heartbeats after a stated time make the region servers dismiss earlier leads. */
  private static final long LEAD_DISMISSAL_MICROS = 2_000_000;

  private static final Duration AGE_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** The states of a term, which only advance in this order. */
  private enum State {
    /** No time is stored, and the hosts have agreed on none. */
    UNKNOWN,
    /** The time may be behind, and is not used yet. */
    AWAITING_MAJORITY,
    /** The time is used, although it may be behind by the time during which no master ran. */
    LOWER_BOUND,
    /** The time has been within {@link #MAX_SYNCHRONIZED_LAG_MICROS} of the median in this term. */
    SYNCHRONIZED
  }

  /**
   * The change of cluster time from the stored time to {@code endMicros}, less the running time.
   */
  private record Downtime(long sizeMicros, long endMicros) {}

  private final MasterTerm term;
  private final MetadataStore store;
  private final ClockVoters voters;
  private final BooleanSupplier hasOnlyMetadataReserve;
  private final CompletableFuture<Void> availability = new CompletableFuture<>();
  private final ClockState initialState;
  private final SuspendDetector suspendDetector;
  private final WallClockJumpDetector jumpDetector;
  private State state = State.UNKNOWN;
  private UnconfirmedSteps steps;
  private long startMonotonicMicros;
  private long initialOffsetMicros;
  private long offsetMicros;
  private long uptimeOffsetMicros;
  private long provedDowntimeMicros;
  private long maxLagMicros = Long.MAX_VALUE;

  /** How far the responding hosts are ahead, while they are no majority. */
  private long reportedLagMicros;

  /** The monotonic time that all readings of the last vote follow. */
  private long voteStartMicros;

  /** The file servers whose clocks the last vote lacks, or whose leads it has not refuted. */
  private List<String> unreadFileServerNames = List.of();

  /** The last correct stated time has refuted the leads that precede this monotonic time. */
  private long refutedLeadsEndMicros;

  /** Until this monotonic time, heartbeats present that statement as a vote on all file servers. */
  private long leadDismissalEndMicros = Long.MIN_VALUE;

  /** As {@link #voteStartMicros}, for the last vote that has bounded the lag. */
  private long majorityVoteStartMicros = Long.MIN_VALUE;

  /** The lowest {@link #maxLagMicros} of this term: how far an earlier term's time can be ahead. */
  private long uncertaintyMicros = Long.MAX_VALUE;

  /** The offset after the last recorded step. Small changes add up against it. */
  private long recordedOffsetMicros;

  /** The downtime before this term, while it is the last step and no boot clock has measured it. */
  private Optional<Downtime> unmeasuredDowntime = Optional.empty();

  /** The monotonic time of the last step, until it is confirmed or attributed to a reboot. */
  private OptionalLong lastStepMicros = OptionalLong.empty();

  private long slewMicros;
  private long lastVoteMicros;
  private long lastSequence;
  private boolean hasTablesWithoutTime;
  private boolean hasStoredTime;

  /** Whether the next edit of any component must store the time. */
  private boolean isStoreDeferred;

  private boolean hasMajorityTimedOut;

  public ClusterClock(
      MasterTerm term,
      MetadataStore store,
      ClockVoters voters,
      BooleanSupplier hasOnlyMetadataReserve) {
    this.term = term;
    this.store = store;
    this.voters = voters;
    this.hasOnlyMetadataReserve = hasOnlyMetadataReserve;
    MetadataState metadata = store.getState();
    initialState =
        metadata.getClockState().hasOffsets()
            ? ClockMigration.recoverExtensions(
                metadata.getClockState(),
                metadata.getCounters().getLifetimeExtensions(),
                metadata.getClusterTimeMicros())
            : ClockMigration.convertSteps(
                metadata.getClockSteps(), metadata.getClusterTimeMicros());
    steps = new UnconfirmedSteps(initialState, getStepDelayMicros());
    suspendDetector = new SuspendDetector(term);
    jumpDetector =
        new WallClockJumpDetector(
            term.getContext().environment()::getWallClockMicros, term::getNowNanos);
    voteStartMicros = getMonotonicMicros();
  }

  public void start() {
    store.setEditExtender(
        edit -> {
          if (isStoreDeferred) {
            putTimeRows(edit);
          }
        });
    long storedTimeMicros = store.getState().getClusterTimeMicros();
    hasTablesWithoutTime = storedTimeMicros == 0 && !store.getState().getTables().isEmpty();
    if (storedTimeMicros != 0) {
      initializeOffset(storedTimeMicros - getMonotonicMicros());
    }
    term.runInBackground(
        term.require(voters.initializeVoters().thenRun(this::startVoting), "listing the hosts"),
        "starting the cluster clock");
  }

  public boolean isAvailable() {
    return availability.isDone();
  }

  public CompletableFuture<Void> awaitAvailable() {
    return term.bind(availability);
  }

  /** Returns whether a majority has voted on the time, and no clock suggests that it is behind. */
  public boolean isSynchronized() {
    return hasSynchronized() && computeTimes().maxLagMicros() == 0;
  }

  private boolean hasSynchronized() {
    return state == State.SYNCHRONIZED;
  }

  /** Returns whether the time is confirmed, and a majority of the known hosts still responds. */
  public boolean hasMajority() {
    return hasSynchronized() && reportedLagMicros == 0 && voters.computeMedianBounds().hasMinimum();
  }

  /** Returns the processes for whose clocks all tables wait. */
  public List<String> listAwaitedProcessNames() {
    return isBlockingTables() ? voters.listUnresponsiveNames() : List.of();
  }

  /** Returns the violations that {@code check} reports. */
  public List<String> listViolations() {
    return isBlockingTables()
        ? List.of("AVAILABLE: no table is served, because " + describeMissingMajority())
        : List.of();
  }

  /** Returns the cluster time, or throws {@code UNAVAILABLE} unless {@link #isAvailable}. */
  long getTimeMicros() {
    checkMajority(isAvailable());
    return getMonotonicMicros() + offsetMicros;
  }

  /** Returns the uptime, or throws {@code UNAVAILABLE} unless {@link #isAvailable}. */
  public long getUptimeMicros() {
    checkMajority(isAvailable());
    return getMonotonicMicros() + uptimeOffsetMicros + provedDowntimeMicros;
  }

  /** Returns the times, or throws {@code UNAVAILABLE} until a majority has voted on them. */
  public ClusterTimes getSynchronizedTimes() {
    checkMajority(hasSynchronized());
    return computeTimes();
  }

  /** Returns the cluster time, or the stored one unless {@link #isAvailable}. It may be behind. */
  public long estimateTimeMicros() {
    return isAvailable() ? getTimeMicros() : store.getState().getClusterTimeMicros();
  }

  /** Returns {@code schema} with this cluster's lifetime extensions, for a backup or a replica. */
  public TableSchema exportSchema(TableSchema schema) {
    return schema.toBuilder()
        .addAllLifetimeExtensions(steps.getExtensions().exportExtensions())
        .build();
  }

  /** Returns those of {@code extensions} that a table in this cluster has to store. */
  public List<LifetimeExtension> importExtensions(List<LifetimeExtension> extensions) {
    return extensions.stream()
        .filter(
            extension -> !isInFuture(extension) && !steps.getExtensions().tracksInterval(extension))
        .toList();
  }

  /**
   * Returns the stored {@code extensions} of a table after the verdict of a confirmed time, which
   * drops those of a wrong jump. Without such a time, it returns them unchanged.
   */
  public List<LifetimeExtension> confirmExtensions(List<LifetimeExtension> extensions) {
    return extensions.isEmpty() || mayBeBehind()
        ? extensions
        : extensions.stream()
            .filter(extension -> !isInFuture(extension))
            .map(extension -> extension.toBuilder().setIsConfirmed(true).build())
            .toList();
  }

  /** Returns whether the jump of {@code extension} is wrong, unless this cluster is behind. */
  private boolean isInFuture(LifetimeExtension extension) {
    return !extension.getIsConfirmed()
        && !LifetimeExtensions.isReached(extension, estimateLatestTimeMicros());
  }

  private boolean mayBeBehind() {
    return !isSynchronized()
        || hasUnconfirmedStep()
        || steps.getExtensions().getMaxErrorMicros() > 0;
  }

  /** Returns the latest time that may be correct. It is unbounded until a majority has voted. */
  private long estimateLatestTimeMicros() {
    return hasSynchronized() ? computeTimes().getMaxTimeMicros() : Long.MAX_VALUE;
  }

  /** Returns the schema of a backup with final times. See {@link ClockMigration}. */
  public TableSchema importSchema(TableSchema schema) {
    StoreException.checkArgument(
        (AgeLimits.findShortestMicros(schema) == Long.MAX_VALUE
                && schema.getRetiredRulesCount() == 0)
            || schema.getLifetimeExtensionsList().stream()
                .noneMatch(
                    extension ->
                        isInFuture(extension) && !steps.getExtensions().tracksInterval(extension))
            || !mayBeBehind(),
        "the backup follows a jump of its cluster's clocks to a time that this cluster has not reached, and this cluster's clocks may be behind: "
            + ClusterTimes.CONFIRMATION_ADVICE);
    return ClockMigration.finalizeBackupSchema(
        schema.toBuilder()
            .clearLifetimeExtensions()
            .addAllLifetimeExtensions(importExtensions(schema.getLifetimeExtensionsList()))
            .build(),
        ClockMigration.hasProvisionalTime(schema)
            ? getSynchronizedTimes()
            : ClusterTimes.createWithoutSteps(Long.MAX_VALUE));
  }

  /** Throws {@code UNAVAILABLE} unless {@link #isAvailable}. */
  public ClockStatus getStatus() {
    ClusterTimes times = computeTimes();
    return ClockStatus.newBuilder()
        .setIsConfirmed(hasSynchronized() && reportedLagMicros == 0 && !times.hasUnconfirmedStep())
        .setClusterTimeMicros(times.nowMicros())
        .setErasureTimeMicros(times.erasureMicros())
        .setLatestTimeMicros(times.latestMicros())
        .setRemainingDelayMicros(
            times.hasUnconfirmedStep()
                    && steps.getOffsets().isWithinTolerance(computeToleranceMicros())
                ? steps.getOffsets().computeRemainingDelayMicros()
                : 0)
        .setHasMajority(hasMajority())
        .setChecksExpectedTime(true)
        .setMasterTerm(term.getNumber())
        .setMonotonicClockMicros(getMonotonicMicros())
        .setLacksMajorityWithoutMaster(!voters.hasMajorityWithout(term.getContext().name()))
        .addAllUnresponsiveProcessNames(voters.listUnresponsiveNames())
        .build();
  }

  public boolean hasUnconfirmedStep() {
    return isAvailable() && computeTimes().hasUnconfirmedStep();
  }

  /** Returns what {@code check} and the console report about unconfirmed steps and lags. */
  public List<String> listWarnings() {
    var warnings = new ArrayList<String>();
    if (hasUnconfirmedStep()) {
      warnings.add(
          "a downtime or step of cluster time is unconfirmed: " + ClusterTimes.CONFIRMATION_ADVICE);
    }
    if (steps.hasOnlyPossibleError(computeToleranceMicros())) {
      warnings.add(
          "the clocks may be behind since a downtime or step, so a jump ahead would extend lifetimes: "
              + ClusterTimes.CONFIRMATION_ADVICE);
    }
    if (state == State.LOWER_BOUND || (hasSynchronized() && reportedLagMicros > 0)) {
      warnings.add(
          "cluster time may be behind, so tables with an age limit may refuse requests: "
              + describeMissingMajority());
    }
    return warnings;
  }

  /**
   * Confirms every step. It first lets the readings from before the call expire, because the caller
   * may just have corrected the clocks. A failure is not retryable, since a retry would confirm
   * whatever time the hosts report later.
   *
   * <p>Only a stated time overrides a proved pause, because the majority may have paused too.
   */
  public CompletableFuture<ClockStatus> confirmTime(ConfirmClockRequest request) {
    long expectedTimeMicros = request.getExpectedTimeMicros();
    long expectedOffsetMicros = expectedTimeMicros - getMonotonicMicros();
    return term.bind(Futures.sleep(term.getLoop(), ClockVoters.MAX_SAMPLE_AGE))
        .thenCompose(
            _ -> {
              updateOffset();
              StoreException.checkArgument(
                  hasSynchronized()
                      && maxLagMicros <= MAX_SYNCHRONIZED_LAG_MICROS
                      && isKeptByMajority(voters.computeMedianBounds()),
                  "the time is not confirmed, because " + describeMissingMajority());
              if (expectedTimeMicros != 0) {
                ClusterTimes.checkStatedTimeError(offsetMicros - expectedOffsetMicros);
                dismissRefutedLeads(request);
              }
              StoreException.checkArgument(
                  hasMajority(), "the time is not confirmed, because " + describeMissingMajority());
              steps.confirmSteps();
              forgetConfirmedSteps();
              return store.update(this::putClockRows);
            })
        .thenApply(_ -> getStatus());
  }

  /**
   * A stated time refutes a lead only if it shows that cluster time is not behind, and if it was
   * read after the lead's detection. The client's machine may have paused with this one since.
   */
  private void dismissRefutedLeads(ConfirmClockRequest request) {
    long maxCorrectOffsetMicros = offsetMicros + MAX_SYNCHRONIZED_LAG_MICROS;
    if (request.getMasterTerm() == term.getNumber()
        && request.getMaxClockOffsetMicros() <= maxCorrectOffsetMicros) {
      refutedLeadsEndMicros = request.getStatedTimeMicros() - maxCorrectOffsetMicros;
      voters.dismissLeadsBefore(refutedLeadsEndMicros);
      leadDismissalEndMicros = getMonotonicMicros() + LEAD_DISMISSAL_MICROS;
      updateReportedLag();
    }
  }

  /**
   * Adds the times to {@code heartbeat}. It requires {@link #isAvailable}.
   *
   * @param maxMonotonicLeadMicros bounds this process's monotonic clock minus the receiver's
   * @param leadFallMicros when that bound last fell. An earlier vote may lack a pause of this
   *     machine
   * @param lastResponseMicros when that bound was measured. It omits a later pause of the receiver
   */
  public void attachTimes(
      HeartbeatRequest.Builder heartbeat,
      long maxMonotonicLeadMicros,
      long leadFallMicros,
      long lastResponseMicros) {
    ClusterTimes times = computeTimes();
    boolean dismissesLeads = getMonotonicMicros() < leadDismissalEndMicros;
    long startMicros = dismissesLeads ? refutedLeadsEndMicros : voteStartMicros;
    heartbeat
        .setClockSequence(++lastSequence)
        .setIsClusterTimeLowerBound(!hasSynchronized())
        .setMaxClusterTimeLagMicros(hasSynchronized() ? 0 : maxLagMicros)
        .setReportedTimeMicros(reportedLagMicros == 0 ? 0 : times.nowMicros() + reportedLagMicros)
        .setVoteStartMicros(Math.min(startMicros, lastResponseMicros) - maxMonotonicLeadMicros)
        .addAllUnreadFileServerNames(dismissesLeads ? List.of() : unreadFileServerNames)
        .setClusterTimeMicros(times.nowMicros())
        .setUptimeMicros(getUptimeMicros())
        .setErasureTimeMicros(times.erasureMicros())
        .setTrustedTimeMicros(times.trustedMicros())
        .setLatestTimeMicros(times.latestMicros())
        .setMaxLatestTimeLagMicros(steps.getOffsets().computeMaxLatestLagMicros(times.nowMicros()))
        .addAllLifetimeExtensions(steps.listExtensions())
        .setMaxProtectedTimestampMicros(times.maxProtectedTimestampMicros());
    if (hasSynchronized() && majorityVoteStartMicros >= leadFallMicros) {
      heartbeat.setMaxClockOffsetMicros(offsetMicros + uncertaintyMicros + maxMonotonicLeadMicros);
    }
  }

  private ClusterTimes computeTimes() {
    return steps
        .getOffsets()
        .computeTimes(getTimeMicros())
        .withLag(reportedLagMicros + jumpDetector.measureJumpMicros());
  }

  private void checkMajority(boolean hasMajority) {
    if (!hasMajority) {
      throw new StoreException(ErrorCode.UNAVAILABLE, describeMissingMajority());
    }
  }

  private boolean isBlockingTables() {
    return state == State.UNKNOWN && hasMajorityTimedOut;
  }

  private void startVoting() {
    term.schedule(EARLY_VOTE_INTERVAL, () -> voteEarly(EARLY_VOTE_COUNT));
    term.runPeriodically(term.getSetting(MasterSettings.HEARTBEAT_INTERVAL), this::runVote);
    term.runPeriodically(AGE_CHECK_INTERVAL, this::confirmAgedSteps);
    term.schedule(
        MAJORITY_TIMEOUT,
        () -> {
          hasMajorityTimedOut = true;
          term.runPeriodically(WARNING_INTERVAL, this::logMissingMajority);
        });
  }

  /**
   * The first vote waits for every voter, and one may have failed with the predecessor. Most boot
   * clocks suffice to prove the downtime.
   */
  private void voteEarly(int remainingCount) {
    if (!isAvailable() && remainingCount > 0) {
      if (state == State.AWAITING_MAJORITY
          && voters.getBootClocks().hasReadMostOf(initialState.getBootClocksList())) {
        updateOffset();
      }
      term.schedule(EARLY_VOTE_INTERVAL, () -> voteEarly(remainingCount - 1));
    }
  }

  private void runVote() {
    term.runInBackground(
        term.bind(voters.pollClocks()).thenRun(this::updateOffset), "the clock vote");
  }

  private void initializeOffset(long minOffsetMicros) {
    offsetMicros = minOffsetMicros;
    initialOffsetMicros = minOffsetMicros;
    recordedOffsetMicros = minOffsetMicros;
    startMonotonicMicros = getMonotonicMicros();
    uptimeOffsetMicros =
        initialState.getUptimeMicros() == 0
            ? minOffsetMicros
            : initialState.getUptimeMicros() - startMonotonicMicros;
    state = State.AWAITING_MAJORITY;
    term.schedule(
        MAJORITY_TIMEOUT,
        () -> {
          if (state == State.AWAITING_MAJORITY) {
            state = State.LOWER_BOUND;
            storeTimeIfDue(/* hasChanged= */ false);
            availability.complete(null);
          }
        });
  }

  private void updateOffset() {
    ClockBounds median = voters.computeMedianBounds();
    if (state == State.UNKNOWN) {
      // The minimum of wide bounds can be the clock of one wrong host.
      if (!median.hasMinimum()
          || median.computeMaxLagMicros(median.minOffsetMicros()) > MAX_SYNCHRONIZED_LAG_MICROS) {
        return;
      }
      initializeOffset(median.minOffsetMicros());
    }
    offsetMicros = median.clampOffset(offsetMicros);
    recordSlew();
    boolean hasStepped = ClusterTimes.isStep(offsetMicros - recordedOffsetMicros);
    maxLagMicros = median.computeMaxLagMicros(offsetMicros);
    uncertaintyMicros = Math.min(uncertaintyMicros, maxLagMicros);
    if (maxLagMicros <= MAX_SYNCHRONIZED_LAG_MICROS) {
      voters.restoreLeads(
          initialState.getBootClocksList(),
          startMonotonicMicros + initialOffsetMicros,
          offsetMicros);
    }
    updateReportedLag();
    long elapsedMicros = getMonotonicMicros() - lastVoteMicros;
    lastVoteMicros += elapsedMicros;
    boolean wasSynchronized = hasSynchronized();
    if (maxLagMicros <= MAX_SYNCHRONIZED_LAG_MICROS) {
      state = State.SYNCHRONIZED;
      majorityVoteStartMicros = voteStartMicros;
    }
    if (!wasSynchronized) {
      recordDowntime();
    } else if (hasStepped) {
      recordStep();
    } else if (isKeptByMajority(median)) {
      steps.getOffsets().advanceAges(elapsedMicros);
      recordedOffsetMicros +=
          ClockBounds.clampToDrift(offsetMicros - recordedOffsetMicros, elapsedMicros);
    }
    if (!hasStepped
        && steps.hasSuspendRemainder()
        && voteStartMicros >= lastStepMicros.orElse(Long.MIN_VALUE)
        && voters.listUnresponsiveNames().isEmpty()) {
      steps.discardSuspendRemainder();
    }
    boolean followsReboot = applyRebootBeforeStep();
    boolean hasChanged =
        applyLateProof() || followsReboot || hasStepped || hasSynchronized() != wasSynchronized;
    storeTimeIfDue(hasChanged);
    if (hasSynchronized()) {
      availability.complete(null);
    }
    if (hasChanged) {
      listWarnings()
          .forEach(warning -> LOGGER.warn("Some writes may be refused, because {}", warning));
    }
  }

  /**
   * Without a majority, the time cannot follow a downtime, suspend or pause that correct clocks
   * show.
   */
  private void updateReportedLag() {
    OptionalLong startMicros = voters.findVoteStartMicros();
    if (startMicros.isPresent()) {
      voteStartMicros = startMicros.getAsLong();
      voters.updateLeads(offsetMicros, voteStartMicros, !ClusterTimes.isStep(maxLagMicros));
      unreadFileServerNames =
          hasSynchronized()
              ? voters.listUndecidedFileServerNames()
              : voters.listUnresponsiveFileServerNames();
      jumpDetector.recordVote(voteStartMicros);
      reportedLagMicros =
          ClusterTimes.filterForwardStep(
              Math.max(
                  ClusterTimes.isStep(maxLagMicros)
                      ? voters.computeRespondingLeadMicros(offsetMicros)
                      : 0,
                  voters.computePauseLagMicros()));
    }
  }

  /** Without a majority at this time, the clocks may already have been corrected. */
  private boolean isKeptByMajority(ClockBounds median) {
    return median.minOffsetMicros() >= offsetMicros - MAX_SYNCHRONIZED_LAG_MICROS;
  }

  /** Evaluates the whole change since the stored time again, until the term is synchronized. */
  private void recordDowntime() {
    var downtime =
        new Downtime(offsetMicros - initialOffsetMicros, getMonotonicMicros() + offsetMicros);
    Optional<BootClocks.Measurement> proof = measureDowntime(downtime);
    // The downtime includes the pauses so far, so they must prove no later step.
    var _ = voters.consumePauseMicros(Long.MAX_VALUE);
    var _ = voters.consumeSuspendMicros(Long.MAX_VALUE);
    recordedOffsetMicros = offsetMicros;
    unmeasuredDowntime = proof.isPresent() ? Optional.empty() : Optional.of(downtime);
    provedDowntimeMicros = recordUnprovedPart(downtime, proof);
  }

  /**
   * Returns true if a host that started after the majority has now measured the downtime. The
   * uptime does not advance, because that would expire the ids of running operations.
   */
  private boolean applyLateProof() {
    if (unmeasuredDowntime.isEmpty()) {
      return false;
    }
    Downtime downtime = unmeasuredDowntime.get();
    Optional<BootClocks.Measurement> proof = measureDowntime(downtime);
    if (proof.isPresent()) {
      unmeasuredDowntime = Optional.empty();
      recordUnprovedPart(downtime, proof);
    }
    return proof.isPresent();
  }

  private Optional<BootClocks.Measurement> measureDowntime(Downtime downtime) {
    return voters
        .getBootClocks()
        .measureDowntime(initialState.getBootClocksList(), startMonotonicMicros)
        .filter(
            proof ->
                !hasSynchronized()
                    || !proof.isContradictedBy(downtime.sizeMicros(), voters.countHosts()));
  }

  /**
   * Replaces the steps of this term by the rest of {@code downtime}, and returns the proved part.
   */
  private long recordUnprovedPart(Downtime downtime, Optional<BootClocks.Measurement> proof) {
    long nowMicros = downtime.endMicros();
    long provedMicros = proof.map(it -> it.clampChange(downtime.sizeMicros())).orElse(0L);
    if (!hasSynchronized()) {
      // A lower bound that lacks part of the downtime is no step back.
      provedMicros = Math.clamp(downtime.sizeMicros(), 0, provedMicros);
    }
    steps = new UnconfirmedSteps(initialState, getStepDelayMicros());
    // 0.1.0 stored no time, so any earlier time may be the correct one.
    long stepMicros = hasTablesWithoutTime ? nowMicros : downtime.sizeMicros() - provedMicros;
    if (!ClusterTimes.isStep(stepMicros)) {
      // Hosts without a hardware clock boot at the time of their shutdown.
      if (proof.isEmpty() && hasSynchronized() && initialState.getBootClocksCount() > 0) {
        steps.recordPossibleDowntime(nowMicros);
      }
      return provedMicros;
    }
    if (proof.isPresent() && hasSynchronized()) {
      steps.recordMeasuredDowntime(
          stepMicros, downtime.sizeMicros(), proof.get().suspendMicros(), nowMicros);
      // The hosts that have not rebooted disagree with the others, so they may have been paused.
      if (!proof.get().isByMajority(voters.countHosts())) {
        steps.recordPossibleDowntime(nowMicros);
      }
    } else {
      steps.recordUnmeasuredDowntime(stepMicros, nowMicros);
    }
    return provedMicros;
  }

  private void confirmAgedSteps() {
    if (hasSynchronized() && !steps.getOffsets().isEmpty()) {
      steps.confirmAgedSteps(computeToleranceMicros(), getMonotonicMicros() + offsetMicros);
      forgetConfirmedSteps();
    }
  }

  private void forgetConfirmedSteps() {
    if (steps.getOffsets().isEmpty()) {
      unmeasuredDowntime = Optional.empty();
      lastStepMicros = OptionalLong.empty();
      steps.discardSuspendRemainder();
    }
  }

  private long computeToleranceMicros() {
    return StepTolerance.computeMicros(
        store.getState(),
        getStepDelayMicros(),
        TimeUnit.MICROSECONDS.convert(term.getSetting(MasterSettings.UNDO_PERIOD)));
  }

  /** A time service that slews the wall clock changes the monotonic clock alike. */
  private void recordSlew() {
    long newSlewMicros = term.getContext().environment().readBootClock().slewMicros();
    if (hasSynchronized()) {
      recordedOffsetMicros -= newSlewMicros - slewMicros;
    }
    slewMicros = newSlewMicros;
  }

  private void recordStep() {
    long nowMicros = getMonotonicMicros() + offsetMicros;
    long provedMicros = voters.consumePauseMicros(Math.max(0, offsetMicros - recordedOffsetMicros));
    long stepMicros = offsetMicros - recordedOffsetMicros - provedMicros;
    long suspendMicros = suspendDetector.consumeSuspendMicros() - provedMicros;
    // This machine may have been paused while the others were suspended.
    long otherSuspendMicros = voters.consumeSuspendMicros(Math.max(0, stepMicros));
    if (!steps.hasSuspendRemainder()) {
      suspendMicros = Math.max(suspendMicros, otherSuspendMicros);
    }
    recordedOffsetMicros = offsetMicros;
    unmeasuredDowntime = Optional.empty();
    if (!ClusterTimes.isStep(stepMicros)) {
      return;
    }
    LOGGER.warn("Cluster time has stepped by {} ms", stepMicros / 1_000);
    // One hardware clock sets both clocks after a suspend, so their agreement proves nothing.
    steps.recordStep(stepMicros, suspendMicros, nowMicros);
    lastStepMicros = OptionalLong.of(getMonotonicMicros());
  }

  /**
   * Returns true if the last step has turned out to follow a reboot of most hosts, during which
   * this one may have been paused. A heartbeat reports the clock before a poll reports the reboot.
   */
  private boolean applyRebootBeforeStep() {
    if (lastStepMicros.isEmpty()
        || !voters
            .getBootClocks()
            .hasMassRebootAround(lastStepMicros.getAsLong() * 1_000, voters.countHosts())) {
      return false;
    }
    steps.recordPossibleDowntime(lastStepMicros.getAsLong() + offsetMicros);
    lastStepMicros = OptionalLong.empty();
    return true;
  }

  private void storeTimeIfDue(boolean hasChanged) {
    long timeMicros = getMonotonicMicros() + offsetMicros;
    MetadataState metadata = store.getState();
    if (!hasChanged && hasStoredTime) {
      if (!voters.getBootClocks().consumeNewClock()
          && Math.abs(timeMicros - metadata.getClusterTimeMicros()) < STORE_INTERVAL_MICROS) {
        return;
      }
      // Periodic commits would exhaust the disk space that a purge needs.
      if (hasOnlyMetadataReserve.getAsBoolean()) {
        isStoreDeferred = true;
        return;
      }
    }
    hasStoredTime = true;
    term.runInBackground(
        store.update(
            edit -> {
              if (!metadata.getClockState().hasOffsets()) {
                long maxTimeMicros = hasSynchronized() ? timeMicros : Long.MAX_VALUE;
                ClockMigration.finalizeSchemas(metadata, maxTimeMicros, edit);
              }
              putClockRows(edit);
            }),
        "storing the cluster time");
  }

  /** Only for this class's own edits: that of another component may have changed the counters. */
  private void putClockRows(MetadataEdit edit) {
    putTimeRows(edit);
    IdCounters counters = store.getState().getCounters();
    LifetimeExtensionState extensions = steps.getExtensions().toMessage();
    if (!extensions.equals(counters.getLifetimeExtensions())) {
      edit.putRow(MetadataRows.of(counters.toBuilder().setLifetimeExtensions(extensions).build()));
    }
  }

  private void putTimeRows(MetadataEdit edit) {
    isStoreDeferred = false;
    long nowNanos = term.getNowNanos();
    long uptimeMicros = nowNanos / 1_000 + uptimeOffsetMicros + provedDowntimeMicros;
    edit.putRow(MetadataRows.ofClusterTime(nowNanos / 1_000 + offsetMicros));
    edit.putRow(
        MetadataRows.of(
            steps.toBuilder()
                .setUptimeMicros(uptimeMicros)
                .addAllBootClocks(listBootClockSamples(nowNanos, uptimeMicros))
                .build()));
  }

  /**
   * Returns readings that omit each downtime and suspend that the time omits, so that the next term
   * can measure it.
   */
  private List<BootClockSample> listBootClockSamples(long nowNanos, long uptimeMicros) {
    if (hasSynchronized() && !isSuspendAwaitingVote()) {
      return voters.sampleBootClocks(nowNanos);
    }
    ClockState previous = hasSynchronized() ? store.getState().getClockState() : initialState;
    return BootClocks.advanceSamples(
        previous.getBootClocksList(), uptimeMicros - previous.getUptimeMicros());
  }

  private boolean isSuspendAwaitingVote() {
    return reportedLagMicros + jumpDetector.measureJumpMicros() > 0
        && suspendDetector.hasUnconsumedSuspend();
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
    long pauseLagMicros = voters.computePauseLagMicros();
    if (pauseLagMicros > 0 && hasSynchronized() && !ClusterTimes.isStep(maxLagMicros)) {
      return "a host has measured a pause of %d s that cluster time lacks; correct the clocks, or if they are correct, run 'regionstore clock confirm --time TIME'"
          .formatted(pauseLagMicros / 1_000_000);
    }
    return "no majority of the known hosts confirms the time; correct the clocks, and start the unresponsive processes %s or declare them lost"
        .formatted(voters.listUnresponsiveNames());
  }

  private long getMonotonicMicros() {
    return term.getNowNanos() / 1_000;
  }
}
