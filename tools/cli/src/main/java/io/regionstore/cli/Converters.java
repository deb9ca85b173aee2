package io.regionstore.cli;

import io.regionstore.client.FamilyDefinition;
import io.regionstore.launcher.Role;
import io.regionstore.options.ParsingConverter;

/** The converters of argument values that only this module has. */
final class Converters {
  private Converters() {}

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
