package io.regionstore.master;

import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.fileservice.wire.ServerStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/**
 * Finds the servers that own regions which only open connections reach, because their certificates
 * are invalid. A move may need a new connection too, so such a server is fenced. It keeps its
 * regions while no server with a valid certificate can take them, which includes the time in which
 * a file server's certificate is invalid: a replay needs new connections.
 */
final class InvalidCertificateDetector {
  /** Certificates that were issued together expire within this time, and no region then moves. */
  private static final Duration INVALIDITY_TIMEOUT = Duration.ofSeconds(6);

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

  /** Returns the ids of the {@code servers} whose regions {@code healthyServers} must take over. */
  List<Long> detectFailures(
      List<ServerSession> servers,
      List<ServerSession> healthyServers,
      MetadataState state,
      long nowNanos) {
    boolean hasTarget =
        servers.stream().anyMatch(server -> server.hasInvalidCertificate)
            && healthyServers.stream().anyMatch(server -> !server.hasInvalidCertificate)
            && fileServers.get().stream()
                .flatMap(server -> server.getStatus().stream())
                .noneMatch(ServerStatus::getHasInvalidCertificate);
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
