package io.regionstore.cli;

import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.InvalidRequestException;
import io.regionstore.launcher.Role;
import io.regionstore.runtime.Units;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parsers of argument values. An {@link IllegalArgumentException} becomes a usage error. */
final class Converters {
  private Converters() {}

  /** Adapts a parser to picocli, which shows only a conversion exception's message unchanged. */
  abstract static class ParsingConverter<T> implements ITypeConverter<T> {
    private final Function<String, T> parser;

    ParsingConverter(Function<String, T> parser) {
      this.parser = parser;
    }

    @Override
    @SuppressWarnings("UnusedException") // TypeConversionException takes no cause.
    public T convert(String text) {
      try {
        return parser.apply(text);
      } catch (IllegalArgumentException | InvalidRequestException malformed) {
        throw new TypeConversionException(malformed.getMessage());
      }
    }
  }

  static final class ToSize extends ParsingConverter<Long> {
    ToSize() {
      super(Units::parseSize);
    }
  }

  static final class ToCount extends ParsingConverter<Integer> {
    ToCount() {
      super(Units::parseCount);
    }
  }

  static final class ToDuration extends ParsingConverter<Duration> {
    ToDuration() {
      super(Units::parseDuration);
    }
  }

  static final class ToRole extends ParsingConverter<Role> {
    ToRole() {
      super(Role::parse);
    }
  }

  static final class ToFamily extends ParsingConverter<FamilyDefinition> {
    ToFamily() {
      super(FamilyText::parse);
    }
  }

  static final class ToFamilyWithRule extends ParsingConverter<FamilyDefinition> {
    ToFamilyWithRule() {
      super(FamilyText::parseWithRule);
    }
  }

  static final class ToFamilyOrColumn extends ParsingConverter<ColumnName> {
    ToFamilyOrColumn() {
      super(ColumnName::parseFamilyOrColumn);
    }
  }

  static final class ToColumn extends ParsingConverter<ColumnName> {
    ToColumn() {
      super(ColumnName::parseColumn);
    }
  }

  static final class ToAssignment extends ParsingConverter<CellAssignment> {
    ToAssignment() {
      super(CellAssignment::parse);
    }
  }
}
