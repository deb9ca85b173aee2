package io.regionstore.faulttest;

import java.util.Collections;
import java.util.List;

/**
 * One resource of one process over a soak: the median of each third of its samples. The first third
 * is the warm-up, in which caches and pools fill.
 *
 * @param trend {@link #PLATEAU}, {@link #GROWING} or {@link #TOO_SHORT}
 */
record ResourceTrend(
    String process,
    String resource,
    long firstThird,
    long middleThird,
    long lastThird,
    long peak,
    String trend) {
  static final String PLATEAU = "plateau";
  static final String GROWING = "growing";
  static final String TOO_SHORT = "too-short";

  private static final int MIN_SAMPLE_COUNT = 45;
  private static final double MAX_GROWTH_FACTOR = 1.1;

  /** {@code samples} are in the order of time, and there is at least one. */
  static ResourceTrend analyzeSamples(String process, Resource resource, List<Long> samples) {
    int count = samples.size();
    int thirdCount = Math.ceilDiv(count, 3);
    int middleStart = (count - thirdCount) / 2;
    List<Long> middle = samples.subList(middleStart, middleStart + thirdCount);
    long middleMedian = computeQuartile(middle, 2);
    long lastMedian = computeQuartile(samples.subList(count - thirdCount, count), 2);
    // Most resources rise and fall with each cycle, which makes their medians uncertain.
    long spread = (computeQuartile(middle, 3) - computeQuartile(middle, 1)) / 2;
    boolean isGrowing =
        lastMedian > middleMedian * MAX_GROWTH_FACTOR + spread + resource.getNoise();
    return new ResourceTrend(
        process,
        resource.toString(),
        computeQuartile(samples.subList(0, thirdCount), 2),
        middleMedian,
        lastMedian,
        Collections.max(samples),
        count < MIN_SAMPLE_COUNT ? TOO_SHORT : isGrowing ? GROWING : PLATEAU);
  }

  private static long computeQuartile(List<Long> samples, int quartile) {
    return samples.stream().sorted().toList().get(samples.size() * quartile / 4);
  }
}
