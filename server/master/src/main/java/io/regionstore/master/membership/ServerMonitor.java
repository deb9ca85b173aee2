package io.regionstore.master.membership;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.master.clock.ClockVoters;
import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.store.GrowthLimiter;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.RowChange;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecentRegionIds;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.GrowthRestriction;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.HeartbeatResponse;
import io.regionstore.protocol.MemtableUsage;
import io.regionstore.protocol.RegionRecord;
import io.regionstore.protocol.RegionState;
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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Registers region servers, sends them heartbeats with the cluster time and map, gathers their
 * reports, and declares them dead.
 */
public final class ServerMonitor {
  /** The size of each list of regions that a takeover opens first. */
  public static final int MAX_PRIORITY_REGION_COUNT = 8_192;

  private static final Logger LOGGER = LoggerFactory.getLogger(ServerMonitor.class);
  private static final Duration MIN_REPORT_INTERVAL = Duration.ofSeconds(1);

  /** Bounds the periodic reports at 50,000 regions a second. */
  private static final Duration REPORT_INTERVAL_PER_REGION = Duration.ofNanos(20_000);

  /**
   * In a larger cluster, only a region's old and new owner learn of its move before their next
   * periodic heartbeat. See journal/lean-servers.md.
   */
  private static final int MAX_BROADCAST_SERVER_COUNT = 32;

  /** Above the longest failure timeout with default settings. */
  private static final Duration PROPAGATION_TIMEOUT = Duration.ofSeconds(20);

  private final MasterTerm term;
  private final MetadataStore store;
  private final MapPublisher publisher;
  private final MapPropagator propagator;
  private final ClusterClock clock;
  private final ClockVoters clockVoters;
  private final GrowthLimiter growthLimiter;
  private final Duration heartbeatInterval;
  private final Duration heartbeatTimeout;
  private final FailureDetector detector;
  private final ConnectivityDetector connectivity;
  private final InvalidCertificateDetector certificates = new InvalidCertificateDetector();
  private final FileServerPartitionDetector partitions = new FileServerPartitionDetector();
  private final SharedDiskStallDetector diskStalls = new SharedDiskStallDetector();
  private final StalledLogDetector logStalls = new StalledLogDetector();
  private final StandbyReports standbyReports;
  private final Map<Long, ServerSession> sessionsById = new TreeMap<>();
  private long totalMemtableBytes;
  private final List<Consumer<ServerSession>> reportListeners = new ArrayList<>();
  private LongConsumer deathListener = _ -> {};
  private final Map<Address, ServerWeight> weightsByAddress = new HashMap<>();
  private final ReplayPeriod replayPeriod;
  private final RecentRegionIds locatedRegionIds = new RecentRegionIds(MAX_PRIORITY_REGION_COUNT);
  private long lastJoinNanos;
  private BooleanSupplier hasFullLogDisks = () -> false;

  /** The dead servers that can still acknowledge requests, each with its last known map version. */
  private final Map<Long, Long> mapVersionsByUnfencedId = new TreeMap<>();

  private final MapWaiters locationWaiters = new MapWaiters(this::isPropagated);
  private final MapWaiters schemaWaiters =
      new MapWaiters(mapVersion -> streamOutdatedServerIds(mapVersion).findAny().isEmpty());

  public ServerMonitor(
      MasterTerm term,
      MetadataStore store,
      MapPublisher publisher,
      ClusterClock clock,
      ClockVoters clockVoters,
      GrowthLimiter growthLimiter) {
    this.term = term;
    this.store = store;
    this.publisher = publisher;
    this.clock = clock;
    this.clockVoters = clockVoters;
    this.growthLimiter = growthLimiter;
    propagator = new MapPropagator(publisher);
    heartbeatInterval = term.getSetting(MasterSettings.HEARTBEAT_INTERVAL);
    Duration failureTimeout = term.getSetting(MasterSettings.FAILURE_TIMEOUT);
    heartbeatTimeout = failureTimeout.multipliedBy(2);
    detector = new FailureDetector(heartbeatInterval, failureTimeout, term.getNowNanos());
    lastJoinNanos = term.getNowNanos();
    connectivity = new ConnectivityDetector(term, store);
    standbyReports = new StandbyReports(term);
    replayPeriod = new ReplayPeriod(term::getNowNanos);
  }

  public void start(FailoverProbes probes) {
    partitions.watchFileServers(probes.getFileService().getDirectory());
    diskStalls.watchFileServers(probes.getFileService().getDirectory());
    logStalls.watchFileServers(probes.getFileService().getDirectory(), term.getNowNanos());
    certificates.watchFileServers(probes.getFileService().getDirectory());
    hasFullLogDisks = probes.getFileService()::hasFullLogDisks;
    for (ServerRecord server : store.getState().getServers()) {
      addSession(server).isFromEarlierTerm = true;
      detector.addUnresponsiveTime(
          server.getServerId(), probes.getUnresponsiveDuration(server.getServerId()));
    }
    connectivity.startProbing();
    store.addListener(this::publishChanges);
    term.runPeriodically(heartbeatInterval, this::runHeartbeatRound);
    term.runInBackground(clock.awaitAvailable().thenRun(this::pushMap), "the first map update");
  }

  /** Calls {@code listener} after each report. A server's first response includes one. */
  public void addReportListener(Consumer<ServerSession> listener) {
    reportListeners.add(listener);
  }

  /** Passes the id of each server that is declared dead to {@code listener}. */
  public void setDeathListener(LongConsumer listener) {
    deathListener = listener;
  }

  public CompletableFuture<RegisterResponse> register(RegisterRequest request) {
    try {
      Address.parse(request.getAddress());
    } catch (IllegalArgumentException exception) {
      return Futures.fail(ErrorCode.INVALID_ARGUMENT, "invalid address: " + exception.getMessage());
    }
    return store
        .transact(
            edit -> {
              ServerRecord server =
                  ServerRecord.newBuilder()
                      .setServerId(store.getState().allocateServerId(edit))
                      .setName(request.getName())
                      .setAddress(request.getAddress())
                      .setShardIndex(request.getShardIndex())
                      .build();
              edit.putRow(MetadataRows.of(server));
              return server;
            })
        .thenApply(
            server -> {
              LOGGER.info("{} registered as serverId={}", server.getName(), server.getServerId());
              addSession(server);
              return RegisterResponse.newBuilder().setServerId(server.getServerId()).build();
            });
  }

  public @Nullable ServerSession findSession(long serverId) {
    return sessionsById.get(serverId);
  }

  /** Returns the servers that have responded in this term, in id order. */
  public List<ServerSession> listJoinedServers() {
    return sessionsById.values().stream().filter(session -> session.hasResponded).toList();
  }

  /** Returns the joined servers, grouped by the process whose shards they are. */
  public Collection<List<ServerSession>> listJoinedProcesses() {
    return listJoinedServers().stream()
        .collect(
            Collectors.groupingBy(
                session -> session.record.getAddress(), LinkedHashMap::new, Collectors.toList()))
        .values();
  }

  /** Returns the healthy servers that new clients can reach, or all if there is none, by id. */
  public List<ServerSession> listAssignableServers() {
    return partitions.preferConnectedServers(
        InvalidCertificateDetector.preferValidCertificates(listHealthyServers()));
  }

  /**
   * Returns the assignable servers. If there is none and the disks are full, returns those whose
   * stall no partition explains: a region opens and serves reads without an append.
   */
  public List<ServerSession> listTakeoverTargets() {
    List<ServerSession> servers = listAssignableServers();
    if (!servers.isEmpty() || !hasFullLogDisks.getAsBoolean()) {
      return servers;
    }
    return InvalidCertificateDetector.preferValidCertificates(
        listResponsiveServers().stream().filter(partitions::reachesFileServersOfMaster).toList());
  }

  /** Returns the servers whose regions must all move: stopping ones, and some partitioned ones. */
  public List<ServerSession> listServersToDrain() {
    return listJoinedServers().stream()
        .filter(session -> session.isDraining || partitions.needsDrain(session.getId()))
        .toList();
  }

  List<ServerSession> listPartitionedServersToDrain() {
    return listJoinedServers().stream().filter(it -> partitions.needsDrain(it.getId())).toList();
  }

  /** A stopping server loses its regions in any case, so it may use every target. */
  public boolean canDrainTo(ServerSession source, ServerSession target) {
    return source.isDraining || partitions.canReadFilesOf(target, source);
  }

  /** Returns the joined servers that are healthy and whose process is not draining, in id order. */
  private List<ServerSession> listHealthyServers() {
    return listResponsiveServers().stream().filter(it -> detector.isHealthy(it.getId())).toList();
  }

  /** As {@link #listHealthyServers}, but includes the servers whose logs are stalled. */
  private List<ServerSession> listResponsiveServers() {
    Set<String> drainingAddresses =
        sessionsById.values().stream()
            .filter(session -> session.isDraining)
            .map(session -> session.record.getAddress())
            .collect(Collectors.toSet());
    return listJoinedServers().stream()
        .filter(session -> !drainingAddresses.contains(session.record.getAddress()))
        .filter(session -> detector.isResponsive(session.getId()))
        .filter(session -> !connectivity.isIsolated(session.getId()))
        .toList();
  }

  public Duration getReportInterval() {
    Duration interval = REPORT_INTERVAL_PER_REGION.multipliedBy(store.getState().getRegionCount());
    return interval.compareTo(MIN_REPORT_INTERVAL) > 0 ? interval : MIN_REPORT_INTERVAL;
  }

  public void recordTakeover(long newOwnerId) {
    replayPeriod.recordTakeover();
    requireNonNull(findSession(newOwnerId)).latency.beginGracePeriod();
  }

  /** Returns what a successor of this master continues the servers' failure timeouts from. */
  public Map<Long, Long> getUnresponsiveMillisByServerId() {
    var millisByServerId = new TreeMap<>(detector.getUnresponsiveMillisByPeerId());
    // The revocation of a dead server may not be durable yet.
    mapVersionsByUnfencedId
        .keySet()
        .forEach(id -> millisByServerId.put(id, detector.getTimeout().toMillis()));
    return millisByServerId;
  }

  /**
   * A replay and its clients' backlog can keep a server unresponsive, and its death would spread
   * them.
   */
  public <T> CompletableFuture<T> extendTimeoutForReplay(
      long serverId, Supplier<CompletableFuture<T>> startReplay) {
    ServerSession session = findSession(serverId);
    if (session != null) {
      // The extension takes effect with a response, so this heartbeat precedes the replay.
      term.runInBackground(sendHeartbeat(session, /* isReportRequested= */ false), "heartbeat");
    }
    CompletableFuture<T> replay = startReplay.get();
    detector.extendTimeoutForReplay(serverId, replay, heartbeatTimeout);
    return replay;
  }

  /** Has the regions of a live server recovered as after its death. It then registers again. */
  public void fenceSlowServer(ServerSession session, String reason) {
    declareDead(session.getId(), reason);
  }

  public GrowthRestriction getGrowthRestriction() {
    return growthLimiter.getRestriction();
  }

  public ReplayPeriod getReplayPeriod() {
    return replayPeriod;
  }

  public boolean isDiskStallShared() {
    return diskStalls.isStallShared(listJoinedServers());
  }

  public StandbyReports getStandbyReports() {
    return standbyReports;
  }

  /** Returns whether this master has a partition that a healthy server and a standby do not. */
  public boolean isMasterPartitioned() {
    return logStalls.isMasterPartitioned()
        && standbyReports.hasReport(missedNames -> logStalls.isConnected(missedNames.size()));
  }

  /** Returns the stall that the log of a live server had at its last heartbeat, or zero. */
  public Duration getLogStallDuration(long serverId) {
    ServerSession session = sessionsById.get(serverId);
    return session == null ? Duration.ZERO : session.logStall;
  }

  public Duration computeSharedPauseMargin() {
    return detector.computeSharedPauseMargin();
  }

  /** Returns the regions that clients have looked up last, at any server. */
  public RecentRegionIds getLocatedRegionIds() {
    return locatedRegionIds;
  }

  public long getLastJoinNanos() {
    return lastJoinNanos;
  }

  public boolean areAllServersUnresponsive(Duration timeoutExtension) {
    return detector.areAllUnresponsive(timeoutExtension);
  }

  /** Returns whether a server has yet to join, and no heartbeat of this term has succeeded. */
  public boolean isClusterStarting() {
    return sessionsById.values().stream().noneMatch(session -> session.hasResponded)
        && sessionsById.values().stream().anyMatch(session -> !mayBeServing(session));
  }

  /**
   * Completes once no server can acknowledge a request under an earlier schema: each has the
   * present map, or its log is fenced. Fails with {@code OUTCOME_UNKNOWN} after a timeout.
   */
  public CompletableFuture<Void> awaitMapPropagated() {
    pushMap();
    long mapVersion = publisher.getMap().getVersion();
    return term.applyTimeout(
        schemaWaiters.addWaiter(mapVersion),
        PROPAGATION_TIMEOUT,
        () ->
            new StoreException(
                ErrorCode.OUTCOME_UNKNOWN,
                "the schema change is committed, but serverIds=%s lack it and are not fenced yet"
                    .formatted(streamOutdatedServerIds(mapVersion).limit(10).toList())));
  }

  /**
   * Completes once every server that may be serving has the present map, or is dead. A large
   * cluster waits for its periodic heartbeats.
   */
  public CompletableFuture<Void> awaitLocationsPropagated() {
    if (!isTooLargeForBroadcasts()) {
      pushMap();
    }
    return term.bind(locationWaiters.addWaiter(publisher.getMap().getVersion()));
  }

  /** Makes schema changes wait for the fence of a server that an earlier term has revoked. */
  public void recordUnfencedServer(long serverId) {
    mapVersionsByUnfencedId.put(serverId, 0L);
  }

  /** Returns the live servers, and the dead ones that can still acknowledge requests. */
  List<Long> listUnfencedServerIds() {
    return Stream.concat(sessionsById.keySet().stream(), mapVersionsByUnfencedId.keySet().stream())
        .toList();
  }

  boolean isUnfenced(long serverId) {
    return sessionsById.containsKey(serverId) || mapVersionsByUnfencedId.containsKey(serverId);
  }

  public void recordFence(long serverId) {
    mapVersionsByUnfencedId.remove(serverId);
    schemaWaiters.completeWaiters();
  }

  /** Returns the durable version of a table's schema, or 0 if it has none. */
  public int getSchemaVersion(long tableId) {
    TableSchema schema = publisher.getMap().findSchema(tableId);
    return schema == null ? 0 : schema.getVersion();
  }

  private boolean isTooLargeForBroadcasts() {
    return sessionsById.size() > MAX_BROADCAST_SERVER_COUNT;
  }

  /** Completes once every live server has sent a new report or has failed to. */
  public CompletableFuture<Void> refreshReports() {
    return Futures.awaitAll(
        List.copyOf(sessionsById.values()).stream()
            .filter(this::mayBeServing)
            .map(session -> sendHeartbeat(session, /* isReportRequested= */ true))
            .toList());
  }

  /** Makes the next periodic heartbeat to {@code serverId} request a report. */
  public void requestReport(long serverId) {
    ServerSession session = sessionsById.get(serverId);
    // A server that lacks a schema would only reject its regions again.
    if (session != null && session.mapVersion >= publisher.getLastSchemaChangeVersion()) {
      session.nextReportNanos = term.getNowNanos();
    }
  }

  /** Returns whether the owner of {@code record} is alive, and last reported it as open. */
  public boolean isServed(RegionRecord record) {
    ServerSession owner = sessionsById.get(record.getOwnerId());
    RegionLoad load = owner == null ? null : owner.load.regionsById().get(record.getRegionId());
    return load != null && load.report().getState() != RegionState.OPENING;
  }

  /**
   * Calls a region server. Fails with {@code UNAVAILABLE} if the server is dead or no longer has
   * the region, because the caller must then read the metadata again.
   */
  public <Q, R> CompletableFuture<R> callServer(
      long serverId, RpcMethod<Q, R> method, Q request, Duration timeout) {
    ServerSession session = sessionsById.get(serverId);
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

  private ServerSession addSession(ServerRecord server) {
    var session = new ServerSession(server, term.getNowNanos());
    session.weight =
        weightsByAddress.merge(
            session.address,
            session.weight,
            (previous, initial) -> previous.getLostWeight() > 0 ? previous : initial);
    sessionsById.put(session.getId(), session);
    detector.addPeer(session.getId(), server.getAddress(), mayBeServing(session));
    return session;
  }

  private boolean mayBeServing(ServerSession session) {
    return session.hasResponded || store.getState().getOwnerIds().contains(session.getId());
  }

  private void publishChanges(List<RowChange> changes) {
    publisher.publishChanges(changes);
    List<RowChange> ownerChanges = changes.stream().filter(RowChange::isOwnerChange).toList();
    if (isTooLargeForBroadcasts()) {
      ownerChanges.stream()
          .flatMap(change -> Stream.of(change.oldRow(), change.newRow()))
          .flatMap(row -> Stream.ofNullable(findSession(row.getRegion().getOwnerId())))
          .forEach(
              owner -> {
                owner.urgentMapVersion = publisher.getMap().getVersion();
                pushMapTo(owner);
              });
    } else if (!ownerChanges.isEmpty()) {
      pushMap();
    }
  }

  private void pushMap() {
    propagator.markCurrentVersionUrgent();
    List.copyOf(sessionsById.values()).forEach(this::pushMapTo);
  }

  private void pushMapTo(ServerSession session) {
    if (canSendTime(session) && propagator.canSendUrgentUpdate(session)) {
      term.runInBackground(sendHeartbeat(session, /* isReportRequested= */ false), "heartbeat");
    }
  }

  private void runHeartbeatRound() {
    growthLimiter.refreshState();
    long nowNanos = term.getNowNanos();
    if (isAnyLogStalled()) {
      diskStalls.refreshStatuses();
    }
    detector.setDiskStallShared(isDiskStallShared());
    detector
        .detectFailures(nowNanos)
        .forEach(verdict -> declareDead(verdict.peerId(), verdict.reason()));
    connectivity
        .detectFailures(listJoinedServers())
        .forEach(
            serverId -> declareDead(serverId, "it cannot call the coordinators or the master"));
    certificates
        .detectFailures(listJoinedServers(), listHealthyServers(), store.getState(), nowNanos)
        .forEach(serverId -> declareDead(serverId, "its certificate is not valid"));
    partitions
        .detectFailures(
            listJoinedServers(),
            listHealthyServers(),
            store.getState(),
            getReportInterval(),
            nowNanos)
        .forEach(serverId -> declareDead(serverId, "it reaches too few file servers"));
    logStalls
        .detectFailures(
            isDiskStallShared() ? List.of() : listStalledServers(),
            listHealthyServers(),
            store.getState(),
            getReportInterval(),
            nowNanos)
        .forEach(id -> declareDead(id, "its log is stalled, and it reaches too few file servers"));
    publisher.publishServers(
        sessionsById.values().stream().filter(this::mayBeServing).map(session -> session.record));
    for (ServerSession session : List.copyOf(sessionsById.values())) {
      boolean isReportDue = !session.hasResponded || nowNanos - session.nextReportNanos >= 0;
      if (isReportDue) {
        session.nextReportNanos = nowNanos + getReportInterval().toNanos();
      }
      term.runInBackground(sendHeartbeat(session, isReportDue), "heartbeat");
    }
  }

  private boolean isAnyLogStalled() {
    return isStall(store.getStallDuration()) || !listStalledServers().isEmpty();
  }

  public List<ServerSession> listStalledServers() {
    return sessionsById.values().stream().filter(session -> isStall(session.logStall)).toList();
  }

  private boolean isStall(Duration logWait) {
    return logWait.compareTo(detector.getTimeout().dividedBy(2)) > 0;
  }

  private boolean canSendTime(ServerSession session) {
    return session.hasResponded && clock.isAvailable();
  }

  /** Sends one heartbeat. The future completes normally once its outcome has been processed. */
  private CompletableFuture<Void> sendHeartbeat(ServerSession session, boolean isReportRequested) {
    HeartbeatRequest.Builder builder =
        HeartbeatRequest.newBuilder()
            .setServerId(session.getId())
            .setMasterTerm(term.getNumber())
            .setIsClusterTimeLowerBound(!clock.isSynchronized())
            .setMaxClusterTimeLagMicros(clock.getMaxLagMicros())
            .setGrowthRestriction(growthLimiter.getRestriction())
            .setMemtableUsage(
                MemtableUsage.newBuilder()
                    .setServerCount(sessionsById.size())
                    .setTotalBytes(totalMemtableBytes)
                    .setOwnBytes(session.memtableBytes))
            .setIsInSlowStart(session.weight.startPhase != SlowStart.Phase.READY)
            .setIsReportRequested(isReportRequested);
    // A server that has a map serves requests, so the first map goes with the cluster time.
    if (canSendTime(session)) {
      clock.attachTimes(builder, session.maxMonotonicLeadMicros);
      propagator.attachUpdate(session, builder);
      builder.setMinLookupMapVersion(Math.max(1, publisher.getLastSchemaChangeVersion()));
    }
    HeartbeatRequest request = builder.build();
    Duration timeout = heartbeatTimeout;
    if (MapPropagator.hasLargeUpdate(request)) {
      timeout = timeout.multipliedBy(2);
      detector.extendTimeout(session.getId(), heartbeatTimeout);
    }
    long sendNanos = term.getNowNanos();
    return term.getContext()
        .transport()
        .call(session.address, ClusterMethods.HEARTBEAT, request, timeout)
        .handle(
            (response, failure) -> {
              propagator.finishUpdate(session, request);
              if (term.isActive() && sessionsById.containsKey(session.getId())) {
                if (failure == null) {
                  processResponse(session, request, response, sendNanos);
                } else {
                  processFailure(session, failure);
                }
              }
              return session;
            })
        .thenAccept(_ -> {});
  }

  private void processResponse(
      ServerSession session, HeartbeatRequest request, HeartbeatResponse response, long sendNanos) {
    long nowNanos = term.getNowNanos();
    boolean isFirstResponse = !session.hasResponded;
    if (isFirstResponse) {
      session.hasResponded = true;
      lastJoinNanos = nowNanos;
    }
    session.logStall = Duration.ofMillis(response.getLogStallMillis());
    detector.recordResponse(session.getId(), session.logStall);
    clockVoters.recordHeartbeat(session.record, response, sendNanos);
    session.maxMonotonicLeadMicros = nowNanos / 1_000 - response.getMonotonicClockMicros();
    if (response.getTimeoutExtensionMillis() > 0) {
      session.latency.beginGracePeriod();
      detector.extendTimeout(
          session.getId(), Duration.ofMillis(response.getTimeoutExtensionMillis()));
    }
    session.isDraining |= response.getIsDraining();
    totalMemtableBytes += response.getMemtableBytes() - session.memtableBytes;
    session.memtableBytes = response.getMemtableBytes();
    session.isNewProcess = response.getIsNewProcess();
    session.isWarmingUp = response.getIsWarmingUp();
    session.isDisconnected = response.getIsDisconnected();
    session.hasInvalidCertificate = response.getHasInvalidCertificate();
    if (!MapPropagator.hasLargeUpdate(request)) {
      session.latency.recordRoundTrip(nowNanos - sendNanos);
    }
    session.mapDigest = response.getMapDigest();
    response.getLocatedRegionIdsList().forEach(locatedRegionIds::addId);
    boolean hasNewerMap = response.getMapVersion() > session.mapVersion;
    // Responses can overtake each other, and a map's version never falls within a term.
    session.mapVersion = Math.max(session.mapVersion, response.getMapVersion());
    if (propagator.wasAtBound(request) || isFirstResponse) {
      // Either can release an update that was withheld from another server.
      List.copyOf(sessionsById.values()).forEach(this::pushMapTo);
    } else {
      pushMapTo(session);
    }
    if (request.getIsReportRequested()) {
      session.load =
          session.load.advance(
              response.getRegionsList(), (nowNanos - session.lastReportNanos) / 1e9);
      session.lastReportNanos = nowNanos;
      session.liveFileServerCount = response.getLiveFileServerCount();
      session.operationalFileServers.recordCount(
          response.getOperationalFileServerCount(), nowNanos);
      session.unreachableFileServerNames = response.getUnreachableFileServerNamesList();
      session.splits = response.getSplitsList();
      session.requests = response.getRequests();
      session.latency.recordReport(session.requests);
      reportListeners.forEach(listener -> listener.accept(session));
    }
    if (hasNewerMap) {
      locationWaiters.completeWaiters();
      schemaWaiters.completeWaiters();
    }
  }

  private void processFailure(ServerSession session, Throwable failure) {
    switch (StoreException.getCode(failure)) {
      case CONNECTION_REFUSED, NOT_FOUND ->
          declareDead(session.getId(), String.valueOf(Futures.unwrap(failure).getMessage()));
      case FENCED -> term.end(session.record.getName() + " has seen a later term");
      default -> {} // The detector measures the unresponsive time.
    }
  }

  private void declareDead(long serverId, String reason) {
    ServerSession session = sessionsById.remove(serverId);
    if (session == null) {
      return;
    }
    LOGGER.info("{} with serverId={} is dead: {}", session.record.getName(), serverId, reason);
    totalMemtableBytes -= session.memtableBytes;
    detector.removePeer(serverId);
    if (session.weight.getLostWeight() == 0) {
      weightsByAddress.remove(session.address, session.weight);
    }
    if (mayUseSchemas(session)) {
      mapVersionsByUnfencedId.put(serverId, session.mapVersion);
    }
    deathListener.accept(serverId);
    session.pendingCalls.failAll(
        new StoreException(ErrorCode.OUTCOME_UNKNOWN, session.record.getName() + " is dead"));
    locationWaiters.completeWaiters();
  }

  /**
   * A server without region records can still serve lookups, and the regions of a dropped table.
   */
  private boolean mayUseSchemas(ServerSession session) {
    return session.isFromEarlierTerm || mayBeServing(session);
  }

  /** Returns the servers that can acknowledge requests with a map below {@code mapVersion}. */
  private Stream<Long> streamOutdatedServerIds(long mapVersion) {
    return Stream.concat(
        mapVersionsByUnfencedId.entrySet().stream()
            .filter(entry -> entry.getValue() < mapVersion)
            .map(Map.Entry::getKey),
        sessionsById.values().stream()
            .filter(session -> session.mapVersion < mapVersion && mayUseSchemas(session))
            .map(ServerSession::getId));
  }

  private boolean isPropagated(long mapVersion) {
    return sessionsById.values().stream()
        .allMatch(session -> session.mapVersion >= mapVersion || !mayBeServing(session));
  }
}
