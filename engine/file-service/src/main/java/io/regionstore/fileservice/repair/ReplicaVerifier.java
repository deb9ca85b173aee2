package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.RangeRequest;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.client.ServerDirectory;
import io.regionstore.fileservice.erasure.RangeSource;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.FileRequest;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.TaskLimiter;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the wrong replicas of a file whose new shards contradict each other, and has them marked as
 * damaged, so that repair replaces them. Owned by the event loop.
 *
 * <p>A majority proves nothing, because repair may have copied a wrong replica. So the checksums in
 * the content decide, and a replica is marked only if another one passes them.
 */
final class ReplicaVerifier {
  /** Includes the wait for the server's repair rate. */
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private static final int MAX_SAMPLE_COUNT = 10;

  private final ServerDirectory directory;
  private final ReferenceSource references;
  private final TaskLimiter verifications = new TaskLimiter(1);

  /** The files with a rejected conversion, until a later one succeeds. */
  private final Set<Long> suspectFileIds = new TreeSet<>();

  ReplicaVerifier(ServerDirectory directory, ReferenceSource references) {
    this.directory = directory;
    this.references = references;
  }

  CompletableFuture<Void> verifyReplicas(long fileId, FileRecord file) {
    suspectFileIds.add(fileId);
    List<RemoteServer> servers = directory.getServers(file);
    return verifications
        .submit(
            () ->
                Futures.collectAll(
                    servers.stream()
                        .map(
                            server ->
                                references.verifyChecksums(
                                    file.getSealedLength(), openReplica(server, fileId)))
                        .toList()))
        .thenCompose(
            verdicts ->
                verdicts.contains(true)
                    ? Futures.awaitAll(
                        IntStream.range(0, servers.size())
                            .filter(index -> !verdicts.get(index))
                            .mapToObj(index -> markDamaged(servers.get(index), fileId))
                            .toList())
                    : Futures.completedVoid());
  }

  void removeResolvedFiles(ReplicaInventory inventory) {
    suspectFileIds.removeIf(
        id -> !inventory.containsFile(id) || inventory.getFileOrDefault(id).hasShards());
  }

  List<String> listWarnings() {
    return suspectFileIds.isEmpty()
        ? List.of()
        : List.of(
            ("%d files are not erasure-coded, because their replicas or new shards differ under"
                    + " valid page checksums, among them fileIds=%s: test the file servers' memory")
                .formatted(
                    suspectFileIds.size(),
                    suspectFileIds.stream().limit(MAX_SAMPLE_COUNT).toList()));
  }

  private static RangeSource openReplica(RemoteServer server, long fileId) {
    return (offset, length) ->
        server.call(
            FileMethods.READ_FOR_REPAIR, new RangeRequest(fileId, offset, length), CALL_TIMEOUT);
  }

  private static CompletableFuture<?> markDamaged(RemoteServer server, long fileId) {
    FileRequest request = FileRequest.newBuilder().setFileId(fileId).build();
    return server.call(FileMethods.MARK_DAMAGED, request, CALL_TIMEOUT);
  }
}
