package io.regionstore.master.membership;

import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.runtime.Futures;
import java.util.List;
import java.util.function.Supplier;

/**
 * Detects that so many disks are slow that every log with appends stalls. An idle log needs no
 * disk, so its progress is then no evidence against a writer.
 */
final class SharedDiskStallDetector {
  private Supplier<List<RemoteServer>> fileServers = List::of;

  void watchFileServers(ServerDirectory directory) {
    fileServers = directory::getServers;
  }

  /** Must be called while a log is stalled: the periodic probes cover few servers each second. */
  void refreshStatuses() {
    List<RemoteServer> knownFileServers = fileServers.get();
    if (knownFileServers.stream().anyMatch(RemoteServer::hasSlowDisk)) {
      knownFileServers.stream()
          .filter(it -> it.isResponsive() && !it.hasSlowDisk())
          .forEach(it -> Futures.logFailure(it.probeStatus(), "probing " + it.getName()));
    }
  }

  /** A file server that responds only to one of {@code servers} counts as fast. */
  boolean isStallShared(List<ServerSession> servers) {
    List<RemoteServer> knownFileServers = fileServers.get();
    long slowCount = knownFileServers.stream().filter(RemoteServer::hasSlowDisk).count();
    long responsiveCount =
        Math.max(
            knownFileServers.stream().filter(RemoteServer::isResponsive).count(),
            servers.stream().mapToInt(it -> it.liveFileServerCount).max().orElse(0));
    return slowCount > 0 && responsiveCount - slowCount < FileRecords.WRITE_QUORUM;
  }
}
