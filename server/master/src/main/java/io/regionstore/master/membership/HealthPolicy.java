package io.regionstore.master.membership;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides which region servers get regions, and which are fenced.
 *
 * <p>A process that the {@link FailureDetector} suspects gets no regions, and is fenced at its
 * verdict. So is a server with a {@link Symptom}, once that has counted for its timeout. A symptom
 * counts only while other servers and the {@link MasterObservations} show that a new owner would
 * not have it. See journal/decisions/health-policy.md.
 */
final class HealthPolicy {
  /**
   * The factor on the failure timeout when all processes are suspect, and for one that is joining.
   */
  private static final int MAX_TIMEOUT_FACTOR = 10;

  /** The factor when exactly half of the other processes are suspect, as with two of three. */
  private static final double MIN_SHARED_TIMEOUT_FACTOR = 1.25;

  /** This far above the median process, a new owner would be faster, whatever the load is. */
  private static final double MAX_PAUSED_SHARE = 0.25;

  /** A stall that follows its regions to their new owners is due to their load. */
  private static final Duration STALL_VERDICT_RETENTION = Duration.ofMinutes(1);

  private static final int MAX_STALL_TIMEOUT_DOUBLINGS = 5;

  /**
   * The time of a partition falls this many times more slowly than it rises, so a flapping one adds
   * up.
   */
  private static final int PARTITION_DECAY_DIVISOR = 4;

  /** A disconnected server still serves reads, which the others must be able to take on. */
  private static final int MAX_LOAD_FACTOR = 8;

  // Beyond that factor, what one process may get: one takeover's regions, and half an event loop.
  private static final int MAX_ADOPTED_REGION_COUNT = 4096;
  private static final double MAX_ADOPTED_UTILIZATION = 0.5;

  /**
   * The time counts this many times more slowly while most servers are disconnected, because after
   * an outage of the coordinators, the first reconnect well before the last.
   */
  private static final int SHARED_DISCONNECTION_DIVISOR = 3;

  /** The fitness of a server for more regions, best first. */
  enum Health {
    HEALTHY,
    /** It serves, but has a symptom that counts. */
    DEGRADED,
    /** It can only serve reads. */
    STALLED,
    UNAVAILABLE
  }

  /** A server that must be fenced. */
  record Verdict(ServerSession server, String reason) {}

  private final ServerRegistry registry;
  private final FailureDetector detector;
  private final MasterObservations master;
  private final Duration failureTimeout;
  private long nanosSinceStallVerdict;
  private int stallTimeoutDoublings;

  HealthPolicy(
      ServerRegistry registry,
      FailureDetector detector,
      MasterObservations master,
      Duration failureTimeout) {
    this.registry = registry;
    this.detector = detector;
    this.master = master;
    this.failureTimeout = failureTimeout;
  }

  /**
   * Returns the factor on the failure timeout of a suspect among {@code addresses}. If half of the
   * others are suspect too, the fault is more likely the observer's, or an overload of all. The
   * only process has no successor, so its fence would just add a replay to its pause.
   */
  static double computeTimeoutFactor(FailureDetector detector, Collection<Address> addresses) {
    if (addresses.size() == 1) {
      return MAX_TIMEOUT_FACTOR;
    }
    long otherSuspectCount = addresses.stream().filter(detector::isSuspect).count() - 1;
    double suspectShare = (double) otherSuspectCount / Math.max(1, addresses.size() - 1);
    return suspectShare < 0.5
        ? 1
        : Math.clamp(
            1 + 2 * MAX_TIMEOUT_FACTOR * (suspectShare - 0.5),
            MIN_SHARED_TIMEOUT_FACTOR,
            MAX_TIMEOUT_FACTOR);
  }

  Health getHealth(ServerSession server) {
    if (!server.isJoined() || detector.isSuspect(server.getProcessAddress())) {
      return Health.UNAVAILABLE;
    }
    if (isStalled(server)) {
      return Health.STALLED;
    }
    // A server that has just joined keeps that symptom until the next step.
    boolean hasSymptom =
        !server.nanosBySymptom.isEmpty() && !server.nanosBySymptom.containsKey(Symptom.NOT_JOINED);
    return hasSymptom || server.getStatus().getHasInvalidCertificate()
        ? Health.DEGRADED
        : Health.HEALTHY;
  }

  boolean isStalled(ServerSession server) {
    return 2L * server.getStatus().getLogStallMillis() > failureTimeout.toMillis();
  }

  /**
   * Returns whether a process without open connections could reach a healthy server and the files.
   */
  boolean canServeWithNewConnections() {
    return registry.getSessions().stream()
            .anyMatch(it -> isServing(it) && !it.getStatus().getHasInvalidCertificate())
        && master.doFileServersAcceptConnections();
  }

  /** Returns the shards of the processes that the failure detector has given up. */
  List<Verdict> findUnresponsiveServers() {
    List<ProcessSession> processes = registry.listProcesses();
    Set<Address> servingAddresses =
        processes.stream()
            .filter(it -> it.shards.stream().anyMatch(registry::mayBeServing))
            .map(it -> it.address)
            .collect(Collectors.toSet());
    double timeoutFactor = computeTimeoutFactor(detector, servingAddresses);
    var verdicts = new ArrayList<Verdict>();
    for (ProcessSession process : processes) {
      // If most processes are cut off only from this master, a standby gets time to take over.
      boolean hasLongestTimeout =
          !servingAddresses.contains(process.address)
              || (timeoutFactor > 1 && detector.isReachedByWitness(process.address));
      detector
          .findFailure(process.address, hasLongestTimeout ? MAX_TIMEOUT_FACTOR : timeoutFactor)
          .ifPresent(
              reason -> process.shards.forEach(shard -> verdicts.add(new Verdict(shard, reason))));
    }
    return verdicts;
  }

  /** Adds {@code step} to each symptom that counts, and returns the servers whose time is up. */
  List<Verdict> advanceSymptoms(Duration step, Duration reportInterval) {
    var verdicts = new ArrayList<Verdict>();
    for (Symptom symptom : Symptom.values()) {
      Predicate<ServerSession> isPresent = createPresenceTest(symptom);
      var affectedServers = new ArrayList<ServerSession>();
      for (ServerSession server : registry.getSessions()) {
        if (isPresent.test(server)) {
          affectedServers.add(server);
        } else if (symptom == Symptom.PARTITIONED) {
          long decayNanos = step.toNanos() / PARTITION_DECAY_DIVISOR;
          server.nanosBySymptom.computeIfPresent(
              symptom, (_, nanos) -> nanos > decayNanos ? nanos - decayNanos : null);
        } else {
          server.nanosBySymptom.remove(symptom);
        }
      }
      if (affectedServers.isEmpty()) {
        continue;
      }
      long timeoutNanos = computeTimeout(symptom, reportInterval).toNanos();
      Duration countedStep =
          symptom == Symptom.DISCONNECTED && !areMostOthersFree(affectedServers)
              ? step.dividedBy(SHARED_DISCONNECTION_DIVISOR)
              : step;
      for (ServerSession server : selectAccountableServers(symptom, affectedServers)) {
        if (advanceSymptom(server, symptom, countedStep, timeoutNanos) >= timeoutNanos
            && (registry.ownsRegions(server) || !server.isJoined())) {
          verdicts.add(new Verdict(server, symptom.description));
          recordVerdict(symptom);
        }
      }
    }
    nanosSinceStallVerdict += step.toNanos();
    if (nanosSinceStallVerdict > STALL_VERDICT_RETENTION.toNanos()) {
      stallTimeoutDoublings = 0;
    }
    return verdicts;
  }

  /**
   * A stall that begins after recent verdicts starts below zero, which doubles its timeout for
   * each.
   */
  private long advanceSymptom(
      ServerSession server, Symptom symptom, Duration step, long timeoutNanos) {
    long initialNanos =
        symptom == Symptom.STALLED_LOG
            ? failureTimeout.toNanos() * (1 - (1L << stallTimeoutDoublings))
            : 0;
    // A server without regions gets no verdict, and the time of its partition only decays.
    long nanos =
        Math.min(
            server.nanosBySymptom.getOrDefault(symptom, initialNanos) + step.toNanos(),
            timeoutNanos);
    server.nanosBySymptom.put(symptom, nanos);
    return nanos;
  }

  /**
   * The verdicts on the shards of one machine follow each other within a timeout, and count once.
   */
  private void recordVerdict(Symptom symptom) {
    if (symptom == Symptom.STALLED_LOG
        && (stallTimeoutDoublings == 0 || nanosSinceStallVerdict > failureTimeout.toNanos())) {
      stallTimeoutDoublings = Math.min(stallTimeoutDoublings + 1, MAX_STALL_TIMEOUT_DOUBLINGS);
      nanosSinceStallVerdict = 0;
    }
  }

  private Predicate<ServerSession> createPresenceTest(Symptom symptom) {
    return switch (symptom) {
      case NOT_JOINED -> server -> !server.isJoined();
      case STALLED_LOG -> this::isStalled;
      case REPEATED_PAUSES -> listPausingServers()::contains;
      case DISCONNECTED -> server -> server.getStatus().getIsDisconnected();
      case INVALID_CERTIFICATE -> server -> server.getStatus().getHasInvalidCertificate();
      case PARTITIONED -> listPartitionedServers()::contains;
    };
  }

  /**
   * Returns {@code servers} if a new owner would not have their {@code symptom}, and otherwise
   * none.
   */
  private List<ServerSession> selectAccountableServers(
      Symptom symptom, List<ServerSession> servers) {
    boolean isAccountable =
        switch (symptom) {
          // These are present only by comparison with the other servers, or need none.
          case NOT_JOINED, REPEATED_PAUSES, PARTITIONED -> true;
          case STALLED_LOG ->
              areMostOthersFree(servers)
                  && master.testAppendProgress(servers.getFirst(), failureTimeout.dividedBy(2));
          case DISCONNECTED ->
              canTakeAllRegions(countFreeProcesses(servers)) && master.isControlPlaneResponsive();
          case INVALID_CERTIFICATE -> canServeWithNewConnections();
        };
    return isAccountable ? servers : List.of();
  }

  /** A small share of the processes suffices if the cluster's reported load fits on them. */
  private boolean canTakeAllRegions(long processCount) {
    if (MAX_LOAD_FACTOR * processCount >= Math.max(1, countJoinedProcesses())) {
      return true;
    }
    long regionCount =
        registry.getSessions().stream().mapToLong(it -> it.load.regionsById().size()).sum();
    double utilization =
        registry.getSessions().stream()
            .mapToDouble(
                it ->
                    it.requests.getExecutionNanos()
                        / 1e6
                        / Math.max(1, it.requests.getDurationMillis()))
            .sum();
    return processCount > 0
        && regionCount <= MAX_ADOPTED_REGION_COUNT * processCount
        && utilization <= MAX_ADOPTED_UTILIZATION * processCount;
  }

  private Duration computeTimeout(Symptom symptom, Duration reportInterval) {
    // Only the stall is measured in fractions of a second.
    Duration unit =
        symptom == Symptom.STALLED_LOG || failureTimeout.toSeconds() > 0
            ? failureTimeout
            : Duration.ofSeconds(1);
    Duration timeout = unit.multipliedBy(symptom.timeoutFactor);
    return symptom == Symptom.PARTITIONED
        ? timeout.plus(reportInterval).plus(master.getProbeCycleDuration())
        : timeout;
  }

  private boolean isServing(ServerSession server) {
    return getHealth(server).compareTo(Health.DEGRADED) <= 0;
  }

  /**
   * Returns whether half of the other processes have a serving shard outside {@code
   * affectedServers}.
   */
  private boolean areMostOthersFree(List<ServerSession> affectedServers) {
    long freeCount = countFreeProcesses(affectedServers);
    return freeCount > 0 && 2 * freeCount >= countJoinedProcesses() - 1;
  }

  private long countFreeProcesses(List<ServerSession> affectedServers) {
    Set<ServerSession> affected = Set.copyOf(affectedServers);
    return registry.listProcesses().stream()
        .filter(
            process ->
                process.shards.stream().anyMatch(it -> !affected.contains(it) && isServing(it)))
        .count();
  }

  private long countJoinedProcesses() {
    return registry.listProcesses().stream().filter(ProcessSession::isJoined).count();
  }

  private Set<ServerSession> listPausingServers() {
    List<ProcessSession> processes = registry.listProcesses();
    double[] shares =
        processes.stream().mapToDouble(ProcessSession::getPausedShare).sorted().toArray();
    return processes.stream()
        .filter(
            process ->
                process.getPausedShare() > shares[(shares.length - 1) / 2] + MAX_PAUSED_SHARE)
        .flatMap(process -> process.shards.stream())
        .filter(ServerSession::isJoined)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the servers that, even with relays, may lack a quorum of their log or every replica of
   * a file, while this master and a serving server are better connected.
   */
  private Set<ServerSession> listPartitionedServers() {
    List<String> masterNames = master.pollUnreachableFileServers();
    List<ServerSession> candidates =
        registry.getSessions().stream()
            .filter(
                it ->
                    it.unreachableFileServerNames.size()
                        >= (isStalled(it) ? FileRecords.WRITE_QUORUM : FileRecords.REPLICA_COUNT))
            .toList();
    if (candidates.isEmpty() || !canServeWithNewConnections()) {
      return Set.of();
    }

    List<String> targetNames =
        registry.getSessions().stream()
            .filter(this::isServing)
            .map(it -> it.unreachableFileServerNames)
            .min(Comparator.comparingInt(List::size))
            .orElseThrow();
    return candidates.stream()
        .filter(it -> it.unreachableFileServerNames.stream().anyMatch(master::reachesSteadily))
        .filter(it -> isWorseConnected(it, masterNames) && isWorseConnected(it, targetNames))
        .collect(Collectors.toSet());
  }

  /**
   * A server whose log progresses still serves. So the other process must surely reach a quorum of
   * that log, or else its fence or replay could fail.
   */
  private boolean isWorseConnected(ServerSession server, List<String> otherUnreachableNames) {
    boolean isLogReachable =
        otherUnreachableNames.size() <= FileRecords.REPLICA_COUNT - FileRecords.WRITE_QUORUM
            || server.unreachableFileServerNames.containsAll(otherUnreachableNames);
    return server.unreachableFileServerNames.size() > otherUnreachableNames.size()
        && (isLogReachable || isStalled(server));
  }
}
