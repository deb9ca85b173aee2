package io.regionstore.rpc;

import io.netty.buffer.ByteBuf;
import io.regionstore.runtime.ErrorCode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * A transport that belongs to one cluster. Once it has the cluster's id, it sends the id with every
 * call, and rejects the calls that carry another. Confined to the event loop.
 */
public final class ClusterTransport implements Transport {
  private final Transport delegate;
  private final Predicate<Address> isConfigured;
  private long clusterId = CallOptions.NO_CLUSTER_ID;

  public ClusterTransport(Transport delegate) {
    this(delegate, address -> true);
  }

  /**
   * An address that fails {@code isConfigured} comes from a response. If no response had a cluster
   * id, they are of an old release, so a later release at that address is another cluster.
   */
  public ClusterTransport(Transport delegate, Predicate<Address> isConfigured) {
    this.delegate = delegate;
    this.isConfigured = isConfigured;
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
    long expectedId =
        hasClusterId() || isConfigured.test(address)
            ? clusterId
            : CallOptions.OLD_RELEASE_CLUSTER_ID;
    return delegate.call(
        address,
        expectedId == CallOptions.NO_CLUSTER_ID ? method : method.withClusterId(expectedId),
        request,
        timeout);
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
    if (expectedId == CallOptions.OLD_RELEASE_CLUSTER_ID) {
      throw new RpcException(
          ErrorCode.UNAVAILABLE,
          "the server belongs to another cluster: it runs a release after 0.2.0, and no seed of the caller has responded as such a release");
    }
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
