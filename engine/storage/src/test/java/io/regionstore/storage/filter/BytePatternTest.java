package io.regionstore.storage.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BytePatternTest {
  private static final int PATTERN_COUNT = 10_000;
  private static final String INPUT_CHARACTERS = "Eek1\nÃã";
  private static final List<String> ATOMS =
      List.of(
          """
          E E e K 1 . Ã ã [Ee] [Ee] (?:E|e) (?i:e) [E] [^E] [^e1] [Kk] [A-Z] [Ãã] [^ã] [eÀ-Þ] \
          [^EÃ] \\x45 \\x{45} \\xc3 \\xe3 \\QE\\E \\QÃe\\E \\d \\w \\W \\n\
          """
              .split(" "));
  private static final List<String> REPETITIONS =
      List.of("", "", "", "", "", "*", "+", "?", "*?", "{1}", "{2}", "{1,2}");
  private static final List<String> GROUP_STARTS = List.of("(", "(?:", "(?i:", "(?-i:", "(?s:");
  private static final List<String> FLAGS = List.of("(?i)", "(?-i)", "(?is)", "(?s-i)", "(?i-s)");

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource(
      delimiter = ' ',
      textBlock =
          """
          E\\d+|[Ee]rror error true
          [Ee]rror|E\\d+ e42 false
          xE1|x(?i)e2 xe2 true
          \\105\\d|[Ee]x ex true
          (?P<Name>E\\d|[Ee]x) ex true
          (?U:E\\d|[Ee]x) ex true
          \\pL|\\PN1 é true
          [Ee]x|\\QE1 e1 false
          \\Q\\A\\E+|x \\AA true
          (?i)[[:upper:]] e true
          (?i)\\p{Lu} ã false
          (?i)Ã© ã© false
          (?i)CAFÃ© cafÃ© true
          (?i)\\P{Ll} A false
          (?i)\\P{Lu} a false
          (?i)\\p{^Ll} A false
          (?i)\\P{^Ll} A true
          (?i)\\p{Ll} A true
          (?i)\\p{Lu} a true
          (?i)\\P{Ll} 1 true
          (?i)\\P{Ll} Ã true
          (?i)[\\P{Ll}b] A false
          (?i)[\\P{Ll}b] B true
          (?i)[^\\P{Ll}] A true
          (?i)[^\\p{Lu}1] a false
          (?i)[\\\\p{Lu}] U true
          \\P{Ll}|x A true
          \\p{Ll} ª false
          \\p{Lo} º true
          \\pL ª true
          \\P{Ll} º true
          \\pP § true
          \\p{^So} ¶ true
          [\\p{Ll}ª] ª true
          [^\\pP-] ¶ false
          [\\pP-] - true
          [\\\\pP] § false
          (?i)[^\\p{Ll}] ª true
          (?i)\\P{Ll} a false
          [^[:] a true
          [^[:] : false
          [[:] [ true
          {+ {{ true
          \\C|E é true
          """)
  void matchesAsRe2InLatin1Mode(String source, String input, boolean expectedMatch) {
    assertThat(matchesInput(compilePattern(source), input)).isEqualTo(expectedMatch);
  }

  @ParameterizedTest
  @CsvSource({"A, A", "., A"})
  void compilesAlternativesWithTheLongestSharedPrefix(String term, String character) {
    String prefix = term.repeat(10_000);
    BytePattern pattern = compilePattern(prefix + "x1|" + prefix + "y2");

    assertThat(matchesInput(pattern, character.repeat(10_000) + "y2")).isTrue();
    assertThat(matchesInput(pattern, character.repeat(10_000) + "y1")).isFalse();
  }

  /** RE2/J's case folding does not terminate on such a range. */
  @Test
  void rejectsWideCodePointUnderCaseFlagBesideUnknownFlag() {
    assertThatThrownBy(new PatternTokens("(?ui)[a-z\\x{0100}-\\x{ffff}]+")::countTerms)
        .hasMessageContaining("above 0xff");
  }

  /** The JDK's backtracking matcher shares no code with RE2/J, and folds only ASCII letters. */
  @Test
  void agreesWithTheJdkOnRandomPatterns() {
    var inputs = new ArrayList<>(List.of(""));
    for (int index = 0; inputs.get(index).length() < 3; index++) {
      String prefix = inputs.get(index);
      INPUT_CHARACTERS.chars().forEach(character -> inputs.add(prefix + (char) character));
    }
    for (int index = 0; index < PATTERN_COUNT; index++) {
      String source = generateAlternation(2);
      BytePattern pattern = compilePattern(source);

      assertThat(inputs.stream().filter(input -> matchesInput(pattern, input)).toList())
          .as(source)
          .isEqualTo(inputs.stream().filter(Pattern.compile(source).asMatchPredicate()).toList());
    }
  }

  private String generateAlternation(int depth) {
    return joinParts("|", () -> joinParts("", () -> generateTerm(depth)));
  }

  private String generateTerm(int depth) {
    int choice = random.nextInt(12);
    if (choice == 0) {
      return chooseElement(FLAGS);
    }
    String operand =
        choice == 1 && depth > 0
            ? chooseElement(GROUP_STARTS) + generateAlternation(depth - 1) + ")"
            : chooseElement(ATOMS);
    return operand + chooseElement(REPETITIONS);
  }

  private String joinParts(String separator, Supplier<String> generator) {
    return Stream.generate(generator)
        .limit(random.nextInt(1, 4))
        .collect(Collectors.joining(separator));
  }

  private String chooseElement(List<String> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private static BytePattern compilePattern(String source) {
    return BytePattern.compile(ByteString.copyFrom(source, ISO_8859_1));
  }

  private static boolean matchesInput(BytePattern pattern, String input) {
    return pattern.matches(input.getBytes(ISO_8859_1), 0, input.length());
  }
}
