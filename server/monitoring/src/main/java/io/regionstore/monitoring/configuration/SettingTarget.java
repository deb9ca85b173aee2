package io.regionstore.monitoring.configuration;

import java.util.Map;

/** The settings of a process that the configuration record may replace. */
public interface SettingTarget {
  /** Throws {@code INVALID_ARGUMENT} unless {@code key} is a live setting of this release. */
  void checkKey(String key);

  /** As {@link #checkKey}, and also rejects a {@code text} that is no valid value. */
  void checkValue(String key, String text);

  /** Replaces all cluster-wide values. Ignores those that fail {@link #checkValue}. */
  void applyValues(Map<String, String> textsByKey);
}
