package io.regionstore.fileservice;

import static java.util.concurrent.CompletableFuture.failedFuture;

import io.netty.buffer.ByteBuf;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Codec;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.rpc.TrafficClass;
import io.regionstore.rpc.Transport;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Forwards calls to a file server that their caller cannot reach. The target checks fences and
 * mount ids itself, so the path does not affect safety. See
 * journal/decisions/relayed-file-calls.md.
 *
 * <p>A relayed request is the method id (4 bytes, big-endian), the timeout in milliseconds (8), the
 * length of the target's address (2), that address, and the method's own request.
 */
public final class FileCallRelay {
  private static final int MIN_FILE_METHOD_ID = 300;

  /** Each traffic class has one relay method. No relay forwards those, so a path has one hop. */
  private static final int FIRST_RELAY_METHOD_ID = 390;

  private static final long MAX_PENDING_BYTES = 32 << 20;

  /** What a pending call counts for, in addition to its request. */
  private static final int CALL_OVERHEAD_BYTES = 4 << 10;

  private record RelayedRequest<Q>(int methodId, Duration timeout, Address target, Q request) {}

  private final Transport transport;
  private long pendingBytes;

  private FileCallRelay(Transport transport) {
    this.transport = transport;
  }

  /** Makes the process of {@code transport} a relay. */
  public static void serveRelayedCalls(Transport transport) {
    var relay = new FileCallRelay(transport);
    for (TrafficClass trafficClass : TrafficClass.values()) {
      transport.serve(
          createRelayMethod(createOpaqueMethod(MIN_FILE_METHOD_ID, trafficClass)),
          request -> relay.forwardCall(request, trafficClass));
    }
  }

  /**
   * Returns a view of {@code transport} whose calls pass through the file server at {@code
   * relayAddress}.
   */
  public static Transport createRelayedTransport(Transport transport, Address relayAddress) {
    return new RelayedTransport(transport, relayAddress);
  }

  private CompletableFuture<byte[]> forwardCall(
      RelayedRequest<byte[]> relayed, TrafficClass trafficClass) {
    if (relayed.methodId() < MIN_FILE_METHOD_ID || relayed.methodId() >= FIRST_RELAY_METHOD_ID) {
      return Futures.fail(
          ErrorCode.INVALID_ARGUMENT,
          "methodId=%d cannot be relayed".formatted(relayed.methodId()));
    }
    int callBytes = relayed.request().length + CALL_OVERHEAD_BYTES;
    if (pendingBytes + callBytes > MAX_PENDING_BYTES) {
      return Futures.fail(
          ErrorCode.UNAVAILABLE, "the relay is at its limit, with pendingBytes=" + pendingBytes);
    }
    pendingBytes += callBytes;
    return transport
        .call(
            relayed.target(),
            createOpaqueMethod(relayed.methodId(), trafficClass),
            relayed.request(),
            relayed.timeout())
        .whenComplete((_, _) -> pendingBytes -= callBytes);
  }

  private static RpcMethod<byte[], byte[]> createOpaqueMethod(
      int methodId, TrafficClass trafficClass) {
    return new RpcMethod<>(
        methodId, "FileCall", trafficClass, FileMethods.BYTES_CODEC, FileMethods.BYTES_CODEC);
  }

  private static <Q, R> RpcMethod<RelayedRequest<Q>, R> createRelayMethod(RpcMethod<Q, R> method) {
    return new RpcMethod<>(
        FIRST_RELAY_METHOD_ID + getRelayMethodOffset(method.trafficClass()),
        "Relay" + method.name(),
        method.trafficClass(),
        new RelayedCodec<>(method.requestCodec()),
        method.responseCodec());
  }

  private static int getRelayMethodOffset(TrafficClass trafficClass) {
    return switch (trafficClass) {
      case CONTROL -> 0;
      case DATA -> 1;
      case LARGE_WRITE -> 2;
      case BULK -> 3;
      case REPLAY -> 4;
    };
  }

  private record RelayedTransport(Transport transport, Address relayAddress) implements Transport {
    @Override
    public <Q, R> CompletableFuture<R> call(
        Address address, RpcMethod<Q, R> method, Q request, Duration timeout) {
      var relayed = new RelayedRequest<>(method.id(), timeout, address, request);
      return transport
          .call(relayAddress, createRelayMethod(method), relayed, timeout)
          .exceptionallyCompose(
              failure ->
                  // The refusal may be the relay's own, which says nothing about the target.
                  StoreException.getCode(failure) == ErrorCode.CONNECTION_REFUSED
                      ? Futures.fail(
                          ErrorCode.UNAVAILABLE,
                          String.valueOf(Futures.unwrap(failure).getMessage()))
                      : failedFuture(failure));
    }

    @Override
    public <Q, R> void serve(RpcMethod<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
      transport.serve(method, handler);
    }
  }

  private record RelayedCodec<Q>(Codec<Q> requestCodec) implements Codec<RelayedRequest<Q>> {
    @Override
    public void encode(RelayedRequest<Q> relayed, ByteBuf output) {
      byte[] target = relayed.target().toString().getBytes(StandardCharsets.UTF_8);
      output
          .writeInt(relayed.methodId())
          .writeLong(relayed.timeout().toMillis())
          .writeShort(target.length)
          .writeBytes(target);
      requestCodec.encode(relayed.request(), output);
    }

    @Override
    public RelayedRequest<Q> decode(ByteBuf input) {
      return new RelayedRequest<>(
          input.readInt(),
          Duration.ofMillis(input.readLong()),
          Address.parse(input.readString(input.readUnsignedShort(), StandardCharsets.UTF_8)),
          requestCodec.decode(input));
    }
  }
}
