package io.regionstore.protocol;

import java.util.List;

/**
 * Applies {@link LifetimeExtension}s. A timestamp in the interval of one counts as later by its
 * size. A higher timestamp counts as at least the interval's shifted end, so cells still expire in
 * the order of their timestamps.
 */
public final class LifetimeExtensions {
  private LifetimeExtensions() {}

  /** Returns the lowest timestamp that counts as at least {@code cutoffMicros}. */
  public static long lowerCutoff(List<LifetimeExtension> extensions, long cutoffMicros) {
    long resultMicros = cutoffMicros;
    for (LifetimeExtension extension : extensions) {
      if (cutoffMicros > extension.getStartMicros()
          && cutoffMicros <= extension.getEndMicros() + extension.getSizeMicros()) {
        resultMicros =
            Math.min(
                resultMicros,
                Math.max(extension.getStartMicros(), cutoffMicros - extension.getSizeMicros()));
      }
    }
    return resultMicros;
  }
}
