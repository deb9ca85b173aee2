package io.regionstore.launcher;

import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.monitoring.configuration.SettingTarget;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.Units;
import io.regionstore.storage.StorageSettings;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The settings of one process: those of its file, and above them the cluster-wide ones.
 * Thread-safe.
 *
 * <p>To make a setting live, read it with {@link Settings#watchValue} everywhere, and list it here.
 */
final class LiveSettings implements SettingTarget {
  private static final Logger LOGGER = LoggerFactory.getLogger(LiveSettings.class);

  /** A size without its unit would stall every server, and a throttle would wait for days. */
  private static final long MIN_SIZE_BYTES = 1L << 20;

  private static final long MAX_SIZE_BYTES = 1L << 40;

  private static final List<Setting<Long>> SIZES =
      List.of(
          FileServiceSettings.REPAIR_RATE,
          FileServiceSettings.SCRUB_RATE,
          FileServiceSettings.MAX_QUEUED_SIZE,
          StorageSettings.COMPACTION_RATE);

  private static final List<Setting<?>> OTHER_SETTINGS =
      List.of(
          ServerSettings.LOG_LEVEL,
          FileServiceSettings.REPAIR_DELAY,
          FileServiceSettings.ERASURE_CODING_AGE,
          RegionSettings.MAX_CONCURRENT_FLUSHES,
          RegionSettings.MAX_CONCURRENT_COMPACTIONS,
          RegionSettings.REFERENCE_REWRITE_RATE,
          RegionSettings.MAX_DEFERRED_REFERENCES,
          RegionSettings.AUTOMATIC_COMPACTION,
          RegionSettings.SPLIT_LOAD,
          RegionSettings.LOAD_SPLIT_MAX_REGION_COUNT,
          MasterSettings.MERGE_ENABLED,
          MasterSettings.BALANCER_ENABLED,
          MasterSettings.BALANCER_MAX_MOVES);

  private final Settings fileSettings;
  private volatile Settings currentSettings;

  LiveSettings(Settings fileSettings) {
    this.fileSettings = fileSettings;
    currentSettings = fileSettings;
  }

  static boolean isLive(Setting<?> setting) {
    return SIZES.contains(setting) || OTHER_SETTINGS.contains(setting);
  }

  Settings createView() {
    return Settings.createView(() -> currentSettings);
  }

  @Override
  public void checkKey(String key) {
    findLiveSetting(key, key);
  }

  @Override
  public void checkValue(String key, String text) {
    Setting<?> setting = findLiveSetting(key, key + "=" + text);
    if (new Settings(Map.of(key, text)).get(setting) instanceof Long sizeBytes
        && SIZES.contains(setting)) {
      StoreException.checkArgument(
          sizeBytes >= MIN_SIZE_BYTES && sizeBytes <= MAX_SIZE_BYTES,
          "invalid setting %s=%s: expected 1MiB to 1TiB for the whole cluster"
              .formatted(key, text));
    }
  }

  @Override
  public void applyValues(Map<String, String> textsByKey) {
    var values = new TreeMap<>(fileSettings.values());
    textsByKey.forEach(
        (key, storedText) -> {
          String text = Units.normalizeStoredText(storedText);
          try {
            checkValue(key, text);
            values.put(key, text);
          } catch (StoreException rejection) {
            LOGGER.warn(
                "Ignoring a cluster-wide setting of another release: {}", rejection.getMessage());
          }
        });
    currentSettings = new Settings(values);
    LoggingConfigurator.setLevel(currentSettings.get(ServerSettings.LOG_LEVEL));
    LOGGER.info("The cluster-wide settings are {}", new TreeMap<>(textsByKey));
  }

  private static Setting<?> findLiveSetting(String key, String displayText) {
    Setting<?> setting = SettingCatalog.findSetting(key, displayText);
    StoreException.checkArgument(
        isLive(setting),
        key
            + " is not a live setting: change it in the configuration files, and do a rolling restart");
    return setting;
  }
}
