package io.regionstore.simulation;

import io.regionstore.rpc.Address;
import java.util.function.BiPredicate;

/** A bandwidth that some links share. Their connections transmit one segment each in turn. */
final class Bottleneck {
  static final int SEGMENT_BYTES = 16 * 1024;

  private final BiPredicate<Address, Address> linkSelector;
  private final long bytesPerSecond;
  private long busyUntilNanos = Long.MIN_VALUE;

  Bottleneck(BiPredicate<Address, Address> linkSelector, long bytesPerSecond) {
    if (bytesPerSecond <= 0) {
      throw new IllegalArgumentException("bytesPerSecond=" + bytesPerSecond + " is not positive");
    }
    this.linkSelector = linkSelector;
    this.bytesPerSecond = bytesPerSecond;
  }

  boolean includesLink(Address source, Address destination) {
    return linkSelector.test(source, destination);
  }

  /** Queues {@code byteCount} bytes, and returns the time until they have been transmitted. */
  long transmitBytes(int byteCount, long nowNanos) {
    busyUntilNanos =
        Math.max(busyUntilNanos, nowNanos) + byteCount * 1_000_000_000L / bytesPerSecond;
    return busyUntilNanos - nowNanos;
  }
}
