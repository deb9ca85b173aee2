package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.wire.InventoryRequest;
import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** One responsive server's replicas, in 16 bytes each. Immutable. */
final class ServerInventory {
  private static final long DAMAGED_LENGTH = -1;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** The replicas of one response, in id order. It is not empty. */
  private static final class Batch {
    private final long[] fileIds;
    private final long[] intactLengths;

    Batch(List<ReplicaSummary> replicas) {
      fileIds = replicas.stream().mapToLong(ReplicaSummary::getFileId).toArray();
      intactLengths =
          replicas.stream()
              .mapToLong(it -> it.getIsDamaged() ? DAMAGED_LENGTH : it.getLength())
              .toArray();
    }

    long getLastFileId() {
      return fileIds[fileIds.length - 1];
    }
  }

  private final ServerStatus status;
  private final List<Batch> batches;
  private final long[] lastFileIds;

  private ServerInventory(ServerStatus status, List<Batch> batches) {
    this.status = status;
    this.batches = batches;
    this.lastFileIds = batches.stream().mapToLong(Batch::getLastFileId).toArray();
  }

  /** Returns the inventory of {@code server}, or nothing if a call fails. */
  static CompletableFuture<Optional<ServerInventory>> fetchFrom(
      EventLoop loop, RemoteServer server) {
    var batches = new ArrayList<Batch>();
    var lastBatch = new CompletableFuture<Void>();
    return server
        .probeStatus()
        .thenCompose(
            _ ->
                AsyncLoops.repeatWhile(
                    loop,
                    () -> server.isResponsive() && !lastBatch.isDone(),
                    () -> fetchBatch(server, batches, lastBatch)))
        .handle(
            (_, _) ->
                server
                    .getStatus()
                    .filter(_ -> lastBatch.isDone())
                    .map(status -> new ServerInventory(status, batches)));
  }

  private static CompletableFuture<Void> fetchBatch(
      RemoteServer server, List<Batch> batches, CompletableFuture<Void> lastBatch) {
    long afterFileId = batches.isEmpty() ? 0 : batches.getLast().getLastFileId();
    InventoryRequest request = InventoryRequest.newBuilder().setAfterFileId(afterFileId).build();
    return server
        .call(FileMethods.LIST_REPLICAS, request, CALL_TIMEOUT)
        .thenAccept(
            response -> {
              if (response.getReplicasCount() == 0) {
                lastBatch.complete(null);
              } else {
                batches.add(new Batch(response.getReplicasList()));
              }
            });
  }

  ServerStatus getStatus() {
    return status;
  }

  /** Returns whether the server has {@code length} bytes of a file, with no known damage. */
  boolean hasIntactReplica(long fileId, long length) {
    return getIntactLength(fileId) >= length;
  }

  /** Returns whether the server has a damaged replica of a file, or one that is not empty. */
  boolean hasReplicaBytes(long fileId) {
    return getIntactLength(fileId) != 0;
  }

  /** Returns 0 for an absent replica, and {@link #DAMAGED_LENGTH} for a damaged one. */
  private long getIntactLength(long fileId) {
    int position = Arrays.binarySearch(lastFileIds, fileId);
    int batchIndex = position < 0 ? -position - 1 : position;
    int index =
        batchIndex == batches.size()
            ? -1
            : Arrays.binarySearch(batches.get(batchIndex).fileIds, fileId);
    return index < 0 ? 0 : batches.get(batchIndex).intactLengths[index];
  }

  LongStream streamFileIds() {
    return batches.stream().flatMapToLong(batch -> Arrays.stream(batch.fileIds));
  }

  long sumIntactBytes() {
    return batches.stream()
        .flatMapToLong(batch -> Arrays.stream(batch.intactLengths))
        .filter(length -> length > 0)
        .sum();
  }
}
