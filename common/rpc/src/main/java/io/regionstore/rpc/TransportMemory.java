package io.regionstore.rpc;

import io.netty.util.internal.PlatformDependent;

/**
 * The budgets for the direct buffers that connections hold while they wait for the network.
 *
 * @param partialFrames for requests. They wait for memory, so they would starve {@code
 *     partialResponses}, which cannot
 */
record TransportMemory(
    MemoryBudget partialFrames,
    MemoryBudget partialResponses,
    MemoryBudget waitingRequests,
    MemoryBudget unsentResponses) {
  /** Leaves room for the overflow frames, and for the fragmentation of the buffer pool. */
  private static final int MEMORY_DIVISOR = 6;

  private static final int WAITING_REQUESTS_DIVISOR = 4;

  /** Shared by all runtimes of this process, as the buffer pool is. */
  static final TransportMemory PROCESS =
      createWithLimit(
          Math.min(Runtime.getRuntime().maxMemory(), PlatformDependent.maxDirectMemory())
              / MEMORY_DIVISOR);

  static TransportMemory createWithLimit(long limitBytes) {
    return new TransportMemory(
        new MemoryBudget(limitBytes),
        new MemoryBudget(limitBytes),
        new MemoryBudget(limitBytes / WAITING_REQUESTS_DIVISOR),
        new MemoryBudget(limitBytes));
  }

  /** Heartbeats, commits and log appends are exempt. The number of servers bounds them. */
  static boolean isRequestExempt(RpcMethod<?, ?> method) {
    return isResponseExempt(method)
        || (ServerProtocol.isServerMethod(method.id())
            && method.trafficClass() == TrafficClass.DATA);
  }

  static boolean isResponseExempt(RpcMethod<?, ?> method) {
    return method.trafficClass() == TrafficClass.CONTROL;
  }

  long getRejectionCount() {
    return partialFrames.getRejectionCount()
        + partialResponses.getRejectionCount()
        + unsentResponses.getRejectionCount();
  }
}
