package io.regionstore.runtime;

import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one process, as text by key. In a server, the values of the live settings
 * change while it runs, also in the objects that are derived from its own. Thread-safe.
 */
public final class Settings {
  private final Supplier<Map<String, String>> valueSupplier;

  public Settings(Map<String, String> values) {
    Map<String, String> copy = Collections.unmodifiableMap(new TreeMap<>(values));
    valueSupplier = () -> copy;
  }

  private Settings(Supplier<Settings> source) {
    valueSupplier = () -> source.get().values();
  }

  /** Returns settings that always have the values of the current result of {@code source}. */
  public static Settings createView(Supplier<Settings> source) {
    return new Settings(source);
  }

  /** Returns the current values. The map is immutable. */
  public Map<String, String> values() {
    return valueSupplier.get();
  }

  /**
   * Returns the source of a live setting's current value. It parses the text only after a change.
   */
  public <T> Supplier<T> watchValue(Setting<T> setting) {
    return new DerivedValue<>(valueSupplier, values -> new Settings(values).get(setting));
  }

  /** Returns a view of the result of {@code function}, which runs again after each change. */
  public Settings deriveSettings(UnaryOperator<Settings> function) {
    return createView(
        new DerivedValue<>(valueSupplier, values -> function.apply(new Settings(values))));
  }

  /** Parses the value of {@code setting}. Callers on a hot path keep the result. */
  public <T> T get(Setting<T> setting) {
    Map<String, String> values = values();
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

  /** Returns a view in which {@code setting} has the value {@code text}. */
  public Settings withValue(Setting<?> setting, String text) {
    return deriveSettings(
        settings -> {
          var newValues = new TreeMap<>(settings.values());
          newValues.put(setting.key(), text);
          return new Settings(newValues);
        });
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Settings settings && values().equals(settings.values());
  }

  @Override
  public int hashCode() {
    return values().hashCode();
  }

  @Override
  public String toString() {
    return values().toString();
  }
}
