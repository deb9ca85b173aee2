package io.regionstore.fileservice.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.coordination.ProcessContext;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.catalog.Catalog;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.NoContent;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.ServerRecord;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether a server may start on a journal that belongs to another data directory. It would
 * relocate the journal's segments to a directory that may be a bare mount point. The start is
 * refused unless running servers can supply each of those segments.
 */
record JournalRedundancyCheck(ProcessContext context, Catalog catalog) {
  private static final int MAX_CONCURRENT_SEGMENTS = 16;

  /** Covers the start of servers that were started together with this one. */
  private static final Duration PEER_START_TIMEOUT = Duration.ofSeconds(15);

  CompletableFuture<Void> checkSegments(List<Long> fileIds) {
    return AsyncLoops.forEach(
        context.environment().getEventLoop(),
        fileIds,
        MAX_CONCURRENT_SEGMENTS,
        fileId ->
            Futures.retryFor(
                context.environment(), PEER_START_TIMEOUT, _ -> true, () -> checkSegment(fileId)));
  }

  private CompletableFuture<Void> checkSegment(long fileId) {
    return catalog
        .readFiles(List.of(fileId))
        .thenCompose(
            files ->
                files
                    .getFirst()
                    .map(file -> isRedundant(fileId, file))
                    .orElseGet(() -> completedFuture(true)))
        .thenAccept(
            isRedundant ->
                StoreException.checkArgument(
                    isRedundant,
                    ("the data directory of %s is empty, old or not that of its journal, which may have the only complete replica of fileId=%d:"
                            + " mount the data device, correct server.data-directory, or start the other file servers."
                            + " If the data directory is lost, delete the file '%s' to start with an old disk")
                        .formatted(context.name(), fileId, IdentityFile.JOURNAL_NAME)));
  }

  /**
   * Any one of an open segment's other replicas may be the only one with an acknowledged append.
   */
  private CompletableFuture<Boolean> isRedundant(long fileId, FileRecord file) {
    return Futures.collectAll(
            file.getReplicasList().stream()
                .filter(replica -> !replica.getServerName().equals(context.name()))
                .map(replica -> isAvailable(fileId, file.getSealedLength(), replica))
                .toList())
        .thenApply(
            results ->
                results.size() == file.getReplicasCount()
                    || (file.hasSealedLength()
                        ? results.contains(true)
                        : !results.contains(false)));
  }

  private CompletableFuture<Boolean> isAvailable(
      long fileId, long minLength, ReplicaLocation replica) {
    return catalog
        .readServer(replica.getServerName())
        .thenApply(stored -> stored.orElseThrow().value())
        .thenCompose(
            server ->
                checkLength(server, fileId, minLength)
                    .thenCompose(
                        _ -> callServer(server, FileMethods.PROBE, NoContent.getDefaultInstance()))
                    .thenApply(
                        status ->
                            status.getDiskId() == server.getDiskId()
                                && FileRecords.isCurrent(replica, status)
                                && !FileRecords.hasFailedDisk(status)))
        .exceptionally(_ -> false);
  }

  /** Fails unless {@code server} responds and has {@code minLength} bytes of {@code fileId}. */
  CompletableFuture<?> checkLength(ServerRecord server, long fileId, long minLength) {
    return minLength == 0
        ? Futures.completedVoid()
        : callServer(server, FileMethods.READ_SMALL, new RangeRequest(fileId, minLength - 1, 1));
  }

  private <Q, R> CompletableFuture<R> callServer(
      ServerRecord server, RpcMethod<Q, R> method, Q request) {
    return context
        .transport()
        .call(Address.parse(server.getAddress()), method, request, RemoteServer.PROBE_TIMEOUT);
  }
}
