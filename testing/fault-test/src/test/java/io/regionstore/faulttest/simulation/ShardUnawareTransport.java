package io.regionstore.faulttest.simulation;

import io.regionstore.protocol.LocateResponse;
import io.regionstore.protocol.RegionLocation;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.CallOptions;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Makes a client behave as one of version 0.1, which ignores the shard index of a location, and
 * sends no call options.
 */
record ShardUnawareTransport(Transport delegate) implements Transport {
  @Override
  public <Q, R> CompletableFuture<R> call(
      Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    return delegate
        .call(address.withShardIndex(0), method.withOptions(CallOptions.DEFAULT), request, timeout)
        .thenApply(ShardUnawareTransport::clearShardIndexes);
  }

  @Override
  public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    delegate.serve(method, handler);
  }

  @SuppressWarnings("unchecked") // The copy has the type of response.
  private static <R> R clearShardIndexes(R response) {
    if (response instanceof LocateResponse locations) {
      LocateResponse.Builder copy = locations.toBuilder();
      copy.getLocationsBuilderList().forEach(RegionLocation.Builder::clearShardIndex);
      return (R) copy.build();
    }
    return response;
  }
}
