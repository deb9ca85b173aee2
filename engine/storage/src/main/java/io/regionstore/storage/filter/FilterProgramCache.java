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
import java.util.stream.Stream;

/** Compiles filters, and keeps the most recently used ones. It is confined to the event loop. */
public final class FilterProgramCache {
  private static final int MAX_PROGRAM_COUNT = 32;
  private static final int MAX_TERMS_PER_FILTER = 250_000;
  private static final int MAX_CACHED_TERM_COUNT = 2 * MAX_TERMS_PER_FILTER;

  /** A larger filter is compiled off the event loop. */
  private static final int MAX_INLINE_TERM_COUNT = 1_000;

  /** The same for the source, since a character class is one term at any length. */
  private static final int MAX_INLINE_PATTERN_BYTES = 256;

  /** The case folding of {@code \W} takes about 35 microseconds per byte of the pattern. */
  private static final int COST_BYTES_PER_PATTERN_BYTE = 1_000;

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
    long termCount = 0;
    long patternBytes = 0;
    for (ByteString pattern : streamPatterns(expression).toList()) {
      var tokens = new PatternTokens(pattern.toString(StandardCharsets.ISO_8859_1));
      if (tokens.findLiteral() == null) {
        termCount += tokens.countTerms();
        patternBytes += pattern.size();
      }
    }
    if (termCount > MAX_TERMS_PER_FILTER) {
      throw new StoreException(
          ErrorCode.INVALID_ARGUMENT,
          "invalid row filter: its patterns expand to %d terms in all, and the limit is %d"
              .formatted(termCount, MAX_TERMS_PER_FILTER));
    }
    FilterProgram program =
        termCount <= MAX_INLINE_TERM_COUNT && patternBytes <= MAX_INLINE_PATTERN_BYTES
            ? new FilterProgram(expression)
            : compileInBackground(expression, context);
    // This cost ends a request of many scans before their compilations block the event loop.
    context.addFilterCostBytes(COST_BYTES_PER_PATTERN_BYTE * patternBytes);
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

  private static Stream<ByteString> streamPatterns(FilterExpression expression) {
    FilterCondition condition = expression.getCondition();
    return switch (expression.getKindCase()) {
      case CHAIN -> streamPatterns(expression.getChain().getOperandsList());
      case INTERLEAVE -> streamPatterns(expression.getInterleave().getOperandsList());
      case CONDITION ->
          streamPatterns(
              List.of(condition.getPredicate(), condition.getIfTrue(), condition.getIfFalse()));
      case KEY_PATTERN -> Stream.of(expression.getKeyPattern());
      case FAMILY_PATTERN -> Stream.of(expression.getFamilyPattern());
      case QUALIFIER_PATTERN -> Stream.of(expression.getQualifierPattern());
      case VALUE_PATTERN -> Stream.of(expression.getValuePattern());
      default -> Stream.empty();
    };
  }

  private static Stream<ByteString> streamPatterns(List<FilterExpression> expressions) {
    return expressions.stream().flatMap(FilterProgramCache::streamPatterns);
  }
}
