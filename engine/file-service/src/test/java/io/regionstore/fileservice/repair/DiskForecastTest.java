package io.regionstore.fileservice.repair;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DiskForecastTest {
  private final DiskForecast forecast = new DiskForecast();

  @Test
  void extrapolatesOnlyLastDay() {
    addSample(0, Map.of("a", 90_000L));
    assertThat(forecast.getDaysUntilFull()).isEmpty();
    addSample(24, Map.of("a", 1100L));
    addSample(48, Map.of("a", 1000L));
    assertThat(forecast.getDaysUntilFull()).hasValue(10);
  }

  @Test
  void predictsNothingFromMinutesOfSamples() {
    addSample(0, Map.of("a", 1000L));
    forecast.addSample(Duration.ofMinutes(59).toNanos(), Map.of("a", 900L));
    assertThat(forecast.getDaysUntilFull()).isEmpty();
  }

  @Test
  void ignoresAddedAndRemovedServersInRate() {
    addSample(0, Map.of("a", 1100L, "removed", 5000L));
    addSample(12, Map.of("a", 1000L, "added", 3000L));
    assertThat(forecast.getDaysUntilFull()).hasValue(20);
  }

  @Test
  void predictsNoEndWhileFreeSpaceGrows() {
    addSample(0, Map.of("a", 1000L));
    addSample(1, Map.of("a", 1001L));
    assertThat(forecast.getDaysUntilFull()).hasValue(Double.POSITIVE_INFINITY);
  }

  private void addSample(int hours, Map<String, Long> freeBytesByName) {
    forecast.addSample(Duration.ofHours(hours).toNanos(), freeBytesByName);
  }
}
