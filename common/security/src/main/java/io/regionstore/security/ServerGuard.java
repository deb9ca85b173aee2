package io.regionstore.security;

import io.regionstore.rpc.CallGuard;
import io.regionstore.rpc.CallerIdentity;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Guards a connection whose peer has a server credential and has stated no caller. A gateway of
 * release 0.3.0 or earlier states none, and its clients would have every right, so such a peer
 * reaches no table.
 */
record ServerGuard(Function<CallerIdentity, CallGuard> guardFactory) implements CallGuard {
  @Override
  public CallGuard createDelegatedGuard(CallerIdentity identity) {
    return guardFactory.apply(identity);
  }

  @Override
  public void checkMethod(int methodId) {
    if (ClientGuard.hasRule(methodId) && !ClientGuard.isOperatorMethod(methodId)) {
      throw new StoreException(
          ErrorCode.PERMISSION_DENIED,
          "permission denied: a gateway of release 0.3.0 or earlier, or a client of such a release with a server credential, cannot access tables."
              + " Upgrade it, or give the client a credential from 'regionstore security issue-client'");
    }
  }

  @Override
  public <Q, R> CompletableFuture<R> invokeHandler(
      RpcMethod<Q, R> method, Q request, Function<Q, CompletableFuture<R>> handler) {
    return handler.apply(request);
  }
}
