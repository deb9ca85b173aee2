package io.regionstore.rpc;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A call to which a thread without other work responds. It tells a process that is paused or cut
 * off from one whose event loops are busy. See journal/decisions/health-policy.md.
 */
public final class LivenessProbe {
  /** Selects that thread in place of a shard's event loop. */
  public static final int SHARD_INDEX = -1;

  public static final RpcMethod<Boolean, Boolean> METHOD =
      new RpcMethod<>(
          291,
          "ProbeLiveness",
          TrafficClass.CONTROL,
          Codec.forConstant(true),
          Codec.forConstant(true));

  private LivenessProbe() {}

  /**
   * Probes the process at {@code address}. A new connection needs the event loop of its shard 0.
   */
  public static CompletableFuture<Boolean> sendProbe(
      Transport transport, Address address, Duration timeout) {
    return transport.call(address.withShardIndex(SHARD_INDEX), METHOD, true, timeout);
  }
}
