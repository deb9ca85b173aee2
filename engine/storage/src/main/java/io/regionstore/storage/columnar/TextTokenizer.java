package io.regionstore.storage.columnar;

import java.util.Arrays;
import java.util.List;

/**
 * Splits text at decimal and hexadecimal numbers, and at separators after words. It first tries the
 * tokens that have followed the previous one, so similar values are compared and not scanned.
 */
final class TextTokenizer implements Tokenizer {
  /** After this many different continuations, the word that varies becomes a field of bytes. */
  private static final int MAX_SUCCESSOR_COUNT = 16;

  private static final String SEPARATORS = ",;&|\t\n";
  private static final String WORD_PUNCTUATION = "_-+/.@%";

  @Override
  public Token splitValue(TokenGraph graph, byte[] text, int offset, int endOffset) {
    Token previous = graph.startValue();
    for (int position = offset; position < endOffset; ) {
      Token token = previous.getLastSuccessor();
      int tokenEnd;
      for (int attempt = 0; ; attempt++) {
        if (token != null && graph.isAvailable(token)) {
          tokenEnd = parseToken(token, text, position, endOffset);
          if (tokenEnd >= 0) {
            break;
          }
        }
        if (graph.isFull()) {
          return previous;
        }
        List<Token> candidates = previous.getKnownSuccessors();
        token =
            attempt < candidates.size()
                ? candidates.get(attempt)
                : addSuccessor(graph, previous, text, position, endOffset);
      }
      graph.appendToken(previous, token);
      previous = token;
      position = tokenEnd;
    }
    return previous;
  }

  /** Adds the field to {@code token} and returns its end offset, or returns -1 on a mismatch. */
  private static int parseToken(Token token, byte[] text, int offset, int endOffset) {
    if (!token.matchesLiteral(text, offset, endOffset)) {
      return -1;
    }
    int fieldOffset = offset + token.getLiteral().length;
    return switch (token.getType()) {
      case FieldType.DECIMAL -> DecimalField.parseField(text, fieldOffset, endOffset, token);
      case FieldType.NONE ->
          fieldOffset == endOffset || isBoundary(text, fieldOffset, endOffset) ? fieldOffset : -1;
      case FieldType.BYTES -> parseWord(text, fieldOffset, endOffset, token);
      default -> HexField.parseField(text, fieldOffset, endOffset, token);
    };
  }

  private static int parseWord(byte[] text, int offset, int endOffset, Token token) {
    int position = offset;
    while (position < endOffset && isWordCharacter(text[position])) {
      position++;
    }
    if (position == offset) {
      return -1;
    }
    token.addField(position - offset, offset);
    return position;
  }

  /** Returns a token that matches at {@code offset}, where no known successor does. */
  private static Token addSuccessor(
      TokenGraph graph, Token previous, byte[] text, int offset, int endOffset) {
    List<Token> successors = previous.getKnownSuccessors();
    int wordOffset =
        successors.size() < MAX_SUCCESSOR_COUNT
            ? -1
            : findVaryingWord(successors, text, offset, endOffset);
    Token token =
        wordOffset < 0
            ? scanToken(graph, previous, text, offset, endOffset)
            : graph.resolveToken(text, offset, wordOffset, FieldType.BYTES, 0);
    if (successors.contains(token)) {
      throw new IllegalStateException(
          "a token of type=%d does not match the text that it was created from"
              .formatted(token.getType()));
    }
    if (successors.size() == MAX_SUCCESSOR_COUNT) {
      successors.removeLast();
    }
    successors.addFirst(token);
    return token;
  }

  /** Returns the offset of the word in which the text first differs from a successor, or -1. */
  private static int findVaryingWord(
      List<Token> successors, byte[] text, int offset, int endOffset) {
    int position = endOffset;
    for (Token successor : successors) {
      byte[] literal = successor.getLiteral();
      int commonLength = Arrays.mismatch(literal, 0, literal.length, text, offset, position);
      position = commonLength < 0 ? position : offset + commonLength;
    }
    while (position > offset && isWordCharacter(text[position - 1])) {
      position--;
    }
    return position < endOffset && isWordCharacter(text[position]) ? position : -1;
  }

  private static Token scanToken(
      TokenGraph graph, Token previous, byte[] text, int offset, int endOffset) {
    if (previous.getWidth() == HexField.MAX_DIGIT_COUNT) {
      int digitCount = HexField.countDigits(text, offset, endOffset, previous.getType());
      if (digitCount > 0) {
        return graph.resolveToken(text, offset, offset, previous.getType(), digitCount);
      }
    }
    boolean hasItem = false;
    int position = offset;
    for (;
        position < endOffset && !(hasItem && isBoundary(text, position, endOffset));
        position++) {
      int character = text[position];
      boolean isInWord =
          position > offset && isLetter(text[position - 1]) && text[position - 1] != 'x';
      int hexType =
          isInWord && !DecimalField.isDigit(character)
              ? FieldType.NONE
              : HexField.detectType(text, position, endOffset);
      if (hexType != FieldType.NONE) {
        return graph.resolveToken(
            text,
            offset,
            position,
            hexType,
            HexField.countDigits(text, position, endOffset, hexType));
      }
      // A hyphen directly after a field or a word, as in a date, is no sign.
      boolean allowsSign = position == offset ? previous.getType() == FieldType.NONE : !isInWord;
      if (DecimalField.isDigit(character)
          || (allowsSign && isNegativeNumber(text, position, endOffset))) {
        return graph.resolveToken(text, offset, position, FieldType.DECIMAL, 0);
      }
      hasItem |= isLetter(character) || SEPARATORS.indexOf(character) >= 0;
    }
    return graph.resolveToken(text, offset, position, FieldType.NONE, 0);
  }

  private static boolean isNegativeNumber(byte[] text, int offset, int endOffset) {
    return text[offset] == '-'
        && offset + 1 < endOffset
        && DecimalField.isDigit(text[offset + 1])
        && HexField.detectType(text, offset + 1, endOffset) == FieldType.NONE;
  }

  /** Returns whether a separator, or a space between a word and no number, is at {@code offset}. */
  private static boolean isBoundary(byte[] text, int offset, int endOffset) {
    if (text[offset] != ' ') {
      return SEPARATORS.indexOf(text[offset]) >= 0;
    }
    return isLetter(text[offset - 1])
        && offset + 1 < endOffset
        && !DecimalField.isDigit(text[offset + 1])
        && text[offset + 1] != '-';
  }

  /** Every byte outside ASCII counts as a letter. */
  private static boolean isLetter(int character) {
    return character < 0 || ((character | 0x20) >= 'a' && (character | 0x20) <= 'z');
  }

  private static boolean isWordCharacter(int character) {
    return isLetter(character)
        || DecimalField.isDigit(character)
        || WORD_PUNCTUATION.indexOf(character) >= 0;
  }
}
