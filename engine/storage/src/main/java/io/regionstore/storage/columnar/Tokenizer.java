package io.regionstore.storage.columnar;

/** Splits values into tokens. Each one is exact for any bytes, and compact for some. */
interface Tokenizer {
  /** Keeps each value whole. */
  Tokenizer OPAQUE =
      (graph, content, offset, endOffset) ->
          appendRemainder(graph, graph.startValue(), content, offset, endOffset);

  /**
   * Adds the tokens of {@code content[offset, endOffset)} to {@code graph}, and returns the last.
   * It may stop early if the graph is full.
   */
  Token splitValue(TokenGraph graph, byte[] content, int offset, int endOffset);

  /** Appends and returns one token for all of {@code content[offset, endOffset)}. */
  static Token appendRemainder(
      TokenGraph graph, Token previous, byte[] content, int offset, int endOffset) {
    Token token = graph.appendToken(previous, content, offset, offset, FieldType.BYTES, 0);
    token.addField(endOffset - offset, offset);
    return token;
  }
}
