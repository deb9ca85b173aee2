package io.regionstore.runtime;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses quantities as operators write them. Throws {@link IllegalArgumentException} otherwise. */
public final class Units {
  private static final Pattern QUANTITY = Pattern.compile("\\s*([0-9]{1,18})\\s*([a-z]*)\\s*");
  private static final Pattern MONTHS = Pattern.compile("\\s*[0-9]+\\s*M\\s*");
  private static final Map<String, Long> BYTES_BY_UNIT =
      Map.of(
          "",
          1L,
          "b",
          1L,
          "kib",
          1L << 10,
          "mib",
          1L << 20,
          "gib",
          1L << 30,
          "tib",
          1L << 40,
          "kb",
          1_000L,
          "mb",
          1_000_000L,
          "gb",
          1_000_000_000L,
          "tb",
          1_000_000_000_000L);
  private static final Map<String, Long> MILLIS_BY_UNIT =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);

  private Units() {}

  public static int parseCount(String text) {
    return (int) parseQuantity(text, Map.of("", 1L), 1, Integer.MAX_VALUE, "a positive integer");
  }

  public static long parseSize(String text) {
    return parseQuantity(
        text, BYTES_BY_UNIT, 1, Long.MAX_VALUE, "a positive size such as 512KiB, 64MiB or 10GiB");
  }

  public static Duration parseDuration(String text) {
    if (MONTHS.matcher(text).matches()) {
      throw new IllegalArgumentException(
          "the unit of '%s' can mean months or minutes: write m for minutes, or a number of days such as 180d"
              .formatted(text));
    }
    return Duration.ofMillis(
        parseQuantity(
            text,
            MILLIS_BY_UNIT,
            0,
            Long.MAX_VALUE / 1_000_000,
            "a duration such as 250ms, 60s, 10m, 12h or 100d"));
  }

  /** Releases up to 0.4.0 stored settings in which {@code M} means the same as {@code m}. */
  public static String normalizeStoredText(String text) {
    return MONTHS.matcher(text).matches() ? text.toLowerCase(Locale.ROOT) : text;
  }

  public static Duration parsePositiveDuration(String text) {
    Duration duration = parseDuration(text);
    if (duration.isZero()) {
      throw new IllegalArgumentException("expected a positive duration, got '" + text + "'");
    }
    return duration;
  }

  public static boolean parseBoolean(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false, got '" + text + "'");
    };
  }

  private static long parseQuantity(
      String text, Map<String, Long> factorsByUnit, long minimum, long maximum, String expected) {
    Matcher matcher = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
    if (matcher.matches()) {
      long count = Long.parseLong(matcher.group(1));
      Long factor = factorsByUnit.get(matcher.group(2));
      if (factor != null && count >= minimum && count <= maximum / factor) {
        return count * factor;
      }
    }
    throw new IllegalArgumentException("expected %s, got '%s'".formatted(expected, text));
  }
}
