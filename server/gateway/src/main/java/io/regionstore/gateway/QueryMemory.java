package io.regionstore.gateway;

import io.regionstore.client.AggregateMemory;
import io.regionstore.runtime.WeightedSemaphore;
import java.util.concurrent.Executor;

/**
 * The memory of one attempt at a query: a page of results, and the groups of an aggregate. An
 * attempt never waits once it has started. If it needs more than is free, the call releases it, and
 * resumes in a further attempt that first waits for the larger size.
 */
final class QueryMemory implements AggregateMemory {
  static final long MIN_PAGE_BYTES = 1 << 20;

  /** The reservation of the page covers these, so a small aggregate never waits for a large one. */
  private static final long MAX_UNRESERVED_GROUP_BYTES = MIN_PAGE_BYTES / 2;

  private final GatewayMemory memory;
  private final ConnectionUsage usage;
  private final PageReservation pageReservation;
  private final WeightedSemaphore.Reservation groupReservation;
  private final WeightedSemaphore.Reservation spareGroupReservation;

  // The sizes that this attempt keeps until its end. A refusal raises them for the next attempt.
  private long minPageBytes;
  private long minGroupBytes;

  private long reservedGroupBytes;

  /** If not 0, the attempt holds its groups in the spare pool. */
  private long spareGroupBytes;

  private boolean isExceeded;
  private boolean isReleased;

  QueryMemory(GatewayMemory memory, ConnectionUsage usage) {
    this(memory, usage, MIN_PAGE_BYTES, 0);
  }

  private QueryMemory(
      GatewayMemory memory, ConnectionUsage usage, long minPageBytes, long minGroupBytes) {
    this.memory = memory;
    this.usage = usage;
    this.minPageBytes = minPageBytes;
    this.minGroupBytes = minGroupBytes;
    pageReservation = new PageReservation(memory, usage);
    groupReservation = memory.groups.createReservation(usage);
    spareGroupReservation = memory.spareGroups.createReservation(usage);
  }

  /** Runs {@code callback} once the attempt may start: at once, or later on {@code loop}. */
  void acquireBytes(Executor loop, Runnable callback) {
    reservedGroupBytes = minGroupBytes;
    Runnable acquirePage = () -> pageReservation.acquireBytes(minPageBytes, loop, callback);
    if (minGroupBytes == 0) {
      acquirePage.run();
    } else if (!memory.groups.hasWaiters() && groupReservation.tryResize(minGroupBytes)) {
      usage.regularGroupAttempts.add(this);
      acquirePage.run();
    } else if (tryGrowSpareGroups(minGroupBytes / 2)) {
      acquirePage.run();
    } else {
      usage.regularGroupAttempts.add(this);
      groupReservation.acquireBytes(minGroupBytes, loop, acquirePage);
    }
  }

  /**
   * A connection gets three quarters of what the others leave, so some memory always remains. One
   * that uses the regular pool too may have caused the shortage, and gets a quarter.
   */
  private boolean tryGrowSpareGroups(long sizeBytes) {
    long growthBytes = Math.max(0, sizeBytes - spareGroupBytes);
    long availableBytes =
        memory.spareGroups.getCapacityBytes()
            - memory.spareGroups.getUsedBytes()
            + usage.spareGroupBytes;
    long maxBytes = availableBytes / 4 * (usage.regularGroupAttempts.isEmpty() ? 3 : 1);
    if (growthBytes > 0
        && (usage.spareGroupBytes + growthBytes > maxBytes
            || !spareGroupReservation.tryResize(sizeBytes))) {
      return false;
    }
    spareGroupBytes += growthBytes;
    usage.spareGroupBytes += growthBytes;
    return true;
  }

  boolean tryResizePage(long sizeBytes) {
    if (pageReservation.tryResize(Math.max(minPageBytes, sizeBytes), /* isPrefetch= */ false)) {
      return true;
    }
    isExceeded = true;
    minPageBytes = sizeBytes;
    return false;
  }

  @Override
  public boolean tryResize(long sizeBytes, boolean isPrefetch) {
    if (isReleased) {
      return false;
    }
    long neededBytes = sizeBytes - MAX_UNRESERVED_GROUP_BYTES;
    if (spareGroupBytes > 0
        ? (isPrefetch ? neededBytes <= spareGroupBytes : tryGrowSpareGroups(neededBytes))
        : tryResizeRegularGroups(Math.max(minGroupBytes, neededBytes), isPrefetch)) {
      return true;
    }
    if (!isPrefetch) {
      isExceeded = true;
      // The doubling bounds the repeated work by that of the last attempt.
      minGroupBytes = 2 * neededBytes;
    }
    return false;
  }

  private boolean tryResizeRegularGroups(long sizeBytes, boolean isPrefetch) {
    boolean yieldsToWaiters =
        sizeBytes > reservedGroupBytes
            && (isPrefetch || reservedGroupBytes == 0)
            && memory.groups.hasWaiters();
    if (yieldsToWaiters
        || !groupReservation.tryResize(
            sizeBytes, memory.groups.getCapacityBytes() / (isPrefetch ? 2 : 1))) {
      return false;
    }
    reservedGroupBytes = sizeBytes;
    if (sizeBytes > 0) {
      usage.regularGroupAttempts.add(this);
    }
    return true;
  }

  /** Returns whether this attempt has needed more memory than was free. */
  boolean isExceeded() {
    return isExceeded;
  }

  QueryMemory createForNextAttempt() {
    return new QueryMemory(memory, usage, minPageBytes, minGroupBytes);
  }

  /** Also cancels a wait. */
  void releaseBytes() {
    isReleased = true;
    pageReservation.releaseBytes();
    groupReservation.releaseBytes();
    spareGroupReservation.releaseBytes();
    usage.regularGroupAttempts.remove(this);
    usage.spareGroupBytes -= spareGroupBytes;
    spareGroupBytes = 0;
  }
}
