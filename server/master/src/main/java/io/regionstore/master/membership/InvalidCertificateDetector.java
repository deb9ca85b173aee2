package io.regionstore.master.membership;

import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.master.store.MetadataState;
import io.regionstore.master.term.AgeTracker;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Finds the servers that own regions which only open connections reach, because their certificates
 * are invalid. A move may need a new connection too, so such a server is fenced. It keeps its
 * regions while no server with a valid certificate can take them, which includes the time in which
 * too few file servers accept the new connections that a replay needs. The same conditions apply to
 * the term of a master whose own certificate is invalid.
 */
public final class InvalidCertificateDetector {
  /** Certificates that were issued together expire within this time, and no region then moves. */
  public static final Duration INVALIDITY_TIMEOUT = Duration.ofSeconds(6);

  private final AgeTracker invalidityAges = new AgeTracker();
  private Supplier<List<RemoteServer>> fileServers = List::of;

  void watchFileServers(ServerDirectory directory) {
    fileServers = directory::getServers;
  }

  /** Returns those of {@code servers} whose certificates are valid, or all if there is none. */
  static List<ServerSession> preferValidCertificates(List<ServerSession> servers) {
    List<ServerSession> validServers =
        servers.stream().filter(server -> !server.hasInvalidCertificate).toList();
    return validServers.isEmpty() ? servers : validServers;
  }

  /**
   * Returns whether a process without open connections could reach one of {@code healthyServers},
   * and two replicas of each file.
   */
  public static boolean canTakeOver(
      List<ServerSession> healthyServers, List<RemoteServer> fileServers) {
    if (healthyServers.stream().allMatch(server -> server.hasInvalidCertificate)) {
      return false;
    }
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

  /** Returns the ids of the {@code servers} whose regions {@code healthyServers} must take over. */
  List<Long> detectFailures(
      List<ServerSession> servers,
      List<ServerSession> healthyServers,
      MetadataState state,
      long nowNanos) {
    boolean hasTarget =
        servers.stream().anyMatch(server -> server.hasInvalidCertificate)
            && canTakeOver(healthyServers, fileServers.get());
    List<Long> serverIds =
        servers.stream()
            .filter(server -> hasTarget && server.hasInvalidCertificate)
            .map(ServerSession::getId)
            .filter(serverId -> !state.getOwnedRegions(serverId).isEmpty())
            .toList();
    invalidityAges.setPresentIds(serverIds, nowNanos);
    return serverIds.stream()
        .filter(
            serverId -> invalidityAges.getAge(serverId, nowNanos).compareTo(INVALIDITY_TIMEOUT) > 0)
        .toList();
  }
}
