package io.regionstore.master.balance;

import static java.util.Objects.requireNonNull;

import io.regionstore.master.balance.BalancePlanner.Capacity;
import io.regionstore.master.balance.BalancePlanner.Move;
import io.regionstore.master.balance.BalanceSnapshot.Health;
import io.regionstore.master.balance.RegionMover.Reason;
import io.regionstore.master.membership.Placement;
import io.regionstore.master.membership.ReplayPeriod;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.membership.ServerSession;
import io.regionstore.master.membership.ServerWeight;
import io.regionstore.master.membership.SlowServerDetector;
import io.regionstore.master.membership.SlowStart;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.MetricSink;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Decides which regions move, for every {@link Reason}. See journal/decisions/slow-servers.md. */
public final class Balancer {
  private static final Duration BALANCE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration DRAIN_INTERVAL = Duration.ofMillis(50);
  private static final int MAX_DRAIN_MOVES_PER_SERVER = 512;

  /** A JVM that has served nothing interprets its requests, so a full share would stall on it. */
  private static final int MAX_FIRST_MOVES_PER_PROCESS = 2;

  /**
   * Evictions may exceed the limit on moves by this factor, so that a whole host drains at once.
   */
  private static final int EVICTION_LIMIT_FACTOR = 8;

  /** If more processes have overdue evictions, the moves themselves overload the cluster. */
  private static final int MAX_STALLED_PROCESS_COUNT = 2;

  /** It expires in the round after the one that started the eviction. */
  private static final Duration EVICTION_TIMEOUT = BALANCE_INTERVAL.multipliedBy(3).dividedBy(4);

  private final MasterTerm term;
  private final MetadataState state;
  private final ServerMonitor monitor;
  private final RegionMover mover;
  private final RegionCooldowns regionCooldowns;
  private final SlowServerDetector slowServerDetector;
  private final DrainFailures drainFailures = new DrainFailures();
  private CompletableFuture<Void> planning = Futures.completedVoid();
  private long fencedServerCount;

  public Balancer(MasterTerm term, MetadataState state, ServerMonitor monitor) {
    this.term = term;
    this.state = state;
    this.monitor = monitor;
    regionCooldowns = new RegionCooldowns(term::getNowNanos);
    mover = new RegionMover(term, monitor, regionCooldowns);
    slowServerDetector = new SlowServerDetector(monitor);
  }

  public void start() {
    monitor.addReportListener(new SlowStart(state, monitor)::handleReport);
    term.runPeriodically(DRAIN_INTERVAL, this::drainServers);
    term.runPeriodically(BALANCE_INTERVAL, regionCooldowns::removeExpired);
    term.runPeriodically(BALANCE_INTERVAL, this::balanceServers);
  }

  /**
   * Makes one attempt at an operator's move, which the balancer then leaves in effect for a time.
   */
  public CompletableFuture<Void> moveManually(RegionRecord record, long targetId) {
    regionCooldowns.recordManualMove(record.getRegionId());
    return moveIfElsewhere(record, targetId, Reason.MANUAL);
  }

  /** Makes one attempt to move a region to the owner of the region that it is to merge with. */
  public CompletableFuture<Void> moveForMerge(RegionRecord record, long targetId) {
    regionCooldowns.recordBalanceMove(record.getRegionId());
    return moveIfElsewhere(record, targetId, Reason.MERGE);
  }

  /** Starts a move to a server that reaches the region's files, and pins it like a manual one. */
  void moveToFiles(RegionRecord record, long targetId) {
    if (!mover.isMoving(record.getRegionId())) {
      regionCooldowns.recordManualMove(record.getRegionId());
      mover.startRelayedMove(
          new Move(record.getRegionId(), record.getOwnerId(), targetId), Reason.DRAIN);
    }
  }

  private CompletableFuture<Void> moveIfElsewhere(
      RegionRecord record, long targetId, Reason reason) {
    return record.getOwnerId() == targetId
        ? Futures.completedVoid()
        : mover.moveRegion(new Move(record.getRegionId(), record.getOwnerId(), targetId), reason);
  }

  public void reportMetrics(MetricSink sink) {
    slowServerDetector.reportMetrics(sink);
    mover.reportMetrics(sink);
    sink.addCounter(
        "balancer.fenced.shards",
        "Shards that were fenced because they were too slow to move their regions",
        (double) fencedServerCount);
  }

  private void balanceServers() {
    if (!term.getSetting(MasterSettings.BALANCER_ENABLED)) {
      // No sample would end a demotion, and placement would avoid that server forever.
      monitor.listJoinedServers().forEach(server -> server.weight.resetWeight());
      return;
    }
    slowServerDetector.updateWeights(mover.listMovingServerIds());
    // Replays stall their whole hosts. Each fence would add another, and each move a flush.
    ReplayPeriod replayPeriod = monitor.getReplayPeriod();
    if (!replayPeriod.isActive()) {
      fenceStalledServers();
    }
    if (!planning.isDone()) {
      return;
    }
    BalanceSnapshot snapshot = takeSnapshot();
    int moveLimit = term.getSetting(MasterSettings.BALANCER_MAX_MOVES);
    int evictionLimit = Math.clamp((long) EVICTION_LIMIT_FACTOR * moveLimit, 0, Integer.MAX_VALUE);
    int pendingCount = mover.listPendingMoves().size();
    int maxMoveCount =
        replayPeriod.isBalancingSuspended() || monitor.areRatesIncomplete()
            ? 0
            : moveLimit - pendingCount;
    planning =
        term.computeInBackground(
                () -> snapshot.computePlan(evictionLimit - pendingCount, maxMoveCount))
            .thenAccept(this::executePlan);
    term.runInBackground(planning, "balancing");
  }

  /**
   * A move needs flushes by its source, which a stalled server with a backlog does not finish.
   * Other servers replay its log sooner.
   */
  private void fenceStalledServers() {
    Map<Long, List<Move>> overdueMovesBySourceId =
        mover.listPendingMoves().stream()
            .filter(pending -> pending.reason() == Reason.EVICTION)
            .filter(
                pending -> term.getNowNanos() - pending.startNanos() > EVICTION_TIMEOUT.toNanos())
            .map(RegionMover.PendingMove::move)
            .collect(Collectors.groupingBy(Move::sourceId));
    long sourceProcessCount =
        overdueMovesBySourceId.keySet().stream()
            .flatMap(serverId -> Stream.ofNullable(monitor.findSession(serverId)))
            .map(server -> server.record.getAddress())
            .distinct()
            .count();
    if (sourceProcessCount > MAX_STALLED_PROCESS_COUNT) {
      return;
    }
    overdueMovesBySourceId.forEach(
        (serverId, moves) -> {
          ServerSession server = monitor.findSession(serverId);
          // The planner has found capacity for the regions that are moving, and for no others.
          if (server != null
              && server.weight.isSlow()
              && server.weight.getValue() == 0
              && slowServerDetector.isStalledByPauses(server)
              && 2 * moves.size() > state.getOwnedRegions(serverId).size()) {
            moves.forEach(move -> regionCooldowns.recordEviction(move.regionId()));
            fencedServerCount++;
            monitor.fenceSlowServer(
                server, "it is stalled, and %d evictions have timed out".formatted(moves.size()));
          }
        });
  }

  private BalanceSnapshot takeSnapshot() {
    Set<Long> busyServerIds = mover.listBusyServerIds();
    var unevictableRegionIds = new HashSet<>(regionCooldowns.listUnevictableRegionIds());
    mover
        .listPendingMoves()
        .forEach(pending -> unevictableRegionIds.add(pending.move().regionId()));
    return new BalanceSnapshot(
        listMoveTargets().stream()
            .map(
                server ->
                    new BalanceSnapshot.Server(
                        server.load,
                        new Capacity(
                            server.weight.getValue(),
                            server.latency.getLastSample().utilization(),
                            server.weight.isSaturated()),
                        getHealth(server.weight),
                        state.getOwnedRegions(server.getId()).size(),
                        busyServerIds.contains(server.getId())))
            .toList(),
        mover.listTransfers(),
        unevictableRegionIds,
        regionCooldowns.listPinnedRegionIds());
  }

  private static Health getHealth(ServerWeight weight) {
    if (weight.isSlow()) {
      return Health.SLOW;
    }
    return weight.canTakeLoad() ? Health.NORMAL : Health.SUSPECT;
  }

  /** Starts the moves of {@code plan} that are still valid. */
  private void executePlan(BalanceSnapshot.Plan plan) {
    Map<Long, ServerSession> targetsById =
        listMoveTargets().stream()
            .collect(Collectors.toMap(ServerSession::getId, server -> server));
    var moveCountsByTargetId = new HashMap<Long, Integer>();
    for (Move move : plan.moves()) {
      ServerSession target = targetsById.get(move.targetId());
      if (target == null || !canStartMove(move)) {
        continue;
      }
      if (plan.reason() == Reason.EVICTION) {
        mover.startMove(move, Reason.EVICTION);
      } else if (!regionCooldowns.isPinned(move.regionId())
          && (!isUnusedProcess(target)
              || moveCountsByTargetId.merge(target.getId(), 1, Integer::sum)
                  <= MAX_FIRST_MOVES_PER_PROCESS)) {
        regionCooldowns.recordBalanceMove(move.regionId());
        mover.startMove(move, Reason.BALANCE);
      }
    }
  }

  private boolean canStartMove(Move move) {
    RegionRecord record = state.findRegion(move.regionId());
    return record != null
        && record.getOwnerId() == move.sourceId()
        && !mover.isMoving(move.regionId());
  }

  private static boolean isUnusedProcess(ServerSession server) {
    return server.isNewProcess() && server.load.regionsById().isEmpty();
  }

  /** A server that has no cluster map yet knows no table, and would reject every region. */
  private List<ServerSession> listMoveTargets() {
    return monitor.listAssignableServers().stream()
        .filter(server -> server.getMapVersion() > 0)
        .toList();
  }

  private void drainServers() {
    List<ServerSession> sources = monitor.listServersToDrain();
    drainFailures.retainSources(sources);
    List<ServerSession> targets =
        sources.isEmpty()
            ? List.of()
            : listMoveTargets().stream().filter(it -> !sources.contains(it)).toList();
    if (targets.isEmpty()) {
      return;
    }
    var sharedPlacement = new Placement(state, targets);
    for (ServerSession source : sources) {
      List<ServerSession> sourceTargets = drainFailures.selectTargets(source.getId(), targets);
      if (sourceTargets.isEmpty()) {
        continue;
      }
      Placement placement =
          sourceTargets.size() == targets.size()
              ? sharedPlacement
              : new Placement(state, sourceTargets);
      // The regions that are moving stay among the first ones until their commits.
      state.getOwnedRegions(source.getId()).stream()
          .limit(MAX_DRAIN_MOVES_PER_SERVER)
          .filter(record -> !mover.isMoving(record.getRegionId()))
          .map(record -> new Move(record.getRegionId(), source.getId(), placement.chooseServerId()))
          .toList()
          .forEach(this::startDrainMove);
    }
  }

  private void startDrainMove(Move move) {
    ServerSession target = requireNonNull(monitor.findSession(move.targetId()));
    mover.startMove(move, Reason.DRAIN, () -> drainFailures.recordFailure(move.sourceId(), target));
  }
}
