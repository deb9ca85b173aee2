package io.regionstore.fileservice.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.catalog.ShardLayouts;
import io.regionstore.fileservice.erasure.ErasureCode;
import io.regionstore.fileservice.wire.FileRecord;
import io.regionstore.fileservice.wire.ReplicaLocation;
import io.regionstore.fileservice.wire.VerifyRequest;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.EventLoop;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Repeats a read whose bytes have failed the checksums in their content, with each replica alone,
 * or without each shard. Owned by the event loop.
 */
final class AlternativeReader {
  private static final Duration MIN_VERIFICATION_INTERVAL = Duration.ofMinutes(1);

  private final EventLoop loop;
  private final ServerDirectory directory;
  private final Set<Long> recentlyVerifiedFileIds = new HashSet<>();

  AlternativeReader(EventLoop loop, ServerDirectory directory) {
    this.loop = loop;
    this.directory = directory;
  }

  /**
   * Returns the first success of {@code attempt}. Fails with {@code corruption} if all attempts
   * find corruption, and otherwise as an attempt whose servers may have the right bytes.
   */
  <T> CompletableFuture<T> readAlternatives(
      long fileId,
      FileRecord file,
      Throwable corruption,
      Function<FileRecord, CompletableFuture<T>> attempt) {
    requestVerification(fileId, file);
    CompletableFuture<T> result = failedFuture(corruption);
    for (FileRecord alternative :
        file.hasShards() ? omitEachShard(file) : isolateEachReplica(file)) {
      result =
          result.exceptionallyCompose(
              previous ->
                  attempt
                      .apply(alternative)
                      .exceptionallyCompose(
                          failure -> failedFuture(isCorruption(failure) ? previous : failure)));
    }
    return result;
  }

  /** The result depends only on the record, so all chunks of a copy come from the same sources. */
  static FileRecord selectAlternative(FileRecord file, int alternativeNumber) {
    List<FileRecord> alternatives =
        file.hasShards()
            ? omitEachShard(file)
            : file.getReplicasList().stream()
                .map(replica -> isolateReplica(file, replica))
                .toList();
    return alternatives.get(Math.floorMod(alternativeNumber - 1, alternatives.size()));
  }

  private static FileRecord isolateReplica(FileRecord file, ReplicaLocation replica) {
    return file.toBuilder().clearReplicas().addReplicas(replica).build();
  }

  static boolean isCorruption(Throwable failure) {
    return StoreException.getCode(failure) == ErrorCode.CORRUPTED;
  }

  /** The servers report a failure in their inventories, so the responses are not needed. */
  void requestVerification(long fileId, FileRecord file) {
    if (!recentlyVerifiedFileIds.add(fileId)) {
      return;
    }
    loop.schedule(MIN_VERIFICATION_INTERVAL, () -> recentlyVerifiedFileIds.remove(fileId));
    if (file.hasShards()) {
      requestShardVerifications(fileId, file);
    } else {
      VerifyRequest request =
          VerifyRequest.newBuilder().setFileId(fileId).setLength(file.getSealedLength()).build();
      directory.getServers(file).forEach(server -> sendVerifyRequest(server, request));
    }
  }

  private void requestShardVerifications(long fileId, FileRecord file) {
    ErasureCode code = ErasureCode.fromLayout(file.getShards());
    List<RemoteServer> holders = directory.getServers(file.getShards());
    for (int index = 0; index < file.getShards().getChecksumsCount(); index++) {
      sendVerifyRequest(
          holders.get(index),
          VerifyRequest.newBuilder()
              .setFileId(code.getShardId(fileId, index))
              .setLength(code.getShardLength(file.getSealedLength()))
              .setShardChecksum(file.getShards().getChecksums(index))
              .build());
    }
  }

  private static void sendVerifyRequest(RemoteServer server, VerifyRequest request) {
    Futures.logFailure(
        server.call(FileMethods.VERIFY_CONTENT, request, MIN_VERIFICATION_INTERVAL),
        "verifying the replica of fileId=%d on %s"
            .formatted(request.getFileId(), server.getName()));
  }

  private List<FileRecord> isolateEachReplica(FileRecord file) {
    return file.getReplicasList().stream()
        .sorted(Comparator.comparing(it -> !directory.getServer(it.getServerName()).isResponsive()))
        .map(replica -> isolateReplica(file, replica))
        .toList();
  }

  /** The omitted shard gets the server of the next one, which lacks it. */
  private static List<FileRecord> omitEachShard(FileRecord file) {
    ErasureCode code = ErasureCode.fromLayout(file.getShards());
    return code.streamIndexes()
        .map(
            index -> {
              var names = new ArrayList<>(ShardLayouts.getServerNames(file.getShards()));
              names.set(index, names.get((index + 1) % names.size()));
              return file.toBuilder().setShards(ShardLayouts.createLayout(code, names)).build();
            })
        .toList();
  }
}
