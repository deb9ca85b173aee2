package io.regionstore.master.store;

import com.google.protobuf.MessageLite;

/**
 * Bounds the region records of one transaction or response, which is one turn of the event loop.
 */
public final class RegionBatch {
  private static final int MAX_REGION_COUNT = 2_000;
  private static final long MAX_SIZE_BYTES = 1 << 20;

  private int regionCount;
  private long sizeBytes;

  public boolean isFull() {
    return regionCount >= MAX_REGION_COUNT || sizeBytes >= MAX_SIZE_BYTES;
  }

  /** Counts {@code record} and returns true, unless the batch is full. */
  public boolean tryAdd(MessageLite record) {
    if (isFull()) {
      return false;
    }
    addRecord(record);
    return true;
  }

  public void addRecord(MessageLite record) {
    regionCount++;
    sizeBytes += record.getSerializedSize();
  }
}
