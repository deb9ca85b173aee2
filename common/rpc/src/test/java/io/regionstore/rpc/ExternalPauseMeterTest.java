package io.regionstore.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExternalPauseMeterTest {
  private static final long NANOS_PER_MILLI = 1_000_000;
  private static final long INTERVAL_NANOS = ExternalPauseMeter.SAMPLE_INTERVAL.toNanos();

  private final ExternalPauseMeter meter = new ExternalPauseMeter();

  @ParameterizedTest
  @CsvSource({"300, 0, 300", "300, 100, 200", "300, 300, 0", "40, 0, 0"})
  void countsOnlyLongDelaysWithoutLoadAsCause(
      long delayMillis, long loadDelayMillis, long expectedPauseMillis) {
    for (int index = 1; index <= 3; index++) {
      meter.recordSample(
          INTERVAL_NANOS + delayMillis * NANOS_PER_MILLI,
          OptionalLong.of(index * loadDelayMillis * NANOS_PER_MILLI));
    }

    assertThat(meter.getPauseNanos()).isEqualTo(2 * expectedPauseMillis * NANOS_PER_MILLI);
  }

  /** See journal/bugs/repeatedly-paused-server-keeps-busy-region.md. */
  @Test
  void countsPausesOf65MillisInEvery90() {
    long pauseNanos = 65 * NANOS_PER_MILLI;
    long periodNanos = 90 * NANOS_PER_MILLI;
    long nowNanos = 0;
    while (nowNanos < 100 * periodNanos) {
      long phaseNanos = (nowNanos + INTERVAL_NANOS) % periodNanos;
      long elapsedNanos = INTERVAL_NANOS + Math.max(0, pauseNanos - phaseNanos);
      meter.recordSample(elapsedNanos, OptionalLong.of(0));
      nowNanos += elapsedNanos;
    }
    double pauseShare = (double) meter.getPauseNanos() / nowNanos;

    assertThat(pauseShare).isGreaterThan(0.25);
  }

  @Test
  void countsNoPauseAcrossSampleWithoutStatistics() {
    meter.recordSample(INTERVAL_NANOS, OptionalLong.of(0));
    meter.recordSample(10 * INTERVAL_NANOS, OptionalLong.empty());
    meter.recordSample(20 * INTERVAL_NANOS, OptionalLong.of(0));

    assertThat(meter.getPauseNanos()).isZero();
  }
}
