package io.regionstore.master.store;

import io.regionstore.protocol.FamilySchema;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RetiredRules;
import io.regionstore.protocol.TableSchema;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Makes the equal retention rules of parsed rows share their objects. A snapshot shares its table's
 * schema in the master that takes it, so the next master would otherwise need far more heap than
 * the one that admitted it. Thread-safe.
 */
final class RuleInterner {
  private static final Map<RetentionRule, WeakReference<RetentionRule>> RULES = new WeakHashMap<>();

  private RuleInterner() {}

  static MetadataRow internRules(MetadataRow row) {
    return switch (row.getContentCase()) {
      case TABLE ->
          MetadataRows.of(
              row.getTable().toBuilder()
                  .setSchema(internSchema(row.getTable().getSchema()))
                  .build());
      case SNAPSHOT ->
          row.getSnapshot().hasSchema()
              ? MetadataRows.of(
                  row.getSnapshot().toBuilder()
                      .setSchema(internSchema(row.getSnapshot().getSchema()))
                      .build())
              : row;
      default -> row;
    };
  }

  private static TableSchema internSchema(TableSchema schema) {
    TableSchema.Builder interned = schema.toBuilder();
    for (int index = 0; index < schema.getFamiliesCount(); index++) {
      FamilySchema family = schema.getFamilies(index);
      if (isComposite(family.getRetention())) {
        interned.setFamilies(
            index, family.toBuilder().setRetention(internRule(family.getRetention())));
      }
    }
    for (int index = 0; index < schema.getRetiredRulesCount(); index++) {
      RetiredRules retired = schema.getRetiredRules(index);
      if (retired.hasRules()) {
        interned.setRetiredRules(
            index, retired.toBuilder().setRules(internSchema(retired.getRules())));
      }
    }
    return interned.build();
  }

  private static boolean isComposite(RetentionRule rule) {
    return rule.hasAnyOf() || rule.hasAllOf();
  }

  private static synchronized RetentionRule internRule(RetentionRule rule) {
    WeakReference<RetentionRule> reference = RULES.get(rule);
    RetentionRule shared = reference == null ? null : reference.get();
    if (shared != null) {
      return shared;
    }
    RULES.put(rule, new WeakReference<>(rule));
    return rule;
  }
}
