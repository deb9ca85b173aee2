package io.regionstore.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.time.Duration;

/**
 * A remote procedure with request type {@code Q} and response type {@code R}.
 *
 * @param id part of the wire protocol: 1-99 data, 100-199 administration, 200-299 between master
 *     and region servers, 300-399 file service, 400-499 coordinators, 500-599 test tools, 900-999
 *     the transport itself
 */
public record RpcMethod<Q, R>(
    int id,
    String name,
    TrafficClass trafficClass,
    Codec<Q> requestCodec,
    Codec<R> responseCodec,
    CallOptions options) {

  public RpcMethod(
      int id,
      String name,
      TrafficClass trafficClass,
      Codec<Q> requestCodec,
      Codec<R> responseCodec) {
    this(id, name, trafficClass, requestCodec, responseCodec, CallOptions.DEFAULT);
  }

  /** Returns a method whose request and response are protobuf messages. */
  public static <Q extends MessageLite, R extends MessageLite> RpcMethod<Q, R> ofProtobuf(
      int id,
      String name,
      TrafficClass trafficClass,
      Parser<Q> requestParser,
      Parser<R> responseParser) {
    return new RpcMethod<>(
        id,
        name,
        trafficClass,
        Codec.forProtobuf(requestParser),
        Codec.forProtobuf(responseParser));
  }

  /** Returns this method for a handler that has serialized its response, off the event loop. */
  public RpcMethod<Q, ByteString> withEncodedResponse() {
    return new RpcMethod<>(id, name, trafficClass, requestCodec, new ByteStringCodec(), options);
  }

  public RpcMethod<Q, R> withOptions(CallOptions newOptions) {
    return new RpcMethod<>(id, name, trafficClass, requestCodec, responseCodec, newOptions);
  }

  /** See {@link CallOptions#hasStrictTimeout}. */
  public RpcMethod<Q, R> withStrictTimeout() {
    return withStrictTimeout(Duration.ZERO);
  }

  /** See {@link CallOptions#transitAllowance}. */
  public RpcMethod<Q, R> withStrictTimeout(Duration transitAllowance) {
    return withOptions(
        new CallOptions(
            options.clusterId(),
            /* hasStrictTimeout= */ true,
            options.maxExtension(),
            transitAllowance,
            options.caller()));
  }

  /** See {@link CallOptions#maxExtension}. */
  public RpcMethod<Q, R> withMaxExtension(Duration maxExtension) {
    return withOptions(
        new CallOptions(
            options.clusterId(),
            options.hasStrictTimeout(),
            maxExtension,
            options.transitAllowance(),
            options.caller()));
  }

  /** See {@link CallOptions#caller}. */
  public RpcMethod<Q, R> withCaller(CallerIdentity caller) {
    return caller.equals(options.caller())
        ? this
        : withOptions(
            new CallOptions(
                options.clusterId(),
                options.hasStrictTimeout(),
                options.maxExtension(),
                options.transitAllowance(),
                caller));
  }

  public RpcMethod<Q, R> withClusterId(long clusterId) {
    return withOptions(
        new CallOptions(
            clusterId,
            options.hasStrictTimeout(),
            options.maxExtension(),
            options.transitAllowance(),
            options.caller()));
  }
}
