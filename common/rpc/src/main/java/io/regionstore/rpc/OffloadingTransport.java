package io.regionstore.rpc;

import io.netty.buffer.ByteBuf;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Has a second event loop make some of a shard's calls. That loop encodes and decodes their
 * messages and owns their sockets, and the futures complete on {@code loop}.
 */
record OffloadingTransport(
    Transport transport, Executor loop, NettyShard outboundShard, IntPredicate isOffloadedMethodId)
    implements Transport {
  @Override
  public <Q, R> CompletableFuture<R> call(
      Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
    if (!isOffloadedMethodId.test(method.id())) {
      return transport.call(address, method, request, timeout);
    }
    var result = new CompletableFuture<R>();
    Futures.handleOutcome(
        Futures.invokeOn(
            outboundShard.getEnvironment().getEventLoop(),
            () -> outboundShard.getTransport().call(address, method, request, timeout)),
        response -> loop.execute(() -> result.complete(response)),
        failure -> loop.execute(() -> result.completeExceptionally(Futures.unwrap(failure))));
    return result;
  }

  @Override
  public ByteBuf allocateBuffer(int initialCapacity) {
    return transport.allocateBuffer(initialCapacity);
  }

  @Override
  public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
    transport.serve(method, handler);
  }
}
