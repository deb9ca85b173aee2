package io.regionstore.workload;

import java.math.BigInteger;
import java.util.random.RandomGenerator;

/**
 * A Zipf distribution over the series {@code [0, seriesCount)}, sampled by rejection-inversion in
 * constant memory. Ranks are scattered over the series, so popular ones lie in different regions.
 * Immutable.
 */
final class Popularity {
  private static final double GOLDEN_RATIO_FRACTION = 0.618_033_988_75;

  private final int seriesCount;
  private final double exponent;
  private final double minArea;
  private final double maxArea;
  private final long rankMultiplier;

  /** {@code exponent} is in {@code [0, 1)}, and 0 is the uniform distribution. */
  Popularity(int seriesCount, double exponent) {
    this.seriesCount = seriesCount;
    this.exponent = exponent;
    minArea = integrateDensity(1.5) - 1;
    maxArea = integrateDensity(seriesCount + 0.5);
    long multiplier = (long) (seriesCount * GOLDEN_RATIO_FRACTION);
    while (BigInteger.valueOf(multiplier).gcd(BigInteger.valueOf(seriesCount)).intValue() != 1) {
      multiplier++;
    }
    rankMultiplier = multiplier;
  }

  int sampleSeries(RandomGenerator random) {
    return getSeries(sampleRank(random));
  }

  /** Returns a rank, of which 0 is the most likely. */
  int sampleRank(RandomGenerator random) {
    if (exponent == 0) {
      return random.nextInt(seriesCount);
    }
    while (true) {
      double area = random.nextDouble(minArea, maxArea);
      double inverse = Math.pow(area * (1 - exponent), 1 / (1 - exponent));
      int ordinal = (int) Math.max(1, Math.min(seriesCount, inverse + 0.5));
      if (inverse >= ordinal
          || area >= integrateDensity(ordinal + 0.5) - Math.pow(ordinal, -exponent)) {
        return ordinal - 1;
      }
    }
  }

  /** Returns the series with {@code rank} modulo the series count. The mapping is a permutation. */
  int getSeries(long rank) {
    return (int) (rank % seriesCount * rankMultiplier % seriesCount);
  }

  private double integrateDensity(double bound) {
    return Math.pow(bound, 1 - exponent) / (1 - exponent);
  }
}
