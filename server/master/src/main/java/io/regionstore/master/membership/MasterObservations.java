package io.regionstore.master.membership;

import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.master.store.MetadataRows;
import io.regionstore.master.store.MetadataStore;
import io.regionstore.master.term.MasterTerm;
import io.regionstore.metadata.MasterRegistry;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.OutageProbe;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The active master's own view of the coordinators and the file servers. It is the second opinion
 * on what a region server reports: a fault that the master has too is not that server's.
 */
final class MasterObservations {
  private static final Duration MAX_COORDINATION_OUTAGE = Duration.ofSeconds(2);

  /** Below the 2 s after which a server reports its probe, which waits for the same writes. */
  private static final Duration MAX_COMMIT_DELAY = Duration.ofSeconds(1);

  /** Spans so many probes of a flapping file server that one of them fails. */
  private static final Duration MISS_RETENTION = Duration.ofSeconds(20);

  private final MasterTerm term;
  private final MetadataStore store;
  private final FileServiceClient fileService;
  private final OutageProbe coordinationProbe;
  private final Map<String, Long> lastMissNanosByFileServerName = new HashMap<>();
  private CompletableFuture<Void> testAppend = Futures.completedVoid();

  /** When the last test append that has completed was started. */
  private OptionalLong testAppendStartNanos = OptionalLong.empty();

  MasterObservations(MasterTerm term, MetadataStore store, FileServiceClient fileService) {
    this.term = term;
    this.store = store;
    this.fileService = fileService;
    coordinationProbe = new OutageProbe(term.getLoop());
    coordinationProbe.startProbing(
        term::isActive, new MasterRegistry(term.getContext().coordinationStore())::read);
  }

  /**
   * Returns whether the coordinators and this master would respond to a connected server in time.
   */
  boolean isControlPlaneResponsive() {
    return !coordinationProbe.hasOutageLongerThan(MAX_COORDINATION_OUTAGE)
        && store.getCommitDelay().compareTo(MAX_COMMIT_DELAY) <= 0;
  }

  /**
   * Returns whether this master has started and finished an append within the last {@code period}.
   * While this is called, it keeps rewriting the row of {@code server} for that purpose: an idle
   * log needs no disk and little bandwidth, so its progress proves nothing. Full disks get no such
   * write.
   */
  boolean testAppendProgress(ServerSession server, Duration period) {
    if (fileService.hasFullLogDisks()) {
      return true;
    }
    long nowNanos = term.getNowNanos();
    long ageNanos = nowNanos - testAppendStartNanos.orElse(nowNanos - period.toNanos());
    if (testAppend.isDone() && ageNanos > period.toNanos() / 2) {
      testAppend =
          store
              .update(edit -> edit.putRow(MetadataRows.of(server.record)))
              .thenRun(() -> testAppendStartNanos = OptionalLong.of(nowNanos));
    }
    return ageNanos < period.toNanos();
  }

  /** Returns the names of the file servers that this master misses now, and remembers them. */
  List<String> pollUnreachableFileServers() {
    List<String> names = fileService.getDirectory().listMissedServerNames();
    // A server that has never responded may only be new.
    names.stream()
        .filter(name -> fileService.getDirectory().getServer(name).getLastStatus().isPresent())
        .forEach(name -> lastMissNanosByFileServerName.put(name, term.getNowNanos()));
    return names;
  }

  /**
   * A flapping file server is unreachable for some processes at any time, which is not their fault.
   */
  boolean reachesSteadily(String fileServerName) {
    Long lastMissNanos = lastMissNanosByFileServerName.get(fileServerName);
    return lastMissNanos == null || term.getNowNanos() - lastMissNanos > MISS_RETENTION.toNanos();
  }

  /** Returns for how long the processes can disagree on which file servers are reachable. */
  Duration getProbeCycleDuration() {
    return ServerDirectory.computeProbeCycleDuration(
        fileService.getDirectory().getServers().size());
  }

  /**
   * Returns whether the file servers' certificates let a new connection reach two replicas of each
   * file.
   */
  boolean doFileServersAcceptConnections() {
    List<RemoteServer> fileServers = fileService.getDirectory().getServers();
    // The processes of one machine share a certificate.
    return fileServers.stream().noneMatch(RemoteServer::hasInvalidCertificate)
        || fileServers.stream()
                .filter(
                    it ->
                        it.hasInvalidCertificate() || !(it.isOperational() || it.isDeclaredLost()))
                .map(RemoteServer::getFailureDomain)
                .distinct()
                .count()
            == 1;
  }
}
