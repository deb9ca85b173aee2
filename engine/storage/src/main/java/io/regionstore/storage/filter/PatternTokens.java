package io.regionstore.storage.filter;

import io.regionstore.protocol.ByteText;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The tokens of an RE2 pattern, for what RE2/J lacks: a fast path for literals, and a bound on the
 * expansion of nested counted repetitions, which would otherwise exhaust the heap.
 */
final class PatternTokens {
  private static final int MAX_EXPANDED_TERM_COUNT = 25_000;
  private static final int MAX_GROUP_DEPTH = 100;

  /** A class such as {@code \pL} has hundreds of ranges, which an alternation sorts repeatedly. */
  private static final int TERMS_PER_UNICODE_CLASS = 50;

  private static final Pattern CASE_FOLDING_FLAG = Pattern.compile("\\(\\?[a-hj-zA-Z]*+i");

  /** An escape, also inside a character class. {@code wide} is a code point above 0xff. */
  private static final Pattern ESCAPE =
      Pattern.compile(
          "\\\\(?:Q.*?(?:\\\\E|\\z)|(?<unicodeClass>[pP])|(?<wide>x\\{0*+\\p{XDigit}{3})|.)",
          Pattern.DOTALL);

  private static final String OPERATORS = "\\.+*?()|[]{}^$";
  private static final Pattern TOKEN =
      Pattern.compile(
          String.join(
              "|",
              "\\\\Q.*?(?:\\\\E|\\z)", // Quoted text.
              "\\\\[xpP]\\{[^}]*+\\}?",
              "\\\\x(?<hex>\\p{XDigit}{2})",
              "\\\\(?:[pP].|[0-7]{1,3}+|.)",
              "\\[\\^?\\]?(?:\\[:\\^?[a-z]++:\\]|\\\\.|[^\\]])*+\\]?", // A character class.
              "\\{(?<minimum>\\d{1,4})(?:,(?<maximum>\\d{1,4})?)?\\}",
              "\\{\\d", // An excessive repetition, or a literal.
              "\\(\\?(?:[a-zA-Z-]*+[:)]|P?<\\w*+>)", // Flags, or the start of a group.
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
    return PatternTranslator.translateTokens(tokens.stream().map(MatchResult::group).toList());
  }

  /**
   * Returns the size of the expanded pattern. Throws {@code INVALID_ARGUMENT} if RE2/J could not
   * compile it in bounded time and memory.
   */
  long countTerms() {
    // RE2/J's case folding loops forever on U+1C80 to U+1C88, and visits all of a range.
    if (countEscapes("wide") > 0 && CASE_FOLDING_FLAG.matcher(source).find()) {
      throw createError(
          source, "it is case-insensitive, and has a code point above 0xff, which no byte matches");
    }
    var groupStartCounts = new ArrayDeque<Long>();
    long termCount = TERMS_PER_UNICODE_CLASS * countEscapes("unicodeClass");
    // The value of termCount before the operand to which a repetition would apply.
    long operandStartCount = 0;
    for (MatchResult token : tokens) {
      String text = token.group();
      if (token.group("minimum") != null) {
        int repeatCount =
            Integer.parseInt(
                Objects.requireNonNullElse(token.group("maximum"), token.group("minimum")));
        termCount += (termCount - operandStartCount) * Math.max(0, repeatCount - 1);
      } else if (text.startsWith("(") && !text.endsWith(")")) {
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
    return termCount;
  }

  private long countEscapes(String groupName) {
    return ESCAPE
        .matcher(source)
        .results()
        .filter(escape -> escape.group(groupName) != null)
        .count();
  }
}
