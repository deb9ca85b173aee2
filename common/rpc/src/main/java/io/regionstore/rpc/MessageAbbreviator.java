package io.regionstore.rpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;

/** Shortens each value and list of one message, so that no field displaces another from a log. */
final class MessageAbbreviator {
  private static final int MAX_VALUE_LENGTH = 256;

  /** Of all lists together. It holds a change to each of 256 families, with their rules. */
  private static final int MAX_ELEMENT_COUNT = 2_048;

  private static final int MAX_KEYS_PER_LIST = 16;
  private static final String ELLIPSIS = "...";

  private int elementCount;
  private long omittedElementCount;

  Message abbreviateMessage(Message message) {
    Message.Builder abbreviated = message.newBuilderForType();
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              if (value instanceof List<?> elements) {
                addElements(abbreviated, field, elements);
              } else {
                abbreviated.setField(field, abbreviateValue(value));
              }
            });
    return abbreviated.buildPartial();
  }

  long getOmittedElementCount() {
    return omittedElementCount;
  }

  private void addElements(Message.Builder target, FieldDescriptor field, List<?> elements) {
    int maxCount =
        field.getType() == FieldDescriptor.Type.BYTES
            ? Math.min(MAX_KEYS_PER_LIST, elements.size())
            : elements.size();
    int index = 0;
    while (index < maxCount && elementCount < MAX_ELEMENT_COUNT) {
      elementCount++;
      target.addRepeatedField(field, abbreviateValue(elements.get(index++)));
    }
    omittedElementCount += elements.size() - index;
  }

  private Object abbreviateValue(Object value) {
    if (value instanceof String text && text.length() > MAX_VALUE_LENGTH) {
      return text.substring(0, MAX_VALUE_LENGTH) + ELLIPSIS;
    }
    if (value instanceof ByteString bytes && bytes.size() > MAX_VALUE_LENGTH) {
      return bytes.substring(0, MAX_VALUE_LENGTH).concat(ByteString.copyFromUtf8(ELLIPSIS));
    }
    return value instanceof Message nested ? abbreviateMessage(nested) : value;
  }
}
