package io.regionstore.master.membership;

import static java.util.Objects.requireNonNull;

import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.RegisterRequest;
import io.regionstore.rpc.Address;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The sessions of the region servers in one term, from their registration to their fence. */
final class ServerRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServerRegistry.class);

  /** How long a process without live shards is remembered, in case that it registers again. */
  private static final Duration PROCESS_RETENTION = Duration.ofMinutes(1);

  private final MasterTerm term;
  private final MetadataStore store;
  private final Map<Long, ServerSession> sessionsById = new TreeMap<>();
  private final Map<Address, ProcessSession> processesByAddress = new LinkedHashMap<>();
  private final Map<Address, ServerWeight> weightsByAddress = new HashMap<>();

  /** The recent registrations, whose retries get the same session. */
  private final Map<RegisterRequest, CompletableFuture<ServerSession>> registrationsByRequest =
      new HashMap<>();

  /** The dead servers that can still acknowledge requests, each with its last known map version. */
  private final Map<Long, Long> mapVersionsByUnfencedId = new TreeMap<>();

  private final List<LongConsumer> deathListeners = new ArrayList<>();
  private final List<LongConsumer> unreachabilityListeners = new ArrayList<>();

  ServerRegistry(MasterTerm term, MetadataStore store) {
    this.term = term;
    this.store = store;
  }

  void addDeathListener(LongConsumer listener) {
    deathListeners.add(listener);
  }

  void addUnreachabilityListener(LongConsumer listener) {
    unreachabilityListeners.add(listener);
  }

  /** Adds the servers that registered in earlier terms. */
  void addStoredServers() {
    store
        .getState()
        .getServers()
        .forEach(server -> addSession(server, /* isFromEarlierTerm= */ true));
  }

  CompletableFuture<ServerSession> registerServer(RegisterRequest request) {
    try {
      Address.parse(request.getAddress());
    } catch (IllegalArgumentException exception) {
      return Futures.fail(ErrorCode.INVALID_ARGUMENT, "invalid address: " + exception.getMessage());
    }
    CompletableFuture<ServerSession> previous = registrationsByRequest.get(request);
    if (previous != null && (!previous.isDone() || !previous.resultNow().isDead())) {
      return previous;
    }
    CompletableFuture<ServerSession> registration = commitRegistration(request);
    registrationsByRequest.put(request, registration);
    Runnable removal = () -> registrationsByRequest.remove(request, registration);
    Futures.handleOutcome(
        registration, _ -> term.schedule(PROCESS_RETENTION, removal), _ -> removal.run());
    return registration;
  }

  private CompletableFuture<ServerSession> commitRegistration(RegisterRequest request) {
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
              return addSession(server, /* isFromEarlierTerm= */ false);
            });
  }

  @Nullable ServerSession findSession(long serverId) {
    return sessionsById.get(serverId);
  }

  /** Returns a view of the live servers, in id order. */
  Collection<ServerSession> getSessions() {
    return sessionsById.values();
  }

  ProcessSession getProcess(ServerSession liveSession) {
    return requireNonNull(processesByAddress.get(liveSession.getProcessAddress()));
  }

  List<ServerSession> listShards(Address processAddress) {
    ProcessSession process = processesByAddress.get(processAddress);
    return process == null ? List.of() : List.copyOf(process.shards);
  }

  /** Returns the processes that have a live shard. */
  List<ProcessSession> listProcesses() {
    return processesByAddress.values().stream().filter(it -> !it.shards.isEmpty()).toList();
  }

  /** Returns a view of the processes that have a live shard, or had one in the last minute. */
  Set<Address> getRecentProcessAddresses() {
    return processesByAddress.keySet();
  }

  boolean ownsRegions(ServerSession session) {
    return store.getState().getOwnerIds().contains(session.getId());
  }

  boolean mayBeServing(ServerSession session) {
    return session.isJoined() || ownsRegions(session);
  }

  /**
   * A server without region records can still serve lookups, and the regions of a dropped table.
   */
  boolean mayUseSchemas(ServerSession session) {
    return session.mayHaveSchemas() || ownsRegions(session);
  }

  /**
   * Returns a view of the last known map version of each dead server whose log is not fenced yet.
   */
  Map<Long, Long> getMapVersionsByUnfencedId() {
    return Collections.unmodifiableMap(mapVersionsByUnfencedId);
  }

  void recordUnfencedServer(long serverId) {
    mapVersionsByUnfencedId.put(serverId, 0L);
  }

  void recordFence(long serverId) {
    mapVersionsByUnfencedId.remove(serverId);
  }

  void markUnreachable(ServerSession session, String reason) {
    if (!session.isDead() && session.markUnreachable()) {
      LOGGER.info(
          "{} with serverId={} is unreachable, and no other server shows that it has failed: {}",
          session.record.getName(),
          session.getId(),
          reason);
      unreachabilityListeners.forEach(listener -> listener.accept(session.getId()));
    }
  }

  void declareDead(ServerSession session, String reason) {
    if (!sessionsById.remove(session.getId(), session)) {
      return;
    }
    LOGGER.info(
        "{} with serverId={} is dead: {}", session.record.getName(), session.getId(), reason);
    removeShard(getProcess(session), session);
    if (session.weight.getLostWeight() == 0) {
      weightsByAddress.remove(session.address, session.weight);
    }
    if (mayUseSchemas(session)) {
      mapVersionsByUnfencedId.put(session.getId(), session.getMapVersion());
    }
    session.markDead();
    deathListeners.forEach(listener -> listener.accept(session.getId()));
    session.pendingCalls.failAll(
        new StoreException(ErrorCode.OUTCOME_UNKNOWN, session.record.getName() + " is dead"));
  }

  private void removeShard(ProcessSession process, ServerSession shard) {
    process.shards.remove(shard);
    term.schedule(
        PROCESS_RETENTION,
        () -> {
          if (process.shards.isEmpty()) {
            processesByAddress.remove(process.address, process);
          }
        });
  }

  private ServerSession addSession(ServerRecord server, boolean isFromEarlierTerm) {
    Address processAddress = Address.parse(server.getAddress());
    ServerWeight weight =
        weightsByAddress.merge(
            processAddress.withShardIndex(server.getShardIndex()),
            new ServerWeight(),
            (previous, initial) -> previous.getLostWeight() > 0 ? previous : initial);
    var session = new ServerSession(server, weight, isFromEarlierTerm, term.getNowNanos());
    sessionsById.put(session.getId(), session);
    processesByAddress.computeIfAbsent(processAddress, ProcessSession::new).shards.add(session);
    return session;
  }
}
