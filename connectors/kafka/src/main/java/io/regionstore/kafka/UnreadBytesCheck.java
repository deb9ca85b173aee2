package io.regionstore.kafka;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the bytes of a consumed key or value that its converter has skipped without an error.
 * {@code StringConverter} replaces those that it cannot decode, and {@code JsonConverter} stops
 * after the first JSON value.
 */
final class UnreadBytesCheck {
  private static final char REPLACEMENT_CHARACTER = '\uFFFD';

  /** Like white space and control characters, these hold no data after a JSON value. */
  private static final String TERMINATORS = ",;]}";

  private final String partName;
  private final boolean isJson;
  private final String encoding;

  /** {@code partName} is "key" or "value". */
  UnreadBytesCheck(SinkConfig config, String partName) {
    this.partName = partName;
    isJson = config.hasJsonConverter(partName + ".converter");
    encoding = config.getEncoding(partName + ".converter");
  }

  /** Throws {@link DataException} if {@code converted} lacks a part of {@code bytes}. */
  void checkPart(byte @Nullable [] bytes, @Nullable Object converted) {
    if (bytes == null) {
      return;
    }
    if (!isJson) {
      checkTexts(bytes, converted);
    } else if (hasTrailingData(bytes)) {
      throw new DataException(
          "the record's %s has data after its first JSON value, which JsonConverter ignores. Send one JSON value in each record, or use ByteArrayConverter"
              .formatted(partName));
    }
  }

  /** A transformation may have nested the converter's text. */
  private void checkTexts(byte[] bytes, @Nullable Object converted) {
    if (converted instanceof String text) {
      if (text.indexOf(REPLACEMENT_CHARACTER) >= 0 && isLossyDecoding(text, bytes)) {
        throw new DataException(
            "the record's %1$s is not valid %2$s, and the converter has replaced bytes by U+FFFD. Use ByteArrayConverter, or set %1$s.converter.converter.encoding"
                .formatted(partName, encoding));
      }
    } else if (converted instanceof Map<?, ?> map) {
      map.values().forEach(child -> checkTexts(bytes, child));
    } else if (converted instanceof Struct struct) {
      struct.schema().fields().forEach(field -> checkTexts(bytes, struct.get(field)));
    }
  }

  /** A text from a binary format, such as Avro, differs from the decoding of all bytes. */
  private boolean isLossyDecoding(String text, byte[] bytes) {
    Charset charset = Charset.forName(encoding);
    try {
      charset.newDecoder().decode(ByteBuffer.wrap(bytes));
      return false;
    } catch (CharacterCodingException invalid) {
      return text.equals(new String(bytes, charset));
    }
  }

  private static boolean hasTrailingData(byte[] bytes) {
    try (JsonParser parser = SchemaEnvelopes.JSON.createParser(bytes)) {
      parser.nextToken();
      parser.skipChildren().finishToken();
      // UTF-16 and UTF-32 have no byte offset, so only white space may follow there.
      int endOffset = (int) Math.max(0, parser.currentLocation().getByteOffset());
      return IntStream.range(endOffset, bytes.length)
              .map(index -> Byte.toUnsignedInt(bytes[index]))
              .anyMatch(character -> character > ' ' && TERMINATORS.indexOf(character) < 0)
          && hasNextToken(parser);
    } catch (IOException notJson) {
      // JsonConverter has accepted the bytes, so it has more lenient rules.
      return false;
    }
  }

  private static boolean hasNextToken(JsonParser parser) throws IOException {
    try {
      return parser.nextToken() != null;
    } catch (JsonParseException invalidToken) {
      return true;
    }
  }
}
