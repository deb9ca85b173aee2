package io.regionstore.gateway;

import io.regionstore.client.WriteSheddingPolicy;
import java.time.Duration;

/** Ends the writes to unavailable regions when writes to other regions need their memory. */
record WriteShedder(GatewayMemory memory) implements WriteSheddingPolicy {
  /** The rest admits new calls until the shed ones have ended. */
  private static final double MAX_CALL_POOL_USAGE = 0.75;

  /** Exceeds the pause of a split or move. */
  private static final long MIN_DELAY_BEFORE_REJECTION_NANOS = Duration.ofMillis(250).toNanos();

  /**
   * A wait for memory fails no call, so a write may first outlast the failover of a killed server.
   */
  private static final long MIN_DELAY_WITH_WAITERS_NANOS = Duration.ofSeconds(2).toNanos();

  @Override
  public boolean shouldShedWrite(long unavailableNanos) {
    return (unavailableNanos >= MIN_DELAY_BEFORE_REJECTION_NANOS
            && memory.writeCalls.getUsedBytes()
                > MAX_CALL_POOL_USAGE * memory.regularWriteCallBytes)
        || (unavailableNanos >= MIN_DELAY_WITH_WAITERS_NANOS && memory.parsedWrites.hasWaiters());
  }
}
