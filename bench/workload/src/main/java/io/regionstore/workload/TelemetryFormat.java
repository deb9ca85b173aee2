package io.regionstore.workload;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows of the fleet workload, 434 bytes each. Immutable.
 *
 * <p>A key is the vehicle and the reading's time in milliseconds, 8 big-endian bytes each. The one
 * value is a JSON object whose digits change never, per trip, per minute or per reading, which sets
 * how well consecutive readings compress.
 */
final class TelemetryFormat implements RowFormat {
  static final int PREFIX_LENGTH = Long.BYTES;
  static final int ROW_SIZE = 434;

  private static final int KEY_LENGTH = 2 * Long.BYTES;
  private static final long FIRST_READING_MILLIS = 1_800_000_000_000L;
  private static final long READING_INTERVAL_MILLIS = 5000;
  private static final int DIGITS_PER_HASH = 12;
  private static final byte[] DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  /** Text in which {@code #} is a decimal and {@code %} a hexadecimal digit. */
  private record Section(int readingsPerChange, String pattern) {}

  private static final List<Section> SECTIONS =
      List.of(
          new Section(
              Integer.MAX_VALUE, "{'vin':'WDB9###########','unit':'%%%%%%%%','firmware':'4.#.##',"),
          new Section(720, "'driver':'D######','route':'R#####','trip':'%%%%%%%%',"),
          new Section(
              12,
              "'odometer_km':1#####,'fuel_pct':4#.#,'coolant_c':8#,'cargo_c':#.#,'tire_kpa':[24#,24#,25#,25#],"),
          new Section(
              1,
              "'lat':48.######,'lon':11.######,'speed_kmh':3#.#,'heading':1##,'rpm':1###,"
                  + "'accel':[0.###,0.###,9.###],'can':'"
                  + "%".repeat(79)
                  + "',"),
          new Section(Integer.MAX_VALUE, "'door':'closed'}"));

  private final long seed;
  private final TablePartition partition;
  private final byte[] template;

  /** Per section, the offsets of its digits in the template. */
  private final int[][] digitOffsets = new int[SECTIONS.size()][];

  TelemetryFormat(long seed) {
    this(seed, TablePartition.WHOLE_TABLE);
  }

  TelemetryFormat(long seed, TablePartition partition) {
    this.partition = partition;
    this.seed = seed;
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < SECTIONS.size(); index++) {
      int start = text.length();
      text.append(SECTIONS.get(index).pattern().replace('\'', '"'));
      digitOffsets[index] =
          IntStream.range(start, text.length())
              .filter(offset -> text.charAt(offset) == '#' || text.charAt(offset) == '%')
              .toArray();
    }
    template = text.toString().getBytes(StandardCharsets.US_ASCII);
  }

  static byte[] encodePrefix(long vehicleId) {
    return ByteBuffer.allocate(PREFIX_LENGTH).putLong(vehicleId).array();
  }

  @Override
  public TablePartition getPartition() {
    return partition;
  }

  @Override
  public byte[] encodeKey(long position) {
    return ByteBuffer.allocate(KEY_LENGTH)
        .putLong(partition.getFirstVehicleId() + Positions.getSeries(position))
        .putLong(FIRST_READING_MILLIS + Positions.getSequence(position) * READING_INTERVAL_MILLIS)
        .array();
  }

  @Override
  public long decodeKey(byte[] key) {
    if (key.length != KEY_LENGTH) {
      return Positions.INVALID;
    }
    ByteBuffer buffer = ByteBuffer.wrap(key);
    long vehicle = buffer.getLong() - partition.getFirstVehicleId();
    long elapsedMillis = buffer.getLong() - FIRST_READING_MILLIS;
    long sequence = elapsedMillis / READING_INTERVAL_MILLIS;
    boolean isValid =
        elapsedMillis % READING_INTERVAL_MILLIS == 0
            && (vehicle | sequence) >>> (Integer.SIZE - 1) == 0;
    return isValid ? Positions.pack((int) vehicle, (int) sequence) : Positions.INVALID;
  }

  @Override
  public Row createRow(long position) {
    return new Row(encodeKey(position), List.of(createValue(position)));
  }

  @Override
  public ValueCheck createValueCheck(int vehicle) {
    return (position, values) ->
        values.size() == 1 && Arrays.equals(values.get(0), createValue(position));
  }

  @Override
  public int getRowSize() {
    return ROW_SIZE;
  }

  private byte[] createValue(long position) {
    byte[] value = template.clone();
    long vehicleSeed = Hashing.hash(seed, Positions.getSeries(position));
    for (int section = 0; section < digitOffsets.length; section++) {
      int changeCount = Positions.getSequence(position) / SECTIONS.get(section).readingsPerChange();
      long sectionSeed = Hashing.hash(vehicleSeed, Positions.pack(section, changeCount));
      int[] offsets = digitOffsets[section];
      for (int start = 0; start < offsets.length; start += DIGITS_PER_HASH) {
        // A fraction of 56 bits: multiplying it by a radix moves one digit into the top byte.
        long bits = Hashing.hash(sectionSeed, start);
        for (int index = start;
            index < Math.min(offsets.length, start + DIGITS_PER_HASH);
            index++) {
          bits = (bits & (-1L >>> 8)) * (value[offsets[index]] == '#' ? 10 : 16);
          value[offsets[index]] = DIGITS[(int) (bits >>> 56)];
        }
      }
    }
    return value;
  }
}
