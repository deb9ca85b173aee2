package io.regionstore.master.membership;

import io.regionstore.master.term.MasterTerm;
import io.regionstore.protocol.ServerConnectivity;
import io.regionstore.rpc.Address;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The active master's side of the comparison with its standbys. It runs a {@link
 * ConnectivitySurvey} only while the heartbeats show no working link to most region servers.
 */
public final class LeaderConnectivity {
  /** Limits the addresses of unregistered processes, which may only be cut off. */
  private static final int MAX_FORMER_ADDRESS_COUNT = 64;

  private final MasterTerm term;
  private final ServerRegistry registry;
  private final FailureDetector detector;
  private final HealthPolicy policy;
  private final ServerDiscovery discovery;
  private final ConnectivitySurvey survey;

  /** The processes known in this term, with those that are not in the registry first. */
  private final SequencedSet<Address> addresses = new LinkedHashSet<>();

  private Optional<ServerConnectivity> report = Optional.empty();
  private long lastConnectedNanos;

  LeaderConnectivity(
      MasterTerm term,
      ServerRegistry registry,
      FailureDetector detector,
      HealthPolicy policy,
      ServerDiscovery discovery) {
    this.term = term;
    this.registry = registry;
    this.detector = detector;
    this.policy = policy;
    this.discovery = discovery;
    survey = new ConnectivitySurvey(term.getContext());
    lastConnectedNanos = term.getNowNanos();
  }

  /** Returns what a standby must surpass, or nothing if it cannot be twice as well connected. */
  public Optional<ServerConnectivity> findReport() {
    return report;
  }

  /** Returns whether region servers are known, and none has been connected for a whole survey. */
  public boolean isCutOff() {
    return term.getNowNanos() - lastConnectedNanos > ConnectivitySurvey.WINDOW.toNanos();
  }

  void updateReport() {
    Set<Address> recentAddresses = registry.getRecentProcessAddresses();
    recentAddresses.forEach(addresses::addLast);
    while (addresses.size() > recentAddresses.size() + MAX_FORMER_ADDRESS_COUNT) {
      addresses.removeFirst();
    }
    Set<Address> healthyAddresses =
        registry.listProcesses().stream()
            .filter(process -> process.isJoined() && !detector.isSuspect(process.address))
            .filter(process -> !process.hasFailedMapUpdate)
            .filter(it -> it.shards.stream().noneMatch(s -> s.getStatus().getIsDisconnected()))
            .filter(it -> it.shards.stream().noneMatch(policy::isStalled))
            .map(process -> process.address)
            .collect(Collectors.toSet());
    report = Optional.empty();
    if (2 * healthyAddresses.size() < Math.max(1, recentAddresses.size())) {
      discovery.discoverServers(addresses::addLast);
      List<Address> doubtfulAddresses =
          addresses.stream().filter(address -> !healthyAddresses.contains(address)).toList();
      survey.surveyServers(doubtfulAddresses);
      int connectedCount =
          healthyAddresses.size()
              + (int) doubtfulAddresses.stream().filter(survey::isConnected).count();
      if (2 * connectedCount < addresses.size()) {
        report =
            Optional.of(
                ServerConnectivity.newBuilder()
                    .addAllAddresses(addresses.stream().map(Address::toString).toList())
                    .setConnectedCount(connectedCount)
                    .build());
      }
    }
    if (report.isEmpty() || report.get().getConnectedCount() > 0) {
      lastConnectedNanos = term.getNowNanos();
    }
  }
}
