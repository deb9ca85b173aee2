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
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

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

  /** Marks {@code shard} as damaged unless its CRC32C is {@code expectedChecksum}. */
  CompletableFuture<Boolean> verifyShard(Replica shard, long length, int expectedChecksum) {
    var checksum = new CRC32C();
    return readChunks(shard, length, _ -> Futures.completedVoid(), checksum::update)
        .thenApply(
            _ -> {
              boolean isValid = (int) checksum.getValue() == expectedChecksum;
              if (!isValid) {
                shard.markContentInvalid();
              }
              return isValid;
            });
  }

  /** Reads the first {@code length} bytes, each chunk after the permit for its length. */
  CompletableFuture<Boolean> scanReplica(
      Replica replica, long length, IntFunction<CompletableFuture<Void>> awaitPermit) {
    ContentScanner scanner =
        ShardIds.isShardId(replica.getFileId()) ? ContentScanner.ACCEPT_ALL : scannerFactory.get();
    return readChunks(replica, length, awaitPermit, scanner::addBytes)
        .thenApply(
            _ -> {
              if (!scanner.isValid()) {
                replica.recordFailedVerification(length);
              }
              return scanner.isValid();
            });
  }

  private CompletableFuture<Void> readChunks(
      Replica replica,
      long length,
      IntFunction<CompletableFuture<Void>> awaitPermit,
      Consumer<byte[]> consumer) {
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
              .thenAccept(consumer);
        });
  }
}
