package io.regionstore.cli;

import io.regionstore.client.FamilyDefinition;
import io.regionstore.importexport.TimeFormats;
import io.regionstore.launcher.Role;
import io.regionstore.options.ParsingConverter;
import io.regionstore.runtime.LocalPaths;
import java.nio.file.Path;
import java.time.format.DateTimeFormatter;

/** The converters of argument values that only this module has. */
final class Converters {
  private Converters() {}

  static final class ToPath extends ParsingConverter<Path> {
    ToPath() {
      super(LocalPaths::parsePath);
    }
  }

  static final class ToTimeFormat extends ParsingConverter<DateTimeFormatter> {
    ToTimeFormat() {
      super(TimeFormats::parsePattern);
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
