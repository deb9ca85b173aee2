package io.regionstore.client;

import io.regionstore.protocol.Refusal;
import io.regionstore.rpc.Address;
import java.util.ArrayList;
import java.util.List;

/**
 * One outstanding request, and the operations in it by row index. An operation belongs to the call
 * until it is released: by the response, by its deadline, or because its key has a new owner. So a
 * late response never affects an operation that has moved on.
 */
final class Call<O extends Operation> {
  final Address server;
  final long sentNanos;
  final List<O> operations;

  Call(Address server, long sentNanos, List<O> operations) {
    this.server = server;
    this.sentNanos = sentNanos;
    this.operations = operations;
  }

  @SuppressWarnings("ReferenceEquality") // A call has no value but its identity.
  boolean holds(Operation operation) {
    return operation.call == this;
  }

  /** Releases {@code operation}, or returns false if it has been released before. */
  boolean tryRelease(Operation operation) {
    boolean isHeld = holds(operation);
    if (isHeld) {
      operation.call = null;
    }
    return isHeld;
  }

  /**
   * Releases and returns the held operations that {@code refusal} names, or all if it names none.
   */
  List<O> releaseRefused(Refusal refusal) {
    return release(
        refusal.getRowIndexesCount() == 0
            ? operations
            : refusal.getRowIndexesList().stream().map(operations::get).toList());
  }

  List<O> releaseRemaining() {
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
