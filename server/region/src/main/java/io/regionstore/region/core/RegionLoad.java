package io.regionstore.region.core;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Counts a region's operations and, on request, keeps a uniform sample of their keys. */
public final class RegionLoad {
  private static final int SAMPLE_SIZE = 128;

  private final List<ByteString> sampledKeys = new ArrayList<>();
  private @Nullable RandomGenerator random;
  private long operationCount;
  private long countBeforeSampling;
  private long scanPageCount;
  private long scannedRowCount;

  public void recordOperation(byte[] array, int keyOffset, int keyLength) {
    operationCount++;
    if (random == null) {
      return;
    }
    if (sampledKeys.size() < SAMPLE_SIZE) {
      sampledKeys.add(ByteString.copyFrom(array, keyOffset, keyLength));
      return;
    }
    long index = random.nextLong(operationCount - countBeforeSampling);
    if (index < SAMPLE_SIZE) {
      sampledKeys.set((int) index, ByteString.copyFrom(array, keyOffset, keyLength));
    }
  }

  /** A page is one operation, whatever its {@code rowCount}. */
  public void recordScanPage(byte[] firstBound, int rowCount) {
    recordOperation(firstBound, 0, firstBound.length);
    scanPageCount++;
    scannedRowCount += rowCount;
  }

  long getRowCount() {
    return operationCount - scanPageCount + scannedRowCount;
  }

  public long getOperationCount() {
    return operationCount;
  }

  public void startSampling(RandomGenerator newRandom) {
    random = newRandom;
    countBeforeSampling = operationCount;
  }

  /** Returns the sample in key order. */
  public List<ByteString> stopSampling() {
    List<ByteString> sortedKeys = sampledKeys.stream().sorted(KeyRange.KEY_ORDER).toList();
    sampledKeys.clear();
    random = null;
    return sortedKeys;
  }
}
