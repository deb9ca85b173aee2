package io.regionstore.fileservice.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.FileService;
import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.catalog.Versioned;
import io.regionstore.fileservice.disk.SpaceClass;
import io.regionstore.fileservice.placement.Copysets;
import io.regionstore.fileservice.placement.ReplicaPlacement;
import io.regionstore.fileservice.wire.CopyRequest;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.fileservice.wire.ShardLayout;
import io.regionstore.runtime.BootClockReading;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.PeriodicTasks;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/**
 * The file servers that one client knows, and the placement of replicas on them.
 *
 * <p>Each poll probes a fixed number of servers, so its cost does not grow with the cluster. The
 * coordination store is needed only to find a new server or a changed address.
 */
public final class ServerDirectory {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);
  private static final int PROBES_PER_POLL = 5;
  private static final int POLLS_PER_LISTING = 5;

  /** The first polls are frequent and all list the servers, which may be starting too. */
  private static final int STARTUP_POLL_COUNT = 20;

  private static final Duration STARTUP_POLL_INTERVAL = Duration.ofMillis(200);

  private static final Duration MIN_URGENT_PROBE_INTERVAL = Duration.ofMillis(100);

  /** Receives the clocks in each response to a barrier, before the barrier completes. */
  public interface ClockListener {
    /** The clocks were read between the monotonic time {@code sendNanos} and this call. */
    void recordClock(
        String serverName, long wallClockMicros, BootClockReading bootClock, long sendNanos);
  }

  private final ProcessContext context;
  private final Catalog catalog;
  private final boolean isForwardingEnabled;
  private final ReplicaPlacement logPlacement;
  private final ReplicaPlacement storeFilePlacement;
  private final Map<String, RemoteServer> serversByName = new TreeMap<>();
  private final Queue<RemoteServer> probeOrder = new ArrayDeque<>();
  private final CompletableFuture<Void> discovery = new CompletableFuture<>();
  private CompletableFuture<Void> listing = Futures.completedVoid();
  private ClockListener clockListener = (_, _, _, _) -> {};
  private long pollCount;
  private long nextUrgentProbeNanos;
  private boolean hasLocalLogServer;
  private boolean isProbingForSpace;
  private boolean isStopped;

  ServerDirectory(ProcessContext context, Catalog catalog) {
    this.context = context;
    this.catalog = catalog;
    this.nextUrgentProbeNanos = context.environment().getEventLoop().getMonotonicNanos();
    RandomGenerator random = context.environment().getRandom();
    this.isForwardingEnabled = context.settings().get(FileServiceSettings.APPEND_FORWARDING);
    this.logPlacement =
        isForwardingEnabled
            ? ReplicaPlacement.createForForwardedLogs(random)
            : new ReplicaPlacement(FileKind.LOG_SEGMENT, random);
    this.storeFilePlacement = new ReplicaPlacement(FileKind.STORE_FILE, random);
  }

  /** {@code pollListener} runs after the start of each poll. */
  void start(Runnable pollListener) {
    PeriodicTasks.repeatWithDelay(
        context.environment().getEventLoop(),
        "polling the file servers",
        () -> pollCount < STARTUP_POLL_COUNT ? STARTUP_POLL_INTERVAL : POLL_INTERVAL,
        () -> !isStopped,
        () -> pollServers().thenRun(pollListener));
  }

  public void setClockListener(ClockListener clockListener) {
    this.clockListener = clockListener;
  }

  ClockListener getClockListener() {
    return clockListener;
  }

  void stop() {
    isStopped = true;
  }

  /** Completes once a full replica set has responded, or the first round of probes has ended. */
  CompletableFuture<Void> awaitDiscovery() {
    return discovery;
  }

  public RemoteServer getServer(String name) {
    return serversByName.computeIfAbsent(
        name,
        _ -> {
          var server = new RemoteServer(context, catalog, name, this::getServers);
          probeOrder.add(server);
          return server;
        });
  }

  public List<RemoteServer> getServers() {
    return List.copyOf(serversByName.values());
  }

  /** Returns the names of the servers that are neither operational nor declared lost. */
  public List<String> listMissedServerNames() {
    return serversByName.values().stream()
        .filter(server -> !server.isOperational() && !server.isDeclaredLost())
        .map(RemoteServer::getName)
        .toList();
  }

  /** Returns whether enough servers for a log have responded to their last probes. */
  public boolean reachesWriteQuorum() {
    return serversByName.values().stream().filter(RemoteServer::isResponsive).count()
        >= FileRecords.WRITE_QUORUM;
  }

  /** Returns the time in which a client probes each of {@code serverCount} servers once. */
  public static Duration computeProbeCycleDuration(int serverCount) {
    return POLL_INTERVAL.multipliedBy(Math.ceilDiv(serverCount, PROBES_PER_POLL));
  }

  public List<RemoteServer> getServers(FileRecord file) {
    var servers = new ArrayList<RemoteServer>(file.getReplicasCount());
    for (int index = 0; index < file.getReplicasCount(); index++) {
      servers.add(getServer(file.getReplicas(index).getServerName()));
    }
    return servers;
  }

  /** Returns the server of each shard, by index. */
  public List<RemoteServer> getServers(ShardLayout layout) {
    return ShardLayouts.getServerNames(layout).stream().map(this::getServer).toList();
  }

  /**
   * Returns the failure domain of each server that is neither declared lost nor decommissioning.
   */
  public Map<String, String> getMemberDomainsByName() {
    var domainsByName = new TreeMap<String, String>();
    for (RemoteServer server : serversByName.values()) {
      if (!server.isDeclaredLost()
          && server.getLastStatus().filter(ServerStatus::getIsDecommissioning).isEmpty()) {
        server.getFailureDomain().ifPresent(domain -> domainsByName.put(server.getName(), domain));
      }
    }
    return domainsByName;
  }

  public int countMemberDomains() {
    return Set.copyOf(getMemberDomainsByName().values()).size();
  }

  /** Lists the servers, and reads the record of each that is not operational and probes it. */
  public CompletableFuture<Void> discoverServers() {
    if (listing.isDone()) {
      listing =
          catalog
              .listServerNames()
              .thenCompose(
                  names -> Futures.awaitAll(names.stream().map(this::discoverServer).toList()))
              .whenComplete((_, failure) -> discovery.complete(null));
    }
    return listing;
  }

  /**
   * Probes some servers that are unresponsive or have no space for logs, so that a blocked caller
   * need not wait for the next poll.
   */
  void probeUnusableServers() {
    long nowNanos = context.environment().getEventLoop().getMonotonicNanos();
    if (nowNanos - nextUrgentProbeNanos < 0) {
      return;
    }
    nextUrgentProbeNanos = nowNanos + MIN_URGENT_PROBE_INTERVAL.toNanos();
    var servers = new ArrayList<>(serversByName.values());
    servers.removeIf(
        server -> (server.isResponsive() && !rejectsLogs(server)) || server.isDeclaredLost());
    Collections.shuffle(servers, context.environment().getRandom());
    servers.stream()
        .limit(PROBES_PER_POLL)
        .forEach(server -> Futures.logFailure(server.probeStatus(), "probing " + server.getName()));
  }

  /** Writes are rejected meanwhile, so no call would show that space has been freed. */
  private void probeWhileLogsLackSpace() {
    isProbingForSpace =
        !isStopped
            && serversByName.values().stream().anyMatch(ServerDirectory::rejectsLogs)
            && countHealthyDomains(FileKind.LOG_SEGMENT) < FileRecords.WRITE_QUORUM;
    if (isProbingForSpace) {
      probeUnusableServers();
      context
          .environment()
          .getEventLoop()
          .schedule(MIN_URGENT_PROBE_INTERVAL, this::probeWhileLogsLackSpace);
    }
  }

  private static boolean rejectsLogs(RemoteServer server) {
    return server.getStatus().filter(status -> !status.getAcceptsLogSegments()).isPresent();
  }

  /**
   * Returns the servers of a new file: a copyset, or else what is left of three failure domains.
   */
  List<ServerStatus> chooseReplicaSet(FileKind kind) {
    if (countHealthyDomains(kind) >= FileRecords.REPLICA_COUNT) {
      return getPlacement(kind).chooseReplicaSet(listHealthyServers(kind), this::isLocal);
    }
    List<ServerStatus> servers =
        chooseServers(
            kind, FileRecords.REPLICA_COUNT, List.of(), Comparator.comparing(it -> !it.isLocal()));
    if (kind == FileKind.STORE_FILE || servers.size() >= FileRecords.WRITE_QUORUM) {
      return servers;
    }
    // Read barriers and the metadata log need a segment on full disks too.
    return chooseEligibleServers(
        status ->
            !status.getIsDecommissioning()
                && !status.getIsJoining()
                && !FileRecords.hasFailedDisk(status),
        FileRecords.REPLICA_COUNT,
        List.of(),
        Comparator.comparingLong(it -> -it.estimateLogSpace().freeBytes()));
  }

  /**
   * As {@link #chooseReplicaSet}, but takes the emptiest servers if too few accept store files.
   * Servers that would need their reserve file are the last choice.
   */
  List<ServerStatus> chooseSpillReplicaSet(boolean isMetadata, long expectedLength) {
    List<ServerStatus> servers = chooseReplicaSet(FileKind.STORE_FILE);
    if (servers.size() < FileRecords.WRITE_QUORUM) {
      servers = chooseEmptiestServers(ServerStatus::getAcceptsSpillFiles);
    }
    return servers.size() >= FileRecords.WRITE_QUORUM
        ? servers
        : chooseEmptiestServers(status -> acceptsSpill(status, isMetadata, expectedLength));
  }

  private static boolean acceptsSpill(
      ServerStatus status, boolean isMetadata, long expectedLength) {
    return status.getAcceptsSpillFiles()
        || switch (SpaceClass.classifySpill(
            isMetadata, expectedLength, status.getReservedBytes())) {
          case SMALL_SPILL_FILE -> status.getAcceptsSmallSpillFiles();
          case METADATA_SPILL_FILE -> status.getAcceptsMetadataSpillFiles();
          default -> false;
        };
  }

  private List<ServerStatus> chooseEmptiestServers(Predicate<ServerStatus> isEligible) {
    return chooseEligibleServers(
        isEligible,
        FileRecords.REPLICA_COUNT,
        List.of(),
        Comparator.comparingLong(it -> -it.estimateSpareDataBytes()));
  }

  boolean isForwardingEnabled() {
    return isForwardingEnabled;
  }

  boolean isLocal(ServerStatus status) {
    return getServer(status.getServerName()).isLocal();
  }

  /** Returns whether a new log segment would have had a replica on this host at the last poll. */
  boolean hasLocalLogServer() {
    return hasLocalLogServer;
  }

  /** Returns the copysets on which new store files are placed. */
  public Copysets getCopysets() {
    return storeFilePlacement.getCopysets(listHealthyServers(FileKind.STORE_FILE));
  }

  /**
   * Returns at most {@code maxCount} servers that accept a file of {@code kind}, in failure domains
   * that differ from each other and from those of {@code peers}. They are chosen by {@code
   * preference}, and then at random. A server that has failed a write lately is the last choice.
   */
  public List<ServerStatus> chooseServers(
      FileKind kind, int maxCount, List<RemoteServer> peers, Comparator<RemoteServer> preference) {
    return chooseEligibleServers(status -> acceptsKind(status, kind), maxCount, peers, preference);
  }

  private List<ServerStatus> chooseEligibleServers(
      Predicate<ServerStatus> isEligible,
      int maxCount,
      List<RemoteServer> peers,
      Comparator<RemoteServer> preference) {
    var candidates = new ArrayList<>(serversByName.values());
    candidates.removeAll(peers);
    Collections.shuffle(candidates, context.environment().getRandom());
    candidates.sort(Comparator.comparing(RemoteServer::hasWritePenalty).thenComparing(preference));
    var usedDomains = new HashSet<String>();
    peers.forEach(peer -> peer.getFailureDomain().ifPresent(usedDomains::add));
    var chosen = new ArrayList<ServerStatus>();
    for (RemoteServer candidate : candidates) {
      ServerStatus status = candidate.getStatus().orElse(ServerStatus.getDefaultInstance());
      if (chosen.size() < maxCount
          && candidate.isResponsive()
          && isEligible.test(status)
          && usedDomains.add(status.getFailureDomain())) {
        chosen.add(status);
      }
    }
    return chosen;
  }

  List<ServerStatus> chooseServers(FileKind kind, int maxCount, List<RemoteServer> peers) {
    return chooseServers(kind, maxCount, peers, (_, _) -> 0);
  }

  /** Returns the number of failure domains with a server that is fit for a new file. */
  long countHealthyDomains(FileKind kind) {
    return listHealthyServers(kind).stream().map(ServerStatus::getFailureDomain).distinct().count();
  }

  private List<ServerStatus> listHealthyServers(FileKind kind) {
    return serversByName.values().stream()
        .filter(server -> !server.hasWritePenalty())
        .flatMap(server -> server.getStatus().stream())
        .filter(status -> acceptsKind(status, kind))
        .toList();
  }

  private ReplicaPlacement getPlacement(FileKind kind) {
    return kind == FileKind.LOG_SEGMENT ? logPlacement : storeFilePlacement;
  }

  /** Asks {@code target} to hold a file's first {@code length} bytes, read from {@code sources}. */
  public CompletableFuture<NoContent> requestCopy(
      RemoteServer target,
      CopyRequest.Builder request,
      List<RemoteServer> sources,
      Duration timeout) {
    CopyRequest.Builder completed = request.clone().setServerName(target.getName());
    sources.stream()
        .flatMap(source -> source.getAddress().stream())
        .forEach(address -> completed.addSourceAddresses(address.toString()));
    return target.call(FileMethods.COPY, completed.build(), timeout);
  }

  /** Makes one attempt at {@link FileService#declareServerLost}. */
  CompletableFuture<Void> declareServerLost(String name) {
    // The name is user input, so it becomes part of a path only if it is listed.
    return catalog
        .listServerNames()
        .thenCompose(
            names ->
                names.contains(name)
                    ? catalog.readServer(name)
                    : completedFuture(Optional.<Versioned<ServerRecord>>empty()))
        .thenCompose(
            stored ->
                stored
                    .filter(FileRecords::isRegistered)
                    .map(
                        server ->
                            declareLostIfUnresponsive(getServer(name), server).thenApply(_ -> true))
                    .orElseGet(() -> completedFuture(false)))
        .thenCompose(
            // Older coordinators may know a server only by its halt record.
            isRegistered ->
                catalog.getHalts().deleteRecord(name).thenApply(hadHalt -> isRegistered || hadHalt))
        .thenCompose(
            isKnown ->
                isKnown
                    ? Futures.completedVoid()
                    : Futures.fail(ErrorCode.NOT_FOUND, "no file server is named " + name));
  }

  /** The write fails if the server has published anything since {@code stored} was read. */
  private CompletableFuture<Void> declareLostIfUnresponsive(
      RemoteServer server, Versioned<ServerRecord> stored) {
    ServerRecord declared = stored.value().toBuilder().setIsDeclaredLost(true).build();
    return rediscoverServer(server)
        .thenCompose(
            _ -> {
              StoreException.checkArgument(
                  !server.isOperational(),
                  "file server %s responds at %s: stop it before declaring it lost"
                      .formatted(server.getName(), declared.getAddress()));
              return catalog.replaceServer(server.getName(), Optional.of(stored), declared);
            })
        .thenCompose(_ -> server.loadRecord())
        .thenRun(() -> {});
  }

  static boolean acceptsKind(ServerStatus status, FileKind kind) {
    return kind == FileKind.LOG_SEGMENT
        ? status.getAcceptsLogSegments()
        : status.getAcceptsStoreFiles();
  }

  private CompletableFuture<Void> discoverServer(String name) {
    RemoteServer known = serversByName.get(name);
    if (known != null) {
      return known.isOperational() ? Futures.completedVoid() : rediscoverServer(known);
    }
    return catalog
        .readServer(name)
        .thenCompose(
            stored -> {
              if (stored.filter(FileRecords::isRegistered).isEmpty()) {
                return Futures.completedVoid();
              }
              getServer(name).acceptRecord(stored.orElseThrow().value());
              return probeDiscoveredServer(getServer(name));
            });
  }

  private CompletableFuture<Void> rediscoverServer(RemoteServer server) {
    return server.loadRecord().thenCompose(_ -> probeDiscoveredServer(server));
  }

  private CompletableFuture<Void> probeDiscoveredServer(RemoteServer server) {
    return server
        .probeStatus()
        .thenRun(
            () -> {
              if (!discovery.isDone()
                  && countHealthyDomains(FileKind.LOG_SEGMENT) >= FileRecords.REPLICA_COUNT) {
                discovery.complete(null);
              }
            });
  }

  /** Starts the calls of one poll. The next poll does not wait for them. */
  private CompletableFuture<?> pollServers() {
    if (pollCount < STARTUP_POLL_COUNT
        || pollCount % POLLS_PER_LISTING == 0
        || countHealthyDomains(FileKind.LOG_SEGMENT) < FileRecords.REPLICA_COUNT) {
      // The calls that need the coordination store report its failures.
      Futures.handleOutcome(discoverServers(), (_, failure) -> {});
    }
    pollCount++;
    hasLocalLogServer = listHealthyServers(FileKind.LOG_SEGMENT).stream().anyMatch(this::isLocal);
    for (int count = Math.min(PROBES_PER_POLL, probeOrder.size()); count > 0; count--) {
      RemoteServer server = probeOrder.remove();
      probeOrder.add(server);
      Futures.logFailure(server.probeStatus(), "probing " + server.getName());
    }
    if (!isProbingForSpace) {
      probeWhileLogsLackSpace();
    }
    return Futures.completedVoid();
  }
}
