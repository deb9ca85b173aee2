package io.regionstore.monitoring;

import com.google.protobuf.ByteString;
import io.regionstore.protocol.ByteText;
import java.util.HexFormat;
import java.util.regex.Pattern;

/** A row key in the console. {@link ByteText#parse} turns {@code text} back into the key. */
record KeyView(String text, String hex) {
  /** Characters that have no glyph or reorder the text, such as U+200B and U+202E. */
  private static final Pattern INVISIBLE = Pattern.compile("[\\p{Cf}\\p{Z}&&[^ ]]");

  static KeyView fromBytes(ByteString key) {
    byte[] bytes = key.toByteArray();
    return new KeyView(
        INVISIBLE.matcher(ByteText.format(bytes)).replaceAll(ByteText::escapeMatch),
        HexFormat.of().formatHex(bytes));
  }
}
