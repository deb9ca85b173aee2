package io.regionstore.client.internal.routing;

import io.regionstore.client.internal.core.RetryTiming;
import io.regionstore.protocol.Rejection;
import io.regionstore.rpc.Address;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One queued or outstanding request, and the operations in it by row index. An operation belongs to
 * the call until it is released: by the response, by its deadline, or because its key has a new
 * owner. So a late response never affects an operation that has moved on.
 */
public final class Call<O extends Operation> {
  /** What a request costs a server beside its rows, in bytes of rows that cost as much. */
  private static final int OVERHEAD_BYTES = 2 << 10;

  final Address server;
  final long createdNanos;
  final boolean isWrite;

  /** The call's share of a {@link SendWindow}. */
  final long sizeBytes;

  /** The latest deadline among the operations. */
  final long deadlineNanos;

  final long targetLatencyNanos;

  /** Does not change once the call has been sent. */
  public List<O> operations;

  boolean isSent;

  /** Whether the client knew its cluster's id when it sent the call. */
  boolean hasClusterId;

  /** The used bytes of its {@link SendWindow} when the call was sent, its own included. */
  long windowBytesAtSend;

  /** The delay that an overloaded server stated when it rejected the whole request. */
  @Nullable Duration overloadDelay;

  Call(Address server, long createdNanos, List<O> operations, long payloadBytes) {
    this.server = server;
    this.createdNanos = createdNanos;
    this.operations = operations;
    this.isWrite = operations.get(0).isWrite();
    this.sizeBytes = OVERHEAD_BYTES + payloadBytes;
    Operation latest = operations.get(0);
    for (Operation operation : operations) {
      if (operation.deadlineNanos - latest.deadlineNanos > 0) {
        latest = operation;
      }
    }
    this.deadlineNanos = latest.deadlineNanos;
    this.targetLatencyNanos = RetryTiming.getTargetLatencyNanos(deadlineNanos - latest.startNanos);
  }

  @SuppressWarnings("ReferenceEquality")
  public // A call has no value but its identity.
  boolean holds(Operation operation) {
    return operation.call == this;
  }

  /** Releases {@code operation}, or returns false if it has been released before. */
  public boolean tryRelease(Operation operation) {
    boolean isHeld = holds(operation);
    if (isHeld) {
      operation.call = null;
    }
    return isHeld;
  }

  /**
   * Releases and returns the held operations that {@code rejection} names, or all if it names none.
   */
  List<O> releaseRejected(Rejection rejection) {
    return release(
        rejection.getRowIndexesCount() == 0
            ? operations
            : rejection.getRowIndexesList().stream().map(operations::get).toList());
  }

  public List<O> releaseRemaining() {
    return release(operations);
  }

  private List<O> release(List<O> candidates) {
    var released = new ArrayList<O>(candidates.size());
    for (O operation : candidates) {
      if (tryRelease(operation)) {
        released.add(operation);
      }
    }
    return released;
  }
}
