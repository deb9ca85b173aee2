package io.regionstore.importexport;

import java.io.IOException;
import java.io.Reader;
import org.apache.commons.io.input.ProxyReader;

/**
 * A hash of an input's text, bad records included, which neither the table nor the options affect.
 * Nor do quotes, blank lines, and the order of the lines and of the fields in a line.
 *
 * <p>It is a part of a load's id, so a release that changed it would apply a resumed load twice.
 */
final class InputFingerprint {
  private static final long FNV_PRIME = 0x100_0000_01b3L;

  private long fieldHash;
  private long lineHash;
  private long textHash;

  /** Returns a reader that adds what it reads from {@code input} into an array. */
  Reader wrapReader(Reader input) {
    return new ProxyReader(input) {
      @Override
      public int read(char[] buffer, int offset, int length) throws IOException {
        int characterCount = super.read(buffer, offset, length);
        for (int index = 0; index < characterCount; index++) {
          addCharacter(buffer[offset + index]);
        }
        return characterCount;
      }
    };
  }

  long getValue() {
    return textHash + mixBits(lineHash + mixBits(fieldHash));
  }

  private void addCharacter(char character) {
    switch (character) {
      case '\n', '\r' -> {
        textHash = getValue();
        lineHash = 0;
        fieldHash = 0;
      }
      case ',', ';', '\t', '|', '{', '}' -> {
        lineHash += mixBits(fieldHash);
        fieldHash = 0;
      }
      case '"' -> {}
      default -> fieldHash = (fieldHash ^ character) * FNV_PRIME;
    }
  }

  /** The finalizer of SplitMix64, which maps 0 to 0. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58_476d_1ce4_e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d0_49bb_1331_11ebL;
    return mixed ^ (mixed >>> 31);
  }
}
