package io.regionstore.cli;

import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.Retention;
import io.regionstore.runtime.Units;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;

/** A family as text: {@code NAME[:max-versions=N|all][:max-age=DURATION]}. */
final class FamilyText {
  static final String LABEL = "NAME[:RULE]";
  static final String RULE_DESCRIPTION =
      "A rule is max-versions=N, max-versions=all or max-age=100d. With two rules, a cell expires"
          + " when either applies. With none, the family keeps one version.";

  private FamilyText() {}

  static FamilyDefinition parse(String text) {
    List<String> parts = List.of(text.split(":", -1));
    List<Retention> rules = parts.stream().skip(1).map(FamilyText::parseRule).toList();
    return new FamilyDefinition(
        parts.getFirst(),
        switch (rules.size()) {
          case 0 -> Retention.DEFAULT;
          case 1 -> rules.getFirst();
          default -> new Retention.AnyOf(rules);
        });
  }

  /** Refuses a bare name, whose default rule would discard an existing family's old versions. */
  static FamilyDefinition parseWithRule(String text) {
    if (!text.contains(":")) {
      throw new IllegalArgumentException("expected NAME:RULE, got '" + text + "'");
    }
    return parse(text);
  }

  /** Only the Java client creates rules that must all apply. They are shown joined by {@code &}. */
  static String formatRetention(Retention retention) {
    return switch (retention) {
      case Retention.KeepAll _ -> "max-versions=all";
      case Retention.MaxVersions(int versionCount) -> "max-versions=" + versionCount;
      case Retention.MaxAge(Duration maxAge) -> "max-age=" + formatDuration(maxAge);
      case Retention.AnyOf(List<Retention> rules) -> joinRules(rules, ":");
      case Retention.AllOf(List<Retention> rules) -> joinRules(rules, "&");
    };
  }

  private static Retention parseRule(String text) {
    String[] nameAndValue = text.split("=", 2);
    String value = nameAndValue.length == 2 ? nameAndValue[1] : "";
    return switch (nameAndValue[0]) {
      case "max-versions" ->
          value.equals("all")
              ? Retention.KEEP_ALL
              : Retention.keepVersions(Units.parseCount(value));
      case "max-age" -> Retention.keepFor(Units.parseDuration(value));
      default ->
          throw new IllegalArgumentException(
              "expected max-versions=N or max-age=DURATION, got '" + text + "'");
    };
  }

  private static String joinRules(List<Retention> rules, String separator) {
    return rules.stream()
        .map(
            rule ->
                rule instanceof Retention.AnyOf || rule instanceof Retention.AllOf
                    ? "(" + formatRetention(rule) + ")"
                    : formatRetention(rule))
        .collect(Collectors.joining(separator));
  }

  /** Uses the largest unit that divides {@code duration}. */
  private static String formatDuration(Duration duration) {
    for (String unit : List.of("d", "h", "m", "s")) {
      long unitMillis = Units.parseDuration("1" + unit).toMillis();
      if (duration.toMillis() % unitMillis == 0) {
        return duration.toMillis() / unitMillis + unit;
      }
    }
    return duration.toMillis() + "ms";
  }
}
