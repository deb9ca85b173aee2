package io.regionstore.master.term;

/** The heap size of which the master's limits are shares. See docs/internals/master.md. */
final class EffectiveHeap {
  /** The JVM, the metadata region, and the buffers of commits in flight. */
  private static final long RESERVED_BYTES = 128 << 20;

  /** The share of any heap that the limits leave for {@link #RESERVED_BYTES}. */
  private static final double RESERVED_HEAP_FRACTION = 0.2;

  /** The reserve reduces no heap below this. */
  private static final long MIN_REDUCED_BYTES = 64 << 20;

  private EffectiveHeap() {}

  /**
   * Returns the same size on all masters whose {@code -Xmx} is at least {@code configuredBytes}.
   */
  static long computeBytes(long configuredBytes, long jvmHeapBytes) {
    // The serial and parallel collectors omit a survivor space, at most a ninth of -Xmx.
    long heapBytes =
        configuredBytes - configuredBytes / 9 <= jvmHeapBytes ? configuredBytes : jvmHeapBytes;
    long reducedBytes = (long) ((heapBytes - RESERVED_BYTES) / (1 - RESERVED_HEAP_FRACTION));
    return Math.min(heapBytes, Math.max(MIN_REDUCED_BYTES, reducedBytes));
  }
}
