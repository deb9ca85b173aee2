package io.regionstore.launcher;

import io.regionstore.backup.BackupSettings;
import io.regionstore.coordination.CoordinatorSettings;
import io.regionstore.fileservice.FileServiceSettings;
import io.regionstore.gateway.GatewaySettings;
import io.regionstore.log.LogSettings;
import io.regionstore.master.term.MasterSettings;
import io.regionstore.region.core.RegionSettings;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.Setting;
import io.regionstore.runtime.Settings;
import io.regionstore.runtime.StoreException;
import io.regionstore.s3.S3Configuration;
import io.regionstore.security.SecuritySettings;
import io.regionstore.storage.StorageSettings;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Every setting of every module. All roles accept all keys, so that they can share a template. */
public final class SettingCatalog {
  private record Section(String title, List<Setting<?>> settings) {}

  private static final List<Section> SECTIONS =
      List.of(
          new Section("Process", ServerSettings.ALL),
          new Section("Security", SecuritySettings.ALL),
          new Section("Coordination", CoordinatorSettings.ALL),
          new Section("File service", FileServiceSettings.ALL),
          new Section("Write-ahead log", LogSettings.ALL),
          new Section("Storage engine", StorageSettings.ALL),
          new Section("Regions", RegionSettings.ALL),
          new Section("Master", MasterSettings.ALL),
          new Section("Backups", BackupSettings.ALL),
          new Section("Gateway", GatewaySettings.ALL));

  private static final Map<String, Setting<?>> SETTINGS_BY_KEY =
      SECTIONS.stream()
          .flatMap(section -> section.settings().stream())
          .collect(
              Collectors.toMap(Setting::key, it -> it, (first, _) -> first, LinkedHashMap::new));

  private static final Set<String> REMOVED_TIMEOUT_KEYS =
      Set.of("coordinator.absent-member-timeout", "file-service.lost-replica-timeout");

  private static final String REFERENCE_INTRODUCTION =
      """
      # Configuration

      Most clusters need only the settings in the [deployment guide](../guides/deployment.md#configure).
      `make docs` generates this page from the code, and `regionstore settings` prints it.

      `regionstore server ROLE --config FILE` reads a UTF-8 properties file of `KEY=VALUE` lines.
      `regionstore cluster start --set KEY=VALUE` sets a key for every process of a local cluster. A
      process reads its file once, when it starts, and rejects an unknown key or an invalid value.

      Sizes are written as `512KiB`, `64MiB` or `10GiB`, and durations as `250ms`, `60s`, `10m`, `12h`
      or `100d`. A local cluster derives its default memory sizes and thread counts from the machine.

      ## Changing a running cluster

      The settings that are marked live below change for the whole cluster with one command:

      ```sh
      regionstore settings set storage.compaction-rate=96MiB master.balancer-enabled=false
      regionstore settings list
      regionstore settings reset master.balancer-enabled
      ```

      The coordinators store these values. They take precedence over the files, also after restarts, until they are reset.
      The command returns once every running process has the change, and a size must be from `1MiB` to `1TiB`.
      Any other setting needs a [rolling restart](../guides/operations.md#rolling-restart).
      """;

  private SettingCatalog() {}

  /** Throws {@code INVALID_ARGUMENT} for the first unknown key or invalid value. */
  public static void validateSettings(Settings settings) {
    settings.values().forEach((key, value) -> settings.get(findSetting(key, key + "=" + value)));
    var _ = S3Configuration.fromSettings(settings);
  }

  /** Returns the reference page for all settings, in Markdown. */
  public static String formatReference() {
    var page = new StringBuilder(REFERENCE_INTRODUCTION);
    for (Section section : SECTIONS) {
      page.append("\n## ").append(section.title());
      page.append("\n\n| key | default | live | description |\n| --- | --- | --- | --- |\n");
      for (Setting<?> setting : section.settings()) {
        String defaultText =
            setting.defaultText().isEmpty() ? "empty" : "`" + setting.defaultText() + "`";
        page.append(
            "| `%s` | %s | %s | %s |\n"
                .formatted(
                    setting.key(),
                    defaultText,
                    LiveSettings.isLive(setting) ? "yes" : "",
                    setting.description()));
      }
    }
    return page.toString();
  }

  /** Throws {@code INVALID_ARGUMENT}, which quotes {@code displayText}, for an unknown key. */
  static Setting<?> findSetting(String key, String displayText) {
    StoreException.checkArgument(
        !REMOVED_TIMEOUT_KEYS.contains(key),
        ("the setting %1$s was removed in 0.4.0, because a timeout could lose acknowledged writes."
                + " Delete it from the configuration, or pass '--set %1$s=' to 'cluster start'."
                + " To end a wait for a lost disk, run 'regionstore node declare-lost NAME --yes'")
            .formatted(key));
    Setting<?> setting = SETTINGS_BY_KEY.get(key);
    if (setting == null) {
      String nearestKey =
          Collections.min(
              SETTINGS_BY_KEY.keySet(),
              Comparator.comparingInt(knownKey -> computeEditDistance(key, knownKey)));
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "unknown setting %s: the nearest known key is %s".formatted(displayText, nearestKey));
    }
    return setting;
  }

  /** Returns the Levenshtein distance. */
  private static int computeEditDistance(String source, String target) {
    int[] distances = IntStream.rangeClosed(0, target.length()).toArray();
    for (int sourceIndex = 0; sourceIndex < source.length(); sourceIndex++) {
      int diagonal = distances[0]++;
      for (int targetIndex = 0; targetIndex < target.length(); targetIndex++) {
        int substitution =
            diagonal + (source.charAt(sourceIndex) == target.charAt(targetIndex) ? 0 : 1);
        diagonal = distances[targetIndex + 1];
        distances[targetIndex + 1] =
            Math.min(substitution, 1 + Math.min(diagonal, distances[targetIndex]));
      }
    }
    return distances[target.length()];
  }
}
