package io.regionstore.fileservice.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.regionstore.fileservice.ContentScanner;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.disk.DiskScheduler.Priority;
import io.regionstore.fileservice.erasure.ShardIds;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Passes this server's replicas through a {@link ContentScanner}, and records failures for the
 * inventory. A failure alone is no damage, because the other replicas may have the same bytes.
 * Owned by the event loop.
 */
final class ContentVerifier {
  private record Prefix(Replica replica, long length) {}

  private final EventLoop loop;
  private final Supplier<ContentScanner> scannerFactory;
  private final Map<Prefix, CompletableFuture<Boolean>> runningVerifications = new HashMap<>();

  ContentVerifier(EventLoop loop, Supplier<ContentScanner> scannerFactory) {
    this.loop = loop;
    this.scannerFactory = scannerFactory;
  }

  /** As {@link #verifyReplica}, but reads nothing after a success of this method. */
  CompletableFuture<Boolean> verifyReplicaOnce(Replica replica, long length) {
    if (replica.hasPassedVerification(length)) {
      return completedFuture(true);
    }
    return verifyReplica(replica, length)
        .thenApply(
            isValid -> {
              if (isValid) {
                replica.recordPassedVerification(length);
              }
              return isValid;
            });
  }

  /** Returns whether the first {@code length} bytes pass. Concurrent calls share one scan. */
  CompletableFuture<Boolean> verifyReplica(Replica replica, long length) {
    if (replica.hasFailedVerification(length)) {
      return completedFuture(false);
    }
    var prefix = new Prefix(replica, length);
    CompletableFuture<Boolean> running = runningVerifications.get(prefix);
    if (running != null) {
      return running;
    }
    CompletableFuture<Boolean> verification =
        replica
            .loadExtent(Priority.BULK_READ)
            .thenCompose(
                extent ->
                    extent.length() < length
                        ? Futures.fail(
                            ErrorCode.NOT_FOUND,
                            "the replica of fileId=%d ends at %d, before length=%d"
                                .formatted(replica.getFileId(), extent.length(), length))
                        : scanReplica(replica, length, _ -> Futures.completedVoid()));
    runningVerifications.put(prefix, verification);
    Futures.handleOutcome(verification, (_, _) -> runningVerifications.remove(prefix));
    return verification;
  }

  /** Reads the first {@code length} bytes, each chunk after the permit for its length. */
  CompletableFuture<Boolean> scanReplica(
      Replica replica, long length, IntFunction<CompletableFuture<Void>> awaitPermit) {
    ContentScanner scanner =
        ShardIds.isShardId(replica.getFileId()) ? ContentScanner.ACCEPT_ALL : scannerFactory.get();
    List<Long> offsets =
        LongStream.iterate(0, it -> it < length, it -> it + FileMethods.CHUNK_BYTES)
            .boxed()
            .toList();
    return AsyncLoops.forEach(
            loop,
            offsets,
            1,
            offset -> {
              int chunkLength = (int) Math.min(FileMethods.CHUNK_BYTES, length - offset);
              return awaitPermit
                  .apply(chunkLength)
                  .thenCompose(_ -> replica.read(Priority.BULK_READ, offset, chunkLength))
                  .thenAccept(scanner::addBytes);
            })
        .thenApply(
            _ -> {
              if (!scanner.isValid()) {
                replica.recordFailedVerification(length);
              }
              return scanner.isValid();
            });
  }
}
