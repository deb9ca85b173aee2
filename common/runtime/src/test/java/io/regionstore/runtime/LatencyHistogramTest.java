package io.regionstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class LatencyHistogramTest {
  @Test
  void upperBoundsAreInclusive() {
    double[] bounds = LatencyHistogram.getUpperBoundsSeconds();
    for (int index = 0; index < bounds.length - 1; index++) {
      var histogram = new LatencyHistogram();
      long boundNanos = Math.round(bounds[index] * 1e9);
      histogram.recordNanos(boundNanos);
      histogram.recordNanos(boundNanos + 1);

      assertThat(Arrays.copyOfRange(histogram.copyCounts(), index, index + 2))
          .containsExactly(1, 1);
    }
  }

  @Test
  void extremeDurationsFallInOuterBuckets() {
    var histogram = new LatencyHistogram();
    histogram.recordNanos(0);
    histogram.recordNanos(Long.MAX_VALUE);

    assertThat(histogram.copyCounts()).startsWith(1).endsWith(1);
  }
}
