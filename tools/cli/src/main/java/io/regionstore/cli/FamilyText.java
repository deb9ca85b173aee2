package io.regionstore.cli;

import io.regionstore.client.FamilyDefinition;
import io.regionstore.client.Retention;
import io.regionstore.protocol.Limits;
import io.regionstore.runtime.Units;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * A family as text. {@link #parse} accepts every rule that {@link #formatRetention} prints.
 *
 * <pre>
 * family = NAME [":" any]
 * any    = all {":" all}      expires a cell when one operand does
 * all    = rule {"&amp;" rule}    expires a cell when every operand does
 * rule   = "max-versions=" (N | "all") | "max-age=" DURATION | "(" any ")"
 * </pre>
 */
final class FamilyText {
  static final String LABEL = "NAME[:RULE]";
  static final String RULE_DESCRIPTION =
      "A rule is max-versions=N, max-versions=all or max-age=100d. A cell expires when either of"
          + " RULE:RULE applies, or both of 'RULE&RULE'. With none, the family keeps one version.";

  private FamilyText() {}

  static FamilyDefinition parse(String text) {
    String[] nameAndRules = text.split(":", 2);
    return new FamilyDefinition(
        nameAndRules[0], nameAndRules.length == 1 ? Retention.DEFAULT : parseAny(nameAndRules[1]));
  }

  /** Rejects a bare name, whose default rule would discard an existing family's old versions. */
  static FamilyDefinition parseWithRule(String text) {
    if (!text.contains(":")) {
      throw new IllegalArgumentException("expected NAME:RULE, got '" + text + "'");
    }
    return parse(text);
  }

  static String formatRetention(Retention retention) {
    return switch (retention) {
      case Retention.KeepAll _ -> "max-versions=all";
      case Retention.MaxVersions(int versionCount) -> "max-versions=" + versionCount;
      case Retention.MaxAge(Duration maxAge) -> "max-age=" + formatDuration(maxAge);
      case Retention.AnyOf(List<Retention> rules) -> joinRules(rules, ":");
      case Retention.AllOf(List<Retention> rules) -> joinRules(rules, "&");
    };
  }

  private static Retention parseAny(String text) {
    Retention[] operands = parseOperands(text, ':', FamilyText::parseAll);
    return operands.length == 1 ? operands[0] : Retention.expireOnAny(operands);
  }

  private static Retention parseAll(String text) {
    Retention[] operands = parseOperands(text, '&', FamilyText::parseRule);
    return operands.length == 1 ? operands[0] : Retention.expireOnAll(operands);
  }

  /** Splits {@code text} at each {@code separator} outside parentheses. */
  private static Retention[] parseOperands(
      String text, char separator, Function<String, Retention> parser) {
    var operands = new ArrayList<Retention>();
    int startIndex = 0;
    int depth = 0;
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '(') {
        checkDepth(++depth);
      } else if (character == ')') {
        depth--;
      } else if (character == separator && depth == 0) {
        operands.add(parser.apply(text.substring(startIndex, index)));
        startIndex = index + 1;
      }
    }
    operands.add(parser.apply(text.substring(startIndex)));
    return operands.toArray(Retention[]::new);
  }

  /** Bounds the parser's recursion, which descends once for each opening parenthesis. */
  private static void checkDepth(int depth) {
    if (depth > Limits.MAX_RETENTION_DEPTH) {
      throw new IllegalArgumentException(
          "the parentheses of the retention rule are nested deeper than "
              + Limits.MAX_RETENTION_DEPTH);
    }
  }

  private static Retention parseRule(String text) {
    if (text.startsWith("(") && text.endsWith(")")) {
      return parseAny(text.substring(1, text.length() - 1));
    }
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
  static String formatDuration(Duration duration) {
    for (String unit : List.of("d", "h", "m", "s")) {
      long unitMillis = Units.parseDuration("1" + unit).toMillis();
      if (duration.toMillis() % unitMillis == 0) {
        return duration.toMillis() / unitMillis + unit;
      }
    }
    return duration.toMillis() + "ms";
  }
}
