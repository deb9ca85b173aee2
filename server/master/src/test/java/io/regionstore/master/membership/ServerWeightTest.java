package io.regionstore.master.membership;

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
      weight.update(createSample(p90Millis), createSample(medianMillis), false, false, 1);
    }
    assertThat(weight.getValue()).isEqualTo(expectedWeight);
  }

  @ParameterizedTest
  @CsvSource({"8, 8, false, 0.2", "8, 128, false, 0.4", "8, 128, true, 0", "128, 8, false, 0"})
  void risesAfterWarmupAsLatencyAllows(
      double p90Millis, double medianMillis, boolean isWarmingUp, double expectedWeight) {
    weight.beginSlowStart();
    for (int second = 0; second < 4; second++) {
      weight.update(createSample(p90Millis), createSample(medianMillis), isWarmingUp, false, 1);
    }
    assertThat(weight.getValue()).isCloseTo(expectedWeight, within(1e-9));
  }

  @ParameterizedTest
  @CsvSource({
    "0.3, 0.6, false, 0.2",
    "0.3, 0.8, false, 0.4",
    "0.3, 0.8, true, 0",
    "0.3, 0.98, true, 0",
    "0.85, 0.8, false, 0"
  })
  void risesFasterBesideBusyServers(
      double busyShare, double medianBusyShare, boolean isWarmingUp, double expectedWeight) {
    weight.beginSlowStart();
    for (int second = 0; second < 4; second++) {
      weight.update(
          createBusySample(busyShare, 1_000),
          createBusySample(medianBusyShare, 1_000),
          isWarmingUp,
          false,
          1);
    }

    assertThat(weight.getValue()).isCloseTo(expectedWeight, within(1e-9));
  }

  @ParameterizedTest
  @CsvSource({
    "2000, 0.6, false, 0.5",
    "1100, 0.6, false, 1",
    "2000, 0.9, false, 1",
    "2000, 0.6, true, 1"
  })
  void fallsToRelativeSpeedOfSaturatedServer(
      double nanosPerRow, double medianBusyShare, boolean isMoving, double expectedWeight) {
    for (int second = 0; second < 3; second++) {
      weight.update(
          createBusySample(1, nanosPerRow),
          createBusySample(medianBusyShare, 1_000),
          false,
          isMoving,
          1);
    }

    assertThat(weight.getValue()).isEqualTo(expectedWeight);
  }

  @ParameterizedTest
  @CsvSource({"0.7, 0.5", "0.45, 1"})
  void fallsForLowSpeedUnlessServerIsMostlyIdle(double busyShare, double expectedWeight) {
    for (int second = 0; second < 3; second++) {
      weight.update(
          createBusySample(busyShare, 2_000), createBusySample(0.2, 1_000), false, false, 1);
    }

    assertThat(weight.getValue()).isEqualTo(expectedWeight);
  }

  @ParameterizedTest
  @CsvSource({"8, 1, 1", "20, 3, 0.25", "110, 3, 0", "110, 100, 1"})
  void fallsToZeroOnlyForLongHeartbeatDelays(
      double delayMillis, double medianMillis, double expectedWeight) {
    for (int second = 0; second < 30; second++) {
      weight.update(
          createHeartbeatSample(delayMillis), createHeartbeatSample(medianMillis), false, false, 1);
    }

    assertThat(weight.getValue()).isEqualTo(expectedWeight);
  }

  @ParameterizedTest
  @CsvSource({"0.2, 0.01, 3, 1", "0.72, 0.65, 3, 1", "0.6, 0.3, 3, 0", "1, 0.6, 80, 1"})
  void fallsForLateHeartbeatsUnlessNetworkOrWholeClusterIsOverloaded(
      double busyShare, double medianBusyShare, double medianDelayMillis, double expectedWeight) {
    for (int second = 0; second < 3; second++) {
      weight.update(
          new LatencySample(80, 8, 8, 0.2, busyShare, 2_000, 0, 0),
          new LatencySample(medianDelayMillis, 8, 8, 0.2, medianBusyShare, 1_000, 0, 0),
          false,
          false,
          1);
    }

    assertThat(weight.getValue()).isEqualTo(expectedWeight);
  }

  @ParameterizedTest
  @CsvSource({"0.68, 1, 0.55", "0.68, 3, 0.55", "0.68, 4, 0.6", "0.4, 4, 0.7"})
  void risesNearMedianBusyShareOnlyAfterPreviousIncreaseIsMeasured(
      double busyShare, int sampleCountAfterHold, double expectedWeight) {
    LatencySample median = createBusySample(0.68, 1_000);
    for (int second = 0; second < 3; second++) {
      weight.update(createBusySample(1, 2_000), median, false, false, 1);
    }

    for (int second = 0; second < 10 + sampleCountAfterHold; second++) {
      weight.update(createBusySample(busyShare, 2_000), median, false, false, 1);
    }

    assertThat(weight.getValue()).isCloseTo(expectedWeight, within(1e-9));
  }

  @ParameterizedTest
  @CsvSource({"0.7, 0", "0.3, 0", "0.1, 1", "0, 1"})
  void fallsForRepeatedlyPausedShardBesideIdleShards(
      double externalPauseShare, double expectedWeight) {
    var pausedSample = new LatencySample(300, 280, 280, 0.2, 0.95, 1_000, 0.1, externalPauseShare);
    var idleMedian = new LatencySample(1, 1, 1, 0.01, 0.01, 1_000, 0.01, 0);
    for (int second = 0; second < 30; second++) {
      weight.update(pausedSample, idleMedian, false, false, 1);
    }

    assertThat(weight.getValue()).isEqualTo(expectedWeight);
  }

  @ParameterizedTest
  @CsvSource({"0.38, 0.38, 1", "0.38, 0.2, 1", "0.7, 0.2, 0"})
  void fallsForLoadedShardOnlyIfItsExternalPausesExceedMedian(
      double externalPauseShare, double medianPauseShare, double expectedWeight) {
    var loadedSample = new LatencySample(66, 280, 280, 0.2, 0.95, 1_000, 0.3, externalPauseShare);
    var idleMedian = new LatencySample(11, 1, 1, 0.01, 0.01, 1_000, 0.01, medianPauseShare);
    for (int second = 0; second < 30; second++) {
      weight.update(loadedSample, idleMedian, false, false, 1);
    }

    assertThat(weight.getValue()).isEqualTo(expectedWeight);
  }

  private static LatencySample createHeartbeatSample(double delayMillis) {
    return new LatencySample(delayMillis, 8, 8, 0.2, 0.8, 1_000, 0, 0);
  }

  private static LatencySample createBusySample(double busyShare, double nanosPerRow) {
    return new LatencySample(1, 8, 8, 0.5, busyShare, nanosPerRow, 0, 0);
  }

  private static LatencySample createSample(double p90Millis) {
    return new LatencySample(1, p90Millis, p90Millis, 0.5, 0.6, 1_000, 0, 0);
  }
}
