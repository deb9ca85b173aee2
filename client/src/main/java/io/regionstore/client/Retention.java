package io.regionstore.client;

import io.regionstore.client.internal.core.Arguments;
import io.regionstore.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Selects the cells of a family that have expired. Reads never return an expired cell. Combining
 * rules to more than 8 levels throws {@link InvalidRequestException}.
 */
public sealed interface Retention {
  /** The default of a family: only the newest version of each column. */
  Retention DEFAULT = new MaxVersions(1);

  /** No cell expires. */
  Retention KEEP_ALL = new KeepAll();

  static Retention keepVersions(int versionCount) {
    return new MaxVersions(versionCount);
  }

  /** Keeps every version that is younger than {@code maxAge}. */
  static Retention keepFor(Duration maxAge) {
    return new MaxAge(maxAge);
  }

  /** Expires a cell as soon as one of {@code rules} does. */
  static Retention expireOnAny(Retention... rules) {
    List<Retention> expiringRules =
        copyRules(List.of(rules)).stream().filter(rule -> !rule.equals(KEEP_ALL)).toList();
    return expiringRules.isEmpty() ? KEEP_ALL : new AnyOf(expiringRules);
  }

  /** Expires a cell only when all of {@code rules} do. */
  static Retention expireOnAll(Retention... rules) {
    return List.of(rules).contains(KEEP_ALL) ? KEEP_ALL : new AllOf(List.of(rules));
  }

  /** Expires no cell. */
  record KeepAll() implements Retention {}

  /** Expires every version of a column after the newest {@code versionCount}. */
  record MaxVersions(int versionCount) implements Retention {
    public MaxVersions {
      Arguments.checkRange("versionCount", versionCount, 1, Integer.MAX_VALUE);
    }
  }

  /** Expires every cell whose timestamp is older than {@code maxAge}. */
  record MaxAge(Duration maxAge) implements Retention {
    public MaxAge {
      Arguments.checkRange(
          "maxAge in milliseconds",
          TimeUnit.MILLISECONDS.convert(maxAge),
          1,
          Long.MAX_VALUE / 1000);
    }
  }

  /** Expires every cell that at least one of {@code rules} expires. */
  record AnyOf(List<Retention> rules) implements Retention {
    public AnyOf {
      rules = copyRules(rules);
    }
  }

  /** Expires every cell that all {@code rules} expire. */
  record AllOf(List<Retention> rules) implements Retention {
    public AllOf {
      rules = copyRules(rules);
    }
  }

  private static List<Retention> copyRules(List<Retention> rules) {
    Arguments.checkRange("the number of rules", rules.size(), 1, Integer.MAX_VALUE);
    if (1 + computeMaxDepth(rules) > Limits.MAX_RETENTION_DEPTH) {
      throw new InvalidRequestException(
          "the retention rule is nested deeper than " + Limits.MAX_RETENTION_DEPTH);
    }
    return List.copyOf(rules);
  }

  /** The constructors bound this recursion, and every other one over a rule. */
  private static int computeMaxDepth(List<Retention> rules) {
    return rules.stream().mapToInt(rule -> 1 + computeMaxDepth(getOperands(rule))).max().orElse(0);
  }

  private static List<Retention> getOperands(Retention rule) {
    if (rule instanceof AnyOf anyOf) {
      return anyOf.rules();
    }
    return rule instanceof AllOf allOf ? allOf.rules() : List.of();
  }
}
