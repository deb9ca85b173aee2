package io.regionstore.rpc;

import io.regionstore.runtime.ErrorCode;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Decides what the authenticated peer of one connection may call. Confined to the event loop. */
public interface CallGuard {
  /** Allows every call. */
  CallGuard UNRESTRICTED =
      new CallGuard() {
        @Override
        public void checkMethod(int methodId) {}

        @Override
        public <Q, R> CompletableFuture<R> invokeHandler(
            RpcMethod<Q, R> method, Q request, Function<Q, CompletableFuture<R>> handler) {
          return handler.apply(request);
        }
      };

  /** Returns the name of an authenticated client, or an empty string. */
  default String getClientName() {
    return "";
  }

  /** Throws a {@code StoreException} to reject a call before its request is decoded. */
  void checkMethod(int methodId);

  /**
   * Called after {@link #checkMethod} has rejected a call of the peer {@code callerDescription}.
   */
  default void recordDenial(String callerDescription, int methodId, ErrorCode errorCode) {}

  /** Returns the part of the result of {@code handler} that the peer may see, or throws. */
  <Q, R> CompletableFuture<R> invokeHandler(
      RpcMethod<Q, R> method, Q request, Function<Q, CompletableFuture<R>> handler);
}
