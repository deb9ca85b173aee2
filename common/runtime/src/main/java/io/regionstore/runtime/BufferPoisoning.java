package io.regionstore.runtime;

import java.util.Arrays;

/** Makes a use after release fail in tests, instead of only once the buffer has been reused. */
public final class BufferPoisoning {
  public static final byte POISON_BYTE = (byte) 0xDB;

  /** Tests and the simulation run with Java's assertions enabled, and servers do not. */
  private static final boolean IS_ENABLED = BufferPoisoning.class.desiredAssertionStatus();

  private BufferPoisoning() {}

  /** Fills {@code array}, which its last user has released, if assertions are enabled. */
  public static void poisonArray(byte[] array) {
    if (IS_ENABLED) {
      Arrays.fill(array, POISON_BYTE);
    }
  }
}
