package io.regionstore.storage;

import io.regionstore.protocol.ByteText;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of an RE2 pattern, for what RE2/J lacks: {@code \C}, a fast path for literals, and a
 * bound on the expansion of nested counted repetitions, which would otherwise exhaust the heap.
 */
final class PatternTokens {
  private static final int MAX_EXPANDED_TERM_COUNT = 25_000;
  private static final int MAX_GROUP_DEPTH = 100;
  private static final String OPERATORS = "\\.+*?()|[]{}^$";
  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "\\\\Q.*?(?:\\\\E|\\z)", // Quoted text.
              "\\\\[xpP]\\{[^}]*+\\}?",
              "\\\\x(?<hex>\\p{XDigit}{2})",
              "\\\\.",
              "\\[\\^?\\]?(?:\\[:\\^?[a-z]++:\\]|\\\\.|[^\\]])*+\\]?", // A character class.
              "\\{(?<minimum>\\d{1,4})(?:,(?<maximum>\\d{1,4})?)?\\}",
              "\\(\\?[a-zA-Z-]*+\\)", // Flags.
              "."),
          Pattern.DOTALL);

  private final String source;
  private final List<MatchResult> tokens;

  PatternTokens(String source) {
    this.source = source;
    this.tokens = TOKEN.matcher(source).results().toList();
  }

  static StoreException createError(String source, String reason) {
    return new StoreException(
        ErrorCode.INVALID_ARGUMENT,
        "invalid row filter: cannot use the pattern '%.200s': %s"
            .formatted(ByteText.format(source.getBytes(StandardCharsets.ISO_8859_1)), reason));
  }

  /** Returns the only text that the pattern matches, or null if it has an operator. */
  @Nullable String findLiteral() {
    var literal = new StringBuilder();
    for (MatchResult token : tokens) {
      String text = token.group();
      char lastCharacter = text.charAt(text.length() - 1);
      boolean isEscapedSymbol =
          text.equals("\\" + lastCharacter)
              && lastCharacter < 0x80
              && !Character.isLetterOrDigit(lastCharacter);
      if (token.group("hex") != null) {
        literal.append((char) Integer.parseInt(token.group("hex"), 16));
      } else if (isEscapedSymbol || (text.length() == 1 && !OPERATORS.contains(text))) {
        literal.append(lastCharacter);
      } else {
        return null;
      }
    }
    return literal.toString();
  }

  String translateToRe2j() {
    return tokens.stream()
        .map(token -> token.group().equals("\\C") ? "(?s:.)" : token.group())
        .collect(Collectors.joining());
  }

  /** Throws {@code INVALID_ARGUMENT} if the pattern is nested too deeply or expands too far. */
  void checkSize() {
    var groupStartCounts = new ArrayDeque<Long>();
    long termCount = 0;
    // The value of termCount before the operand to which a repetition would apply.
    long operandStartCount = 0;
    for (MatchResult token : tokens) {
      String text = token.group();
      if (token.group("minimum") != null) {
        int repeatCount =
            Integer.parseInt(
                Objects.requireNonNullElse(token.group("maximum"), token.group("minimum")));
        termCount += (termCount - operandStartCount) * Math.max(0, repeatCount - 1);
      } else if (text.equals("(")) {
        groupStartCounts.push(termCount);
      } else if (text.equals(")") && !groupStartCounts.isEmpty()) {
        operandStartCount = groupStartCounts.pop();
        termCount++;
      } else if ("*+?".contains(text)) {
        termCount++;
      } else if (!text.startsWith("(?") && !text.equals("\\Q\\E")) {
        operandStartCount = termCount;
        termCount += text.startsWith("\\Q") ? text.length() : 1;
      }
      if (termCount > MAX_EXPANDED_TERM_COUNT || groupStartCounts.size() > MAX_GROUP_DEPTH) {
        throw createError(
            source,
            "it expands to more than %d terms, or nests more than %d groups"
                .formatted(MAX_EXPANDED_TERM_COUNT, MAX_GROUP_DEPTH));
      }
    }
  }
}
