package io.regionstore.storage.filter;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.FilterCondition;
import io.regionstore.protocol.FilterExpression;
import io.regionstore.protocol.FilterRules;
import io.regionstore.runtime.BackgroundQueue;
import io.regionstore.runtime.ErrorCode;
import io.regionstore.runtime.StoreException;
import io.regionstore.storage.WouldBlockException;
import io.regionstore.storage.read.BackgroundResults;
import io.regionstore.storage.read.RequestContext;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;

/** Compiles filters, and keeps the most recently used ones. It is confined to the event loop. */
public final class FilterProgramCache {
  private static final int MAX_PROGRAM_COUNT = 32;
  private static final int MAX_TERMS_PER_FILTER = 250_000;
  private static final int MAX_CACHED_TERM_COUNT = 2 * MAX_TERMS_PER_FILTER;

  /** A larger filter is compiled off the event loop. */
  private static final int MAX_INLINE_TERM_COUNT = 1_000;

  private record CachedProgram(FilterProgram program, long termCount) {}

  private final BackgroundQueue queue;
  private final LinkedHashMap<FilterExpression, CachedProgram> programs =
      new LinkedHashMap<>(MAX_PROGRAM_COUNT, 1, /* accessOrder= */ true);

  public FilterProgramCache(BackgroundQueue queue) {
    this.queue = queue;
  }

  /**
   * Throws {@code INVALID_ARGUMENT} if {@code expression} is invalid, and {@link
   * WouldBlockException} while it is compiled in the background.
   */
  public FilterProgram getOrCompile(FilterExpression expression, RequestContext context) {
    CachedProgram cached = programs.get(expression);
    if (cached != null) {
      return cached.program;
    }
    FilterRules.checkExpression(expression);
    long termCount = countTerms(expression);
    if (termCount > MAX_TERMS_PER_FILTER) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid row filter: its patterns expand to %d terms in all, and the limit is %d"
              .formatted(termCount, MAX_TERMS_PER_FILTER));
    }
    FilterProgram program =
        termCount <= MAX_INLINE_TERM_COUNT
            ? new FilterProgram(expression)
            : compileInBackground(expression, context);
    programs.put(expression, new CachedProgram(program, termCount));
    while (programs.size() > MAX_PROGRAM_COUNT
        || programs.values().stream().mapToLong(CachedProgram::termCount).sum()
            > MAX_CACHED_TERM_COUNT) {
      programs.pollFirstEntry();
    }
    return program;
  }

  private FilterProgram compileInBackground(FilterExpression expression, RequestContext context) {
    return BackgroundResults.getOrDefer(
        context
            .getBackgroundResults()
            .compilations
            .computeIfAbsent(
                expression,
                _ ->
                    queue.submitComputation(
                        expression.getSerializedSize(), () -> new FilterProgram(expression))));
  }

  private static long countTerms(FilterExpression expression) {
    FilterCondition condition = expression.getCondition();
    return switch (expression.getKindCase()) {
      case CHAIN -> sumTerms(expression.getChain().getOperandsList());
      case INTERLEAVE -> sumTerms(expression.getInterleave().getOperandsList());
      case CONDITION ->
          sumTerms(
              List.of(condition.getPredicate(), condition.getIfTrue(), condition.getIfFalse()));
      case KEY_PATTERN -> countPatternTerms(expression.getKeyPattern());
      case FAMILY_PATTERN -> countPatternTerms(expression.getFamilyPattern());
      case QUALIFIER_PATTERN -> countPatternTerms(expression.getQualifierPattern());
      case VALUE_PATTERN -> countPatternTerms(expression.getValuePattern());
      default -> 0;
    };
  }

  private static long sumTerms(List<FilterExpression> expressions) {
    return expressions.stream().mapToLong(FilterProgramCache::countTerms).sum();
  }

  private static long countPatternTerms(ByteString pattern) {
    var tokens = new PatternTokens(pattern.toString(StandardCharsets.ISO_8859_1));
    return tokens.findLiteral() == null ? tokens.countTerms() : 0;
  }
}
