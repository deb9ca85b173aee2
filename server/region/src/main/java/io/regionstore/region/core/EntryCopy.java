package io.regionstore.region.core;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteWriter;
import io.regionstore.protocol.RowEntryCursor;

/**
 * A bounded copy of the row entries that one moving region has in its active memtable, in the order
 * of the log. Confined to the event loop.
 */
public final class EntryCopy {
  private final long tableId;
  private final int maxBytes;
  private final ByteWriter logEntry = new ByteWriter(0);
  private boolean isComplete;

  /** Creates a copy that is incomplete until {@link #restart}. */
  EntryCopy(long tableId, int maxBytes) {
    this.tableId = tableId;
    this.maxBytes = maxBytes;
  }

  /** Discards the entries. The active memtable has none of the region. */
  void restart() {
    LogEntry.begin(logEntry, tableId);
    isComplete = true;
  }

  /** Adds the current entry of {@code entry}, or makes the copy incomplete if it does not fit. */
  void addEntry(RowEntryCursor entry) {
    isComplete &= entry.getLength() <= maxBytes - logEntry.getLength();
    if (isComplete) {
      logEntry.writeBytes(entry.getArray(), entry.getOffset(), entry.getLength());
    }
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Returns all entries as one {@link LogEntry}. */
  public ByteString createLogEntry(long maxTimestampMicros) {
    if (!isComplete) {
      throw new IllegalStateException("the copy lacks entries of tableId=" + tableId);
    }
    LogEntry.finish(logEntry, maxTimestampMicros);
    return ByteString.copyFrom(logEntry.getArray(), 0, logEntry.getLength());
  }
}
