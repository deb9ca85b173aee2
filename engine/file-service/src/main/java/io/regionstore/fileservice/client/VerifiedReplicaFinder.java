package io.regionstore.fileservice.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.VerifyRequest;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** One search for a replica that passes the checksums in its content. Owned by the event loop. */
final class VerifiedReplicaFinder {
  private static final Duration MIN_CALL_TIMEOUT = Duration.ofSeconds(3);
  private static final long MIN_SCAN_BYTES_PER_SECOND = 4 << 20;

  private final ServerDirectory directory;
  private final FileRecord file;
  private final VerifyRequest request;
  private final Queue<ReplicaLocation> remainingReplicas;

  /** The replicas that have failed their checksums, or are declared lost. */
  private int unusableCount;

  VerifiedReplicaFinder(ServerDirectory directory, long fileId, FileRecord file) {
    this.directory = directory;
    this.file = file;
    this.request =
        VerifyRequest.newBuilder()
            .setFileId(fileId)
            .setLength(file.getSealedLength())
            .setAcceptsEarlierSuccess(true)
            .build();
    // The order is the same in all processes, so that one replica is scanned.
    this.remainingReplicas =
        file.getReplicasList().stream()
            .sorted(
                Comparator.comparing(
                    it ->
                        !getServer(it).isOperational()
                            || getServer(it).isUnresponsiveSinceReadFailure()))
            .collect(Collectors.toCollection(ArrayDeque::new));
  }

  /**
   * Returns a record that lists only the replica to read. Returns nothing if no replica is better
   * than another, and fails with {@code UNAVAILABLE} if an absent one may be.
   */
  CompletableFuture<Optional<FileRecord>> findReplica() {
    ReplicaLocation replica = remainingReplicas.poll();
    if (replica == null) {
      return unusableCount == 0 || unusableCount == file.getReplicasCount()
          ? completedFuture(Optional.empty())
          : Futures.fail(
              ErrorCode.UNAVAILABLE,
              "the available replicas of fileId=%d fail their block checksums"
                  .formatted(request.getFileId()));
    }
    return isAccepted(getServer(replica))
        .thenCompose(
            isAccepted ->
                isAccepted
                    ? completedFuture(
                        Optional.of(file.toBuilder().clearReplicas().addReplicas(replica).build()))
                    : findReplica());
  }

  private CompletableFuture<Boolean> isAccepted(RemoteServer server) {
    if (!server.isOperational()) {
      unusableCount += server.isDeclaredLost() ? 1 : 0;
      return completedFuture(false);
    }
    if (!server.getStatus().orElseThrow().getSupportsContentVerification()) {
      return completedFuture(true);
    }
    return server
        .call(
            FileMethods.VERIFY_CONTENT,
            request,
            MIN_CALL_TIMEOUT.plusSeconds(request.getLength() / MIN_SCAN_BYTES_PER_SECOND))
        .thenApply(
            response -> {
              unusableCount += response.getIsValid() ? 0 : 1;
              return response.getIsValid();
            })
        .exceptionally(_ -> false);
  }

  private RemoteServer getServer(ReplicaLocation replica) {
    return directory.getServer(replica.getServerName());
  }
}
