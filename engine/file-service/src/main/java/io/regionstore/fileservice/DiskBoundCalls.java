package io.regionstore.fileservice;

import io.netty.buffer.ByteBuf;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Codec;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Makes a call take effect only on the disk that its caller means. A mount id identifies one start
 * of a server on one disk, whereas addresses, names and incarnation numbers recur, and a copy of a
 * cluster has its disk ids.
 *
 * <p>A bound request is the mount id (8 bytes, big-endian), followed by the method's own request.
 * Probes and reads are not bound: they change nothing, and each page carries its random file id.
 */
public final class DiskBoundCalls {
  private record BoundRequest<Q>(long mountId, Q request) {}

  private static final Map<Integer, RpcMethod<?, ?>> BOUND_METHODS_BY_ID =
      FileMethods.listDiskBoundMethods().stream()
          .collect(Collectors.toUnmodifiableMap(RpcMethod::id, DiskBoundCalls::bindMethod));

  private DiskBoundCalls() {}

  /**
   * As {@link Transport#call}. A server with another disk than {@code mountId} is {@code
   * UNAVAILABLE}.
   */
  public static <Q, R> CompletableFuture<R> callServer(
      Transport transport,
      Address address,
      long mountId,
      RpcMethod<Q, R> method,
      Q request,
      Duration timeout) {
    RpcMethod<BoundRequest<Q>, R> boundMethod = findBoundMethod(method);
    return boundMethod == null
        ? transport.call(address, method, request, timeout)
        : transport.call(address, boundMethod, new BoundRequest<>(mountId, request), timeout);
  }

  /** As {@link Transport#serve}, for a server whose disk has {@code mountId}. */
  public static <Q, R> void serveMethod(
      Transport transport,
      long mountId,
      RpcMethod<Q, R> method,
      Function<Q, CompletableFuture<R>> handler) {
    RpcMethod<BoundRequest<Q>, R> boundMethod = findBoundMethod(method);
    if (boundMethod == null) {
      transport.serve(method, handler);
      return;
    }
    transport.serve(
        boundMethod,
        bound ->
            bound.mountId() == mountId
                ? handler.apply(bound.request())
                : Futures.fail(
                    ErrorCode.UNAVAILABLE,
                    "the file server at this address has mountId=%x, not %x"
                        .formatted(mountId, bound.mountId())));
  }

  @SuppressWarnings(
      "unchecked") // Each value is the result of bindMethod for the method with its id.
  private static <Q, R> @Nullable RpcMethod<BoundRequest<Q>, R> findBoundMethod(
      RpcMethod<Q, R> method) {
    return (RpcMethod<BoundRequest<Q>, R>) BOUND_METHODS_BY_ID.get(method.id());
  }

  private static <Q, R> RpcMethod<?, ?> bindMethod(RpcMethod<Q, R> method) {
    return new RpcMethod<>(
        method.id(),
        method.name(),
        method.trafficClass(),
        new BoundCodec<>(method.requestCodec()),
        method.responseCodec());
  }

  private record BoundCodec<Q>(Codec<Q> requestCodec) implements Codec<BoundRequest<Q>> {
    @Override
    public void encode(BoundRequest<Q> bound, ByteBuf output) {
      requestCodec.encode(bound.request(), output.writeLong(bound.mountId()));
    }

    @Override
    public ByteBuf encodeHead(BoundRequest<Q> bound, ByteBuf output) {
      return requestCodec.encodeHead(bound.request(), output.writeLong(bound.mountId()));
    }

    @Override
    public BoundRequest<Q> decode(ByteBuf input) {
      return new BoundRequest<>(input.readLong(), requestCodec.decode(input));
    }
  }
}
