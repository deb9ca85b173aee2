package io.regionstore.storage.cache;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the blocks that the requests of one engine load and retain outside the cache. A load that
 * does not fit waits. The oldest request is exempt, so requests that wait while they retain blocks
 * cannot deadlock, and a row of any size can be read. Confined to the event loop.
 */
public final class ReadBudget {
  private static final int CACHE_SHARE_DIVISOR = 4;
  private static final long MIN_CAPACITY_BYTES = 8 << 20;

  /** The heap that a server requires for requests does not grow with its cache. */
  private static final long MAX_CAPACITY_BYTES = 32 << 20;

  private record Waiter(long sizeBytes, CompletableFuture<Void> wakeup) {}

  private final Executor eventLoop;
  private final long capacityBytes;

  /** The requests that have needed a load since their last release, oldest first. */
  private final SequencedSet<RequestBlocks> requests = new LinkedHashSet<>();

  private final SequencedMap<RequestBlocks, Waiter> waitersByRequest = new LinkedHashMap<>();
  private long usedBytes;
  private boolean isWakeupScheduled;

  public ReadBudget(Executor eventLoop, long cacheBytes) {
    this.eventLoop = eventLoop;
    this.capacityBytes =
        Math.clamp(cacheBytes / CACHE_SHARE_DIVISOR, MIN_CAPACITY_BYTES, MAX_CAPACITY_BYTES);
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /**
   * Returns null if {@code request} may load {@code sizeBytes} now. Otherwise the result completes
   * when it should try again.
   */
  @Nullable CompletableFuture<Void> requestAdmission(RequestBlocks request, long sizeBytes) {
    requests.add(request);
    if (request.equals(requests.getFirst()) || hasFreeBytes(sizeBytes)) {
      return null;
    }

    return waitersByRequest
        .computeIfAbsent(request, _ -> new Waiter(sizeBytes, new CompletableFuture<>()))
        .wakeup();
  }

  boolean hasFreeBytes(long sizeBytes) {
    long exemptBytes = requests.isEmpty() ? 0 : requests.getFirst().getLoadedBytes();
    return usedBytes - exemptBytes + sizeBytes <= capacityBytes;
  }

  boolean isWaiting(RequestBlocks request) {
    return waitersByRequest.containsKey(request);
  }

  void chargeBytes(long sizeBytes) {
    usedBytes += sizeBytes;
  }

  void releaseBytes(long sizeBytes) {
    usedBytes -= sizeBytes;
    scheduleWakeup();
  }

  void removeRequest(RequestBlocks request) {
    requests.remove(request);
    waitersByRequest.remove(request);
    scheduleWakeup();
  }

  /** Waiters resume in a task of their own, because the caller may be within a request's step. */
  private void scheduleWakeup() {
    if (!waitersByRequest.isEmpty() && !isWakeupScheduled) {
      isWakeupScheduled = true;
      eventLoop.execute(this::wakeWaiters);
    }
  }

  private void wakeWaiters() {
    isWakeupScheduled = false;
    var admittedWaiters = new ArrayList<Waiter>();
    Waiter oldest = requests.isEmpty() ? null : waitersByRequest.remove(requests.getFirst());
    if (oldest != null) {
      admittedWaiters.add(oldest);
    }

    long admittedBytes = 0;
    while (!waitersByRequest.isEmpty()) {
      admittedBytes += waitersByRequest.firstEntry().getValue().sizeBytes();
      if (!hasFreeBytes(admittedBytes)) {
        break;
      }

      admittedWaiters.add(waitersByRequest.pollFirstEntry().getValue());
    }

    admittedWaiters.forEach(waiter -> waiter.wakeup().complete(null));
  }
}
