package io.regionstore.master;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.master.membership.ServerMonitor;
import io.regionstore.master.recovery.ServerRecovery;
import io.regionstore.master.store.MetadataRegion;
import io.regionstore.master.store.WatchRequest;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.MasterRegistry;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Decides whether the active master should resign. As for a region server, a fault counts only with
 * evidence that a successor would not have it: while the master's log or a fence waits, the master
 * and its standbys all probe the file servers and the coordinators, and compare the results.
 */
final class LeaderHealth {
  /**
   * Replays can saturate the master and the file servers of its log, and a failover would only
   * delay them.
   */
  private static final int REPLAY_TIMEOUT_FACTOR = 5;

  /** For a stall that no probe explains, and for a fence. */
  private static final int LONG_TIMEOUT_FACTOR = 10;

  /**
   * Outlasts a server's start, and a standby's last successful probe of a server that has failed.
   */
  private static final Duration MIN_HEARTBEAT_OUTAGE = Duration.ofSeconds(4);

  /** At the end of an outage, either side's probes can succeed first. */
  private static final int MIN_STANDBY_LEAD_CHECK_COUNT = 2;

  /** The master's reads may fail for some checks longer than a standby's after an election. */
  private static final int MIN_COORDINATOR_LEAD_REPORT_COUNT = 5;

  private final MasterTerm term;
  private final ServerDirectory fileServers;
  private final MetadataRegion metadataRegion;
  private final ServerMonitor monitor;
  private final ServerRecovery recovery;
  private final Duration failureTimeout;
  private final Map<Set<String>, Long> receiveNanosByReachedNames = new HashMap<>();
  private int standbyLeadCheckCount;

  /** Until when a standby's last report shows that it reaches most region servers. */
  private long standbyConnectionExpiryNanos;

  /** The standbys' successful reads from the coordinators since this master's last one. */
  private int coordinatorLeadReportCount;

  LeaderHealth(
      MasterTerm term,
      ServerDirectory fileServers,
      MetadataRegion metadataRegion,
      ServerMonitor monitor,
      ServerRecovery recovery) {
    this.term = term;
    this.fileServers = fileServers;
    this.metadataRegion = metadataRegion;
    this.monitor = monitor;
    this.recovery = recovery;
    failureTimeout = term.getSetting(MasterSettings.FAILURE_TIMEOUT);
    standbyConnectionExpiryNanos = term.getNowNanos();
    term.runPeriodically(
        term.getSetting(MasterSettings.HEARTBEAT_INTERVAL), this::compareWithStandbys);
  }

  boolean isWaitingForFileServers() {
    return isLogWaiting()
        || recovery.getOldestFenceAge().compareTo(failureTimeout.dividedBy(4)) > 0;
  }

  void recordStandbyReport(WatchRequest request) {
    receiveNanosByReachedNames.put(
        Set.copyOf(request.getOperationalFileServerNamesList()), term.getNowNanos());
    // A standby of 0.4.0 surveys no region server.
    if (request.getReachesRegionServers() || !request.getComparesConnectivity()) {
      standbyConnectionExpiryNanos = term.getNowNanos() + failureTimeout.toNanos() / 2;
    }
    if (request.getHasReachedCoordinators()
        && request.getOperationalFileServerNamesCount() >= FileRecords.WRITE_QUORUM) {
      coordinatorLeadReportCount++;
    }
  }

  /**
   * Returns what a standby adds to its timeouts. The commits of a bulk takeover can saturate the
   * master, and a successor would only continue them.
   */
  Duration getTimeoutExtension() {
    return monitor.getReplayPeriod().isBulkTakeoverActive()
        ? getRecoveryExtension()
        : monitor.computeSharedSilenceTimeout();
  }

  /** Returns the reason why another process may be a better master, if there is one. */
  Optional<String> findFailure() {
    Duration timeout = monitor.computeSharedTimeout();
    Duration longTimeout = failureTimeout.multipliedBy(LONG_TIMEOUT_FACTOR);
    Duration logStall = metadataRegion.getLogStallDuration();
    if (standbyLeadCheckCount >= MIN_STANDBY_LEAD_CHECK_COUNT
        && (logStall.compareTo(timeout) > 0
            || recovery.getOldestFenceAge().compareTo(longTimeout) > 0)) {
      return Optional.of("it waits for file servers that a standby reaches");
    }
    if (coordinatorLeadReportCount >= MIN_COORDINATOR_LEAD_REPORT_COUNT) {
      return Optional.of("it waits for coordinators that a standby reaches");
    }
    if (logStall.compareTo(longTimeout) > 0
        && fileServers.getServers().stream().noneMatch(RemoteServer::hasSlowDisk)
        && 2 * monitor.listAssignableServers().size() > monitor.listJoinedServers().size()) {
      return Optional.of("its log is stalled while other logs progress");
    }
    // The survey can pass a link on which the heartbeats fail, so no standby would take over.
    if (term.getNowNanos() - standbyConnectionExpiryNanos < 0
        && monitor.areMostProcessesUnresponsive(
            MIN_HEARTBEAT_OUTAGE.plus(failureTimeout).plus(getTimeoutExtension()))) {
      return Optional.of(
          "its heartbeats get no response from region servers that a standby reaches");
    }
    return Optional.empty();
  }

  private boolean isLogWaiting() {
    return metadataRegion.getLogStallDuration().compareTo(failureTimeout.dividedBy(4)) > 0;
  }

  private Duration getRecoveryExtension() {
    return failureTimeout.multipliedBy(REPLAY_TIMEOUT_FACTOR - 1);
  }

  private void compareWithStandbys() {
    receiveNanosByReachedNames
        .values()
        .removeIf(it -> term.getNowNanos() - it > failureTimeout.toNanos() / 2);
    if (!isWaitingForFileServers()) {
      standbyLeadCheckCount = 0;
      coordinatorLeadReportCount = 0;
      return;
    }
    var _ =
        new MasterRegistry(term.getContext().coordinationStore())
            .read()
            .thenRun(() -> coordinatorLeadReportCount = 0);
    fileServers
        .getServers()
        .forEach(it -> term.runInBackground(it.probeStatus(), "probing " + it.getName()));
    List<String> ownNames =
        fileServers.getServers().stream()
            .filter(RemoteServer::isOperational)
            .map(RemoteServer::getName)
            .toList();
    // A master whose log works must not leave it to a standby that may not reach that log.
    boolean isStandbyBetter =
        receiveNanosByReachedNames.keySet().stream()
            .anyMatch(
                names ->
                    names.size() > Math.max(ownNames.size(), 1)
                        && (isLogWaiting() || names.containsAll(ownNames)));
    standbyLeadCheckCount = isStandbyBetter ? standbyLeadCheckCount + 1 : 0;
  }
}
