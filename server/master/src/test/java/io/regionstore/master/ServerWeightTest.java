package io.regionstore.master;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ServerWeightTest {
  private final ServerWeight weight = new ServerWeight();

  @ParameterizedTest
  @CsvSource({"512, 8, 0.25", "32, 1, 1", "64, 32, 1", "512, 128, 1"})
  void fallsForSlowRequestsOnlyIfOtherServersAreFast(
      double p90Millis, double medianMillis, double expectedWeight) {
    for (int second = 0; second < 30; second++) {
      weight.update(createSample(p90Millis), createSample(medianMillis), false, 1);
    }
    assertThat(weight.getValue()).isEqualTo(expectedWeight);
  }

  @ParameterizedTest
  @CsvSource({"8, 8, false, 0.2", "8, 128, false, 0.8", "8, 128, true, 0", "128, 8, false, 0"})
  void risesAfterWarmupAsLatencyAllows(
      double p90Millis, double medianMillis, boolean isWarmingUp, double expectedWeight) {
    weight.beginSlowStart();
    for (int second = 0; second < 4; second++) {
      weight.update(createSample(p90Millis), createSample(medianMillis), isWarmingUp, 1);
    }
    assertThat(weight.getValue()).isCloseTo(expectedWeight, within(1e-9));
  }

  private static LatencySample createSample(double p90Millis) {
    return new LatencySample(1, p90Millis, p90Millis, 0.5);
  }
}
