package io.regionstore.runtime;

import java.time.Duration;
import java.util.function.Function;

/**
 * One key of a configuration file.
 *
 * @param defaultText the value when the key is absent, as an operator would write it
 * @param description one or two sentences for the reference page
 * @param parser throws {@link IllegalArgumentException} that states what it expected
 */
public record Setting<T>(
    String key, String defaultText, String description, Function<String, T> parser) {

  public static Setting<String> ofText(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, text -> text);
  }

  /** Returns a setting whose value is a local path or empty, and never a URL. */
  public static Setting<String> ofPath(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, LocalPaths::requireLocalPath);
  }

  /** Returns a setting whose value is a positive integer. */
  public static Setting<Integer> ofCount(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, Units::parseCount);
  }

  /** Returns a setting whose value is a number of bytes, such as {@code 64MiB}. */
  public static Setting<Long> ofSize(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, Units::parseSize);
  }

  /** Returns a setting whose value is a number of bytes up to {@code maxBytes}. */
  public static Setting<Long> ofSize(
      String key, String defaultText, long maxBytes, String description) {
    return new Setting<>(
        key,
        defaultText,
        description,
        text -> {
          long sizeBytes = Units.parseSize(text);
          if (sizeBytes > maxBytes) {
            throw new IllegalArgumentException(
                "expected at most %d bytes, got '%s'".formatted(maxBytes, text));
          }
          return sizeBytes;
        });
  }

  /** Returns a setting whose value is a duration, such as {@code 250ms}. */
  public static Setting<Duration> ofDuration(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, Units::parseDuration);
  }

  public static Setting<Boolean> ofBoolean(String key, String defaultText, String description) {
    return new Setting<>(key, defaultText, description, Units::parseBoolean);
  }
}
