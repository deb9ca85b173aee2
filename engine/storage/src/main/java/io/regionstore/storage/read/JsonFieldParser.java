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

  /** Parses one token past the first top-level member that is named {@link #field}. */
  private @Nullable BigDecimal parseObject(byte[] array, int offset, int endOffset) {
    try (JsonParser parser = JSON_FACTORY.createParser(array, offset, endOffset - offset)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new NumberFormatException();
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        JsonToken token = parser.nextToken();
        if (name.equals(field)) {
          // The offset is -1 unless the text is UTF-8.
          long prefixLength = parser.currentTokenLocation().getByteOffset();
          BigDecimal number =
              token == JsonToken.VALUE_NULL ? null : NumberParser.parseText(parser.getText());
          // The parser ends a number at any other character, as in 0x10, and fails only here.
          parser.nextToken();
          if (prefixLength > 0 && prefixLength <= MAX_TEMPLATE_BYTES) {
            addTemplate(array, offset, offset + (int) prefixLength, endOffset);
          }
          return number;
        }
        parser.skipChildren();
      }
      return null;
    } catch (IOException malformed) {
      throw new NumberFormatException(malformed.getMessage());
    }
  }

  /** The parser has validated the text up to one token past the value at {@code valueOffset}. */
  private void addTemplate(byte[] text, int offset, int valueOffset, int endOffset)
      throws IOException {
    if (templates.size() == MAX_TEMPLATE_COUNT
        || JsonTemplate.skipNumber(text, valueOffset, endOffset) == JsonTemplate.NO_MATCH) {
      return;
    }
    var literals = new ArrayList<byte[]>();
    int literalOffset = offset;
    try (JsonParser parser = JSON_FACTORY.createParser(text, offset, endOffset - offset)) {
      while (literalOffset <= valueOffset) {
        if (parser.nextToken().isScalarValue()) {
          int scalarOffset = offset + (int) parser.currentTokenLocation().getByteOffset();
          int scalarEnd = JsonTemplate.skipScalar(text, scalarOffset, endOffset);
          if (scalarEnd != JsonTemplate.NO_MATCH) {
            literals.add(Arrays.copyOfRange(text, literalOffset, scalarOffset));
            literalOffset = scalarEnd;
          }
        }
      }
      boolean isLastMember = parser.nextToken() == JsonToken.END_OBJECT;
      if (!isLastMember) {
        parser.nextToken();
      }
      int suffixEnd =
          offset + (int) parser.currentTokenLocation().getByteOffset() + (isLastMember ? 1 : 0);
      templates.add(new JsonTemplate(literals, Arrays.copyOfRange(text, literalOffset, suffixEnd)));
    }
  }
}
