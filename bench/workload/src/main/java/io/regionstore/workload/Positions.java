package io.regionstore.workload;

/** Packs a series and a sequence number, both non-negative, into a long that sorts as keys do. */
final class Positions {
  /** The result of decoding a key that the workload cannot have written. */
  static final long INVALID = -1;

  private Positions() {}

  static long pack(int series, int sequence) {
    return ((long) series << Integer.SIZE) | sequence;
  }

  static int getSeries(long position) {
    return (int) (position >> Integer.SIZE);
  }

  static int getSequence(long position) {
    return (int) position;
  }

  static String format(long position) {
    return "series=%d sequence=%d".formatted(getSeries(position), getSequence(position));
  }
}
