package io.regionstore.fileservice.client;

import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Keeps a restarted cluster from using the catalog while absent file servers could prove it old.
 *
 * <p>A file server vouches for the catalog only up to its own stop. Every later write has reached
 * servers in two failure domains, so one of them has responded once at most one domain is absent.
 * Clients send catalog versions only after this check, so a server that has received one since its
 * start shows that the check has passed since the cluster's restart. {@link JoinWitnesses} covers
 * the servers that the catalog lacks or lists as lost. Owned by the event loop.
 */
final class ClusterRestartCheck {
  /** Keeps the cost of a check independent of the cluster's size. */
  private static final int MAX_ABSENT_STATUS_COUNT = 8;

  private final Catalog catalog;
  private final ServerDirectory directory;
  private final AwaitedServers awaitedServers;
  private boolean hasPassed;

  ClusterRestartCheck(Catalog catalog, ServerDirectory directory, AwaitedServers awaitedServers) {
    this.catalog = catalog;
    this.directory = directory;
    this.awaitedServers = awaitedServers;
  }

  /**
   * Fails with {@code UNAVAILABLE} while the cluster waits. {@code statuses} are responses that the
   * directory may lack.
   */
  CompletableFuture<Void> checkAbsentServers(List<ServerStatus> statuses) {
    if (hasPassed || hasServerWithCatalogVersion(statuses)) {
      recordPass();
      return Futures.completedVoid();
    }
    // The discovery waits for the probe of each absent server, which one of them does not justify.
    return catalog
        .listServerNames()
        .thenCompose(
            names ->
                countServersWithoutStatus(names) < FileRecords.WRITE_QUORUM
                    ? Futures.completedVoid()
                    : directory.discoverServers().thenRun(() -> checkDiscoveredServers(statuses)))
        .thenRun(this::recordPass);
  }

  /**
   * Returns what this client knows of absent servers, if they can be a write quorum. A client that
   * has outlived a restore of the coordinators has passed the check already, but finds the catalog
   * older than these statuses.
   */
  List<ServerStatus> listLastStatusesOfAbsentServers() {
    List<ServerStatus> statuses =
        directory.getServers().stream()
            .filter(server -> !server.isResponsive() && !server.isDeclaredLost())
            .flatMap(server -> server.getLastStatus().stream())
            .limit(MAX_ABSENT_STATUS_COUNT)
            .toList();
    return statuses.size() < FileRecords.WRITE_QUORUM ? List.of() : statuses;
  }

  /** Returns whether this client has passed the check, and a new one would wait nevertheless. */
  boolean isEvidenceLost() {
    List<RemoteServer> servers = directory.getServers();
    return hasPassed
        && servers.stream().filter(it -> !it.isResponsive() && !it.isDeclaredLost()).count()
            >= FileRecords.WRITE_QUORUM
        && !hasServerWithCatalogVersion(List.of())
        && !areAllOfEarlierRelease(List.of());
  }

  private long countServersWithoutStatus(List<String> registeredNames) {
    var names = new HashSet<>(registeredNames);
    directory.getServers().stream()
        .filter(server -> server.getLastStatus().isPresent())
        .forEach(server -> names.remove(server.getName()));
    return names.size();
  }

  private boolean hasServerWithCatalogVersion(List<ServerStatus> statuses) {
    return listKnownStatuses(statuses).stream()
        .anyMatch(status -> status.hasAwaitsCatalogVersion() && !status.getAwaitsCatalogVersion());
  }

  /** Such servers cannot show that the cluster has kept running, so each client would wait. */
  private boolean areAllOfEarlierRelease(List<ServerStatus> statuses) {
    List<ServerStatus> knownStatuses = listKnownStatuses(statuses);
    return !knownStatuses.isEmpty()
        && knownStatuses.stream().noneMatch(ServerStatus::hasAwaitsCatalogVersion);
  }

  private List<ServerStatus> listKnownStatuses(List<ServerStatus> statuses) {
    return Stream.concat(
            statuses.stream(),
            directory.getServers().stream().flatMap(server -> server.getStatus().stream()))
        .toList();
  }

  private void checkDiscoveredServers(List<ServerStatus> statuses) {
    if (areAllOfEarlierRelease(statuses)) {
      return;
    }
    List<RemoteServer> absentServers =
        directory.getServers().stream()
            .filter(server -> server.getLastStatus().isEmpty() && !server.isDeclaredLost())
            .toList();
    long absentDomainCount =
        absentServers.stream().flatMap(it -> it.getFailureDomain().stream()).distinct().count();
    if (absentDomainCount >= FileRecords.WRITE_QUORUM && !hasServerWithCatalogVersion(statuses)) {
      awaitedServers.recordWaitForAbsentServers(AwaitedServers.CATALOG_ID, absentServers);
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "the cluster has restarted, and the absent file servers %s may have newer data than the coordinators"
              .formatted(absentServers.stream().map(RemoteServer::getName).toList()));
    }
  }

  private void recordPass() {
    hasPassed = true;
    awaitedServers.endWait(AwaitedServers.CATALOG_ID);
  }
}
