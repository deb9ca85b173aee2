package io.regionstore.gateway;

import com.google.bigtable.v2.FeatureFlags;
import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.Context;
import io.grpc.Contexts;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import java.util.Base64;
import java.util.Objects;

/** Makes the features that a client announces available to its call. */
final class FeatureInterceptor implements ServerInterceptor {
  private static final Metadata.Key<String> HEADER =
      Metadata.Key.of("bigtable-features", Metadata.ASCII_STRING_MARSHALLER);
  private static final Context.Key<String> ENCODED_FEATURES = Context.key(HEADER.name());

  /** Returns the features of the current call. A malformed header announces none. */
  static FeatureFlags getFeatures() {
    try {
      return FeatureFlags.parseFrom(
          Base64.getUrlDecoder().decode(Objects.requireNonNullElse(ENCODED_FEATURES.get(), "")));
    } catch (IllegalArgumentException | InvalidProtocolBufferException malformed) {
      return FeatureFlags.getDefaultInstance();
    }
  }

  @Override
  public <Q, R> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String features = headers.get(HEADER);
    return features == null
        ? next.startCall(call, headers)
        : Contexts.interceptCall(
            Context.current().withValue(ENCODED_FEATURES, features), call, headers, next);
  }
}
