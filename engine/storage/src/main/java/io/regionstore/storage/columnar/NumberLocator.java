package io.regionstore.storage.columnar;

import java.util.ArrayDeque;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tokens that hold the numbers of a column's values, without decoding a value. It runs a
 * {@link NumberSyntax} along every edge of the token graph, so the result holds for every path.
 */
final class NumberLocator<S> {
  /** A graph with cycles can have any number of states. */
  private static final int MAX_STATES_PER_TOKEN = 8;

  /** A state in which a token starts, in a linked list of that token's states. */
  private record Visit(Object state, int count, @Nullable Visit previous) {}

  private record PendingVisit<S>(int tokenIndex, S state) {}

  private final TokenDecoder[] tokens;
  private final NumberSyntax<S> syntax;
  private final @Nullable Visit[] visits;
  private final ArrayDeque<PendingVisit<S>> pendingVisits = new ArrayDeque<>(4);
  private final BitSet numberTokens = new BitSet();
  private final BitSet otherTokens = new BitSet();

  private NumberLocator(TokenDecoder[] tokens, NumberSyntax<S> syntax) {
    this.tokens = tokens;
    this.syntax = syntax;
    visits = new Visit[tokens.length];
  }

  /**
   * Returns the indexes of the decimal tokens whose every field is a value's number. A value that
   * visits none of them has no number. Returns null if the values must be parsed.
   */
  static <S> @Nullable BitSet findNumberTokens(TokenDecoder[] tokens, NumberSyntax<S> syntax) {
    var locator = new NumberLocator<>(tokens, syntax);
    return locator.tryVisitGraph() ? locator.numberTokens : null;
  }

  private boolean tryVisitGraph() {
    pendingVisits.add(new PendingVisit<>(0, syntax.getInitialState()));
    while (!pendingVisits.isEmpty()) {
      PendingVisit<S> visit = pendingVisits.remove();
      TokenDecoder token = tokens[visit.tokenIndex];
      S state = syntax.skipLiteral(visit.state, token);
      if (state != null && token.getType() != FieldType.NONE) {
        (syntax.expectsNumber(state) ? numberTokens : otherTokens).set(visit.tokenIndex);
        state = syntax.skipField(state, token);
      }
      if (state == null) {
        return false;
      }
      for (int choice = 0; choice < token.getSuccessorCount(); choice++) {
        if (!tryEnterToken(token.getSuccessor(choice), state)) {
          return false;
        }
      }
    }
    return !numberTokens.intersects(otherTokens);
  }

  private boolean tryEnterToken(int tokenIndex, S state) {
    if (tokenIndex == 0) {
      return syntax.isComplete(state);
    }
    Visit newest = visits[tokenIndex];
    for (Visit visit = newest; visit != null; visit = visit.previous) {
      if (visit.state.equals(state)) {
        return true;
      }
    }
    int stateCount = newest == null ? 1 : newest.count + 1;
    visits[tokenIndex] = new Visit(state, stateCount, newest);
    pendingVisits.add(new PendingVisit<>(tokenIndex, state));
    return stateCount <= MAX_STATES_PER_TOKEN;
  }
}
