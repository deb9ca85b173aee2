package io.regionstore.gateway;

import io.netty.buffer.ByteBuf;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.ClusterTransport;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Restricts a gateway's calls to the cluster whose rights it enforces, because {@code
 * gateway.seeds} and {@code coordinators} may name different clusters. Confined to the event loop.
 */
final class DeploymentTransport implements Transport {
  private final ClusterTransport delegate;
  private final Supplier<OptionalLong> deploymentIdSupplier;

  DeploymentTransport(Transport delegate, Supplier<OptionalLong> deploymentIdSupplier) {
    this.delegate = new ClusterTransport(delegate);
    this.deploymentIdSupplier = deploymentIdSupplier;
  }

  @Override
  public <Q, R> CompletableFuture<R> call(
      Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    if (!delegate.hasClusterId()) {
      OptionalLong deploymentId = deploymentIdSupplier.get();
      if (deploymentId.isEmpty()) {
        return Futures.fail(
            ErrorCode.UNAVAILABLE,
            "the gateway has not yet read its cluster id from the coordinators");
      }
      delegate.adoptClusterId(deploymentId.getAsLong());
    }
    return delegate.call(address, method, request, timeout);
  }

  @Override
  public ByteBuf allocateBuffer(int initialCapacity) {
    return delegate.allocateBuffer(initialCapacity);
  }

  @Override
  public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    delegate.serve(method, handler);
  }
}
