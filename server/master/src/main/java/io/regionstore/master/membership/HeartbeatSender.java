package io.regionstore.master.membership;

import io.regionstore.master.clock.ClockVoters;
import io.regionstore.master.clock.ClusterClock;
import io.regionstore.master.store.GrowthLimiter;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.RecentRegionIds;
import io.regionstore.protocol.ClusterMethods;
import io.regionstore.protocol.HeartbeatRequest;
import io.regionstore.protocol.HeartbeatResponse;
import io.regionstore.protocol.MemtableUsage;
import io.regionstore.protocol.ShardHeartbeat;
import io.regionstore.protocol.ShardStatus;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Sends one heartbeat to each region server process, with the cluster time and map, and passes the
 * parts of each response to the classes that use them.
 */
final class HeartbeatSender {
  /** A larger cluster gets its heartbeats in turns, so that their cost has a bound. */
  private static final int MAX_HEARTBEATS_PER_ROUND = 160;

  /** Their probes are as many as the heartbeats at that bound. */
  private static final int MAX_WATCHED_PROCESS_COUNT = 40;

  /** An exiting process closes its connections and its port in any order. */
  private static final int MAX_RESENDS_AFTER_RESET = 2;

  /** The parts of the master that heartbeats supply, and that their responses update. */
  record Parts(
      ServerRegistry registry,
      FailureDetector detector,
      ReportCollector reports,
      MapPropagator propagator,
      SchemaBarrier barrier,
      RecentRegionIds locatedRegionIds) {}

  /** One heartbeat in flight. {@code shards} are in the order of the request. */
  private record Heartbeat(
      ProcessSession process,
      List<ServerSession> shards,
      HeartbeatRequest request,
      long sendNanos) {}

  private final MasterTerm term;
  private final Parts parts;
  private final ClusterClock clock;
  private final ClockVoters clockVoters;
  private final GrowthLimiter growthLimiter;
  private final Duration failureTimeout;
  private final String masterAddress;
  private MemtableUsage memtableUsage = MemtableUsage.getDefaultInstance();
  private long roundCount;
  private OptionalLong lastJoinNanos = OptionalLong.empty();

  HeartbeatSender(
      MasterTerm term,
      Parts parts,
      ClusterClock clock,
      ClockVoters clockVoters,
      GrowthLimiter growthLimiter) {
    this.term = term;
    this.parts = parts;
    this.clock = clock;
    this.clockVoters = clockVoters;
    this.growthLimiter = growthLimiter;
    failureTimeout = term.getSetting(MasterSettings.FAILURE_TIMEOUT);
    masterAddress = term.getContext().address().toString();
  }

  OptionalLong getLastJoinNanos() {
    return lastJoinNanos;
  }

  /** Sends the periodic heartbeats. Call it once per heartbeat interval. */
  void runRound() {
    growthLimiter.refreshState();
    memtableUsage =
        MemtableUsage.newBuilder()
            .setServerCount(parts.registry.getSessions().size())
            .setTotalBytes(
                parts.registry.getSessions().stream()
                    .mapToLong(it -> it.getStatus().getMemtableBytes())
                    .sum())
            .build();
    List<ProcessSession> processes = parts.registry.listProcesses();
    int turnCount = Math.ceilDiv(processes.size(), MAX_HEARTBEATS_PER_ROUND);
    roundCount++;
    watchBusyProcesses(processes);
    for (int index = 0; index < processes.size(); index++) {
      ProcessSession process = processes.get(index);
      // The index changes with each death, so it selects only the first turn.
      if (process.nextHeartbeatRound == 0) {
        process.nextHeartbeatRound = roundCount + (index + roundCount) % turnCount;
      }
      if (process.nextHeartbeatRound <= roundCount) {
        process.nextHeartbeatRound = roundCount + turnCount;
        parts.detector.expectResponse(process.address);
        term.runInBackground(
            sendHeartbeat(process, parts.reports::takeDueReport, MAX_RESENDS_AFTER_RESET),
            "heartbeat");
      }
    }
  }

  /** If there are too many, one per host suffices to detect the loss of that machine. */
  private void watchBusyProcesses(List<ProcessSession> processes) {
    List<Address> addresses =
        processes.stream().filter(ProcessSession::isBusy).map(it -> it.address).toList();
    var hosts = new HashSet<String>();
    addresses.stream()
        .filter(it -> addresses.size() <= MAX_WATCHED_PROCESS_COUNT || hosts.add(it.host()))
        .limit(MAX_WATCHED_PROCESS_COUNT)
        .forEach(parts.detector::watchPeer);
  }

  /** Finds out without delay whether {@code process} has exited. */
  void checkForExit(ProcessSession process) {
    term.runInBackground(
        sendHeartbeat(process, session -> !session.isJoined(), MAX_RESENDS_AFTER_RESET),
        "heartbeat");
  }

  /** Sends the present map to every process that lacks it. */
  void pushMap() {
    parts.propagator.markCurrentVersionUrgent();
    parts.registry.listProcesses().forEach(this::sendUrgentUpdate);
  }

  void pushLocations(ProcessSession process) {
    parts.propagator.markLocationsUrgent(process);
    sendUrgentUpdate(process);
  }

  /**
   * Completes normally once the reports of {@code process}, or their failure, have been processed.
   */
  CompletableFuture<Void> fetchReports(ProcessSession process) {
    return sendHeartbeat(process, _ -> true, /* maxResendCount= */ 0);
  }

  private void sendUrgentUpdate(ProcessSession process) {
    if (clock.isAvailable() && parts.propagator.needsUrgentHeartbeat(process)) {
      term.runInBackground(
          sendHeartbeat(process, session -> !session.isJoined(), /* maxResendCount= */ 0),
          "heartbeat");
    }
  }

  private CompletableFuture<Void> sendHeartbeat(
      ProcessSession process, Predicate<ServerSession> needsReport, int maxResendCount) {
    var heartbeat =
        new Heartbeat(
            process,
            List.copyOf(process.shards),
            createRequest(process, needsReport),
            term.getNowNanos());
    Duration timeout =
        failureTimeout.multipliedBy(MapPropagator.hasLargeUpdate(heartbeat.request) ? 4 : 2);
    return term.getContext()
        .transport()
        .call(process.address, ClusterMethods.HEARTBEAT, heartbeat.request, timeout)
        .handle(
            (response, failure) -> {
              parts.propagator.finishUpdate(process, heartbeat.request, failure != null);
              if (term.isActive() && failure == null) {
                processResponse(heartbeat, response);
              } else if (term.isActive()) {
                processFailure(heartbeat, failure, maxResendCount);
              }
              return heartbeat;
            })
        .thenAccept(_ -> {});
  }

  private HeartbeatRequest createRequest(
      ProcessSession process, Predicate<ServerSession> needsReport) {
    HeartbeatRequest.Builder request =
        HeartbeatRequest.newBuilder()
            .setMasterTerm(term.getNumber())
            .setMasterAddress(masterAddress)
            .setGrowthRestriction(growthLimiter.getRestriction())
            .setMemtableUsage(memtableUsage);
    for (ServerSession shard : process.shards) {
      request.addShards(
          ShardHeartbeat.newBuilder()
              .setServerId(shard.getId())
              .setShardIndex(shard.address.shardIndex())
              .setIsJoined(shard.isJoined())
              .setIsInSlowStart(shard.weight.startPhase != SlowStart.Phase.READY)
              .setIsReportRequested(needsReport.test(shard))
              .setMemtableBytes(shard.getStatus().getMemtableBytes()));
    }
    // A server that has a map serves requests, so the first map goes with the cluster time.
    if (process.isJoined() && clock.isAvailable()) {
      clock.attachTimes(
          request,
          process.getMaxMonotonicLeadMicros(),
          process.getLeadFallMicros(),
          process.getLastResponseNanos().orElseThrow() / 1_000);
      parts.propagator.attachUpdate(process, request);
    }
    return request.build();
  }

  private void processResponse(Heartbeat heartbeat, HeartbeatResponse response) {
    var statusesBySession = new LinkedHashMap<ServerSession, ShardStatus>();
    for (int index = 0; index < heartbeat.shards.size(); index++) {
      ServerSession shard = heartbeat.shards.get(index);
      ShardStatus status = response.getShards(index);
      if (status.getIncarnation() == ShardStatus.Incarnation.ENDED) {
        parts.registry.declareDead(shard, "its process has another incarnation");
      } else if (status.getIncarnation() == ShardStatus.Incarnation.JOINED && !shard.isDead()) {
        statusesBySession.put(shard, status);
      }
    }
    parts.detector.recordResponse(heartbeat.process.address, computeTimeoutExtension(response));
    // Without a live incarnation, the response may be that of an earlier process at this address.
    if (!statusesBySession.isEmpty()) {
      heartbeat.process.recordResponse(response, term.getNowNanos());
      clockVoters.recordHeartbeat(
          statusesBySession.sequencedKeySet().getFirst().record, response, heartbeat.sendNanos);
      processStatuses(heartbeat, statusesBySession);
    }
  }

  /** A JVM that compiles its hot paths on saturated CPUs is slow to reach a safepoint. */
  private Duration computeTimeoutExtension(HeartbeatResponse response) {
    long extensionMillis = 0;
    for (ShardStatus status : response.getShardsList()) {
      long warmUpMillis = status.getIsWarmingUp() ? failureTimeout.toMillis() : 0;
      extensionMillis =
          Math.max(extensionMillis, status.getTimeoutExtensionMillis() + warmUpMillis);
    }
    return Duration.ofMillis(extensionMillis);
  }

  private void processStatuses(
      Heartbeat heartbeat, Map<ServerSession, ShardStatus> statusesBySession) {
    long maxQueueNanos = 0;
    for (ShardStatus status : statusesBySession.values()) {
      maxQueueNanos = Math.max(maxQueueNanos, status.getQueueNanos());
    }
    long transitNanos = term.getNowNanos() - heartbeat.sendNanos - maxQueueNanos;
    statusesBySession.forEach(
        (session, status) -> {
          if (!MapPropagator.hasLargeUpdate(heartbeat.request)) {
            session.latency.recordRoundTrip(transitNanos + status.getQueueNanos());
          }
          processStatus(session, status);
        });
    if (parts.propagator.wasAtBound(heartbeat.request)) {
      parts.registry.listProcesses().forEach(this::sendUrgentUpdate);
    } else {
      sendUrgentUpdate(heartbeat.process);
    }
    parts.barrier.completeWaiters();
  }

  private void processStatus(ServerSession session, ShardStatus status) {
    // An owner of regions has been running since an earlier term, or was only unreachable.
    if (!session.isJoined() && !parts.registry.ownsRegions(session)) {
      lastJoinNanos = OptionalLong.of(term.getNowNanos());
    }
    session.recordStatus(status);
    if (status.getTimeoutExtensionMillis() > 0) {
      session.latency.beginGracePeriod();
    }
    status.getLocatedRegionIdsList().forEach(parts.locatedRegionIds::addId);
    if (status.hasReport()) {
      parts.reports.applyReport(session, status.getReport());
    }
  }

  /** Without a witness's confirmation, the refusal counts only as a missing response. */
  private void processRefusal(Heartbeat heartbeat, String reason) {
    Address address = heartbeat.process.address;
    term.runInBackground(
        term.bind(parts.detector.confirmRefusal(address))
            .thenAccept(
                isConfirmed -> {
                  if (isConfirmed) {
                    parts.detector.removePeer(address);
                    heartbeat.shards.forEach(shard -> parts.registry.declareDead(shard, reason));
                  } else {
                    heartbeat.shards.forEach(it -> parts.registry.markUnreachable(it, reason));
                  }
                }),
        "confirming the refusal of " + address);
  }

  private void processFailure(Heartbeat heartbeat, Throwable failure, int maxResendCount) {
    switch (StoreException.getCode(failure)) {
      case CONNECTION_REFUSED ->
          processRefusal(heartbeat, String.valueOf(Futures.unwrap(failure).getMessage()));
      case FENCED ->
          term.end("the server at " + heartbeat.process.address + " has seen a later term");
      default -> {
        // A failure before the timeout is a lost connection, and the next one may be refused.
        if (maxResendCount > 0
            && !heartbeat.process.shards.isEmpty()
            && term.getNowNanos() - heartbeat.sendNanos < failureTimeout.toNanos()) {
          term.runInBackground(
              sendHeartbeat(heartbeat.process, session -> !session.isJoined(), maxResendCount - 1),
              "heartbeat");
        }
      }
    }
  }
}
