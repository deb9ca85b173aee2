package io.regionstore.storage;

import io.regionstore.runtime.Futures;
import io.regionstore.runtime.WeightedSemaphore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One request's part of {@link LargeRowMemory#getRequestBudget}. A request on small rows never
 * accesses that budget. Confined to the event loop.
 */
public final class RowReservation {
  /** Keeps the wait for the budget short, so that few requests time out in it. */
  private static final long MAX_WAITING_BYTES = 128 << 20;

  /** {@code reservation} lasts until {@code release} completes. */
  private record Grant(
      WeightedSemaphore.Reservation reservation, CompletableFuture<Void> release) {}

  private final LargeRowMemory memory;
  private final WeightedSemaphore budget;
  private final Executor loop;
  private final IntSupplier requestBytes;
  private @Nullable Grant grant;
  private boolean isSuspended;

  /** The largest size that {@link #reserveBytes} has failed to reserve, or 0. */
  private long deniedBytes;

  /** A reservation is at least {@code requestBytes}, since the request is retained with it. */
  RowReservation(LargeRowMemory memory, Executor loop, IntSupplier requestBytes) {
    this.memory = memory;
    this.budget = memory.getRequestBudget();
    this.loop = loop;
    this.requestBytes = requestBytes;
  }

  /**
   * Precedes work on {@code rowBytes} of one row. Throws {@link WouldBlockException} if they are
   * not free. The next attempt must then follow {@link #awaitDeniedBytes}.
   */
  public void reserveBytes(long rowBytes) {
    if (rowBytes <= LargeRowMemory.MAX_SMALL_ROW_BYTES) {
      return;
    }

    long sizeBytes = Math.max(rowBytes, requestBytes.getAsInt());
    Grant current = grant != null ? grant : acquireGrant(0).join(); // 0 bytes never wait.
    if (!current.reservation().tryGrowTo(sizeBytes)) {
      deniedBytes = Math.max(deniedBytes, sizeBytes);
      throw new WouldBlockException(Futures.completedVoid());
    }
  }

  public boolean isDenied() {
    return deniedBytes > 0;
  }

  /** Returns whether so many requests wait for the budget that a further one should be rejected. */
  public boolean isQueueFull() {
    return budget.getWaitingBytes() >= MAX_WAITING_BYTES;
  }

  /**
   * Releases the reserved bytes, and completes when the denied ones are reserved. Meanwhile the
   * request must hold nothing that a holder of the budget may wait for.
   */
  public CompletableFuture<Void> awaitDeniedBytes() {
    long sizeBytes = deniedBytes;
    deniedBytes = 0;
    releaseBytes();
    return acquireGrant(sizeBytes).thenRun(() -> {});
  }

  public boolean isHeld() {
    return grant != null;
  }

  /**
   * Passes the reserved bytes to reads. In exchange, the process takes no write of a large row
   * until {@link #releaseBytes}, which bounds the memory of the suspended requests.
   */
  public void suspendRequest() {
    memory.addSuspendedRequests(1);
    releaseBytes();
    isSuspended = true;
  }

  public void releaseBytes() {
    if (isSuspended) {
      isSuspended = false;
      memory.addSuspendedRequests(-1);
    }
    if (grant != null) {
      grant.release().complete(null);
      grant = null;
    }
  }

  private CompletableFuture<Grant> acquireGrant(long sizeBytes) {
    var admission = new CompletableFuture<Grant>();
    Futures.logFailure(
        budget.runTask(
            loop,
            sizeBytes,
            reservation -> {
              var admitted = new Grant(reservation, new CompletableFuture<>());
              grant = admitted;
              admission.complete(admitted);
              return admitted.release();
            }),
        "Reserving the memory of a large row");
    return admission;
  }
}
