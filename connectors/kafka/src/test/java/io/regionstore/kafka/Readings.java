package io.regionstore.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.regionstore.client.Cell;
import io.regionstore.client.Row;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.Table;
import io.regionstore.launcher.LocalCluster;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Numbered readings of 400,000 vehicles, as JSON objects of about 434 bytes with 12 fields. */
final class Readings {
  static final String FAMILY = "data";
  static final int VEHICLE_COUNT = 400_000;
  private static final long FIRST_TIME_MILLIS = 1_799_222_400_000L;

  private Readings() {}

  /**
   * Returns the properties of a connector from the topic {@code name} to the table {@code name}.
   */
  static Map<String, String> createProperties(LocalCluster cluster, String name) {
    var properties = new HashMap<String, String>();
    properties.put("connector.class", RegionStoreSinkConnector.class.getName());
    properties.put("tasks.max", "4");
    properties.put("topics", name);
    properties.put(SinkConfig.SEEDS, cluster.formatSeeds());
    cluster
        .findAdminCredential()
        .ifPresent(path -> properties.put(SinkConfig.CREDENTIAL, path.toString()));
    properties.put(SinkConfig.TABLE, name);
    properties.put(SinkConfig.FAMILY, FAMILY);
    properties.put(SinkConfig.KEY_FIELDS, "vehicle,time");
    properties.put(SinkConfig.TIMESTAMP_FIELD, "time");
    properties.put(SinkConfig.TIMESTAMP_UNIT, "ms");
    return properties;
  }

  static String formatVehicle(long vehicleIndex) {
    return "van-" + (100_000 + vehicleIndex);
  }

  static ProducerRecord<String, String> createRecord(String topic, int index) {
    return new ProducerRecord<>(
        topic, null, FIRST_TIME_MILLIS + index, getVehicle(index), formatJson(index));
  }

  static List<Cell> createFieldCells(int index) {
    return createFields(index).entrySet().stream()
        .map(field -> createCell(index, field.getKey(), field.getValue().replace("\"", "")))
        .toList();
  }

  static List<Cell> createWholeValueCells(int index) {
    return List.of(createCell(index, "json", formatJson(index)));
  }

  /** Asserts that all versions in {@code table} are exactly those of the first readings. */
  static void auditTable(Table table, int readingCount, IntFunction<List<Cell>> expectedCells) {
    var foundIndexes = new BitSet();
    for (Row row : table.scan(Scan.ALL.withSelection(Selection.NEWEST.withAllVersions()))) {
      String key = row.getKeyAsString();
      long timeMillis = Long.parseLong(key.substring(key.indexOf('#') + 1));
      int index = Math.toIntExact(timeMillis - FIRST_TIME_MILLIS);
      assertThat(key).isEqualTo(getVehicle(index) + "#" + timeMillis);
      assertThat(row.getCells()).isEqualTo(expectedCells.apply(index));
      foundIndexes.set(index);
    }
    assertThat(foundIndexes.nextClearBit(0)).as("first missing reading").isEqualTo(readingCount);
    assertThat(foundIndexes.cardinality()).isEqualTo(readingCount);
  }

  private static String getVehicle(int index) {
    return formatVehicle(index * 104_729L % VEHICLE_COUNT);
  }

  private static Cell createCell(int index, String qualifier, String value) {
    return new Cell(
        FAMILY,
        qualifier.getBytes(UTF_8),
        (FIRST_TIME_MILLIS + index) * 1000,
        value.getBytes(UTF_8));
  }

  private static String formatJson(int index) {
    var json =
        new StringBuilder(
            "{\"vehicle\":\"" + getVehicle(index) + "\",\"time\":" + (FIRST_TIME_MILLIS + index));
    createFields(index)
        .forEach((name, value) -> json.append(",\"").append(name).append("\":").append(value));
    return json.append('}').toString();
  }

  /** Returns the JSON text of each field that becomes a cell, in qualifier order. */
  private static Map<String, String> createFields(int index) {
    var random = new SplittableRandom(index);
    var frames = new byte[105];
    random.nextBytes(frames);
    var fields = new TreeMap<String, String>();
    fields.put("can", '"' + HexFormat.of().formatHex(frames) + '"');
    fields.put("door_open", Boolean.toString(random.nextBoolean()));
    fields.put("driver", "\"D" + random.nextInt(100_000, 999_999) + '"');
    fields.put("heading", Integer.toString(random.nextInt(360)));
    fields.put("lat", "48." + random.nextInt(10_000, 99_999) + "1");
    fields.put("lon", "11." + random.nextInt(10_000, 99_999) + "1");
    fields.put("odometer_km", Integer.toString(random.nextInt(100_000, 999_999)));
    fields.put("rpm", Integer.toString(random.nextInt(1000, 4000)));
    fields.put("speed_kmh", random.nextInt(10, 99) + ".5");
    fields.put("tire_kpa", "[241,243,252," + random.nextInt(200, 300) + "]");
    return fields;
  }
}
