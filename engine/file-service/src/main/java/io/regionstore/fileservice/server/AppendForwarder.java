package io.regionstore.fileservice.server;

import io.regionstore.fileservice.AppendRequest;
import io.regionstore.fileservice.DiskBoundCalls;
import io.regionstore.fileservice.FileMethods;
import io.regionstore.fileservice.ReplicaProgress;
import io.regionstore.fileservice.catalog.FileRecords;
import io.regionstore.fileservice.wire.ForwardingPeer;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Sends the appends of one log segment to its two other replicas, on behalf of a writer on this
 * host. The appends of all such segments share this server's connections, and so its system calls.
 *
 * <p>Each peer checks its own mount id, incarnation and fence, so the path does not affect safety.
 * After any failure, the forwarder rejects all appends, and the writer calls the replicas directly.
 * See journal/decisions/forwarded-appends.md. Owned by the event loop.
 */
final class AppendForwarder {
  private record Peer(Address address, long mountId, long incarnation) {}

  private final Transport transport;
  private final List<Peer> peers;

  /** The acknowledged length of the local replica, and then of each peer. */
  private final long[] durableLengths = new long[FileRecords.REPLICA_COUNT];

  private @Nullable StoreException firstFailure;

  AppendForwarder(Transport transport, List<ForwardingPeer> peers) {
    StoreException.checkArgument(
        peers.size() == FileRecords.REPLICA_COUNT - 1,
        "expected 2 forwarding peers, got " + peers.size());
    this.transport = transport;
    this.peers =
        peers.stream()
            .map(
                it ->
                    new Peer(Address.parse(it.getAddress()), it.getMountId(), it.getIncarnation()))
            .toList();
  }

  /** Completes once two replicas have synced {@code request}, counting {@code localAppend}. */
  CompletableFuture<ReplicaProgress> forwardAppend(
      AppendRequest request, CompletableFuture<Void> localAppend) {
    if (firstFailure != null) {
      return CompletableFuture.failedFuture(firstFailure);
    }
    long endOffset = request.offset() + request.bytes().readableBytes();
    var result = new CompletableFuture<ReplicaProgress>();
    trackCall(localAppend, 0, endOffset, result);
    for (int index = 0; index < peers.size(); index++) {
      Peer peer = peers.get(index);
      trackCall(
          DiskBoundCalls.callServer(
              transport,
              peer.address(),
              peer.mountId(),
              FileMethods.LOG_SEGMENT_WRITER.append(),
              request.withIncarnation(peer.incarnation()),
              FileMethods.LOG_CALL_TIMEOUT),
          1 + index,
          endOffset,
          result);
    }
    return result;
  }

  private void trackCall(
      CompletableFuture<?> call,
      int replicaIndex,
      long endOffset,
      CompletableFuture<ReplicaProgress> result) {
    Futures.handleOutcome(
        call,
        (_, failure) -> {
          if (failure != null) {
            result.completeExceptionally(recordFailure(failure));
            return;
          }
          durableLengths[replicaIndex] = Math.max(durableLengths[replicaIndex], endOffset);
          if (countReplicasThrough(endOffset) >= FileRecords.WRITE_QUORUM) {
            result.complete(
                new ReplicaProgress(durableLengths[0], durableLengths[1], durableLengths[2]));
          }
        });
  }

  /** Hides the code of {@code failure}, which the writer would attribute to this server. */
  private StoreException recordFailure(Throwable failure) {
    if (firstFailure == null) {
      firstFailure =
          new StoreException(
              ErrorCode.UNAVAILABLE, "a forwarded append has failed: " + failure.getMessage());
    }
    return firstFailure;
  }

  private int countReplicasThrough(long endOffset) {
    int replicaCount = 0;
    for (long durableLength : durableLengths) {
      replicaCount += durableLength >= endOffset ? 1 : 0;
    }
    return replicaCount;
  }
}
