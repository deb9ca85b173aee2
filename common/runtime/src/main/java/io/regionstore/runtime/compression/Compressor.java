package io.regionstore.runtime.compression;

import io.regionstore.runtime.compression.AdaptiveCompressor.Payload;

/** Compresses a sequence of similar inputs, and selects a {@link Codec} for each. */
public interface Compressor {
  /**
   * Compresses {@code length} bytes to {@code target[targetOffset]}, which has space for {@link
   * Codec#getMaxPayloadLength}.
   */
  Payload compress(byte[] source, int offset, int length, byte[] target, int targetOffset);
}
