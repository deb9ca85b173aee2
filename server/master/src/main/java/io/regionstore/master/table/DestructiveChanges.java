package io.regionstore.master.table;

import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.TableSchema;
import io.regionstore.protocol.TableSchemaOrBuilder;
import io.regionstore.storage.row.Retention;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Decides whether a change to a schema can destroy cells. */
final class DestructiveChanges {
  private DestructiveChanges() {}

  static boolean canDestroyCells(TableSchema current, TableSchema next) {
    return current.getFamiliesList().stream()
        .anyMatch(
            family ->
                findFamily(next, family.getFamilyId())
                    .filter(
                        successor ->
                            retainsAtLeast(successor.getRetention(), family.getRetention()))
                    .isEmpty());
  }

  static List<Integer> listDroppedFamilyIds(TableSchema current, TableSchema next) {
    return current.getFamiliesList().stream()
        .map(FamilySchema::getFamilyId)
        .filter(familyId -> findFamily(next, familyId).isEmpty())
        .toList();
  }

  /** Returns true only if {@code current} expires every cell that {@code next} expires. */
  static boolean retainsAtLeast(RetentionRule next, RetentionRule current) {
    if (next.equals(current)) {
      return true;
    }
    Predicate<RetentionRule> retainsCurrent = operand -> retainsAtLeast(operand, current);
    Predicate<RetentionRule> isRetainedByNext = operand -> retainsAtLeast(next, operand);
    if (next.hasAnyOf()) {
      return next.getAnyOf().getRulesList().stream().allMatch(retainsCurrent);
    }
    if (current.hasAllOf()) {
      return current.getAllOf().getRulesList().stream().allMatch(isRetainedByNext);
    }
    if (current.hasAnyOf()) {
      return current.getAnyOf().getRulesList().stream().anyMatch(isRetainedByNext);
    }
    return switch (next.getRuleCase()) {
      case ALL_OF -> next.getAllOf().getRulesList().stream().anyMatch(retainsCurrent);
      case MAX_VERSIONS ->
          current.hasMaxVersions() && next.getMaxVersions() >= current.getMaxVersions();
      case MAX_AGE_MICROS ->
          current.hasMaxAgeMicros() && next.getMaxAgeMicros() >= current.getMaxAgeMicros();
      default -> true; // Without a rule, no cell expires.
    };
  }

  /** Returns true only if {@code next} expires every cell that {@code current} expires by age. */
  static boolean keepsAgeLimits(RetentionRule next, RetentionRule current) {
    return current.hasAnyOf()
        ? current.getAnyOf().getRulesList().stream()
            .allMatch(operand -> keepsAgeLimits(next, operand))
        : !Retention.hasAgeLimit(current)
            || retainsAtLeast(/* next= */ current, /* current= */ next);
  }

  static Optional<FamilySchema> findFamily(TableSchemaOrBuilder schema, int familyId) {
    return schema.getFamiliesList().stream()
        .filter(family -> family.getFamilyId() == familyId)
        .findAny();
  }
}
