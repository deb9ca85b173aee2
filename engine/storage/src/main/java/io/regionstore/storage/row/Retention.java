package io.regionstore.storage.row;

import io.regionstore.protocol.LifetimeExtensions;
import io.regionstore.protocol.RetentionRule;
import io.regionstore.protocol.RetentionRules;
import io.regionstore.protocol.TableSchema;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a schema's retention rules at one time.
 *
 * <p>Every rule that selects a cell also selects the older versions of its column. That is why a
 * merge of only some sources may drop the cells that have expired among them.
 */
public record Retention(TableSchema schema, long nowMicros, boolean appliesVersionLimits) {
  public static final long NO_AGE_LIMIT = Long.MAX_VALUE;

  public Retention(TableSchema schema, long nowMicros) {
    this(schema, nowMicros, /* appliesVersionLimits= */ true);
  }

  /** Returns whether the rule of any family of {@code schema} depends on the time. */
  public static boolean hasAgeLimit(TableSchema schema) {
    return schema.getFamiliesList().stream().anyMatch(family -> hasAgeLimit(family.getRetention()));
  }

  public static boolean hasAgeLimit(RetentionRule rule) {
    return rule.hasMaxAgeMicros()
        || (rule.hasAnyOf() ? rule.getAnyOf() : rule.getAllOf())
            .getRulesList().stream().anyMatch(Retention::hasAgeLimit);
  }

  /** Returns whether a present or retired rule of {@code schema} counts versions. */
  public static boolean hasEverLimitedVersions(TableSchema schema) {
    return schema.getFamiliesList().stream()
            .anyMatch(family -> countsVersions(family.getRetention()))
        || schema.getRetiredRulesList().stream()
            .anyMatch(retired -> hasEverLimitedVersions(retired.getRules()));
  }

  private static boolean countsVersions(RetentionRule rule) {
    return rule.hasMaxVersions()
        || (rule.hasAnyOf() ? rule.getAnyOf() : rule.getAllOf())
            .getRulesList().stream().anyMatch(Retention::countsVersions);
  }

  /**
   * Throws {@code UNAVAILABLE} if a write must not expire a cell, because the master may already
   * have relaxed a rule of {@code schema}.
   */
  public static void checkNoPendingRelaxation(TableSchema schema) {
    if (schema.getPendingSchemaChange().getSuspendsReads()) {
      throw new StoreException(
          ErrorCode.UNAVAILABLE,
          "a retention rule of table '" + schema.getName() + "' is being relaxed");
    }
  }

  Retention withoutVersionLimits() {
    return new Retention(schema, nowMicros, /* appliesVersionLimits= */ false);
  }

  /** Returns the rule of a family, or null if the schema lacks the family. */
  public @Nullable RetentionRule findRule(int familyId) {
    int familyCount = schema.getFamiliesCount();
    // Ids count from 1, and each dropped family lowers the indexes of the later ones.
    int index = Math.max(0, Math.min(familyId, familyCount));
    for (int count = 0; count < familyCount; count++) {
      index = (index == 0 ? familyCount : index) - 1;
      if (schema.getFamilies(index).getFamilyId() == familyId) {
        return schema.getFamilies(index).getRetention();
      }
    }
    return null;
  }

  /**
   * Returns the rule for stored cells, or null if the family was dropped. A family that is newer
   * than the schema keeps everything.
   */
  public @Nullable RetentionRule findStorageRule(int familyId) {
    RetentionRule rule = findRule(familyId);
    return rule == null && familyId > schema.getLastFamilyId()
        ? RetentionRule.getDefaultInstance()
        : rule;
  }

  /** Returns whether {@code rule} selects a cell that has {@code newerVersionCount} newer ones. */
  public boolean isExpired(RetentionRule rule, int newerVersionCount, long timestampMicros) {
    return switch (rule.getRuleCase()) {
      case MAX_VERSIONS ->
          appliesVersionLimits
              && Integer.compareUnsigned(newerVersionCount, rule.getMaxVersions()) >= 0;
      case MAX_AGE_MICROS ->
          timestampMicros < nowMicros
              && Long.compareUnsigned(nowMicros - timestampMicros, rule.getMaxAgeMicros()) > 0
              && timestampMicros < lowerCutoff(nowMicros - rule.getMaxAgeMicros());
      case ANY_OF ->
          hasRuleWithResult(
              rule.getAnyOf(), newerVersionCount, timestampMicros, /* result= */ true);
      case ALL_OF ->
          rule.getAllOf().getRulesCount() > 0
              && !hasRuleWithResult(
                  rule.getAllOf(), newerVersionCount, timestampMicros, /* result= */ false);
      case RULE_NOT_SET -> false;
    };
  }

  /** Applies the {@link LifetimeExtensions} to the timestamp below which an age limit expires. */
  public long lowerCutoff(long cutoffMicros) {
    return schema.getLifetimeExtensionsCount() == 0
        ? cutoffMicros
        : LifetimeExtensions.lowerCutoff(schema.getLifetimeExtensionsList(), cutoffMicros);
  }

  /** Returns whether every stored cell of a family up to {@code timestampMicros} has expired. */
  public boolean isFamilyExpired(int familyId, long timestampMicros) {
    RetentionRule rule = findStorageRule(familyId);
    return rule == null || isExpired(rule, 0, timestampMicros);
  }

  /** Returns the age above which every cell of the table expires, or {@link #NO_AGE_LIMIT}. */
  public long getTableMaxAgeMicros() {
    return schema.getFamiliesList().stream()
        .mapToLong(family -> getMaxAgeMicros(family.getRetention()))
        .max()
        .orElse(NO_AGE_LIMIT);
  }

  /** Returns the age above which every cell of a family expires, or {@link #NO_AGE_LIMIT}. */
  public long getMaxAgeMicros(int familyId) {
    RetentionRule rule = findRule(familyId);
    return rule == null ? NO_AGE_LIMIT : getMaxAgeMicros(rule);
  }

  private static long getMaxAgeMicros(RetentionRule rule) {
    return switch (rule.getRuleCase()) {
      case MAX_AGE_MICROS -> rule.getMaxAgeMicros() < 0 ? NO_AGE_LIMIT : rule.getMaxAgeMicros();
      case ANY_OF -> streamMaxAges(rule.getAnyOf()).min().orElse(NO_AGE_LIMIT);
      case ALL_OF -> streamMaxAges(rule.getAllOf()).max().orElse(NO_AGE_LIMIT);
      case MAX_VERSIONS, RULE_NOT_SET -> NO_AGE_LIMIT;
    };
  }

  private static LongStream streamMaxAges(RetentionRules rules) {
    return rules.getRulesList().stream().mapToLong(rule -> getMaxAgeMicros(rule));
  }

  /**
   * Evaluates {@code rules} in order, up to the first for which {@link #isExpired} is {@code
   * result}.
   */
  private boolean hasRuleWithResult(
      RetentionRules rules, int newerVersionCount, long timestampMicros, boolean result) {
    for (int index = 0; index < rules.getRulesCount(); index++) {
      if (isExpired(rules.getRules(index), newerVersionCount, timestampMicros) == result) {
        return true;
      }
    }

    return false;
  }
}
