package io.regionstore.storage.columnar;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a JSON object, whose number is its first top-level member with a given name.
 * Exponents, Unicode escapes, characters of 4 bytes and names that are not plain ASCII are left to
 * the parser. Not thread-safe.
 */
final class JsonSyntax extends NumberSyntax<JsonSyntax.State> {
  /** Far below the parser's limit. */
  private static final int MAX_NAME_BYTES = 1_000;

  private static final int MAX_DEPTH = 30;
  private static final int TOP_LEVEL = 0b10;
  private static final int MISMATCH = -1;

  /** What the next character must be. */
  enum Mode {
    OBJECT,
    FIRST_NAME,
    NEXT_NAME,
    NAME_CONTENT,
    COLON,
    FIRST_ELEMENT,
    VALUE,
    STRING_CONTENT,
    ESCAPE,
    CONTINUATION_BYTE,
    KEYWORD,
    SEPARATOR,
    /** Only whitespace may follow. */
    END,
    UNSUPPORTED
  }

  /** The current top-level member, relative to the one with the number. */
  enum Member {
    EARLIER,
    TARGET,
    FOLLOWING
  }

  /**
   * A position in an object.
   *
   * @param nesting a 1 bit, and then a bit for each open container, which is set for an array
   * @param matchedLength the bytes of the current name that match the target, or {@link #MISMATCH}
   * @param counter the length of a name, the missing continuation bytes, or the missing characters
   *     of a keyword from the lowest byte on
   */
  record State(Mode mode, Member member, int nesting, int matchedLength, int counter) {}

  private static final State INITIAL_STATE = new State(Mode.OBJECT, Member.EARLIER, 1, MISMATCH, 0);
  private static final State FINAL_STATE = new State(Mode.END, Member.FOLLOWING, 1, 0, 0);

  private final byte[] targetName;

  // The parts of the state, during a transition.
  private Member member = Member.EARLIER;
  private int nesting;
  private int matchedLength;
  private int counter;

  JsonSyntax(String targetName) {
    this.targetName = targetName.getBytes(StandardCharsets.UTF_8);
  }

  @Override
  State getInitialState() {
    return INITIAL_STATE;
  }

  @Override
  @Nullable State skipLiteral(State state, TokenDecoder token) {
    return skipText(state, token.getArray(), token.getLiteralOffset(), token.getLiteralLength());
  }

  @Override
  @Nullable State skipField(State state, TokenDecoder token) {
    return switch (state.mode) {
      case STRING_CONTENT -> token.printsOnlyWordCharacters() ? state : null;
      case NAME_CONTENT -> {
        byte[] text = token.printConstantField();
        yield text == null ? null : skipText(state, text, 0, text.length);
      }
      case FIRST_ELEMENT, VALUE ->
          token.getType() == FieldType.DECIMAL && !token.printsLeadingZeros()
              ? new State(Mode.SEPARATOR, state.member, state.nesting, MISMATCH, 0)
              : null;
      default -> null;
    };
  }

  @Override
  boolean expectsNumber(State state) {
    return state.mode == Mode.VALUE && state.member == Member.TARGET;
  }

  @Override
  boolean isComplete(State state) {
    return state.mode == Mode.END;
  }

  private @Nullable State skipText(State state, byte[] text, int offset, int length) {
    Mode mode = state.mode;
    member = state.member;
    nesting = state.nesting;
    matchedLength = state.matchedLength;
    counter = state.counter;
    for (int index = 0; index < length; index++) {
      mode = skipByte(mode, text[offset + index] & 0xff);
      if (mode == Mode.UNSUPPORTED) {
        return null;
      }
    }
    return mode == Mode.END
        ? FINAL_STATE
        : new State(mode, member, nesting, matchedLength, counter);
  }

  private Mode skipByte(Mode mode, int character) {
    return switch (mode) {
      case NAME_CONTENT -> skipNameByte(character);
      case STRING_CONTENT -> skipStringByte(character);
      case ESCAPE -> "\"\\/bfnrt".indexOf(character) >= 0 ? Mode.STRING_CONTENT : Mode.UNSUPPORTED;
      case CONTINUATION_BYTE -> {
        counter--;
        yield (character & 0xc0) != 0x80
            ? Mode.UNSUPPORTED
            : counter == 0 ? Mode.STRING_CONTENT : mode;
      }
      case KEYWORD -> {
        boolean isExpected = character == (counter & 0xff);
        counter >>>= Byte.SIZE;
        yield !isExpected ? Mode.UNSUPPORTED : counter == 0 ? Mode.SEPARATOR : mode;
      }
      default ->
          character == ' ' || character == '\n' || character == '\r' || character == '\t'
              ? mode
              : skipPunctuation(mode, character);
    };
  }

  private Mode skipPunctuation(Mode mode, int character) {
    boolean isInArray = (nesting & 1) != 0;
    if ((mode == Mode.FIRST_NAME || mode == Mode.FIRST_ELEMENT || mode == Mode.SEPARATOR)
        && character == (isInArray ? ']' : '}')) {
      nesting >>>= 1;
      return nesting == 1 ? Mode.END : Mode.SEPARATOR;
    }
    return switch (mode) {
      case OBJECT -> character == '{' ? startValue(character) : Mode.UNSUPPORTED;
      case FIRST_NAME, NEXT_NAME -> {
        matchedLength = nesting == TOP_LEVEL && member == Member.EARLIER ? 0 : MISMATCH;
        yield character == '"' ? Mode.NAME_CONTENT : Mode.UNSUPPORTED;
      }
      case COLON -> character == ':' ? Mode.VALUE : Mode.UNSUPPORTED;
      case FIRST_ELEMENT, VALUE -> startValue(character);
      case SEPARATOR -> character == ',' ? skipComma(isInArray) : Mode.UNSUPPORTED;
      default -> Mode.UNSUPPORTED;
    };
  }

  private Mode skipComma(boolean isInArray) {
    member = member == Member.TARGET ? Member.FOLLOWING : member;
    return isInArray ? Mode.VALUE : Mode.NEXT_NAME;
  }

  private Mode startValue(int character) {
    if (member == Member.TARGET && character != 'n') {
      return Mode.UNSUPPORTED;
    }
    if (character == '"' || character == '[' || character == '{') {
      return character == '"' ? Mode.STRING_CONTENT : openContainer(character == '[');
    }
    counter =
        switch (character) {
          case 't' -> 'r' | 'u' << 8 | 'e' << 16;
          case 'f' -> 'a' | 'l' << 8 | 's' << 16 | 'e' << 24;
          case 'n' -> 'u' | 'l' << 8 | 'l' << 16;
          default -> 0;
        };
    return counter == 0 ? Mode.UNSUPPORTED : Mode.KEYWORD;
  }

  private Mode openContainer(boolean isArray) {
    nesting = nesting << 1 | (isArray ? 1 : 0);
    if (nesting >>> MAX_DEPTH != 0) {
      return Mode.UNSUPPORTED;
    }
    return isArray ? Mode.FIRST_ELEMENT : Mode.FIRST_NAME;
  }

  private Mode skipNameByte(int character) {
    if (character == '"') {
      member = matchedLength == targetName.length ? Member.TARGET : member;
      matchedLength = MISMATCH;
      counter = 0;
      return Mode.COLON;
    }
    if (matchedLength != MISMATCH) {
      boolean isMatch = matchedLength < targetName.length && targetName[matchedLength] == character;
      matchedLength = isMatch ? matchedLength + 1 : MISMATCH;
    }
    return character < ' ' || character >= 0x80 || character == '\\' || ++counter > MAX_NAME_BYTES
        ? Mode.UNSUPPORTED
        : Mode.NAME_CONTENT;
  }

  private Mode skipStringByte(int character) {
    if (character == '"') {
      return Mode.SEPARATOR;
    }
    if (character >= ' ' && character < 0x80) {
      return character == '\\' ? Mode.ESCAPE : Mode.STRING_CONTENT;
    }
    // 0xed also starts the surrogates.
    counter = character < 0xe0 ? 1 : 2;
    return character >= 0xc2 && character <= 0xef && character != 0xed
        ? Mode.CONTINUATION_BYTE
        : Mode.UNSUPPORTED;
  }
}
