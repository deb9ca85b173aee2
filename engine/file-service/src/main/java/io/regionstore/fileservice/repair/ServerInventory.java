package io.regionstore.fileservice.repair;

import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.client.RemoteServer;
import io.regionstore.fileservice.disk.Page;
import io.regionstore.fileservice.wire.InventoryRequest;
import io.regionstore.fileservice.wire.InventoryResponse;
import io.regionstore.fileservice.wire.ReplicaSummary;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.runtime.AsyncLoops;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** One responsive server's replicas and shards, in 16 bytes each. Immutable. */
final class ServerInventory {
  private static final long DAMAGED_LENGTH = -1;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** The responses so far. */
  private static final class Listing {
    final LongStream.Builder sortKeys = LongStream.builder();
    final LongStream.Builder intactLengths = LongStream.builder();
    final LongStream.Builder failedVerificationIds = LongStream.builder();
    long lastReplicaId;
    boolean isComplete;

    void addResponse(InventoryResponse response) {
      isComplete = response.getReplicasCount() == 0;
      for (ReplicaSummary replica : response.getReplicasList()) {
        lastReplicaId = replica.getFileId();
        sortKeys.add(flipSignBit(lastReplicaId));
        intactLengths.add(replica.getIsDamaged() ? DAMAGED_LENGTH : replica.getLength());
        if (replica.getHasFailedVerification()) {
          failedVerificationIds.add(lastReplicaId);
        }
      }
    }
  }

  private final ServerStatus status;

  /** The ids with their sign bits flipped, which turns the server's unsigned order into signed. */
  private final long[] sortKeys;

  private final long[] intactLengths;
  private final long intactBytes;
  private final long[] failedVerificationIds;

  private ServerInventory(ServerStatus status, Listing listing) {
    this.status = status;
    this.sortKeys = listing.sortKeys.build().toArray();
    this.intactLengths = listing.intactLengths.build().toArray();
    this.failedVerificationIds = listing.failedVerificationIds.build().toArray();
    this.intactBytes = Arrays.stream(intactLengths).filter(length -> length > 0).sum();
  }

  /** Returns the inventory of {@code server}, or nothing if a call fails. */
  static CompletableFuture<Optional<ServerInventory>> fetchFrom(
      EventLoop loop, RemoteServer server) {
    var listing = new Listing();
    return server
        .probeStatus()
        .thenCompose(
            _ ->
                AsyncLoops.repeatWhile(
                    loop,
                    () -> server.isResponsive() && !listing.isComplete,
                    () -> fetchBatch(server, listing)))
        .handle(
            (_, _) ->
                server
                    .getStatus()
                    .filter(_ -> listing.isComplete)
                    .map(status -> new ServerInventory(status, listing)));
  }

  private static CompletableFuture<Void> fetchBatch(RemoteServer server, Listing listing) {
    InventoryRequest request =
        InventoryRequest.newBuilder().setAfterFileId(listing.lastReplicaId).build();
    return server
        .call(FileMethods.LIST_REPLICAS, request, CALL_TIMEOUT)
        .thenAccept(listing::addResponse);
  }

  private static long flipSignBit(long value) {
    return value ^ Long.MIN_VALUE;
  }

  ServerStatus getStatus() {
    return status;
  }

  /** Returns whether the server has {@code length} bytes of a replica, with no known damage. */
  boolean hasIntactReplica(long replicaId, long length) {
    return getIntactLength(replicaId) >= length;
  }

  /** Returns whether the server has a damaged replica, or one that is not empty. */
  boolean hasReplicaBytes(long replicaId) {
    return getIntactLength(replicaId) != 0;
  }

  /** Returns 0 for an absent replica, and a negative value for a damaged one. */
  long getIntactLength(long replicaId) {
    int index = findIndex(replicaId);
    return index < 0 ? 0 : intactLengths[index];
  }

  /** Returns a negative value for an absent replica. */
  int findIndex(long replicaId) {
    return Arrays.binarySearch(sortKeys, flipSignBit(replicaId));
  }

  LongStream streamIdsExcept(BitSet excludedIndexes) {
    return IntStream.range(0, sortKeys.length)
        .filter(index -> !excludedIndexes.get(index))
        .mapToLong(index -> flipSignBit(sortKeys[index]));
  }

  /** Returns the replicas that have failed the checksums in their content. */
  LongStream streamFailedVerificationIds() {
    return Arrays.stream(failedVerificationIds);
  }

  long sumIntactBytes() {
    return intactBytes;
  }

  /** Returns the size of the intact replicas' pages, including each one's summary page. */
  long sumDiskBytes() {
    return Arrays.stream(intactLengths)
        .filter(length -> length > 0)
        .map(length -> (Math.ceilDiv(length, Page.MAX_PAYLOAD_BYTES) + 1) * Page.BYTES)
        .sum();
  }
}
