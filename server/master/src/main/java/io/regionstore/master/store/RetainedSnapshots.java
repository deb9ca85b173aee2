package io.regionstore.master.store;

import io.regionstore.protocol.SnapshotSummary;

/**
 * The metadata of the requested snapshots and the newest undo snapshot. That one is admitted at any
 * size if it is the only one, so these can exceed the snapshots' share of the heap.
 */
record RetainedSnapshots(long requestedBytes, long newestUndoBytes) {
  static RetainedSnapshots of(SnapshotIndex snapshots) {
    var retained = new RetainedSnapshots(0, 0);
    for (SnapshotRecord snapshot : snapshots.getRecords()) {
      SnapshotSummary summary = snapshot.getSummary();
      retained = retained.addSnapshot(summary.getCause(), summary.getMemoryBytes());
    }
    return retained;
  }

  RetainedSnapshots addSnapshot(SnapshotSummary.Cause cause, long memoryBytes) {
    if (SnapshotQuota.isTemporaryCause(cause)) {
      return this;
    }
    return SnapshotQuota.isUndoCause(cause)
        ? new RetainedSnapshots(requestedBytes, memoryBytes)
        : new RetainedSnapshots(requestedBytes + memoryBytes, newestUndoBytes);
  }

  RetainedSnapshots removeUndoSnapshot() {
    return new RetainedSnapshots(requestedBytes, 0);
  }

  /** Returns the bytes above the snapshots' share of {@code heapBytes}, which count as tables. */
  long computeExcessBytes(long heapBytes) {
    return Math.max(0, requestedBytes + newestUndoBytes - heapBytes / SnapshotQuota.HEAP_DIVISOR);
  }
}
