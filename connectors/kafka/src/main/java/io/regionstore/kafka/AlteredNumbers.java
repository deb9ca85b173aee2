package io.regionstore.kafka;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaAndValue;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;

/**
 * The numbers of one record that Kafka's {@code JsonConverter} has replaced by other ones. It keeps
 * the low 64 bits of an integer, and rounds a decimal to a double. With a schema, it casts any
 * value to the declared type.
 */
final class AlteredNumbers {
  /** A long and a double both hold every number of this length that has no exponent. */
  private static final int MAX_EXACT_LENGTH = 15;

  /** The digits that identify any double. */
  private static final int MAX_DOUBLE_PRECISION = 17;

  private final Map<Object, String> literalsByConvertedValue = new HashMap<>();

  /**
   * The literals that are either exact decimals, or doubles whose printer has not rounded the last
   * digit correctly, as RapidJSON may. Their own digits are right in both cases.
   */
  private final Map<Double, BigDecimal> decimalsByConvertedValue = new HashMap<>();

  private final DiscardedValues discardedValues = new DiscardedValues();
  private final SinkRecord record;
  private final StoredPaths storedPaths;
  private final SchemaEnvelopes envelopes;

  AlteredNumbers(SinkRecord record, StoredPaths storedPaths, SchemaEnvelopes envelopes) {
    this.record = record;
    this.envelopes = envelopes;
    this.storedPaths = storedPaths;
    ConsumedRecords.findConsumedRecord(record)
        .ifPresent(
            consumed -> {
              if (mayHaveAlteredNumber(consumed.key()) || mayHaveAlteredNumber(consumed.value())) {
                var decimalLiterals = new ArrayList<String>();
                addLiterals(RecordField.KEY, consumed.key(), decimalLiterals);
                addLiterals(RecordField.VALUE, consumed.value(), decimalLiterals);
                decimalLiterals.forEach(this::markIfAmbiguous);
              }
              addDeclaredFields(RecordField.KEY, record.keySchema(), consumed.key());
              addDeclaredFields(RecordField.VALUE, record.valueSchema(), consumed.value());
              if (storedPaths.hasTransformation()) {
                Map.copyOf(literalsByConvertedValue).forEach(this::addCastValues);
              }
            });
  }

  private void addDeclaredFields(String root, @Nullable Schema schema, byte @Nullable [] bytes) {
    // Without a transformation, text and bytes have not been cast.
    if (schema == null
        || bytes == null
        || (!storedPaths.hasTransformation()
            && (schema.type() == Schema.Type.STRING || schema.type() == Schema.Type.BYTES))) {
      return;
    }
    for (SchemaEnvelopes.Field field : envelopes.listFields(root, bytes)) {
      if (DiscardedValues.isDiscarded(field)
          && storedPaths.containsPath(record, root, field.path())) {
        discardedValues.addField(field, storedPaths.hasTypeConversion());
      }
      Object alteredValue = findAlteredValue(field.getType(), field.node());
      if (alteredValue != null && storedPaths.containsPath(record, root, field.path())) {
        literalsByConvertedValue.put(alteredValue, field.node().toString());
      }
    }
  }

  /**
   * Returns what the converter makes of {@code node}, or null if that is the same value. Rounding a
   * double to a declared float or double is no change.
   */
  private static @Nullable Object findAlteredValue(String type, JsonNode node) {
    return switch (type) {
      case "int8" -> filterAlteredInteger(node, (byte) node.intValue());
      case "int16" -> filterAlteredInteger(node, (short) node.intValue());
      case "int32" -> filterAlteredInteger(node, node.intValue());
      case "int64" -> filterAlteredInteger(node, node.longValue());
      case "float" -> filterAlteredDecimal(node, node.floatValue());
      case "double" -> filterAlteredDecimal(node, node.doubleValue());
      case "boolean" -> node.isBoolean() ? null : node.booleanValue();
      default -> null;
    };
  }

  private static @Nullable Number filterAlteredInteger(JsonNode node, Number converted) {
    return node.isNumber()
            && node.decimalValue().compareTo(BigDecimal.valueOf(converted.longValue())) == 0
        ? null
        : converted;
  }

  private static @Nullable Number filterAlteredDecimal(JsonNode node, Number converted) {
    return node.isNumber()
            && Double.isFinite(converted.doubleValue())
            && (converted.doubleValue() != 0 || node.decimalValue().signum() == 0)
            && (node.decimalValue().stripTrailingZeros().precision() <= MAX_DOUBLE_PRECISION
                || fitsDouble(node.asText()))
        ? null
        : converted;
  }

  /** Adds what Kafka's transformation {@code Cast} makes of an altered number. */
  private void addCastValues(Object converted, String literal) {
    literalsByConvertedValue.put(converted.toString(), literal);
    // An altered boolean is false, which Cast converts to and from 0.
    Number number = converted instanceof Number convertedNumber ? convertedNumber : 0;
    if (number.doubleValue() == 0) {
      literalsByConvertedValue.put(false, literal);
    }
    if (!(number instanceof Double)) {
      literalsByConvertedValue.put(number.floatValue(), literal);
    }
    Stream.<Number>of(
            number.byteValue(),
            number.shortValue(),
            number.intValue(),
            number.longValue(),
            number.floatValue(),
            number.doubleValue())
        .filter(cast -> cast.doubleValue() == number.doubleValue())
        .forEach(cast -> literalsByConvertedValue.put(cast, literal));
  }

  /** A double does not tell from which of two different literals it was converted. */
  private void markIfAmbiguous(String literal) {
    double converted = Double.parseDouble(literal);
    BigDecimal inexact = decimalsByConvertedValue.get(converted);
    if (inexact != null && inexact.compareTo(new BigDecimal(literal)) != 0) {
      literalsByConvertedValue.put(converted, inexact.toString());
    }
  }

  /** Throws {@link DataException} if {@code value} is or contains an altered value. */
  void checkValue(@Nullable Object value) {
    if (literalsByConvertedValue.isEmpty() && discardedValues.isEmpty()) {
      return;
    }
    discardedValues.checkValue(value);
    if ((value instanceof Number || value instanceof String || value instanceof Boolean)
        && literalsByConvertedValue.containsKey(value)) {
      throw new DataException(
          "the converter has changed the number %s to %s. Send it as a JSON string, or store the whole value with ByteArrayConverter"
              .formatted(literalsByConvertedValue.get(value), value));
    } else if (value instanceof Date date) {
      checkValue(date.toInstant().toEpochMilli());
    } else if (value instanceof Map<?, ?> map) {
      map.keySet().stream().filter(Number.class::isInstance).forEach(this::checkValue);
      map.values().forEach(this::checkValue);
    } else if (value instanceof Collection<?> elements) {
      elements.forEach(this::checkValue);
    } else if (value instanceof Struct struct) {
      struct.schema().fields().forEach(field -> checkValue(struct.getWithoutDefault(field.name())));
    }
  }

  /** Returns {@code field}, with the record's own digits if it is a decimal of up to 17 digits. */
  SchemaAndValue restoreDigits(SchemaAndValue field) {
    return field.value() instanceof Double value && decimalsByConvertedValue.containsKey(value)
        ? new SchemaAndValue(field.schema(), decimalsByConvertedValue.get(value))
        : field;
  }

  private void addInexactDecimal(String literal) {
    double converted = Double.parseDouble(literal);
    if (Double.isFinite(converted) && Math.abs(converted) >= Double.MIN_NORMAL) {
      BigDecimal decimal = new BigDecimal(literal).stripTrailingZeros();
      if (decimal.precision() <= MAX_DOUBLE_PRECISION) {
        decimalsByConvertedValue.put(converted, decimal);
        return;
      }
    }
    literalsByConvertedValue.put(converted, literal);
  }

  private void addLiterals(String root, byte @Nullable [] bytes, List<String> decimalLiterals) {
    if (bytes == null) {
      return;
    }
    try (JsonParser parser = SchemaEnvelopes.JSON.createParser(bytes)) {
      for (JsonToken token; (token = parser.nextToken()) != null; ) {
        if (!token.isNumeric()
            || !storedPaths.containsPosition(record, root, parser.getParsingContext())) {
          continue;
        }
        if (token == JsonToken.VALUE_NUMBER_INT
            && parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER) {
          literalsByConvertedValue.put(parser.getBigIntegerValue().longValue(), parser.getText());
        } else if (token == JsonToken.VALUE_NUMBER_FLOAT) {
          decimalLiterals.add(parser.getText());
          if (!fitsDouble(parser.getText())) {
            addInexactDecimal(parser.getText());
          }
        }
      }
    } catch (IOException notJson) {
      // Another converter has read these bytes.
    }
  }

  /** Finds a long run of digits, or an exponent, so that most records are not parsed again. */
  private static boolean mayHaveAlteredNumber(byte @Nullable [] bytes) {
    if (bytes == null) {
      return false;
    }
    int runLength = 0;
    for (byte character : bytes) {
      if (runLength > 0 && (character == 'e' || character == 'E')) {
        return true;
      }
      runLength = (character >= '0' && character <= '9') || character == '.' ? runLength + 1 : 0;
      if (runLength > MAX_EXACT_LENGTH) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code literal} is a double, printed with any number of digits. */
  private static boolean fitsDouble(String literal) {
    double converted = Double.parseDouble(literal);
    if (Double.isInfinite(converted)) {
      return false;
    }
    BigDecimal exact;
    try {
      exact = new BigDecimal(literal).stripTrailingZeros();
    } catch (NumberFormatException | ArithmeticException exponentOverflow) {
      return false;
    }
    return exact.compareTo(BigDecimal.valueOf(converted)) == 0
        || exact.compareTo(new BigDecimal(converted, new MathContext(exact.precision()))) == 0;
  }
}
