package io.regionstore.storage;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnknownFieldSet.Field;
import io.regionstore.storage.TestData.Cell;
import io.regionstore.storage.TestData.Row;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Generated readings of many shapes. Timestamps have a jitter of one second, in microseconds. */
public enum RowShape {
  /** The pattern of {@code bench fleet}. */
  FLEET,
  TEXT_COLUMNS,
  DOUBLE_COLUMNS,
  WIDE_COLUMNS,
  SPARSE_COLUMNS,
  OPTIONAL_JSON,
  EVENT_JSON,
  CSV,
  PROTOBUF,
  BINARY_STRUCT,
  LOG_LINES,
  PROSE,
  RANDOM_BYTES;

  private static final List<String> WORDS =
      List.of(
          "the driver left depot with a full load and reached gate after long delay".split(" "));

  /** Returns rows in key order. */
  public List<Row> generateRows(int seriesCount, int rowsPerSeries) {
    var rows = new ArrayList<Row>();
    for (int series = 0; series < seriesCount; series++) {
      var generator = new Generator(series);
      for (int sequence = 0; sequence < rowsPerSeries; sequence++) {
        rows.add(createRow(series, sequence, generator.generateValues(this, sequence)));
      }
    }
    return rows;
  }

  /** Returns a row with one column for each value that is not empty. */
  static Row createRow(int series, int sequence, List<String> values) {
    long timeMillis = EngineFixture.START_MICROS / 1000 + 5000L * sequence;
    long timestampMicros =
        1000 * timeMillis + new SplittableRandom(timeMillis + series).nextInt(1_000_000);
    return new Row(
        toText(ByteBuffer.allocate(16).putLong(series).putLong(timeMillis)),
        IntStream.range(0, values.size())
            .filter(index -> !values.get(index).isEmpty())
            .mapToObj(index -> new Cell(1, getQualifier(index), timestampMicros, values.get(index)))
            .toList());
  }

  public static String getQualifier(int columnIndex) {
    return "sensor_" + (100 + columnIndex);
  }

  private static String toText(ByteBuffer buffer) {
    return ISO_8859_1.decode(buffer.flip()).toString();
  }

  /** The sensors of one series, each a random walk with its own step size and decimal places. */
  private static final class Generator {
    private static final int[] SCALES = {5, 5, 0, 0, 0, 0, 1};
    private static final int[] MAX_STEPS = {500, 500, 10, 10, 5, 5, 50};

    private final int series;
    private final SplittableRandom random;
    private final long[] readings;

    Generator(int series) {
      this.series = series;
      random = new SplittableRandom(series);
      readings =
          IntStream.range(0, 100)
              .mapToLong(sensor -> random.nextLong(300 * Math.powExact(10L, SCALES[sensor % 7])))
              .toArray();
    }

    List<String> generateValues(RowShape shape, int sequence) {
      return switch (shape) {
        case FLEET -> List.of(generateFleetValue(sequence));
        case TEXT_COLUMNS -> generateList(7, this::readText);
        case DOUBLE_COLUMNS ->
            generateList(
                7,
                sensor ->
                    toText(ByteBuffer.allocate(8).putDouble(readSensor(sensor).doubleValue())));
        case WIDE_COLUMNS -> generateList(60, this::readText);
        case SPARSE_COLUMNS ->
            generateList(
                20, sensor -> sensor == 0 || random.nextInt(3) == 0 ? readText(sensor) : "");
        case OPTIONAL_JSON ->
            List.of(
                "{\"state\": \""
                    + selectWord(3)
                    + "\""
                    + String.join("", generateList(14, this::generateOptionalField))
                    + "}");
        case EVENT_JSON ->
            List.of(
                "{\"id\":\"%s\",\"time\":\"%s\",\"token\":\"%s\",\"kind\":\"%s\",\"x\":%s,\"ok\":%s}"
                    .formatted(
                        new UUID(random.nextLong(), random.nextLong()),
                        generateTime(sequence),
                        Base64.getEncoder().encodeToString(generateBytes(12)),
                        selectWord(8),
                        random.nextGaussian(),
                        random.nextBoolean()));
        case CSV ->
            List.of(
                String.join(
                    ",",
                    generateList(
                        20,
                        sensor ->
                            random.nextInt(50) == 0 ? "" : readSensor(sensor).toPlainString())));
        case PROTOBUF -> List.of(generateMessage());
        case BINARY_STRUCT -> List.of(generateStruct());
        case LOG_LINES ->
            List.of(
                String.format(
                    Locale.ROOT,
                    "%s %s [worker-%d] 10.0.%d.%d GET /api/%s/%d status=%d took %.1f ms",
                    generateTime(sequence),
                    random.nextInt(9) == 0 ? "WARN" : "INFO",
                    random.nextInt(16),
                    random.nextInt(4),
                    random.nextInt(256),
                    selectWord(12),
                    random.nextInt(100_000),
                    random.nextInt(20) == 0 ? 404 : 200,
                    20 * random.nextExponential()));
        case PROSE ->
            List.of(
                String.join(
                    " ", generateList(random.nextInt(20, 60), _ -> selectWord(WORDS.size()))));
        case RANDOM_BYTES -> List.of(new String(generateBytes(400), ISO_8859_1));
      };
    }

    private static List<String> generateList(int count, IntFunction<String> generator) {
      return IntStream.range(0, count).mapToObj(generator).toList();
    }

    private BigDecimal readSensor(int sensor) {
      readings[sensor] += random.nextInt(-MAX_STEPS[sensor % 7], MAX_STEPS[sensor % 7] + 1);
      return BigDecimal.valueOf(readings[sensor], SCALES[sensor % 7]);
    }

    private String readText(int sensor) {
      return readSensor(sensor).stripTrailingZeros().toPlainString();
    }

    private String selectWord(int wordCount) {
      return WORDS.get(random.nextInt(wordCount));
    }

    private Instant generateTime(int sequence) {
      return Instant.ofEpochMilli(
          EngineFixture.START_MICROS / 1000 + 5000L * sequence + random.nextInt(1000));
    }

    private byte[] generateBytes(int length) {
      byte[] bytes = new byte[length];
      random.nextBytes(bytes);
      return bytes;
    }

    private String generateOptionalField(int sensor) {
      return sensor % 2 == 1 && random.nextBoolean()
          ? ""
          : ", \""
              + WORDS.get(sensor)
              + "\": "
              + (random.nextInt(100) == 0 ? "null" : readText(sensor));
    }

    private String generateMessage() {
      UnknownFieldSet.Builder message = UnknownFieldSet.newBuilder();
      for (int sensor = 0; sensor < 14; sensor++) {
        BigDecimal reading = readSensor(sensor);
        Field.Builder field =
            switch (reading.scale()) {
              case 0 -> Field.newBuilder().addVarint(reading.longValue());
              case 1 -> Field.newBuilder().addFixed32(Float.floatToIntBits(reading.floatValue()));
              default ->
                  Field.newBuilder().addFixed64(Double.doubleToLongBits(reading.doubleValue()));
            };
        if (random.nextInt(10) > 0) {
          message.addField(sensor + 1, field.build());
        }
      }
      message.mergeLengthDelimitedField(20, TestData.toByteString("truck-" + series));
      return TestData.toText(message.build().toByteString());
    }

    private String generateStruct() {
      ByteBuffer struct = ByteBuffer.allocate(56).order(ByteOrder.LITTLE_ENDIAN);
      for (int sensor = 0; sensor < 14; sensor += 2) {
        struct.putInt(readSensor(sensor).unscaledValue().intValue());
        struct.putFloat(readSensor(sensor + 1).floatValue());
      }
      return toText(struct);
    }

    private String generateFleetValue(int sequence) {
      return fillDigits(0, "{'vin':'WDB9###########','unit':'%%%%%%%%','firmware':'4.#.##',")
          + fillDigits(sequence / 720, "'driver':'D######','route':'R#####','trip':'%%%%%%%%',")
          + fillDigits(
              sequence / 12,
              "'odometer_km':1#####,'fuel_pct':4#.#,'coolant_c':8#,'cargo_c':#.#,'tire_kpa':[24#,24#,25#,25#],")
          + fillDigits(
              sequence,
              "'lat':48.######,'lon':11.######,'speed_kmh':3#.#,'heading':1##,'rpm':1###,")
          + fillDigits(
              sequence,
              "'accel':[0.###,0.###,9.###],'can':'" + "%".repeat(79) + "','door':'closed'}");
    }

    private String fillDigits(int changeCount, String pattern) {
      var digits =
          new SplittableRandom(
              ((long) series << 40) + ((long) changeCount << 8) + pattern.length());
      char[] text = pattern.replace('\'', '"').toCharArray();
      for (int index = 0; index < text.length; index++) {
        if (text[index] == '#' || text[index] == '%') {
          text[index] = Character.forDigit(digits.nextInt(text[index] == '#' ? 10 : 16), 16);
        }
      }
      return new String(text);
    }
  }
}
