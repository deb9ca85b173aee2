package io.regionstore.workload;

/** The pseudorandom function from which row values derive. */
final class Hashing {
  private Hashing() {}

  /** Returns 64 bits that depend on every bit of both arguments, by the SplitMix64 finalizer. */
  static long hash(long seed, long value) {
    long bits = seed + (value + 1) * 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
