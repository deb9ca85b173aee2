package io.regionstore.runtime.compression;

/**
 * Compresses a sequence of similar inputs, such as the blocks of one file, with the codec that
 * suits them. Not thread-safe.
 *
 * <p>A <em>probe</em> compresses one input with every codec, and selects a slower codec only if it
 * saves an eighth of the bytes. The following inputs use that codec alone, so incompressible data
 * costs one copy. Probes become rarer while they agree. The selection depends on sizes and never on
 * time, so the output is deterministic.
 */
public final class AdaptiveCompressor implements Compressor {
  private static final int MIN_SAVING_DIVISOR = 8;

  // The input between two probes, in multiples of the probed input's length.
  private static final int MIN_PROBE_INTERVAL = 1;
  private static final int MAX_PROBE_INTERVAL = 64;
  private static final int PROBE_INTERVAL_GROWTH = 4;

  private Codec selectedCodec = Codec.ZSTD;
  private int probeInterval = MIN_PROBE_INTERVAL;
  private int probedLength;
  private long bytesUntilProbe;

  /** A compressed input. It is shorter than the input unless {@code codec} is {@code NONE}. */
  public record Payload(Codec codec, int length) {}

  @Override
  public Payload compress(byte[] source, int offset, int length, byte[] target, int targetOffset) {
    // A probe of one large value must not select the codec of thousands of small blocks.
    bytesUntilProbe -= Math.max(length, probedLength);
    if (bytesUntilProbe < 0) {
      int lz4Length = Codec.LZ4.compress(source, offset, length, target, targetOffset);
      int zstdLength = Codec.ZSTD.compress(source, offset, length, target, targetOffset);
      recordProbe(selectCodec(length, lz4Length, zstdLength), length);
      if (selectedCodec == Codec.ZSTD) {
        return new Payload(Codec.ZSTD, zstdLength);
      }
    }
    int payloadLength = selectedCodec.compress(source, offset, length, target, targetOffset);
    return payloadLength < length || selectedCodec == Codec.NONE
        ? new Payload(selectedCodec, payloadLength)
        : new Payload(
            Codec.NONE, Codec.NONE.compress(source, offset, length, target, targetOffset));
  }

  private void recordProbe(Codec codec, int length) {
    probeInterval =
        codec == selectedCodec
            ? Math.min(MAX_PROBE_INTERVAL, PROBE_INTERVAL_GROWTH * probeInterval)
            : MIN_PROBE_INTERVAL;
    selectedCodec = codec;
    probedLength = length;
    bytesUntilProbe = (long) probeInterval * length;
  }

  private static Codec selectCodec(int length, int lz4Length, int zstdLength) {
    if (hasMinSaving(length, lz4Length)) {
      return hasMinSaving(lz4Length, zstdLength) ? Codec.ZSTD : Codec.LZ4;
    }
    return hasMinSaving(length, zstdLength) ? Codec.ZSTD : Codec.NONE;
  }

  private static boolean hasMinSaving(int baseLength, int compressedLength) {
    return compressedLength < baseLength - baseLength / MIN_SAVING_DIVISOR;
  }
}
