package io.regionstore.runtime;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/** The configuration of one process, as text by key. */
public record Settings(Map<String, String> values) {
  public Settings {
    values = Collections.unmodifiableMap(new TreeMap<>(values));
  }

  /** Parses the value of {@code setting}. Callers on a hot path keep the result. */
  public <T> T get(Setting<T> setting) {
    String text = values.getOrDefault(setting.key(), setting.defaultText());
    try {
      return setting.parser().apply(text);
    } catch (IllegalArgumentException exception) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          values.containsKey(setting.key()) || !text.isEmpty()
              ? "invalid setting %s=%s: %s".formatted(setting.key(), text, exception.getMessage())
              : "the setting %s is required. %s".formatted(setting.key(), setting.description()));
    }
  }

  /** Returns a copy in which {@code setting} has the value {@code text}. */
  public Settings withValue(Setting<?> setting, String text) {
    var newValues = new TreeMap<>(values);
    newValues.put(setting.key(), text);
    return new Settings(newValues);
  }
}
