package io.regionstore.log;

import io.regionstore.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/**
 * The outstanding read barriers, in groups that share one future. A message serves the groups that
 * were formed before it was sent. Owned by the event loop.
 */
final class BarrierQueue {
  private record Group(long sequence, long startNanos, CompletableFuture<Void> future) {}

  private final EventLoop loop;
  private final Deque<Group> groups = new ArrayDeque<>();
  private long lastSequence;
  private long sentSequence;

  /** Groups through this sequence take no further barrier, because a message preceded it. */
  private long closedSequence;

  BarrierQueue(EventLoop loop) {
    this.loop = loop;
  }

  CompletableFuture<Void> addBarrier() {
    if (lastSequence == closedSequence) {
      groups.add(new Group(++lastSequence, loop.getMonotonicNanos(), new CompletableFuture<>()));
    }
    return groups.getLast().future();
  }

  /** Adds a group of one, because a shared future runs its dependents in reverse order. */
  CompletableFuture<Void> addOrderedBarrier() {
    closedSequence = lastSequence;
    return addBarrier();
  }

  boolean isEmpty() {
    return groups.isEmpty();
  }

  boolean hasUnsent() {
    return !groups.isEmpty() && sentSequence < lastSequence;
  }

  /** Counts all groups as sent, and returns the sequence to pass to {@link #completeThrough}. */
  long markSent() {
    sentSequence = lastSequence;
    closedSequence = lastSequence;
    return lastSequence;
  }

  /** Counts all groups as unsent again, for a new segment. */
  void requeueSentGroups() {
    sentSequence = 0;
  }

  void completeThrough(long sequence) {
    while (!groups.isEmpty() && groups.getFirst().sequence() <= sequence) {
      groups.remove().future().complete(null);
    }
  }

  /** Returns how long the oldest barrier has waited, or 0. */
  long getWaitNanos() {
    return groups.isEmpty() ? 0 : loop.getMonotonicNanos() - groups.getFirst().startNanos();
  }

  void failAll(Throwable failure) {
    while (!groups.isEmpty()) {
      groups.remove().future().completeExceptionally(failure);
    }
  }
}
