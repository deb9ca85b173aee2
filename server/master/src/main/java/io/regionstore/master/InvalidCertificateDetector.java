package io.regionstore.master;

import java.time.Duration;
import java.util.List;

/**
 * Finds the servers that own regions which only open connections reach, because their certificates
 * are invalid. A move may need a new connection too, so such a server is fenced. It keeps its
 * regions while no server with a valid certificate can take them.
 */
final class InvalidCertificateDetector {
  /** Certificates that were issued together expire within this time, and no region then moves. */
  private static final Duration INVALIDITY_TIMEOUT = Duration.ofSeconds(6);

  private final AgeTracker invalidityAges = new AgeTracker();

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
    boolean hasTarget = healthyServers.stream().anyMatch(server -> !server.hasInvalidCertificate);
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
