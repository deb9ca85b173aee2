package io.regionstore.storage.filter;

import com.google.re2j.Pattern;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;

/**
 * Rewrites an RE2 pattern into one that RE2/J matches as RE2 does in its Latin-1 mode. RE2/J 1.8
 * differs in seven ways:
 *
 * <ul>
 *   <li>It factors a common first character out of alternatives, and there takes {@code E} and the
 *       case-insensitive {@code E}, to which it also reduces {@code [Ee]}, for equal. So beside an
 *       alternation, a case-sensitive upper-case letter becomes a class.
 *   <li>It folds the case of bytes above 0x7f, which in UTF-8 belong to unrelated characters.
 *   <li>It folds ASCII letters inconsistently in the Unicode classes {@code Ll} and {@code Lu}.
 *   <li>Its Unicode 6.0 has outdated categories for four bytes.
 *   <li>It takes {@code [:]} at the end of a class for a named class.
 *   <li>It lacks {@code \C}.
 *   <li>It rejects the repetition of a literal opening brace.
 * </ul>
 */
final class PatternTranslator {
  private static final int ASCII_END = 0x80;
  private static final int BYTE_END = 0x100;

  /** Matches no byte and has no case. RE2/J reduces no class that holds it to a letter. */
  private static final char PRIVATE_USE_CHARACTER = 0xe000;

  /** Captures a class {@code Ll} or {@code Lu} up to its {@code L}, or an escaped backslash. */
  private static final java.util.regex.Pattern CASED_CLASS =
      java.util.regex.Pattern.compile("(\\\\[pP]\\{\\^?L)[lu]|(\\\\\\\\)");

  /** Captures a Unicode class, or an escaped backslash. */
  private static final java.util.regex.Pattern UNICODE_CLASS =
      java.util.regex.Pattern.compile("(\\\\[pP](?:\\{[^}]*+\\}|.))|\\\\\\\\");

  /**
   * For each byte whose category Unicode 6.1 changed, a code point that already had the new
   * category ({@code Po} or {@code Lo}) and has the same script.
   */
  private static final Map<Integer, Integer> CODE_POINTS_BY_RECATEGORIZED_BYTE =
      Map.of(0xa7, 0xbf, 0xb6, 0xbf, 0xaa, 0x1bb, 0xba, 0x1bb);

  private record Atom(String text, boolean ignoresCase) {}

  private final boolean hasAlternation;
  private final Map<Atom, String> translationsByAtom = new HashMap<>();
  private final Map<String, String> updatesByUnicodeClass = new HashMap<>();

  /** The value of {@code ignoresCase} before each open group. */
  private final Deque<Boolean> outerCaseFlags = new ArrayDeque<>();

  private boolean ignoresCase;

  private PatternTranslator(boolean hasAlternation) {
    this.hasAlternation = hasAlternation;
  }

  /** Throws RE2/J's {@code PatternSyntaxException} for some malformed tokens. */
  static String translateTokens(List<String> tokens) {
    var translator = new PatternTranslator(tokens.contains("|"));
    var output = new StringBuilder();
    tokens.forEach(token -> output.append(translator.translateToken(token)));
    return output.toString();
  }

  private String translateToken(String token) {
    if (token.startsWith("(") || token.equals(")")) {
      updateCaseFlag(token);
      return token;
    }
    if (token.startsWith("\\Q")) {
      return translateQuotedText(token);
    }
    return switch (token) {
      case "\\C" -> "(?s:.)";
      case "{" -> "\\{";
      case "|", "*", "+", "?" -> token;
      default -> token.startsWith("{") ? token : translateAtom(escapeLastColon(token));
    };
  }

  private static String escapeLastColon(String token) {
    return token.length() > "[:]".length() && token.endsWith("[:]")
        ? token.substring(0, token.length() - ":]".length()) + "\\:]"
        : token;
  }

  private void updateCaseFlag(String token) {
    if (token.equals(")")) {
      ignoresCase = !outerCaseFlags.isEmpty() && outerCaseFlags.pop();
      return;
    }
    if (!token.endsWith(")")) {
      outerCaseFlags.push(ignoresCase);
    }
    int flagIndex = token.lastIndexOf('i');
    if (flagIndex >= 0 && !token.endsWith(">")) {
      ignoresCase = token.lastIndexOf('-', flagIndex) < 0;
    }
  }

  private String translateQuotedText(String token) {
    String text = token.substring(2, token.length() - (token.endsWith("\\E") ? 2 : 0));
    var output = new StringBuilder("\\Q");
    for (int index = 0; index < text.length(); index++) {
      String character = text.substring(index, index + 1);
      String atom = Character.isLetter(text.charAt(index)) ? translateAtom(character) : character;
      output.append(atom.equals(character) ? character : "\\E" + atom + "\\Q");
    }
    return output.append("\\E").toString();
  }

  /** {@code text} matches one byte, or is an assertion. */
  private String translateAtom(String text) {
    return ignoresCase || hasAlternation || text.contains("\\p") || text.contains("\\P")
        ? translationsByAtom.computeIfAbsent(new Atom(text, ignoresCase), this::rewriteAtom)
        : text;
  }

  private String rewriteAtom(Atom atom) {
    BitSet caseSensitiveBytes = findMatchingBytes(Pattern.compile(atom.text()));
    BitSet matchedBytes =
        atom.ignoresCase()
            ? findMatchingBytes(Pattern.compile(atom.text(), Pattern.CASE_INSENSITIVE))
            : caseSensitiveBytes;
    String foldedText = atom.ignoresCase() ? foldUnicodeClasses(atom.text()) : atom.text();
    BitSet asciiBytes =
        foldedText.equals(atom.text())
            ? matchedBytes
            : findMatchingBytes(Pattern.compile(foldedText, Pattern.CASE_INSENSITIVE));
    String updatedText = updateUnicodeClasses(atom.text());
    BitSet highBytes =
        updatedText.equals(atom.text())
            ? caseSensitiveBytes
            : findMatchingBytes(Pattern.compile(updatedText));
    var expectedBytes = new BitSet();
    for (int value = 0; value < BYTE_END; value++) {
      expectedBytes.set(value, (value < ASCII_END ? asciiBytes : highBytes).get(value));
    }
    boolean isUpperCaseLetter =
        expectedBytes.cardinality() == 1 && Character.isUpperCase(expectedBytes.nextSetBit(0));
    if (expectedBytes.equals(matchedBytes) && !isUpperCaseLetter) {
      return atom.text();
    }
    return "(?-i:%s|%c)"
        .formatted(
            expectedBytes.equals(caseSensitiveBytes) ? atom.text() : formatClass(expectedBytes),
            PRIVATE_USE_CHARACTER);
  }

  /**
   * RE2 folds a class before it negates it. Within ASCII, folding changes only {@code Ll} and
   * {@code Lu}, which both become {@code L}.
   */
  private static String foldUnicodeClasses(String text) {
    return CASED_CLASS.matcher(text).replaceAll("$1$2");
  }

  /** Replaces each Unicode class that is outdated for a byte with a list of its bytes. */
  private String updateUnicodeClasses(String text) {
    return UNICODE_CLASS
        .matcher(text)
        .replaceAll(
            match -> {
              String escape = match.group();
              String replacement =
                  match.group(1) == null
                      ? escape
                      : updatesByUnicodeClass.computeIfAbsent(
                          escape, PatternTranslator::updateUnicodeClass);
              boolean needsBrackets = !text.startsWith("[") && !replacement.equals(escape);
              return Matcher.quoteReplacement(
                  needsBrackets ? "[" + replacement + "]" : replacement);
            });
  }

  private static String updateUnicodeClass(String escape) {
    Pattern unicodeClass = Pattern.compile(escape);
    BitSet outdatedBytes = findMatchingBytes(unicodeClass);
    var bytes = (BitSet) outdatedBytes.clone();
    CODE_POINTS_BY_RECATEGORIZED_BYTE.forEach(
        (value, codePoint) ->
            bytes.set(value, unicodeClass.matches(Character.toString(codePoint))));
    return bytes.equals(outdatedBytes) ? escape : formatRanges(bytes);
  }

  private static BitSet findMatchingBytes(Pattern atom) {
    var bytes = new BitSet();
    for (int value = 0; value < BYTE_END; value++) {
      bytes.set(value, atom.matches(Character.toString(value)));
    }
    return bytes;
  }

  private static String formatClass(BitSet bytes) {
    return "[" + PRIVATE_USE_CHARACTER + formatRanges(bytes) + "]";
  }

  private static String formatRanges(BitSet bytes) {
    var output = new StringBuilder();
    for (int start = bytes.nextSetBit(0); start >= 0; ) {
      int end = bytes.nextClearBit(start);
      output.append("\\x%02x-\\x%02x".formatted(start, end - 1));
      start = bytes.nextSetBit(end);
    }
    return output.toString();
  }
}
