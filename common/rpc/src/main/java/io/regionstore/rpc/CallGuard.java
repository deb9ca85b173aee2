package io.regionstore.rpc;

import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.net.ProtocolException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decides what the authenticated peer of one connection may call. Confined to the event loop. */
public interface CallGuard {
  /** Allows every call. */
  CallGuard UNRESTRICTED =
      new CallGuard() {
        @Override
        public void checkMethod(int methodId) {}

        @Override
        public CallGuard createDelegatedGuard(CallerIdentity identity) {
          return this;
        }

        @Override
        public <Q, R> CompletableFuture<R> invokeHandler(
            RpcMethod<Q, R> method, Q request, Function<Q, CompletableFuture<R>> handler) {
          return handler.apply(request);
        }
      };

  /** Returns the client whose rights apply, or else {@link CallerIdentity#SELF}. */
  default CallerIdentity getIdentity() {
    return CallerIdentity.SELF;
  }

  /** Returns the guard of the calls that the peer makes on behalf of {@code identity}. */
  default CallGuard createDelegatedGuard(CallerIdentity identity) throws ProtocolException {
    throw new ProtocolException("only the holder of a server credential may state a caller");
  }

  /** Throws a {@code StoreException} to reject a call before its request is decoded. */
  void checkMethod(int methodId);

  /**
   * Returns the error to send for a {@code denial} by {@link #checkMethod}. It may complete on any
   * thread.
   */
  default CompletableFuture<StoreException> confirmDenial(int methodId, StoreException denial) {
    return CompletableFuture.completedFuture(denial);
  }

  /**
   * Called after {@link #checkMethod} has rejected a call of the peer {@code callerDescription}.
   */
  default void recordDenial(String callerDescription, int methodId, ErrorCode errorCode) {}

  /** Returns what {@link #invokeHandler} must wait for, or null. It may complete on any thread. */
  default @Nullable CompletableFuture<Void> prepareCall(int methodId) {
    return null;
  }

  /** Returns the part of the result of {@code handler} that the peer may see, or throws. */
  <Q, R> CompletableFuture<R> invokeHandler(
      RpcMethod<Q, R> method, Q request, Function<Q, CompletableFuture<R>> handler);
}
