package io.regionstore.security;

import io.regionstore.protocol.Empty;
import io.regionstore.rpc.Address;
import io.regionstore.rpc.Credential;
import io.regionstore.rpc.NettyRuntime;
import io.regionstore.rpc.RpcMethod;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Futures;
import io.regionstore.runtime.StoreException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Reads and changes the rights in a running cluster. Its methods block. */
public final class PolicyClient implements AutoCloseable {
  private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

  private final NettyRuntime runtime = NettyRuntime.create("policy-client", 1, 1);
  private final List<Address> seeds;

  public PolicyClient(List<Address> seeds, Credential credential) {
    this.seeds = List.copyOf(seeds);
    runtime.callWithTls(credential);
  }

  public Policy getPolicy() {
    return callAnySeed(PolicyMethods.GET_POLICY, Empty.getDefaultInstance());
  }

  /** Returns the new policy, once every process enforces it. */
  public Policy changePolicy(PolicyChange change) {
    return callAnySeed(PolicyMethods.CHANGE_POLICY.withStrictTimeout(), change);
  }

  /** Switches to the next seed only after an attempt that certainly had no effect. */
  private <Q, R> R callAnySeed(RpcMethod<Q, R> method, Q request) {
    var failureMessages = new ArrayList<String>();
    ErrorCode finalCode = ErrorCode.UNAVAILABLE;
    for (Address seed : seeds) {
      try {
        return Futures.invokeOn(
                runtime.getEnvironment().getEventLoop(),
                () -> runtime.getTransport().call(seed, method, request, CALL_TIMEOUT))
            .join();
      } catch (CompletionException failure) {
        ErrorCode code = StoreException.getCode(failure);
        String message = String.valueOf(Futures.unwrap(failure).getMessage());
        // The certificate that fails a handshake may be that of this seed alone.
        if (code == ErrorCode.UNAUTHENTICATED) {
          finalCode = code;
        } else if (code != ErrorCode.UNAVAILABLE && code != ErrorCode.CONNECTION_REFUSED) {
          throw new StoreException(code, message, failure);
        }
        failureMessages.add(message);
      }
    }
    throw new StoreException(
        finalCode, "no server is available: " + String.join("; ", failureMessages));
  }

  @Override
  public void close() {
    runtime.close();
  }
}
