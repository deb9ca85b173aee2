package io.regionstore.regionserver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Settings;
import io.regionstore.storage.StorageSettings;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ShardSettingsTest {
  private static final Settings DEFAULTS = new Settings(Map.of());

  @ParameterizedTest
  @CsvSource({
    "auto, 1, 512MiB, 1",
    "auto, 5, 512MiB, 2",
    "auto, 32, 512MiB, 4",
    "auto, 32, 32MiB, 1",
    "5, 1, 32MiB, 5"
  })
  void selectsShardCountFromCpusAndMemory(
      String shardCount, int cpuCount, String memtableMemory, int expectedCount) {
    Settings settings =
        DEFAULTS
            .withValue(RegionSettings.SHARD_COUNT, shardCount)
            .withValue(RegionSettings.MEMTABLE_MEMORY, memtableMemory);

    assertThat(ShardSettings.selectShardCount(settings, cpuCount)).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "65", "-1", "many"})
  void rejectsInvalidShardCount(String text) {
    assertThatThrownBy(
            () ->
                ShardSettings.selectShardCount(
                    DEFAULTS.withValue(RegionSettings.SHARD_COUNT, text), 8))
        .hasMessageContaining("expected auto or a count from 1 to 64, got '" + text + "'");
  }

  @Test
  void dividesTheMemoryOfTheProcess() {
    Settings divided =
        ShardSettings.divideSettings(
            DEFAULTS
                .withValue(RegionSettings.MEMTABLE_MEMORY, "1GiB")
                .withValue(StorageSettings.BLOCK_CACHE_SIZE, "64MiB"),
            8);

    assertThat(divided.get(RegionSettings.MEMTABLE_MEMORY)).isEqualTo(128 << 20);
    assertThat(divided.get(StorageSettings.BLOCK_CACHE_SIZE)).isEqualTo(8 << 20);
    assertThat(divided.get(RegionSettings.MAX_CONCURRENT_COMPACTIONS)).isEqualTo(1);
  }
}
