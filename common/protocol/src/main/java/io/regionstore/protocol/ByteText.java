package io.regionstore.protocol;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Shows bytes as UTF-8 text, with {@code \xNN} for other bytes, for control characters, and for a
 * backslash that would otherwise start such an escape.
 */
public final class ByteText {
  private static final Pattern ESCAPE = Pattern.compile("\\\\x([0-9a-fA-F]{2})");
  private static final Pattern AMBIGUOUS = Pattern.compile("\\p{Cc}|\\\\(?=x[0-9a-fA-F]{2})");

  private ByteText() {}

  /** Returns text that {@link #parse} turns back into {@code bytes}. */
  public static String format(byte[] bytes) {
    if (isPlainAscii(bytes)) {
      return new String(bytes, StandardCharsets.US_ASCII);
    }
    CharsetDecoder decoder = StandardCharsets.UTF_8.newDecoder();
    ByteBuffer input = ByteBuffer.wrap(bytes);
    CharBuffer decoded = CharBuffer.allocate(bytes.length);
    var text = new StringBuilder();
    while (input.hasRemaining()) {
      CoderResult result = decoder.decode(input, decoded.clear(), true);
      text.append(AMBIGUOUS.matcher(decoded.flip()).replaceAll(ByteText::escapeMatch));
      if (result.isError()) {
        text.append(escapeBytes(input.get()));
      }
    }
    return text.toString();
  }

  public static byte[] parse(String text) {
    if (text.indexOf('\\') < 0) {
      return text.getBytes(StandardCharsets.UTF_8);
    }
    var bytes = new ByteArrayOutputStream();
    Matcher escape = ESCAPE.matcher(text);
    int position = 0;
    while (escape.find()) {
      bytes.writeBytes(text.substring(position, escape.start()).getBytes(StandardCharsets.UTF_8));
      bytes.write(Integer.parseInt(escape.group(1), 16));
      position = escape.end();
    }
    bytes.writeBytes(text.substring(position).getBytes(StandardCharsets.UTF_8));
    return bytes.toByteArray();
  }

  /** Returns the replacement, for {@link Matcher#replaceAll}, that escapes all of {@code match}. */
  public static String escapeMatch(MatchResult match) {
    return Matcher.quoteReplacement(escapeBytes(match.group().getBytes(StandardCharsets.UTF_8)));
  }

  private static boolean isPlainAscii(byte[] bytes) {
    for (byte value : bytes) {
      if (value < ' ' || value > '~' || value == '\\') {
        return false;
      }
    }
    return true;
  }

  private static String escapeBytes(byte... bytes) {
    return HexFormat.of().withPrefix("\\x").formatHex(bytes);
  }
}
