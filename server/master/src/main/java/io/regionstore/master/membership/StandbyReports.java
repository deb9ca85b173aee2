package io.regionstore.master.membership;

import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.master.store.WatchRequest;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.master.term.MasterTerm;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The file servers that the standbys miss. A standby with the active master's partition may fail to
 * load the metadata, so a resignation for it could leave no master at all.
 */
public final class StandbyReports {
  private final MasterTerm term;
  private final Duration retention;
  private final Map<List<String>, Long> receiveNanosByMissedNames = new HashMap<>();

  StandbyReports(MasterTerm term) {
    this.term = term;
    retention = term.getSetting(MasterSettings.FAILURE_TIMEOUT);
  }

  /** A server in {@code directory} that the standby has not discovered yet counts as missed. */
  public void recordReport(WatchRequest request, ServerDirectory directory) {
    removeExpiredReports();
    Set<String> operationalNames = Set.copyOf(request.getOperationalFileServerNamesList());
    List<String> missedNames =
        FileServerPartitionDetector.listKnownFileServers(directory).stream()
            .map(RemoteServer::getName)
            .filter(name -> request.getReportsFileServers() && !operationalNames.contains(name))
            .toList();
    receiveNanosByMissedNames.put(missedNames, term.getNowNanos());
  }

  /** Returns whether the missed file servers of a recent report satisfy {@code condition}. */
  public boolean hasReport(Predicate<List<String>> condition) {
    removeExpiredReports();
    return receiveNanosByMissedNames.keySet().stream().anyMatch(condition);
  }

  private void removeExpiredReports() {
    receiveNanosByMissedNames
        .values()
        .removeIf(it -> term.getNowNanos() - it > retention.toNanos());
  }
}
