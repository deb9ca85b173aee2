package io.regionstore.importexport;

import java.io.IOException;
import java.io.Reader;

/** Passes text through, and records whether its last line has a terminator. */
final class LineEndTracker extends Reader {
  private final Reader input;
  private char lastCharacter = '\n';

  LineEndTracker(Reader input) {
    this.input = input;
  }

  /** Returns whether the text that has been read so far ends inside a line. */
  boolean isLastLineUnterminated() {
    return lastCharacter != '\n' && lastCharacter != '\r';
  }

  @Override
  public int read(char[] buffer, int offset, int length) throws IOException {
    int characterCount = input.read(buffer, offset, length);
    if (characterCount > 0) {
      lastCharacter = buffer[offset + characterCount - 1];
    }
    return characterCount;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
