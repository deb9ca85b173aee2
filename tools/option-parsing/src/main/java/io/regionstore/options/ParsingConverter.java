package io.regionstore.options;

import io.regionstore.runtime.StoreException;
import io.regionstore.runtime.Units;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/**
 * Adapts a parser of argument values to picocli, which shows only a conversion exception's message
 * unchanged. An {@link IllegalArgumentException} or a {@link StoreException} becomes a usage error.
 */
public abstract class ParsingConverter<T> implements ITypeConverter<T> {
  private final Function<String, T> parser;

  protected ParsingConverter(Function<String, T> parser) {
    this.parser = parser;
  }

  @Override
  @SuppressWarnings("UnusedException") // TypeConversionException takes no cause.
  public T convert(String text) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException | StoreException malformed) {
      throw new TypeConversionException(malformed.getMessage());
    }
  }

  /** See {@link Units#parseSize}. */
  public static final class ToSize extends ParsingConverter<Long> {
    public ToSize() {
      super(Units::parseSize);
    }
  }

  /** See {@link Units#parseCount}. */
  public static final class ToCount extends ParsingConverter<Integer> {
    public ToCount() {
      super(Units::parseCount);
    }
  }

  /** See {@link Units#parseDuration}. */
  public static final class ToDuration extends ParsingConverter<Duration> {
    public ToDuration() {
      super(Units::parseDuration);
    }
  }

  /** See {@link Units#parsePositiveDuration}. */
  public static final class ToPositiveDuration extends ParsingConverter<Duration> {
    public ToPositiveDuration() {
      super(Units::parsePositiveDuration);
    }
  }
}
