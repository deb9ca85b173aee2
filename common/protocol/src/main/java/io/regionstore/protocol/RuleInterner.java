package io.regionstore.protocol;

import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Makes the equal retention rules of parsed schemas share their objects. A parsed rule takes up to
 * 31 times its encoding, and snapshots and families often repeat one. Thread-safe.
 */
public final class RuleInterner {
  private static final Map<RetentionRule, WeakReference<RetentionRule>> RULES = new WeakHashMap<>();

  private RuleInterner() {}

  public static TableSchema internSchema(TableSchema schema) {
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
