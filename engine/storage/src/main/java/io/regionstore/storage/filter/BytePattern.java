package io.regionstore.storage.filter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import java.util.Arrays;

/** An RE2 pattern that must match all of a byte string. Each byte is one Latin-1 character. */
sealed interface BytePattern {
  /**
   * Compiles {@code source}, which has passed {@link PatternTokens#countTerms}, or throws {@code
   * INVALID_ARGUMENT}.
   */
  static BytePattern compile(ByteString source) {
    var tokens = new PatternTokens(source.toString(ISO_8859_1));
    String literal = tokens.findLiteral();
    if (literal != null) {
      return new Literal(ByteString.copyFrom(literal, ISO_8859_1).toByteArray());
    }

    try {
      String translation = tokens.translateToRe2j();
      return new Automaton(DeepRecursion.computeResult(() -> Pattern.compile(translation)));
    } catch (PatternSyntaxException malformed) {
      throw PatternTokens.createError(source.toString(ISO_8859_1), malformed.getDescription());
    }
  }

  /** Returns an upper bound on the steps that matching {@code length} bytes takes. */
  long estimateSteps(int length);

  /** May overflow the stack outside {@link DeepRecursion}. RE2/J then discards its machine. */
  boolean matches(byte[] array, int offset, int length);

  /** A pattern without an operator, which is how Cloud Bigtable's clients test for equality. */
  record Literal(byte[] bytes) implements BytePattern {
    @Override
    public long estimateSteps(int length) {
      return Math.min(length, bytes.length) / Long.BYTES;
    }

    @Override
    public boolean matches(byte[] array, int offset, int length) {
      return Arrays.equals(array, offset, offset + length, bytes, 0, bytes.length);
    }
  }

  /** Any other pattern. RE2/J executes each instruction at most once per byte. */
  record Automaton(Pattern pattern) implements BytePattern {
    @Override
    public long estimateSteps(int length) {
      return (length + 1L) * pattern.programSize();
    }

    @Override
    public boolean matches(byte[] array, int offset, int length) {
      return pattern.matches(new String(array, offset, length, ISO_8859_1));
    }
  }
}
