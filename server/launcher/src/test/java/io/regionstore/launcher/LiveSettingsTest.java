package io.regionstore.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.region.core.RegionSettings;
import io.regionstore.rpc.AuditLog;
import io.regionstore.runtime.Settings;
import io.regionstore.storage.StorageSettings;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.slf4j.LoggerFactory;

class LiveSettingsTest {
  private static final String RATE_KEY = StorageSettings.COMPACTION_RATE.key();

  private final LiveSettings settings = new LiveSettings(new Settings(Map.of(RATE_KEY, "2MiB")));

  @Test
  void replacesValueOfFileUntilReset() {
    Supplier<Long> rate = settings.createView().watchValue(StorageSettings.COMPACTION_RATE);

    settings.applyValues(Map.of(RATE_KEY, "3MiB"));
    assertThat(rate.get()).isEqualTo(3 << 20);
    settings.applyValues(Map.of());
    assertThat(rate.get()).isEqualTo(2 << 20);
  }

  @Test
  void updatesDerivedSettingsExceptForTheirOwnValues() {
    Settings derived = settings.createView().withValue(RegionSettings.AUTOMATIC_COMPACTION, "true");

    settings.applyValues(
        Map.of(RATE_KEY, "3MiB", RegionSettings.AUTOMATIC_COMPACTION.key(), "false"));

    assertThat(derived.get(StorageSettings.COMPACTION_RATE)).isEqualTo(3 << 20);
    assertThat(derived.get(RegionSettings.AUTOMATIC_COMPACTION)).isTrue();
  }

  @Test
  void logLevelDoesNotApplyToAuditLog() {
    settings.applyValues(Map.of("server.log-level", "error"));
    try {
      assertThat(LoggerFactory.getLogger(LiveSettings.class).isWarnEnabled()).isFalse();
      assertThat(LoggerFactory.getLogger(AuditLog.class).isInfoEnabled()).isTrue();
    } finally {
      settings.applyValues(Map.of());
    }
  }

  @Test
  void appliesDurationThatEarlierReleaseStoredWithUppercaseMinutes() {
    settings.applyValues(Map.of("file-service.repair-delay", "90M"));

    assertThat(settings.createView().values()).containsEntry("file-service.repair-delay", "90m");
  }

  @Test
  void ignoresKeysAndValuesOfAnotherRelease() {
    settings.applyValues(Map.of("later.key", "1", RATE_KEY, "auto", "region.split-load", "7"));

    assertThat(settings.createView().values())
        .isEqualTo(Map.of(RATE_KEY, "2MiB", "region.split-load", "7"));
  }

  @ParameterizedTest
  @CsvSource({
    "storage.compaction-rate, 96, expected 1MiB to 1TiB",
    "file-server.repair-rate, 2TiB, expected 1MiB to 1TiB",
    "region.max-concurrent-flushes, 0, expected a positive integer",
    "region.memtable-memory, 1GiB, is not a live setting",
    "server.loglevel, info, the nearest known key is server.log-level"
  })
  void rejectsInvalidSetting(String key, String text, String expectedMessage) {
    assertThatThrownBy(() -> settings.checkValue(key, text)).hasMessageContaining(expectedMessage);
  }
}
