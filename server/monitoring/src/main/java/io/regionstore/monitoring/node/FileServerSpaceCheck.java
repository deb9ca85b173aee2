package io.regionstore.monitoring.node;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.protocol.NodeHeartbeat;
import io.regionstore.protocol.NodeRole;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Finds out whether writes would continue without one file server. A full one is ready too. */
final class FileServerSpaceCheck {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(2);

  private FileServerSpaceCheck() {}

  /** Returns why the space of the file server {@code nodeName} is needed, or an empty list. */
  static CompletableFuture<List<String>> listReasons(
      Transport transport, Liveness liveness, String nodeName) {
    return Futures.collectAll(
            liveness.listHeartbeats(NodeRole.FILE_SERVER).stream()
                .map(server -> probeServer(transport, server))
                .toList())
        .thenApply(statuses -> statuses.stream().flatMap(Optional::stream).toList())
        .thenApply(
            statuses ->
                isNeeded(nodeName, statuses, ServerStatus::getAcceptsLogSegments)
                        || isNeeded(nodeName, statuses, ServerStatus::getAcceptsStoreFiles)
                    ? List.of(
                        "the other file servers have space in fewer than %d failure domains"
                            .formatted(FileRecords.WRITE_QUORUM))
                    : List.of());
  }

  private static CompletableFuture<Optional<ServerStatus>> probeServer(
      Transport transport, NodeHeartbeat server) {
    Address address = Address.parse(server.getIdentity().getAddress());
    return transport
        .call(address, FileMethods.PROBE, NoContent.getDefaultInstance(), PROBE_TIMEOUT)
        .thenApply(Optional::of)
        .exceptionally(_ -> Optional.empty());
  }

  /** A server that is known to be full adds nothing, so it may stop even if all are full. */
  private static boolean isNeeded(
      String nodeName, List<ServerStatus> statuses, Predicate<ServerStatus> hasSpace) {
    Predicate<ServerStatus> isTarget = status -> status.getServerName().equals(nodeName);
    return statuses.stream().filter(isTarget).allMatch(hasSpace)
        && statuses.stream()
                .filter(isTarget.negate().and(hasSpace))
                .map(ServerStatus::getFailureDomain)
                .distinct()
                .count()
            < FileRecords.WRITE_QUORUM;
  }
}
