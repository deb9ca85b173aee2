package io.regionstore.storage.columnar;

/**
 * Splits binary values into words of {@code wordBytes}.
 *
 * @param isEndAligned whether a shorter word is the first, as in a name followed by a binary time
 */
record WordTokenizer(int wordBytes, boolean isEndAligned) implements Tokenizer {
  @Override
  public Token splitValue(TokenGraph graph, byte[] content, int offset, int endOffset) {
    Token token = graph.startValue();
    for (int position = offset; position < endOffset && !graph.isFull(); ) {
      int remainingBytes = endOffset - position;
      int width =
          isEndAligned ? (remainingBytes - 1) % wordBytes + 1 : Math.min(wordBytes, remainingBytes);
      token = graph.appendToken(token, content, position, position, FieldType.BINARY, width);
      token.addField(BinaryField.readWord(content, position, width));
      position += width;
    }
    return token;
  }
}
