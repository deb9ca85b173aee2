package io.regionstore.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.regionstore.protocol.TimestampUnit;
import java.io.Serializable;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.DecimalType;
import org.apache.spark.sql.types.LongType;
import org.apache.spark.sql.types.StringType;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** Converts one field of Spark's internal rows to and from bytes. All but binary is UTF-8 text. */
final class FieldCodec implements Serializable {
  private static final long SECONDS_OF_1980 = 315_532_800L;
  private static final long MILLIS_OF_2100 = 4_102_444_800_000L;

  private static final Pattern NON_FINITE_NUMBER = Pattern.compile("[+-]?(NaN|Infinity)");

  private interface Conversion<T, R extends @Nullable Object>
      extends Function<T, R>, Serializable {}

  private record Conversions(
      Conversion<Object, byte[]> encoder, Conversion<byte[], @Nullable Object> decoder)
      implements Serializable {}

  private final int index;
  private final String name;
  private final DataType type;
  private final Conversions conversions;

  FieldCodec(StructType schema, int index) {
    StructField field = schema.fields()[index];
    this.index = index;
    this.name = field.name();
    this.type = field.dataType();
    this.conversions = selectConversions(field);
  }

  int getIndex() {
    return index;
  }

  /** Returns this field of {@code row}, in which it must not be null. */
  byte[] encodeValue(InternalRow row) {
    checkNotNull(row);
    return conversions.encoder.apply(row.get(index, type));
  }

  /** As {@link #encodeValue}, for one of {@link Schemas#TIMESTAMP_TYPES}. */
  long getMicros(InternalRow row) {
    checkNotNull(row);
    long micros = row.getLong(index);
    if (type instanceof LongType
        && ((micros >= SECONDS_OF_1980 && micros < MILLIS_OF_2100)
            || TimestampUnit.isCompactDate(Long.toString(micros)))) {
      throw new IllegalArgumentException(
          "the column '%s' holds %d, which is probably not in microseconds. Convert it with timestamp_seconds, timestamp_millis or timestamp_micros"
              .formatted(name, micros));
    }
    return micros;
  }

  /** Throws {@link IllegalArgumentException} if {@code bytes} is no value of the field's type. */
  @Nullable Object decodeValue(byte[] bytes) {
    try {
      return conversions.decoder.apply(bytes);
    } catch (RuntimeException malformed) {
      throw new IllegalArgumentException(
          "the column '%s' holds '%s', which is not a valid %s"
              .formatted(
                  name,
                  new String(bytes, 0, Math.min(bytes.length, 64), UTF_8),
                  type.simpleString()),
          malformed);
    }
  }

  static long convertToMicros(Instant instant) {
    return Math.addExact(
        Math.multiplyExact(instant.getEpochSecond(), 1_000_000), instant.getNano() / 1000);
  }

  private void checkNotNull(InternalRow row) {
    if (row.isNullAt(index)) {
      throw new IllegalArgumentException(
          "cannot write a row whose column '%s' is null".formatted(name));
    }
  }

  private static Conversions selectConversions(StructField field) {
    if (field.dataType() instanceof StringType) {
      return new Conversions(value -> ((UTF8String) value).getBytes(), UTF8String::fromBytes);
    }
    if (field.dataType() instanceof DecimalType type) {
      return createTextConversions(
          value -> ((Decimal) value).toJavaBigDecimal().toPlainString(),
          text -> Decimal.apply(new BigDecimal(text), type.precision(), type.scale()));
    }
    return switch (field.dataType().typeName()) {
      case "binary" -> new Conversions(value -> (byte[]) value, bytes -> bytes);
      case "boolean" -> createTextConversions(String::valueOf, FieldCodec::parseBoolean);
      case "byte" -> createTextConversions(String::valueOf, Byte::valueOf);
      case "short" -> createTextConversions(String::valueOf, Short::valueOf);
      case "integer" -> createTextConversions(String::valueOf, Integer::valueOf);
      case "long" -> createTextConversions(String::valueOf, Long::valueOf);
      case "float" ->
          createTextConversions(String::valueOf, text -> parseFloatingPoint(text, Float::valueOf));
      case "double" ->
          createTextConversions(String::valueOf, text -> parseFloatingPoint(text, Double::valueOf));
      case "date" ->
          createTextConversions(
              value -> LocalDate.ofEpochDay((Integer) value).toString(),
              text -> Math.toIntExact(LocalDate.parse(text).toEpochDay()));
      case "timestamp" ->
          createTextConversions(
              value -> convertToInstant(value).toString(),
              text -> convertToMicros(OffsetDateTime.parse(text.replace(' ', 'T')).toInstant()));
      case "timestamp_ntz" ->
          createTextConversions(
              value ->
                  DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(
                      convertToInstant(value).atOffset(ZoneOffset.UTC)),
              text ->
                  convertToMicros(
                      LocalDateTime.parse(text.replace(' ', 'T')).toInstant(ZoneOffset.UTC)));
      default ->
          throw new IllegalArgumentException(
              "the column '%s' has the unsupported type %s. Use a string column, with to_json and from_json"
                  .formatted(field.name(), field.dataType().simpleString()));
    };
  }

  /** An empty cell, which an empty CSV field produces, decodes to null. */
  private static Conversions createTextConversions(
      Conversion<Object, String> formatter, Conversion<String, Object> parser) {
    return new Conversions(
        value -> formatter.apply(value).getBytes(UTF_8),
        bytes -> bytes.length == 0 ? null : parser.apply(new String(bytes, UTF_8).strip()));
  }

  private static Instant convertToInstant(Object micros) {
    return Instant.EPOCH.plus((Long) micros, ChronoUnit.MICROS);
  }

  /** {@code parser} alone accepts Java's suffixes and hexadecimal form, and overflows silently. */
  private static Number parseFloatingPoint(String text, Function<String, Number> parser) {
    Number number = parser.apply(text);
    if (!NON_FINITE_NUMBER.matcher(text).matches()) {
      boolean isZero = new BigDecimal(text).signum() == 0;
      if (Double.isInfinite(number.doubleValue()) || (number.doubleValue() == 0 && !isZero)) {
        throw new IllegalArgumentException("the number is outside the range of the type");
      }
    }
    return number;
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true" -> true;
      case "false" -> false;
      default -> throw new IllegalArgumentException("expected true or false");
    };
  }
}
