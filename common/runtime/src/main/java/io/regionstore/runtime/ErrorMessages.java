package io.regionstore.runtime;

/** Bounds the length of messages that may quote a caller's keys or names. */
public final class ErrorMessages {
  /** A code point takes up to 12 bytes in a gRPC trailer, and clients accept 8 KiB of trailers. */
  private static final int MAX_CODE_POINTS = 500;

  private static final String ELLIPSIS = "...";

  private ErrorMessages() {}

  /** Keeps both ends of {@code text}, since a long key or name is usually in its middle. */
  public static String abbreviateText(String text) {
    if (text.codePointCount(0, text.length()) <= MAX_CODE_POINTS) {
      return text;
    }
    int halfCount = (MAX_CODE_POINTS - ELLIPSIS.length()) / 2;
    return text.substring(0, text.offsetByCodePoints(0, halfCount))
        + ELLIPSIS
        + text.substring(text.offsetByCodePoints(text.length(), -halfCount));
  }
}
