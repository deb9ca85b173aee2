package io.regionstore.protocol;

import java.util.List;

/**
 * Applies {@link LifetimeExtension}s. A timestamp in the interval of one counts as later by its
 * size. A higher timestamp counts as at least the interval's shifted end, so cells still expire in
 * the order of their timestamps.
 */
public final class LifetimeExtensions {
  /** How far the clocks of two clusters may differ. */
  private static final long MAX_SKEW_MICROS = 60_000_000;

  private LifetimeExtensions() {}

  /**
   * Returns the extensions whose jumps end by {@code nowMicros}. The others come from clocks that
   * were ahead, and would suspend expiry until that time.
   */
  public static List<LifetimeExtension> selectReached(
      List<LifetimeExtension> extensions, long nowMicros) {
    return extensions.stream().filter(extension -> isReached(extension, nowMicros)).toList();
  }

  public static boolean isReached(LifetimeExtension extension, long nowMicros) {
    return getShiftedEndMicros(extension) - MAX_SKEW_MICROS <= nowMicros;
  }

  /** Returns the highest timestamp whose age {@code extension} changes. */
  public static long getShiftedEndMicros(LifetimeExtension extension) {
    return extension.getEndMicros() + extension.getSizeMicros();
  }

  /**
   * Returns whether {@code outer} extends the lifetimes of {@code inner} as far, to within {@code
   * toleranceMicros}.
   */
  public static boolean covers(
      LifetimeExtension outer, LifetimeExtension inner, long toleranceMicros) {
    return outer.getStartMicros() <= inner.getStartMicros()
        && inner.getEndMicros() - outer.getEndMicros() <= toleranceMicros
        && inner.getSizeMicros() - outer.getSizeMicros() <= toleranceMicros;
  }

  /** Returns the lowest timestamp that counts as at least {@code cutoffMicros}. */
  public static long lowerCutoff(List<LifetimeExtension> extensions, long cutoffMicros) {
    long resultMicros = cutoffMicros;
    for (LifetimeExtension extension : extensions) {
      if (cutoffMicros > extension.getStartMicros()
          && cutoffMicros <= getShiftedEndMicros(extension)) {
        resultMicros =
            Math.min(
                resultMicros,
                Math.max(extension.getStartMicros(), cutoffMicros - extension.getSizeMicros()));
      }
    }
    return resultMicros;
  }
}
