package io.regionstore.storage.read;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one top-level field of JSON objects. It derives {@link JsonTemplate}s from the objects that
 * it parses, and parses only those that match none. Not thread-safe.
 */
final class JsonFieldParser {
  /** Bounds the work that is lost on objects that all differ in structure. */
  private static final int MAX_TEMPLATE_COUNT = 8;

  private static final int MAX_TEMPLATE_BYTES = 4 << 10;

  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.INTERN_FIELD_NAMES).build();

  private final String field;
  private final List<JsonTemplate> templates = new ArrayList<>();

  JsonFieldParser(String field) {
    this.field = field;
  }

  int getTemplateCount() {
    return templates.size();
  }

  /** See {@link NumberParser#parseValue}. */
  @Nullable BigDecimal parseField(byte[] array, int offset, int length) {
    int endOffset = offset + length;
    for (int index = 0; index < templates.size(); index++) {
      JsonTemplate template = templates.get(index);
      int valueOffset = template.findValueOffset(array, offset, endOffset);
      if (valueOffset != JsonTemplate.NO_MATCH) {
        int valueEnd = JsonTemplate.skipNumber(array, valueOffset, endOffset);
        if (valueEnd != JsonTemplate.NO_MATCH
            && template.matchesSuffix(array, valueEnd, endOffset)) {
          return NumberParser.parseDecimal(array, valueOffset, valueEnd - valueOffset);
        }
      }
    }
    return parseObject(array, offset, endOffset);
  }

  /** Validates all text, and returns the first top-level member that is named {@link #field}. */
  private @Nullable BigDecimal parseObject(byte[] array, int offset, int endOffset) {
    try (JsonParser parser = JSON_FACTORY.createParser(array, offset, endOffset - offset)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new NumberFormatException();
      }
      BigDecimal number = null;
      boolean hasField = false;
      long prefixLength = -1;
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        JsonToken token = parser.nextToken();
        if (!hasField && name.equals(field)) {
          hasField = true;
          // The offset is -1 unless the text is UTF-8.
          prefixLength = parser.currentTokenLocation().getByteOffset();
          number = token == JsonToken.VALUE_NULL ? null : NumberParser.parseText(parser.getText());
        }
        parser.skipChildren();
      }
      if (parser.nextToken() != null) {
        throw new NumberFormatException();
      }
      if (prefixLength > 0 && endOffset - offset <= MAX_TEMPLATE_BYTES) {
        addTemplate(array, offset, offset + (int) prefixLength, endOffset);
      }
      return number;
    } catch (IOException malformed) {
      throw new NumberFormatException(malformed.getMessage());
    }
  }

  /** {@code text} is a valid object, which has the field's value at {@code valueOffset}. */
  private void addTemplate(byte[] text, int offset, int valueOffset, int endOffset)
      throws IOException {
    if (templates.size() == MAX_TEMPLATE_COUNT
        || JsonTemplate.skipNumber(text, valueOffset, endOffset) == JsonTemplate.NO_MATCH) {
      return;
    }
    var prefix = new ArrayList<byte[]>();
    var suffix = new ArrayList<byte[]>();
    int literalOffset = offset;
    try (JsonParser parser = JSON_FACTORY.createParser(text, offset, endOffset - offset)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        if (token.isScalarValue()) {
          int scalarOffset = offset + (int) parser.currentTokenLocation().getByteOffset();
          int scalarEnd = JsonTemplate.skipScalar(text, scalarOffset, endOffset);
          if (scalarEnd != JsonTemplate.NO_MATCH) {
            (scalarOffset <= valueOffset ? prefix : suffix)
                .add(Arrays.copyOfRange(text, literalOffset, scalarOffset));
            literalOffset = scalarEnd;
          }
        }
      }
    }
    suffix.add(Arrays.copyOfRange(text, literalOffset, endOffset));
    templates.add(new JsonTemplate(prefix, suffix));
  }
}
