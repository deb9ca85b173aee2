package io.regionstore.fileservice.client;

import io.regionstore.fileservice.FileService.FileKind;
import io.regionstore.fileservice.wire.ServerStatus;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A writer's calls to one replica, and how far that replica has responded. */
final class ReplicaStream {
  /** A replica that has not responded for this long justifies replacing its file. */
  private static final Duration STALL_THRESHOLD = Duration.ofMillis(500);

  private final EventLoop loop;
  private final RemoteServer server;
  private final long incarnation;
  private final Duration timeout;
  private long durableLength;
  private int pendingCallCount;
  private long lastProgressNanos;

  ReplicaStream(EventLoop loop, RemoteServer server, long incarnation, Duration timeout) {
    this.loop = loop;
    this.server = server;
    this.incarnation = incarnation;
    this.timeout = timeout;
  }

  RemoteServer getServer() {
    return server;
  }

  long getIncarnation() {
    return incarnation;
  }

  long getDurableLength() {
    return durableLength;
  }

  int getPendingCallCount() {
    return pendingCallCount;
  }

  void acknowledgeThrough(long endOffset) {
    durableLength = Math.max(durableLength, endOffset);
  }

  <Q, R> CompletableFuture<R> call(RpcMethod<Q, R> method, Q request) {
    if (pendingCallCount++ == 0) {
      lastProgressNanos = loop.getMonotonicNanos();
    }
    return server
        .call(method, request, timeout)
        .whenComplete(
            (response, failure) -> {
              pendingCallCount--;
              lastProgressNanos = loop.getMonotonicNanos();
            });
  }

  /** Returns whether the replica responds, and its server would be chosen for a new file. */
  boolean isHealthy(FileKind kind) {
    ServerStatus status = server.getStatus().orElse(ServerStatus.getDefaultInstance());
    return status.getIncarnation() == incarnation
        && ServerDirectory.acceptsKind(status, kind)
        && !server.hasWritePenalty();
  }

  boolean isStalled() {
    return pendingCallCount > 0
        && loop.getMonotonicNanos() - lastProgressNanos > STALL_THRESHOLD.toNanos();
  }
}
