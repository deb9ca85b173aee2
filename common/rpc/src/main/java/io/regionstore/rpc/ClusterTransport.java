package io.regionstore.rpc;

import io.netty.buffer.ByteBuf;
import io.regionstore.runtime.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A transport that belongs to one cluster. Once it has the cluster's id, it sends the id with every
 * call, and rejects the calls that carry another. Confined to the event loop.
 */
public final class ClusterTransport implements Transport {
  private final Transport delegate;
  private long clusterId = CallOptions.NO_CLUSTER_ID;

  public ClusterTransport(Transport delegate) {
    this.delegate = delegate;
  }

  public long getClusterId() {
    return clusterId;
  }

  public boolean hasClusterId() {
    return clusterId != CallOptions.NO_CLUSTER_ID;
  }

  /** Keeps the first {@code observedId}, and throws {@code UNAVAILABLE} for a different one. */
  public void adoptClusterId(long observedId) {
    checkClusterId(clusterId, observedId);
    if (!hasClusterId()) {
      clusterId = observedId;
    }
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return delegate.call(
        address, hasClusterId() ? method.withClusterId(clusterId) : method, request, timeout);
  }

  @Override
  public ByteBuf allocateBuffer(int initialCapacity) {
    return delegate.allocateBuffer(initialCapacity);
  }

  @Override
  public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    delegate.serve(
        method,
        request -> {
          checkClusterId(CurrentCaller.getCaller().clusterId(), clusterId);
          return handler.apply(request);
        });
  }

  private static void checkClusterId(long expectedId, long actualId) {
    if (expectedId != actualId
        && expectedId != CallOptions.NO_CLUSTER_ID
        && actualId != CallOptions.NO_CLUSTER_ID) {
      throw new RpcException(
          ErrorCode.UNAVAILABLE,
          "the server belongs to another cluster: it has clusterId=%016x, and the caller keeps clusterId=%016x until its restart"
              .formatted(actualId, expectedId));
    }
  }
}
