package io.regionstore.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class UnitsTest {
  @Test
  void parsesQuantitiesInAnyLetterCase() {
    assertThat(Units.parseSize("10GiB")).isEqualTo(10L << 30);
    assertThat(Units.parseSize(" 5 mb ")).isEqualTo(5_000_000);
    assertThat(Units.parseDuration("100d")).isEqualTo(Duration.ofDays(100));
  }

  @Test
  void rejectsUnitThatCanMeanMonths() {
    assertThat(Units.parseDuration("6m")).isEqualTo(Duration.ofMinutes(6));
    for (String text : List.of("6M", " 6 M ")) {
      assertThatThrownBy(() -> Units.parseDuration(text)).hasMessageContaining("months or minutes");
    }
  }

  @Test
  void namesTheSettingAndTheValueThatItRejects() {
    Setting<Long> setting = Setting.ofSize("cache-size", "1MiB", "A size.");
    for (String text : List.of("0", "-1", "1.5GiB", "12parsecs", "999999999999TiB", "")) {
      assertThatThrownBy(() -> new Settings(Map.of("cache-size", text)).get(setting))
          .hasMessageStartingWith(
              "invalid setting cache-size=" + text + ": expected a positive size");
    }
  }
}
