package io.regionstore.master.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.master.clock.ClockVoters;
import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.store.GrowthLimiter;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RowChange;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecentRegionIds;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegisterRequest;
import io.regionstore.protocol.RegisterResponse;
import io.regionstore.protocol.TableSchema;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The rest of the master's view of the region servers. It connects the {@link ServerRegistry},
 * {@link HeartbeatSender}, {@link ReportCollector}, {@link SchemaBarrier} and {@link HealthPolicy}.
 */
public final class ServerMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerMonitor.class);

  // A new table avoids unhealthy processes up to the larger of these.
  private static final int MAX_AVOIDED_PROCESS_COUNT = 3;
  private static final double MAX_AVOIDED_PROCESS_SHARE = 0.1;

  /** The size of each list of regions that a takeover opens first. */
  public static final int MAX_PRIORITY_REGION_COUNT = 8_192;

  /**
   * In a larger cluster, only a region's old and new owner learn of its move before their next
   * periodic heartbeat. See journal/decisions/lean-servers.md.
   */
  private static final int MAX_BROADCAST_SERVER_COUNT = 32;

  private final MasterTerm term;
  private final MetadataStore store;
  private final MapPublisher publisher;
  private final ClusterClock clock;
  private final GrowthLimiter growthLimiter;
  private final FailoverProbes probes;
  private final FailureDetector detector;
  private final ServerRegistry registry;
  private final ReportCollector reports;
  private final SchemaBarrier barrier;
  private final HeartbeatSender heartbeats;
  private final HealthPolicy policy;
  private final FenceGate fenceGate;
  private final LeaderConnectivity connectivity;
  private final ReplayPeriod replayPeriod;
  private final RecentRegionIds locatedRegionIds = new RecentRegionIds(MAX_PRIORITY_REGION_COUNT);
  private final List<LongConsumer> silenceListeners = new ArrayList<>();

  public ServerMonitor(
      MasterTerm term,
      MetadataStore store,
      MapPublisher publisher,
      ClusterClock clock,
      ClockVoters clockVoters,
      GrowthLimiter growthLimiter,
      FailoverProbes probes) {
    this.term = term;
    this.store = store;
    this.publisher = publisher;
    this.clock = clock;
    this.growthLimiter = growthLimiter;
    this.probes = probes;
    detector = probes.getDetector();
    registry = new ServerRegistry(term, store);
    reports = new ReportCollector(term, store.getState());
    barrier = new SchemaBarrier(term, registry);
    var parts =
        new HeartbeatSender.Parts(
            registry, detector, reports, new MapPropagator(publisher), barrier, locatedRegionIds);
    heartbeats = new HeartbeatSender(term, parts, clock, clockVoters, growthLimiter);
    policy =
        new HealthPolicy(
            registry,
            detector,
            new MasterObservations(term, store, probes.getFileService()),
            term.getSetting(MasterSettings.FAILURE_TIMEOUT));
    var discovery = new ServerDiscovery(term.getContext());
    fenceGate = new FenceGate(term, registry, detector, discovery);
    connectivity = new LeaderConnectivity(term, registry, detector, policy, discovery);
    replayPeriod = new ReplayPeriod(term::getNowNanos);
  }

  public void start() {
    registry.addStoredServers();
    registry.getSessions().forEach(reports::scheduleFirstReport);
    registry.addDeathListener(_ -> barrier.completeWaiters());
    detector.setListener(new DetectorListener());
    store.addListener(this::publishChanges);
    probes.listFailedServerIds().stream()
        .flatMap(serverId -> Stream.ofNullable(findSession(serverId)))
        .forEach(
            session -> registry.declareDead(session, "it was silent during the master's failover"));
    Duration interval = term.getSetting(MasterSettings.HEARTBEAT_INTERVAL);
    term.runPeriodically(interval, () -> runRound(interval));
    term.runInBackground(
        clock.awaitAvailable().thenRun(heartbeats::pushMap), "the first map update");
  }

  /** Calls {@code listener} after each report. A new server's first response includes one. */
  public void addReportListener(Consumer<ServerSession> listener) {
    reports.addListener(listener);
  }

  /** Passes the id of each server that is declared dead to {@code listener}. */
  public void addDeathListener(LongConsumer listener) {
    registry.addDeathListener(listener);
  }

  /**
   * Passes the id of each server whose verdict is withheld to {@code listener}, once per outage.
   */
  public void addUnreachabilityListener(LongConsumer listener) {
    registry.addUnreachabilityListener(listener);
  }

  /** Passes the id of each server that falls silent to {@code listener}. No verdict need follow. */
  public void addSilenceListener(LongConsumer listener) {
    silenceListeners.add(listener);
  }

  public CompletableFuture<RegisterResponse> register(RegisterRequest request) {
    return registry
        .registerServer(request)
        .thenApply(
            session -> {
              // The process may be a new one, without a connection for probes.
              detector.probePeer(session.getProcessAddress());
              term.schedule(Duration.ZERO, () -> checkPredecessor(session));
              return RegisterResponse.newBuilder().setServerId(session.getId()).build();
            });
  }

  /** After a restart, a heartbeat shows that the shard's earlier incarnation has ended. */
  private void checkPredecessor(ServerSession successor) {
    if (!successor.isDead()
        && registry.getProcess(successor).shards.stream()
            .anyMatch(it -> it.address.equals(successor.address) && registry.mayBeServing(it))) {
      term.runInBackground(heartbeats.fetchReports(registry.getProcess(successor)), "heartbeat");
    }
  }

  public @Nullable ServerSession findSession(long serverId) {
    return registry.findSession(serverId);
  }

  /** Returns the servers that have responded in this term, in id order. */
  public List<ServerSession> listJoinedServers() {
    return registry.getSessions().stream().filter(ServerSession::isJoined).toList();
  }

  /** Returns the joined servers, grouped by the process whose shards they are. */
  public Collection<List<ServerSession>> listJoinedProcesses() {
    return listJoinedServers().stream()
        .collect(
            Collectors.groupingBy(
                session -> session.record.getAddress(), LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** Returns the healthy servers or, if there is none, the degraded ones, in id order. */
  public List<ServerSession> listAssignableServers() {
    List<ServerSession> servers = listUndrainedServers(HealthPolicy.Health.HEALTHY);
    return servers.isEmpty() ? listUndrainedServers(HealthPolicy.Health.DEGRADED) : servers;
  }

  /**
   * Returns the servers for the regions of a new table. A state that many processes share is mostly
   * brief, as during their start, while a placement without them takes minutes to even out.
   */
  public List<ServerSession> listCreationTargets() {
    List<ServerSession> healthyServers = listAssignableServers();
    List<ServerSession> servers = listUndrainedServers(ServerSession::isJoined);
    long processCount = countProcesses(servers);
    if (healthyServers.isEmpty()
        || processCount - countProcesses(healthyServers)
            <= Math.max(MAX_AVOIDED_PROCESS_COUNT, MAX_AVOIDED_PROCESS_SHARE * processCount)) {
      return healthyServers;
    }
    LOGGER.info(
        "placing a new table on all servers, whose health is {} with the symptoms {}",
        servers.stream().collect(Collectors.groupingBy(policy::getHealth, Collectors.counting())),
        servers.stream().flatMap(it -> it.nanosBySymptom.keySet().stream()).distinct().toList());
    return servers;
  }

  private static long countProcesses(List<ServerSession> servers) {
    return servers.stream().map(ServerSession::getProcessAddress).distinct().count();
  }

  /**
   * Returns the assignable servers. If there is none and the disks are full, returns those whose
   * stall no partition explains: a region opens and serves reads without an append.
   */
  public List<ServerSession> listTakeoverTargets() {
    List<ServerSession> servers = listAssignableServers();
    if (!servers.isEmpty() || !probes.getFileService().hasFullLogDisks()) {
      return servers;
    }
    List<String> unreachableNames = probes.getFileService().getDirectory().listMissedServerNames();
    return listUndrainedServers(HealthPolicy.Health.STALLED).stream()
        .filter(server -> unreachableNames.containsAll(server.unreachableFileServerNames))
        .toList();
  }

  /** Returns the stopping servers, whose regions must all move. */
  public List<ServerSession> listServersToDrain() {
    return registry.getSessions().stream().filter(ServerSession::isDraining).toList();
  }

  /**
   * Returns the number of owners whose verdicts wait for another server (see {@link FenceGate}), or
   * for a heartbeat to the incarnation that has registered at their address.
   */
  public int countUnreachableOwners() {
    Map<Address, Long> lastIdsByAddress =
        registry.getSessions().stream()
            .collect(Collectors.toMap(session -> session.address, ServerSession::getId, Math::max));
    return (int)
        registry.getSessions().stream()
            .filter(
                session ->
                    session.isUnreachable()
                        || (!session.isJoined()
                            && session.getId()
                                < lastIdsByAddress.getOrDefault(session.address, 0L)))
            .filter(registry::ownsRegions)
            .count();
  }

  public boolean isStalled(ServerSession server) {
    return policy.isStalled(server);
  }

  public List<ServerSession> listStalledServers() {
    return registry.getSessions().stream().filter(policy::isStalled).toList();
  }

  /** Describes the calls to file servers that need a relay, for {@code check}. */
  public List<String> listRelayWarnings() {
    var namesByCaller = new TreeMap<String, Set<String>>();
    probes.getFileService().getDirectory().getServers().stream()
        .filter(RemoteServer::isRelayed)
        .forEach(
            it ->
                namesByCaller
                    .computeIfAbsent(term.getContext().name(), _ -> new TreeSet<>())
                    .add(it.getName()));
    registry.getSessions().stream()
        .filter(it -> !it.relayedFileServerNames.isEmpty())
        .forEach(
            it ->
                namesByCaller
                    .computeIfAbsent(it.record.getName(), _ -> new TreeSet<>())
                    .addAll(it.relayedFileServerNames));
    return namesByCaller.entrySet().stream()
        .map(
            it ->
                "%s reaches the file servers %s only through another one: repair those links"
                    .formatted(it.getKey(), it.getValue()))
        .toList();
  }

  /**
   * Returns whether only some servers have sent this term the two reports that give their rates.
   */
  public boolean areRatesIncomplete() {
    return reports.areRatesIncomplete();
  }

  public Duration getReportInterval() {
    return reports.getReportInterval();
  }

  public void recordTakeover(long newOwnerId) {
    replayPeriod.recordTakeover();
    detector.recordTakeover();
    requireNonNull(findSession(newOwnerId)).latency.beginGracePeriod();
  }

  /** Has the regions of a live server recovered as after its death. It then registers again. */
  public void fenceSlowServer(ServerSession session, String reason) {
    registry.declareDead(session, reason);
  }

  public GrowthRestriction getGrowthRestriction() {
    return growthLimiter.getRestriction();
  }

  public ReplayPeriod getReplayPeriod() {
    return replayPeriod;
  }

  /** Returns the stall that the log of a live server had at its last heartbeat, or zero. */
  public Duration getLogStallDuration(long serverId) {
    ServerSession session = findSession(serverId);
    return session == null ? Duration.ZERO : session.getLogStall();
  }

  /** Returns whether most processes have responded to no heartbeat for {@code duration}. */
  public boolean areMostProcessesUnresponsive(Duration duration) {
    List<ProcessSession> processes = registry.listProcesses();
    return 2
            * processes.stream()
                .filter(it -> detector.isUnresponsiveFor(it.address, duration))
                .count()
        > processes.size();
  }

  /** Returns the failure timeout, or more after a delay that most servers have survived. */
  public Duration computeSharedTimeout() {
    return detector.computeSharedTimeout();
  }

  /** Returns what a standby adds to its timeouts because most servers have just been late. */
  public Duration computeSharedSilenceTimeout() {
    return detector.computeSharedSilenceTimeout();
  }

  /** See {@link HealthPolicy#canServeWithNewConnections}. */
  public boolean canServeWithNewConnections() {
    return policy.canServeWithNewConnections();
  }

  /** Returns the regions that clients have looked up last, at any server. */
  public RecentRegionIds getLocatedRegionIds() {
    return locatedRegionIds;
  }

  /** Returns whether a failure would delay many requests. */
  public boolean hasBusyProcess() {
    return registry.listProcesses().stream().anyMatch(ProcessSession::isBusy);
  }

  /** Returns when a server without regions last joined in this term. */
  public OptionalLong getLastJoinNanos() {
    return heartbeats.getLastJoinNanos();
  }

  public LeaderConnectivity getConnectivity() {
    return connectivity;
  }

  /**
   * Completes once no server can acknowledge a request under an earlier schema: each has the
   * present map, or its log is fenced. Fails with {@code OUTCOME_UNKNOWN} after a timeout.
   */
  public CompletableFuture<Void> awaitMapPropagated() {
    return fenceOnDemand(awaitMapWithoutForcingFences());
  }

  /**
   * As {@link #awaitMapPropagated}, for work that no caller waits for. It does not make a master
   * that reaches no server fence them all.
   */
  public CompletableFuture<Void> awaitMapWithoutForcingFences() {
    heartbeats.pushMap();
    return barrier.awaitSchemas(publisher.getMap().getVersion());
  }

  /**
   * Completes once each server that {@link #callServer} can reach has the present map. It awaits no
   * fence. Fails with {@code UNAVAILABLE} after a timeout.
   */
  public CompletableFuture<Void> awaitMapOnLiveServers() {
    heartbeats.pushMap();
    return barrier.awaitLiveSchemas(publisher.getMap().getVersion());
  }

  /** See {@link FenceGate#openDuring}. */
  <T> CompletableFuture<T> fenceOnDemand(CompletableFuture<T> change) {
    return fenceGate.openDuring(change);
  }

  /**
   * Completes once every server that may be serving has the present map, or is dead. A large
   * cluster waits for its periodic heartbeats.
   */
  public CompletableFuture<Void> awaitLocationsPropagated() {
    if (!isTooLargeForBroadcasts()) {
      heartbeats.pushMap();
    }
    return barrier.awaitLocations(publisher.getMap().getVersion());
  }

  /** Makes schema changes wait for the fence of a server that an earlier term has revoked. */
  public void recordUnfencedServer(long serverId) {
    registry.recordUnfencedServer(serverId);
  }

  /** Returns the live servers, and the dead ones that can still acknowledge requests. */
  List<Long> listUnfencedServerIds() {
    return Stream.concat(
            registry.getSessions().stream().map(ServerSession::getId),
            registry.getMapVersionsByUnfencedId().keySet().stream())
        .toList();
  }

  boolean isUnfenced(long serverId) {
    return findSession(serverId) != null
        || registry.getMapVersionsByUnfencedId().containsKey(serverId);
  }

  public void recordFence(long serverId) {
    registry.recordFence(serverId);
    barrier.completeWaiters();
  }

  /** Returns the durable version of a table's schema, or 0 if it has none. */
  public int getSchemaVersion(long tableId) {
    TableSchema schema = publisher.getMap().findSchema(tableId);
    return schema == null ? 0 : schema.getVersion();
  }

  /** Completes once every live server has a current report, or has failed to send one. */
  public CompletableFuture<Void> refreshReports() {
    return Futures.awaitAll(
        registry.listProcesses().stream()
            .filter(process -> process.shards.stream().anyMatch(registry::mayBeServing))
            .filter(process -> process.shards.stream().anyMatch(reports::isReportStale))
            .map(heartbeats::fetchReports)
            .toList());
  }

  /** Makes the next periodic heartbeat to {@code serverId} request a report. */
  public void requestReport(long serverId) {
    ServerSession session = findSession(serverId);
    // A server that lacks a schema would only reject its regions again.
    if (session != null && session.getMapVersion() >= publisher.getLastSchemaChangeVersion()) {
      reports.markReportDue(session);
    }
  }

  /** Returns whether the owner of {@code record} is alive, and last reported it as open. */
  public boolean isServed(RegionRecord record) {
    ServerSession owner = findSession(record.getOwnerId());
    return owner != null && owner.load.isServing(record.getRegionId());
  }

  /**
   * Calls a region server. Fails with {@code UNAVAILABLE} if the server is dead or no longer has
   * the region, because the caller must then read the metadata again.
   */
  public <Q, R> CompletableFuture<R> callServer(
      long serverId, RpcMethod<Q, R> method, Q request, Duration timeout) {
    ServerSession session = findSession(serverId);
    if (session == null) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE,
          "serverId=" + serverId + " is dead, and its regions await an owner");
    }
    CompletableFuture<R> response =
        term.getContext().transport().call(session.address, method, request, timeout);
    return term.bind(session.pendingCalls.track(response))
        .exceptionallyCompose(
            failure ->
                switch (StoreException.getCode(failure)) {
                  case NOT_FOUND, FENCED, CONNECTION_REFUSED ->
                      Futures.fail(
                          ErrorCode.UNAVAILABLE,
                          session.record.getName() + ": " + Futures.unwrap(failure).getMessage());
                  default -> failedFuture(failure);
                });
  }

  private List<ServerSession> listUndrainedServers(HealthPolicy.Health health) {
    return listUndrainedServers(it -> policy.getHealth(it) == health);
  }

  private List<ServerSession> listUndrainedServers(Predicate<ServerSession> condition) {
    Set<String> drainingAddresses =
        listServersToDrain().stream().map(it -> it.record.getAddress()).collect(Collectors.toSet());
    return registry.getSessions().stream()
        .filter(it -> condition.test(it) && !drainingAddresses.contains(it.record.getAddress()))
        .toList();
  }

  private boolean isTooLargeForBroadcasts() {
    return registry.getSessions().size() > MAX_BROADCAST_SERVER_COUNT;
  }

  private void publishChanges(List<RowChange> changes) {
    publisher.publishChanges(changes);
    List<RowChange> ownerChanges = changes.stream().filter(RowChange::isOwnerChange).toList();
    // A dead owner redirects no client, so its clients wait for the lookup servers.
    if (ownerChanges.stream()
        .anyMatch(
            it ->
                !isTooLargeForBroadcasts()
                    || findSession(it.oldRow().getRegion().getOwnerId()) == null)) {
      registry.listProcesses().forEach(heartbeats::pushLocations);
    } else {
      ownerChanges.stream()
          .flatMap(change -> Stream.of(change.oldRow(), change.newRow()))
          .flatMap(row -> Stream.ofNullable(findSession(row.getRegion().getOwnerId())))
          .forEach(owner -> heartbeats.pushLocations(registry.getProcess(owner)));
    }
  }

  private void runRound(Duration interval) {
    policy.advanceSymptoms(interval, getReportInterval()).forEach(fenceGate::applyVerdict);
    connectivity.updateReport();
    publisher.publishServers(
        registry.getSessions().stream()
            .filter(registry::mayBeServing)
            .map(session -> session.record));
    heartbeats.runRound();
  }

  private final class DetectorListener implements FailureDetector.Listener {
    @Override
    public void handleSilence(Address address) {
      if (term.isActive()) {
        registry
            .listShards(address)
            .forEach(shard -> silenceListeners.forEach(it -> it.accept(shard.getId())));
      }
    }

    @Override
    public void handleDisconnection(Address address) {
      if (term.isActive()) {
        registry.listShards(address).stream()
            .findFirst()
            .ifPresent(shard -> heartbeats.checkForExit(registry.getProcess(shard)));
      }
    }

    @Override
    public void checkFailures() {
      if (term.isActive()) {
        policy.findUnresponsiveServers().forEach(fenceGate::applyVerdict);
      }
    }
  }
}
