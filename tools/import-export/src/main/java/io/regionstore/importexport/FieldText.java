package io.regionstore.importexport;

import io.regionstore.protocol.ByteText;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Converts between the text of a field and bytes. */
final class FieldText {
  /** Represents undecodable input. It is a lone surrogate, which no valid text contains. */
  static final String DECODING_ERROR_MARK = String.valueOf(Character.MAX_LOW_SURROGATE);

  private static final int MAX_QUOTED_LENGTH = 120;

  /** A spreadsheet starts a cell at a semicolon too, where that is its locale's delimiter. */
  private static final Pattern FORMULA_START =
      Pattern.compile("((?:^|;)[\\p{Z}\"]*+)([-=+@\\uFF0B\\uFF0D\\uFF1D\\uFF20])");

  private static final Pattern NEGATIVE_NUMBER = Pattern.compile("-[0-9]+(\\.[0-9]+)?");

  private FieldText() {}

  /**
   * Returns the UTF-8 bytes of {@code text}, in which {@code \xNN} is one byte if {@code
   * hasEscapes}.
   */
  static byte[] encodeText(String text, boolean hasEscapes) {
    for (int index = 0; index < text.length(); index++) {
      if (Character.isSurrogate(text.charAt(index))) {
        checkEncoding(text);
        break;
      }
    }
    return hasEscapes ? ByteText.parse(text) : text.getBytes(StandardCharsets.UTF_8);
  }

  /** Throws {@link IllegalArgumentException} if {@code text} was not decoded in full. */
  static void checkEncoding(String text) {
    if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
      throw new IllegalArgumentException(
          "%s is not valid text in the file's encoding. Name that with --encoding, such as windows-1252"
              .formatted(quoteText(text)));
    }
  }

  /** As {@link ByteText#format}, and escapes each character that could start a formula. */
  static String formatForSpreadsheet(byte[] bytes) {
    String text = ByteText.format(bytes);
    boolean mayHaveFormula =
        !text.isEmpty() && (!Character.isLetterOrDigit(text.charAt(0)) || text.indexOf(';') >= 0);
    if (!mayHaveFormula || NEGATIVE_NUMBER.matcher(text).matches()) {
      return text;
    }
    return FORMULA_START
        .matcher(text)
        .replaceAll(
            match ->
                "$1"
                    + Matcher.quoteReplacement(
                        HexFormat.of()
                            .withPrefix("\\x")
                            .formatHex(match.group(2).getBytes(StandardCharsets.UTF_8))));
  }

  /** Returns the start of {@code text} for a message, with control characters escaped. */
  static String quoteText(String text) {
    String prefix =
        text.length() > MAX_QUOTED_LENGTH ? text.substring(0, MAX_QUOTED_LENGTH) + "..." : text;
    return "'" + ByteText.format(prefix.getBytes(StandardCharsets.UTF_8)) + "'";
  }
}
