package io.regionstore.examples;

import io.regionstore.client.BulkWriter;
import io.regionstore.client.RegionStoreClient;
import io.regionstore.client.Retention;
import io.regionstore.client.Row;
import io.regionstore.client.RowFilter;
import io.regionstore.client.RowMutation;
import io.regionstore.client.Scan;
import io.regionstore.client.Selection;
import io.regionstore.client.Table;
import io.regionstore.client.TableDefinition;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Locale;

/** Ingests five minutes of a small fleet's readings, and prints a dashboard from them. */
public final class FleetExample {
  private static final String TABLE_NAME = "fleet-java";
  private static final String FAMILY = "reading";
  private static final int VEHICLE_COUNT = 100;
  private static final int READINGS_PER_VEHICLE = 60;
  private static final int READINGS_PER_MINUTE = 12;
  private static final int DISPLAYED_VEHICLE_COUNT = 3;
  private static final Duration READING_INTERVAL = Duration.ofSeconds(5);

  private FleetExample() {}

  /** Takes the seeds as {@code HOST:PORT,...}. The default is the local cluster. */
  public static void main(String[] arguments) {
    String seeds = arguments.length > 0 ? arguments[0] : "127.0.0.1:7400";
    try (RegionStoreClient client = RegionStoreClient.connect(seeds)) {
      createTableIfAbsent(client);
      Table table = client.getTable(TABLE_NAME);
      ingestReadings(table, Instant.now().truncatedTo(ChronoUnit.MINUTES));
      printDashboard(table);
    }
  }

  private static void createTableIfAbsent(RegionStoreClient client) {
    if (client.getAdmin().listTables().stream()
        .noneMatch(table -> table.name().equals(TABLE_NAME))) {
      client
          .getAdmin()
          .createTable(
              TableDefinition.create(TABLE_NAME)
                  .withFamily(FAMILY, Retention.keepFor(Duration.ofDays(100)))
                  .withSeriesPrefixLength(formatKeyPrefix(0).length()));
    }
  }

  private static void ingestReadings(Table table, Instant endTime) {
    // Closing the writer waits until every row is durable, and throws if one failed.
    try (BulkWriter writer = table.newBulkWriter()) {
      for (int age = READINGS_PER_VEHICLE - 1; age >= 0; age--) {
        Instant time = endTime.minus(READING_INTERVAL.multipliedBy(age));
        for (int vehicle = 0; vehicle < VEHICLE_COUNT; vehicle++) {
          writer.add(createReading(vehicle, time, (40 + 7 * vehicle + 3 * age) % 100));
        }
      }
    }
    System.out.println("ingested " + VEHICLE_COUNT * READINGS_PER_VEHICLE + " readings");
  }

  /** The key and the timestamp come from the event, so a repeated upload replaces itself. */
  private static RowMutation createReading(int vehicle, Instant time, int speedKmh) {
    long timestampMicros = ChronoUnit.MICROS.between(Instant.EPOCH, time);
    return RowMutation.create(formatKeyPrefix(vehicle) + time)
        .setCell(FAMILY, "speed", timestampMicros, Integer.toString(speedKmh))
        .setCell(FAMILY, "state", timestampMicros, speedKmh > 90 ? "speeding" : "normal");
  }

  private static void printDashboard(Table table) {
    // The region servers evaluate the filter, so only the matching rows are counted.
    Selection speeding =
        Selection.NEWEST.withColumn(FAMILY, "state").withFilter(RowFilter.matchValue("speeding"));
    for (int vehicle = 0; vehicle < DISPLAYED_VEHICLE_COUNT; vehicle++) {
      Scan history = Scan.forPrefix(formatKeyPrefix(vehicle));
      List<Row> lastMinute =
          table.scanToList(history.withReverseOrder().withLimit(READINGS_PER_MINUTE));
      System.out.printf(
          Locale.ROOT,
          "van-%04d: now %d km/h, last minute %.1f km/h, %d speeding readings%n",
          vehicle,
          getSpeedKmh(lastMinute.get(0)),
          lastMinute.stream().mapToInt(FleetExample::getSpeedKmh).average().orElseThrow(),
          table.countRows(history.withSelection(speeding)));
    }
  }

  private static int getSpeedKmh(Row reading) {
    return Integer.parseInt(reading.getCell(FAMILY, "speed").orElseThrow().getValueAsString());
  }

  private static String formatKeyPrefix(int vehicle) {
    return String.format(Locale.ROOT, "van-%04d#", vehicle);
  }
}
