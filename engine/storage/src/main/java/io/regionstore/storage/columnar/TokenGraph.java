package io.regionstore.storage.columnar;

import com.google.protobuf.ByteString;
import io.regionstore.storage.row.Bytes;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The tokens of one column's values. A token is identified by its literal, the number of earlier
 * occurrences of that literal in the value, and its type. The values of a JSON field or of a CSV
 * column therefore share a token, whatever else a value contains.
 */
final class TokenGraph {
  /** Values with more distinct tokens have too little in common. */
  private static final int MAX_TOKEN_COUNT = 2048;

  /** The n-th occurrence of a literal in a value. */
  static final class Occurrence {
    private final List<Token> tokens = new ArrayList<>(1);
    private int lastValueNumber = -1;
  }

  /** The occurrences of one literal. All words of a binary value have the empty literal. */
  private static final class Occurrences {
    private final List<Occurrence> elements = new ArrayList<>(1);
    private int lastValueNumber = -1;

    /** The value with {@link #lastValueNumber} has used all elements before this index. */
    private int searchIndex;

    /** Finds or creates the first occurrence that the value has not used. */
    Occurrence resolveUnused(int valueNumber) {
      if (lastValueNumber != valueNumber) {
        lastValueNumber = valueNumber;
        searchIndex = 0;
      }
      while (searchIndex < elements.size()
          && elements.get(searchIndex).lastValueNumber == valueNumber) {
        searchIndex++;
      }
      if (searchIndex == elements.size()) {
        elements.add(new Occurrence());
      }
      return elements.get(searchIndex);
    }
  }

  private final Map<ByteString, Occurrences> occurrencesByLiteral = new HashMap<>();
  private final PathRecorder<Token> paths = new PathRecorder<>();
  private final Token startToken = new Token(new Occurrence(), Bytes.EMPTY, FieldType.NONE, 0);
  private int tokenCount;
  private int valueNumber;

  int getTokenCount() {
    return tokenCount;
  }

  boolean isFull() {
    return tokenCount > MAX_TOKEN_COUNT;
  }

  void startBlock() {
    paths.getVisitedNodes().forEach(Token::clearFields);
    paths.startBlock(startToken);
  }

  /** Returns the empty token that precedes the first of each value. */
  Token startValue() {
    startToken.getOccurrence().lastValueNumber = ++valueNumber;
    return startToken;
  }

  void finishValue(Token lastToken) {
    paths.addEdge(lastToken, startToken);
  }

  /** Returns whether the current value has not yet used the occurrence of {@code token}. */
  boolean isAvailable(Token token) {
    return token.getOccurrence().lastValueNumber != valueNumber;
  }

  void appendToken(Token previous, Token token) {
    token.getOccurrence().lastValueNumber = valueNumber;
    paths.addEdge(previous, token);
  }

  /** Appends and returns the token whose literal is {@code content[offset, literalEnd)}. */
  Token appendToken(
      Token previous, byte[] content, int offset, int literalEnd, int type, int width) {
    Token token = previous.getLastSuccessor();
    if (token == null
        || token.getType() != type
        || token.getWidth() != width
        || token.getLiteral().length != literalEnd - offset
        || !isAvailable(token)
        || !token.matchesLiteral(content, offset, literalEnd)) {
      token = resolveToken(content, offset, literalEnd, type, width);
    }
    appendToken(previous, token);
    return token;
  }

  /** Finds or creates an available token whose literal is {@code content[offset, literalEnd)}. */
  Token resolveToken(byte[] content, int offset, int literalEnd, int type, int width) {
    ByteString literal = ByteString.copyFrom(content, offset, literalEnd - offset);
    Occurrence occurrence =
        occurrencesByLiteral
            .computeIfAbsent(literal, _ -> new Occurrences())
            .resolveUnused(valueNumber);
    for (Token token : occurrence.tokens) {
      if (token.getType() == type && token.getWidth() == width) {
        return token;
      }
    }
    tokenCount++;
    occurrence.tokens.add(new Token(occurrence, literal.toByteArray(), type, width));
    return occurrence.tokens.getLast();
  }

  /** Writes the block's values, in the format of {@link ColumnDecoder}. */
  void writeTokens(BlockOutput output, byte[] content) {
    output.writeUnsigned(paths.getVisitedNodes().size());
    for (Token token : paths.getVisitedNodes()) {
      paths.writeEdges(output, token);
      token.writeToken(output, content);
    }
  }
}
