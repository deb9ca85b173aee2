package io.regionstore.master.membership;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.FileServiceClient;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.master.store.ServerRecord;
import io.regionstore.rpc.Address;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * What a standby finds out about the other processes, and its term then inherits. The leader's
 * machine may have taken region servers, a file server and a coordinator with it, and their
 * timeouts must run during the leader's, not after it.
 */
public final class FailoverProbes {
  private final FileServiceClient fileService;
  private final FailureDetector detector;
  private final Set<RemoteServer> probedFileServers = new LinkedHashSet<>();
  private final Set<Long> failedServerIds = new TreeSet<>();
  private Map<Address, List<ServerRecord>> serversByAddress = Map.of();

  public FailoverProbes(ProcessContext context, FileServiceClient fileService) {
    this.fileService = fileService;
    detector = new FailureDetector(context);
  }

  public FailureDetector getDetector() {
    return detector;
  }

  FileServiceClient getFileService() {
    return fileService;
  }

  /** Takes the registered {@code servers} as witnesses, and keeps connections to them. */
  public void setRegionServers(List<ServerRecord> servers) {
    serversByAddress =
        servers.stream()
            .collect(
                Collectors.groupingBy(
                    server -> Address.parse(server.getAddress()),
                    LinkedHashMap::new,
                    Collectors.toList()));
    serversByAddress.keySet().forEach(detector::keepConnected);
  }

  public void probeRegionServers() {
    serversByAddress.keySet().forEach(detector::probePeer);
  }

  /**
   * Returns the region servers that have failed by now, or had at an earlier call. The term
   * declares them dead at its start, so the caller may fence their logs.
   */
  public List<Long> listFailedServerIds() {
    double timeoutFactor = HealthPolicy.computeTimeoutFactor(detector, serversByAddress.keySet());
    serversByAddress.forEach(
        (address, shards) -> {
          // If most are silent, the term decides after its own heartbeats.
          if (timeoutFactor <= 1
              && detector.findFailure(address, timeoutFactor).isPresent()
              && detector.hasResponsivePeer()) {
            shards.forEach(shard -> failedServerIds.add(shard.getServerId()));
          }
        });
    return List.copyOf(failedServerIds);
  }

  /** Refreshes the list of file servers, which also replaces a session on a dead coordinator. */
  public void probeFileServers() {
    var _ = fileService.discoverFileServers();
    for (RemoteServer server : fileService.getDirectory().getServers()) {
      var _ = server.probeStatus().thenRun(() -> probedFileServers.add(server));
    }
  }

  public void forgetFileServerProbes() {
    probedFileServers.clear();
  }

  /** Returns the file servers that {@link #probeFileServers} has found operational. */
  public List<String> listReachedFileServerNames() {
    return probedFileServers.stream()
        .filter(RemoteServer::isOperational)
        .map(RemoteServer::getName)
        .toList();
  }

  /** Returns whether enough file servers have responded for a master's log. */
  public boolean canReachFileServers() {
    return probedFileServers.stream().filter(RemoteServer::isResponsive).count()
        >= FileRecords.WRITE_QUORUM;
  }
}
